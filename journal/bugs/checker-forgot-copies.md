# The checker reported a wrong rewrite after a migration

Found by an independent model tester, in two runs of the fault suite with the seeds 9101 and 9102.

**Symptom.** "The rewrite changed the values of 3 of 20 rows", although the product's rows were right.

**Cause.** A migration's step made the checker reload its tables, without the copies of open `shadow` jobs. Its model then missed their later changes.

**Fix.** The copies are kept. No comparison changed.

**Test.** `TestCopyIsFollowedAcrossASchemaStep` failed first.
