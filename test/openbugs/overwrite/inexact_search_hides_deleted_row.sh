#!/usr/bin/env bash
# A landing inserts again a row that a customer has deleted, although NOT EXISTS searches for it. A column that a JSON expression tests
# is hashed whole (listLookupColumns), and dynamic SQL gets no lookup. CONTROL=1 searches for the whole value in static SQL.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE jobs (id serial PRIMARY KEY, payload jsonb); INSERT INTO jobs (payload) VALUES ('$(choose_variant '{"user": 1, "attempt": 1}' '{"user": 1}')');
  CREATE TABLE members (id serial PRIMARY KEY, user_id int NOT NULL); INSERT INTO members (user_id) VALUES (1)"
run_case JSON "refused overwrite" "INSERT INTO jobs (payload) SELECT jsonb_build_object('user', id) FROM users u
  WHERE NOT EXISTS (SELECT FROM jobs WHERE (payload ->> 'user')::int = u.id);" "DELETE FROM jobs"
insert_sql="INSERT INTO members (user_id) SELECT id FROM users u WHERE NOT EXISTS (SELECT FROM members m WHERE m.user_id = u.id)"
run_case "dynamic SQL" "refused overwrite" "$(choose_variant "DO \$\$ DECLARE name text; BEGIN FOR name IN SELECT tablename FROM pg_tables WHERE tablename = 'members' LOOP
  EXECUTE format('${insert_sql//members/%1\$I}', name); END LOOP; END \$\$;" "$insert_sql;")" "DELETE FROM members"
exit_with_result
