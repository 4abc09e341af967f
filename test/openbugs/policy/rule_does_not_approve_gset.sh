#!/usr/bin/env bash
# A rule for small updates does not approve a one-row UPDATE that uses a variable of \gset, although it cannot notify.
# Cause: proposal/gset.go translates the statement to dynamic SQL, and scheduler/rehearser.go sets MayNotify for all opaque code.
# CONTROL=1 omits the \gset.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
start_cluster
run_sql -c 'CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 1); GRANT ALL ON accounts TO app' || fail_setup 'create the table'
echo 'UPDATE accounts SET balance = balance + 5 WHERE id = 1;' >change.sql
[ "$CONTROL" = 1 ] || printf '%s\n' 'SELECT 5 AS amount \gset' 'UPDATE accounts SET balance = balance + :amount WHERE id = 1;' >change.sql
printf '[[rule]]\nname = "small"\nprincipals = ["*"]\ntables = ["public.accounts"]\nmax_rows = 20\n' >rules.toml
"$PGLAND" policy set --rules rules.toml --approval required >/dev/null || fail_setup 'pgland policy set'
proposal_id=$(submit_file "$PGLAND_TOKEN" change.sql) || fail_setup submit
approval=$(read_proposal "$PGLAND_TOKEN" "$proposal_id" 'd["approval"]["state"]') || fail_setup 'read the approval'
echo "approval: expected automatic, actual $approval"
[ "$approval" = automatic ] || exit 1
