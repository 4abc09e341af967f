# A swap dropped rows that the key's index lacked

Found by an independent model tester.

**Symptom.** After a lost write of the index, a long copy dropped 100 rows for good.

**Cause.** The copy and its row count both read that index.

**Fix.** A long copy looks up each row of the heap in the index, by ranges of pages in short transactions. A short copy's count uses no index-only scan.

**Cost.** One scan of the table and one index search for each row of a long copy. Not measured.

**Tests.** `TestRowsThatTheKeysIndexLacksAreNotDropped` in internal/engine/shadow.
