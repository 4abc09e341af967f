#!/usr/bin/env bash
# A landing creates again the workspace and membership that a customer has deleted. The join column workspace_id is a lookup column
# (listLookupColumns), and gets a new identifier from RETURNING, so it never matches. CONTROL=1 searches members without the join.
. "$(dirname "$0")/lib.sh"
start_cluster --nodes 1
create_schema "CREATE TABLE workspaces (id serial PRIMARY KEY, kind text); CREATE TABLE members (workspace_id int REFERENCES workspaces ON DELETE CASCADE, user_id int);
  INSERT INTO workspaces (kind) VALUES ('personal'); INSERT INTO members VALUES (1, 1)"
run_case verdict "refused overwrite" "DO \$\$ DECLARE current_id int; new_id int; BEGIN FOR current_id IN SELECT id FROM users LOOP
  IF NOT EXISTS (SELECT FROM members m $(choose_variant "JOIN workspaces w ON w.id = m.workspace_id AND w.kind = 'personal'" '') WHERE m.user_id = current_id) THEN
    INSERT INTO workspaces (kind) VALUES ('personal') RETURNING id INTO new_id; INSERT INTO members VALUES (new_id, current_id);
  END IF; END LOOP; END \$\$;" "DELETE FROM workspaces WHERE id = 1"
require_equal "memberships of user 1" 0 "$(run_sql -c 'SELECT count(*) FROM members WHERE user_id = 1')"
exit_with_result
