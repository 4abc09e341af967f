#!/usr/bin/env bash
# An upsert inserts again a row that a customer has deleted, if each partition has its own unique index, and the rehearsal inserted the same value
# into another partition. listInsertedKeys merges those indexes into one key. CONTROL=1 has one index on the parent, with the partition column.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE subscriptions (user_id int, list text) PARTITION BY LIST (list);
  CREATE TABLE news PARTITION OF subscriptions FOR VALUES IN ('news'); CREATE TABLE offers PARTITION OF subscriptions FOR VALUES IN ('offers');
  $(choose_variant 'CREATE UNIQUE INDEX ON news (user_id); CREATE UNIQUE INDEX ON offers (user_id)' 'CREATE UNIQUE INDEX ON subscriptions (user_id, list)');
  INSERT INTO subscriptions VALUES (1, 'news')"
run_case verdict "refused overwrite" "INSERT INTO subscriptions SELECT id, list FROM users, unnest('{news,offers}'::text[]) list ON CONFLICT DO NOTHING;" \
  "DELETE FROM subscriptions WHERE user_id = 1 AND list = 'news'"
require_equal "the deleted row" 0 "$(run_sql -c 'SELECT count(*) FROM news WHERE user_id = 1')"
exit_with_result
