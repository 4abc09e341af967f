# New servers did not notice a recent restore

A documented limit, found by the developers.

**Symptom.** If only servers without a history saw a physical restore, and the backup was under ten minutes old, they sent its pending effects again.

**Cause.** The ten minutes were a tolerance for restarts, and proved nothing.

**Fix.** Every physical restore starts PostgreSQL. A server without a history distrusts a database with open work that no server has checked since that start. A server with a history removes the suspicion if the database has all that it confirmed.

Not covered: a server whose own history is older than the backup accepts the database. Only `pgland init --restored` helps then.

**Cost.** If PostgreSQL restarts with open work, and every server restarts without its `state_directory`, an operator must run `pgland init`.

**Test.** `TestNewServerDistrustsARecentlyRevertedDisk` and `TestServerWithAHistoryAdmitsNewServersAfterARestart` in `internal/primary`.
