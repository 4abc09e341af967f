#!/usr/bin/env bash
# Severity 3, a regression that large-changes.md ("The staged time") documents (L1). A large UPDATE beside an updated_at trigger and a history trigger that
# stores (OLD.*, now()) no longer lands once customers update rows: shadow/time_order.go, formatInvertedInserts, declines it, and the refusal says `contention`.
# The hint's condition `updated_at <= now()` would silently skip the busy rows. CONTROL=1 stores NEW.*.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, points int DEFAULT 0, updated_at timestamptz DEFAULT now());
  INSERT INTO accounts SELECT generate_series(1, 60000); CREATE TABLE history (LIKE accounts, archived_at timestamptz); ANALYZE accounts;
  CREATE FUNCTION stamp_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
  CREATE FUNCTION archive_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history SELECT $(choose_variant OLD NEW).*, now(); RETURN NULL; END';
  CREATE TRIGGER stamp_row BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION stamp_row();
  CREATE TRIGGER archive_row AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION archive_row()"
echo "UPDATE accounts SET points = points + 1;" >proposal.sql
printf '\\set id random(1, 60000)\nUPDATE accounts SET balance = balance + 1 WHERE id = :id;\n' >load.sql
pgbench -n -c 2 -R 100 -T 200 -f load.sql "$DATABASE_URL" >load.log 2>&1 &
submit_proposal proposal.sql
land_proposal
require_equal verdict "landed shadow" "$state $strategy"
exit_with_result
