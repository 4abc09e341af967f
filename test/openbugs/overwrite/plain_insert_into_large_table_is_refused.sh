#!/usr/bin/env bash
# A plain INSERT into a table of 40,000 rows is refused with `overwrite` beside a trigger in C, or in a block with EXCEPTION. Rule.mayRead is
# then true, and findReinsertion refuses each key that the rehearsal did not insert. CONTROL=1 omits the trigger and the handler.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE coupons (code text PRIMARY KEY, user_id int); INSERT INTO coupons SELECT md5(id::text), id FROM generate_series(1, 40000) id; ANALYZE coupons;
  CREATE EXTENSION tcn; $(choose_variant 'CREATE TRIGGER notify_change AFTER INSERT ON coupons FOR EACH ROW EXECUTE FUNCTION triggered_change_notification()' '')"
run_case "a constant and a random key" landed "INSERT INTO coupons VALUES ('WELCOME', 0), (gen_random_uuid(), 1);" SELECT
run_case "a key from now()" landed "INSERT INTO coupons SELECT id || '-' || extract(epoch FROM now()), id FROM users;" SELECT
run_case "a new source row" landed "INSERT INTO coupons SELECT md5(id || 'x'), id FROM users;" "INSERT INTO users VALUES (9)"
run_sql -c "DROP EXTENSION tcn CASCADE" 2>/dev/null
run_case "a handler" landed "DO \$\$ BEGIN INSERT INTO coupons VALUES (md5(now()::text), 0); $(choose_variant 'EXCEPTION WHEN OTHERS THEN RAISE;' '') END \$\$;" SELECT
exit_with_result
