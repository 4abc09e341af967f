-- Always empty. A runner's session inserts a row to become a session of its proposal role.
CREATE UNLOGGED TABLE pgland.logins (role_name name);
-- Not in force here. pgland.protect_hidden_rows copies it.
CREATE POLICY pgland_runner ON pgland.logins AS RESTRICTIVE USING (NOT starts_with(session_user, 'pgland_run_')) WITH CHECK (true);

-- Always empty. A session's number of scans of it counts the forbidden operations of its proposal.
CREATE UNLOGGED TABLE pgland.violations ();
