#!/usr/bin/env bash
# An undo is rehearsed again after DDL on a table that it does not use, because its checks read system catalogs.
# CONTROL=1: the same inverse as plain SQL, beside the same DDL.
. "$(dirname "$0")/../recovery/lib.sh"
create_database node1
create_accounts 1
run_sql -c "CREATE TABLE other (id int)" || fail_setup schema
install_pgland
start_pgland
landed_id=$("$PGLAND" run --json - <<<"UPDATE accounts SET balance = 2 WHERE id = 1" 2>/dev/null | get_field id)
source=$("$PGLAND" undo "$landed_id" 2>/dev/null) || fail_setup "no undo"
[[ ${CONTROL:-0} == 1 ]] && source="UPDATE accounts SET balance = 1 WHERE id = 1"
undo_id=$("$PGLAND" submit --json - <<<"$source" 2>/dev/null | get_field id)
run_sql -c "ALTER TABLE other ADD note text"
timeout 140 "$PGLAND" land "$undo_id" >/dev/null 2>&1 || fail_setup "the undo did not land"
compare_result 1 "$("$PGLAND" show --json "$undo_id" | python3 -c "import json, sys; print(sum(a['stage'] == 'rehearsal' for a in json.load(sys.stdin)['attempts']))")"
