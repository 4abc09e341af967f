#!/usr/bin/env bash
# The usual migration to soft deletion adds a partial unique index beside the full one, concurrently. Four clients run
# overlapping reads of about 1 s on the table. psql lands it. pgland refuses it with contention.
#
# Cause: Step.UseImplication (internal/sql/schemastep/unique_builds.go) always adds LOCK TABLE ... ACCESS EXCLUSIVE, which no
# fence gets beside such readers. There is no fallback to the concurrent unique build, even without any upsert.
#
# contention_timeout is 20 s, to shorten the run. CONTROL=1 runs no reader.
source "$(dirname "$0")/lib.sh"
start_cluster --servers 1
create_schema <<'SQL'
GRANT CREATE ON SCHEMA public TO app;
SET ROLE app;
CREATE TABLE users (id integer PRIMARY KEY, email text NOT NULL, deleted_at timestamptz);
INSERT INTO users SELECT n, n FROM generate_series(1, 1000) n;
CREATE UNIQUE INDEX users_email ON users (email);
SQL
python3 - <<'PYTHON'
from lib import *

restart_server('contention_timeout = "20s"')
proposal_id = submit_proposal("-- pgland:migration\nCREATE UNIQUE INDEX CONCURRENTLY users_live_email ON users (email) WHERE deleted_at IS NULL;")
readers = []
for _ in range(0 if IS_CONTROL else 4):
    readers.append(Writer(lambda: "SELECT pg_sleep(0.5 + random()) FROM users WHERE id = 1", 0, "report"))
    time.sleep(0.15)
wait_for_exit(start_landing(proposal_id), 100)
print("expected: landed")
print("actual:  ", describe_proposal(proposal_id))
sys.exit(0 if get_proposal(proposal_id)["state"] == "landed" else 1)
PYTHON
