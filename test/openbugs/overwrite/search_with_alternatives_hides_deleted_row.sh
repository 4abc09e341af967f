#!/usr/bin/env bash
# A landing inserts again a row that a customer has deleted. `login = x OR email = y` counts as a search of the unique key login
# (searchesUniqueKey), and a stored generated column is no lookup column. CONTROL=1 searches one ordinary column by equality.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE logins (id serial PRIMARY KEY, login text UNIQUE, email text); INSERT INTO logins (login, email) VALUES ('ada', 'a@x');
  CREATE TABLE contacts (id serial PRIMARY KEY, email text, folded text GENERATED ALWAYS AS (lower(email)) STORED); INSERT INTO contacts (email) VALUES ('u1')"
run_case OR "refused overwrite" "INSERT INTO logins (login, email) SELECT * FROM (VALUES ('ada2', 'a@x'), ('bob', 'b@x')) v (l, e)
  WHERE NOT EXISTS (SELECT FROM logins WHERE $(choose_variant 'login = l OR' '') email = e);" "DELETE FROM logins"
run_case "generated column" "refused overwrite" "INSERT INTO contacts (email) SELECT 'u' || id FROM users u
  WHERE NOT EXISTS (SELECT FROM contacts WHERE $(choose_variant folded email) = 'u' || u.id);" "DELETE FROM contacts"
exit_with_result
