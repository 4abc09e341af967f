#!/usr/bin/env bash
# A deleted row returns, after one DELETE and without a directive.
# NOT EXISTS on a parent table finds a row of its inheritance child. A customer deletes that row, and the landing inserts it into the parent.
# Cause: the list of a search has only the rows of the insert's own root table, and an inheritance child is another root (listScansBeforeInserts, internal/sql/analyzer/insert_lookups.go).
. "$(dirname "$0")/lib.sh"
cat >"$input_directory/schema.sql" <<'SQL'
CREATE TABLE users (id int PRIMARY KEY);
CREATE TABLE coupons (id serial PRIMARY KEY, user_id int NOT NULL);
CREATE TABLE coupons_2025 (PRIMARY KEY (id)) INHERITS (coupons);
INSERT INTO users SELECT generate_series(1, 40);
INSERT INTO coupons_2025 (user_id) VALUES (1), (2), (3);
SQL
echo 'INSERT INTO coupons (user_id) SELECT id FROM users u WHERE NOT EXISTS (SELECT FROM coupons WHERE user_id = u.id);' >"$input_directory/change.sql"
check_restored_rows 'DELETE FROM coupons WHERE user_id = 2' 'SELECT count(*) FROM coupons WHERE user_id = 2'
