#!/usr/bin/env bash
# A file that fails in plain SQL, in every order of its rows, lands and deletes rows.
# A task has author_id ON DELETE CASCADE, reviewer_id ON DELETE SET NULL, and a CHECK that an approved task has a reviewer. Staging deletes all tasks before it sets NULL.
# Cause: commutesWithKey (internal/engine/shadow/consequence_order.go) assumes that the order of one level "shows only in triggers", and ignores CHECK and NOT NULL.
# Trigger: after the rehearsal, two users who are deleted approve each other's tasks.
# VARIANT=two_set_null has two SET NULL keys. VARIANT=false_refusal is the reverse, of severity 3: a valid file is refused with sql_error.
. "$(dirname "$0")/../reinsertion/lib.sh"
author='author_id int REFERENCES users ON DELETE CASCADE'
reviewer='reviewer_id int REFERENCES users ON DELETE SET NULL'
columns="$author, $reviewer, CHECK (NOT is_approved OR reviewer_id IS NOT NULL)"
write='UPDATE tasks SET reviewer_id = 703 - id, is_approved = true WHERE id IN (3, 700)'
case ${VARIANT:-} in
two_set_null) columns="$reviewer, ${author/CASCADE/SET NULL}, CHECK (NOT is_approved OR reviewer_id IS NULL OR author_id IS NOT NULL)" ;;
false_refusal)
  columns="$reviewer, $author, CHECK (NOT is_approved OR reviewer_id IS NOT NULL)"
  write='UPDATE tasks SET reviewer_id = 700, is_approved = true WHERE id = 3' ;;
esac
cat >"$input_directory/schema.sql" <<SQL
CREATE TABLE users (id int PRIMARY KEY);
CREATE TABLE tasks (id int PRIMARY KEY, is_approved boolean NOT NULL DEFAULT false, $columns);
CREATE INDEX ON tasks (author_id); CREATE INDEX ON tasks (reviewer_id);
INSERT INTO users SELECT generate_series(1, 2000);
INSERT INTO tasks (id, author_id, reviewer_id) SELECT id, id, 2001 - id FROM users;
SQL
printf '%s\n' '-- pgland:overwrite tasks.*' 'DELETE FROM users WHERE id <= 1000;' >"$input_directory/change.sql"
compare_with_plain_sql "$write" 'SELECT count(*) FROM tasks'
