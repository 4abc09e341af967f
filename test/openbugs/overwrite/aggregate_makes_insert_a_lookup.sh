#!/usr/bin/env bash
# An insert is refused with `overwrite` although nothing was deleted. The scan of GROUP BY ... HAVING counts as a search, and findReinsertion
# refuses a listed value without testing whether its row still exists. CONTROL=1 omits the customer's write.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE ledger (id serial PRIMARY KEY, user_id int, amount int); INSERT INTO ledger (user_id, amount) VALUES (1, -5), (2, 7), (2, -7);"
run_case "write-off of negative sums" landed "INSERT INTO ledger (user_id, amount) SELECT user_id, -sum(amount) FROM ledger GROUP BY user_id HAVING sum(amount) < 0;" \
  "$(choose_variant 'INSERT INTO ledger (user_id, amount) VALUES (2, -7)' SELECT)"
exit_with_result
