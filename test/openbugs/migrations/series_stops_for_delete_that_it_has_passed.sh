#!/bin/bash
# A customer deletes one row ahead of a series while the feed runs. The series passes that key. Later the feed reconnects, with no
# write at all during the interruption. The series stops half applied, and says that the remaining keys differ from those at
# its start, which is false: every key above the landed range is as it was.
#
# Promises: M1, M3; docs/design/series.md ("deleted landed ones: the series continues"). Severity 3; regression of 61c61be2.
# Cause: setKeyDigests (internal/engine/series/key_digest.go) XORs the part's present keys out of the initial digest, so a key that was
# added or removed in a range that has since landed stays in AfterUpper for the rest of the series.
# CONTROL=1 deletes that row after the series has passed it.
source "$(dirname "$0")/lib.sh"
start_cluster
create_schema <<'SQL'
CREATE TABLE accounts (id int PRIMARY KEY, points int NOT NULL DEFAULT 0);
INSERT INTO accounts SELECT generate_series(1, 100000);
ANALYZE accounts;
SQL
printf '%s\n' '-- pgland:batch accounts' 'UPDATE accounts SET points = points + 1;' >series.sql
submit_proposal series.sql || fail_setup "$(cat submit.json)"
start_landing "$proposal_id"
wait_until_true 60 'SELECT points = 1 FROM accounts WHERE id = 1' || fail_setup "no part has landed"
[ "$CONTROL" = 1 ] || run_sql -c 'DELETE FROM accounts WHERE id = 15000'
wait_until_true 90 'SELECT points = 1 FROM accounts WHERE id = 15001' || fail_setup "the series has not passed the key 15000"
"$PGLAND" pause "$proposal_id" >/dev/null || fail_setup "cannot pause"
run_sql -c 'DELETE FROM accounts WHERE id = 15000'
sleep 1
[ "$(run_sql -c 'SELECT points FROM accounts WHERE id = 100000')" = 0 ] || fail_setup "the series has already ended"
run_sql -c "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_type = 'logical'" >/dev/null
sleep 2
"$PGLAND" resume "$proposal_id" >/dev/null 2>&1
wait_for_verdict 120 "$proposal_id" || fail_setup "no verdict"
get_json_field show.json verdict | cut -c1-400
require_equal state landed "$state"
exit_with_result
