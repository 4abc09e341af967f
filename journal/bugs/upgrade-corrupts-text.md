# The upgrade corrupted text in a database that is not UTF-8

Found by an independent model tester.

**Symptom.** After the upgrade from schema version 19 of a LATIN1 database, a webhook had invalid bytes, an open proposal could not land, and a reused key was a conflict.

**Cause.** The administrator's connection had the database's encoding when it encrypted the stored values.

**Fix.** It switches to UTF-8 first. During an upgrade, `init` also converts each stored file and payload that is not valid UTF-8.

**Cost.** An upgrade of such a database decrypts every file and payload once. Documents that went through a JSON decoder have replacement characters, and cannot be repaired.

**Test.** `TestUpgradeStoresTextAsUTF8AndRepairsOtherText` in `internal/cluster/install`.
