#!/usr/bin/env bash
# A migration that replaces compute_fee is rehearsed. The ledger then gets a trigger that calls it. The migration lands without the ledger's approvers.
# Cause: the policy reads affected_table from the first rehearsal (50_approval.sql list_rehearsed_counts), and no step computes it again.
# CONTROL=1 creates the trigger before the submission.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
start_cluster
run_sql <<'SQL' || fail_setup 'create the schema'
GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
CREATE TABLE ledger (id int PRIMARY KEY, fee int);
CREATE FUNCTION compute_fee() RETURNS int LANGUAGE sql AS 'SELECT 5';
SQL
create_trigger() {
  run_sql <<'SQL' || fail_setup 'create the trigger'
SET ROLE app;
CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fee := compute_fee(); RETURN NEW; END $$;
CREATE TRIGGER set_fee BEFORE INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION set_fee();
SQL
}
printf '[[requirement]]\nname = "ledger"\ntables = ["public.ledger"]\napprovers = 2\n' >rules.toml
printf -- "-- pgland:migration\nCREATE OR REPLACE FUNCTION compute_fee() RETURNS int LANGUAGE sql AS 'SELECT 0';\n" >change.sql
"$PGLAND" policy set --rules rules.toml --approval off >/dev/null || fail_setup 'pgland policy set'
[ "$CONTROL" = 1 ] && create_trigger
proposal_id=$(submit_file "$PGLAND_TOKEN" change.sql) || fail_setup submit
[ "$CONTROL" = 1 ] || create_trigger
request_landing "$PGLAND_TOKEN" "$proposal_id" || fail_setup 'request the landing'
wait_until 8 has_state "$PGLAND_TOKEN" "$proposal_id" 'landed|refused'
read_proposal "$PGLAND_TOKEN" "$proposal_id" '"state %s, approval %s, %s" % (d["state"], d.get("approval"), (d.get("verdict") or {}).get("refusal"))'
has_state "$PGLAND_TOKEN" "$proposal_id" landed && exit 1
exit 0
