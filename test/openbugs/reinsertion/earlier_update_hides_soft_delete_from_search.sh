#!/usr/bin/env bash
# A cancelled subscription returns, after one UPDATE and without a directive.
# The file first deactivates the subscriptions that have ended, and then subscribes each user without an active one. A customer ends theirs after the rehearsal.
# Cause: the top-level UPDATE is no search (isTopLevelTarget, internal/sql/analyzer/insert_lookups.go), so RowColumns lacks ends_on, and ownRowCounts (internal/engine/overwrite/search_comparison.go) counts the row as intact.
# With ends_on in the NOT EXISTS, the same write refuses the proposal.
. "$(dirname "$0")/lib.sh"
cat >"$input_directory/schema.sql" <<'SQL'
CREATE TABLE users (id int PRIMARY KEY);
CREATE TABLE subscriptions (id serial PRIMARY KEY, user_id int NOT NULL REFERENCES users, is_active boolean NOT NULL DEFAULT true, ends_on date);
INSERT INTO users SELECT generate_series(1, 80);
INSERT INTO subscriptions (user_id, ends_on) SELECT id, CASE WHEN id > 20 THEN date '2020-01-01' END FROM users WHERE id <= 60;
SQL
cat >"$input_directory/change.sql" <<'SQL'
UPDATE subscriptions SET is_active = false WHERE is_active AND ends_on < current_date;
INSERT INTO subscriptions (user_id) SELECT id FROM users u WHERE NOT EXISTS (SELECT FROM subscriptions WHERE user_id = u.id AND is_active);
SQL
check_restored_rows 'UPDATE subscriptions SET ends_on = current_date - 1 WHERE user_id = 2' 'SELECT count(*) FROM subscriptions WHERE user_id = 2 AND ends_on IS NULL'
