#!/bin/bash
# A series by accounts adds 1 to each order of each account. Between two parts, a customer assigns one order of a landed account to a
# later account, and another the other way. The series lands, with the first order changed twice and the second one missed.
#
# Promises: P2, M1 (the documents name only changed keys of the batch table, and say that those stop the series). Severity 1.
# Cause: MoveGuard.SetDivision (internal/engine/series/key_moves.go) watches only the batch table, and not the columns that hold
# the key in the other written tables (Division.listKeyColumns).
# CONTROL=1 changes another column of those orders.
source "$(dirname "$0")/lib.sh"
start_cluster
create_schema <<'SQL'
CREATE TABLE accounts (id int PRIMARY KEY, status text NOT NULL DEFAULT 'open');
CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, note text, points int NOT NULL DEFAULT 0);
INSERT INTO accounts SELECT generate_series(1, 30000);
INSERT INTO orders SELECT id, id FROM accounts;
CREATE INDEX ON orders (account_id);
ANALYZE accounts, orders;
SQL
printf '%s\n' '-- pgland:batch accounts' "UPDATE orders SET points = points + 1 FROM accounts WHERE accounts.id = orders.account_id AND status = 'open';" >series.sql
submit_proposal series.sql || fail_setup "$(cat submit.json)"
start_landing "$proposal_id"
wait_until_true 60 'SELECT points = 1 FROM orders WHERE id = 1' || fail_setup "no part has landed"
"$PGLAND" pause "$proposal_id" >/dev/null || fail_setup "cannot pause"
sleep 1
[ "$(run_sql -c 'SELECT points FROM orders WHERE id = 29000')" = 0 ] || fail_setup "the series has already ended"
if [ "$CONTROL" = 1 ]; then
  run_sql -c "UPDATE orders SET note = 'gift' WHERE id IN (1, 29000)"
else
  run_sql -c 'UPDATE orders SET account_id = 29500 WHERE id = 1' -c 'UPDATE orders SET account_id = 2 WHERE id = 29000'
fi
"$PGLAND" resume "$proposal_id" >/dev/null 2>&1
wait_for_verdict 120 "$proposal_id" || fail_setup "no verdict"
require_equal "orders changed twice" 0 "$(run_sql -c 'SELECT count(*) FROM orders WHERE points > 1')"
[ "$state" = refused ] || require_equal "orders missed" 0 "$(run_sql -c 'SELECT count(*) FROM orders WHERE points = 0')"
exit_with_result
