# `query_branch` omitted notices silently

Found by an independent model tester.

**Symptom and cause.** It kept 5 notices, and unlike rows and results, did not count the rest.

**Fix.** The result has `omitted_notice_count`.

**Test.** `TestQueryCountsOmittedNotices`.

**Cost.** One optional field.
