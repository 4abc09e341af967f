# A predecessor's schema version corrupted the catalog cache

Found by an independent model tester.

**Symptom.** After a rehearsal with `--after` and a migration, an unrelated proposal was rehearsed with the old columns, and overwrote a customer's write. A successor that used its predecessor's backup table got `internal_error`.

**Cause.** A predecessor's backup or refresh raises the schema version on the successor's branch only. The cache is keyed by that version, which the primary reaches with other DDL.

**Fix.** A branch with applied predecessors neither reads nor fills the cache.

**Cost.** Such a rehearsal always loads the catalog.

**Test.** `TestCatalogWithPredecessorsIsNotCached` in test.
