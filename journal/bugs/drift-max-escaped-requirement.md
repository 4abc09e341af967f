# drift max escaped a requirement with min_rows

Found by an independent model tester.

**Symptom.** With `drift max 30`, 300 rows landed without the approvers of `min_rows = 100`, in a migration of ten data changes and over twelve inheritance children.

**Cause.** The bound assumed one counted table for each name, and one data change.

**Fix.** The bound counts every child, and a migration with `drift max` matches every requirement.

**Cost.** Such a migration needs the approvers of all requirements.

**Tests.** `TestRequirementCountsTheDriftMaximumOfEachChildAndDataChange` in internal/interfaces/api.
