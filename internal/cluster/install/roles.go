package install

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/scram"
)

// maxIdentifierBytes is PostgreSQL's limit on the length of a role name.
const maxIdentifierBytes = 63

// membershipsSQL lets the service role $1 end sessions, and makes each runner, whose name
// starts with $2, inherit from its role. The service role must not inherit from a runner.
const membershipsSQL = `
	SELECT format('GRANT pg_signal_backend TO %I', $1::text) WHERE NOT pg_has_role($1, 'pg_signal_backend', 'USAGE')
	UNION ALL
	SELECT format('REVOKE %s FROM %s GRANTED BY %s', roleid::regrole, member::regrole, grantor::regrole)
	FROM pg_auth_members WHERE pg_get_userbyid(member) = $1 AND starts_with(pg_get_userbyid(roleid), $2)
	UNION ALL
	SELECT format('GRANT %s TO %s WITH INHERIT TRUE', roleid::regrole, member::regrole)
	FROM pg_auth_members WHERE pg_get_userbyid(member) = $2 || pg_get_userbyid(roleid) AND NOT pg_has_role(member, roleid, 'USAGE')`

// grantSchemaUsageSQL repairs a REVOKE from PUBLIC.
const grantSchemaUsageSQL = `
	SELECT format('GRANT USAGE ON SCHEMA %I TO PUBLIC', nspname)
	FROM pg_namespace WHERE nspname IN ('pgland', 'pgland_shadow') AND NOT has_schema_privilege('public', oid, 'USAGE')`

// createServiceRole creates or updates ServiceRole, and returns its password if
// it had to generate one.
func createServiceRole(ctx context.Context, transaction pgx.Tx, password string) (generatedPassword string, err error) {
	var exists bool
	if err := transaction.QueryRow(ctx, `SELECT to_regrole($1) IS NOT NULL`, ServiceRole).Scan(&exists); err != nil {
		return "", err
	}
	if !exists {
		if password == "" {
			generatedPassword = rand.Text()
			password = generatedPassword
		}
		if _, err := transaction.Exec(ctx, `CREATE ROLE pgland LOGIN REPLICATION IN ROLE pg_read_all_stats, pg_read_all_settings`); err != nil {
			return "", fmt.Errorf("create role %s: %w", ServiceRole, err)
		}
	}
	err = executeGenerated(ctx, transaction, membershipsSQL, ServiceRole, RunnerPrefix)
	if err != nil {
		return "", fmt.Errorf("update the memberships of pgland's logins: %w", err)
	}
	// An event trigger of the application on login would run with the service role's privileges.
	// session_replication_role = replica would disable the triggers and foreign keys of pgland's tables.
	err = executeGenerated(ctx, transaction, `SELECT format('ALTER ROLE %I SET %s', rolname, setting)
		FROM pg_roles, unnest(ARRAY['event_triggers=off', 'session_replication_role=origin']) setting
		WHERE rolname = $1 AND (setting = ANY (rolconfig)) IS NOT TRUE`, ServiceRole)
	if err != nil {
		return "", fmt.Errorf("set event_triggers and session_replication_role for role %s: %w", ServiceRole, err)
	}
	if password != "" {
		// A verifier keeps the password itself out of the server's log.
		verifier, err := scram.BuildVerifier(password)
		if err != nil {
			return "", err
		}
		if err := executeGenerated(ctx, transaction, `SELECT format('ALTER ROLE pgland PASSWORD %L', $1::text)`, verifier); err != nil {
			return "", fmt.Errorf("set the password of role %s: %w", ServiceRole, err)
		}
	}
	return generatedPassword, nil
}

// createRunners gives each of newRoles a runner login, and returns all roles
// that have one. It also recreates missing logins, which a dump does not contain.
func createRunners(ctx context.Context, transaction pgx.Tx, newRoles []string) ([]string, error) {
	rows, _ := transaction.Query(ctx, `SELECT role_name FROM pgland.roles
		JOIN pg_roles proposal_role ON rolname = role_name
		WHERE NOT EXISTS (SELECT FROM pg_auth_members WHERE roleid = proposal_role.oid AND pg_get_userbyid(member) = runner_name AND set_option)`)
	rolesWithoutRunner, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return nil, err
	}
	for _, role := range append(rolesWithoutRunner, newRoles...) {
		if err := createRunner(ctx, transaction, role); err != nil {
			return nil, fmt.Errorf("role %q cannot run proposals: %w", role, err)
		}
	}
	// A membership without its options gives no privilege, and pg_hba.conf can need it.
	err = executeGenerated(ctx, transaction, `SELECT format('REVOKE %s OPTION FOR %s FROM %s GRANTED BY %s CASCADE', option, group_role, runner, grantor)
		FROM pgland.roles, pgland.list_extra_memberships(role_name), unnest('{ADMIN,INHERIT,SET}'::text[]) option`)
	if err != nil {
		return nil, fmt.Errorf("revoke the runners' other memberships: %w", err)
	}
	// A runner's login updates the same row, which would make ALTER ROLE fail.
	_, err = transaction.Exec(ctx, `
		UPDATE pg_authid runner SET rolpassword = service.rolpassword FROM pg_authid service
		WHERE service.rolname = $1 AND starts_with(runner.rolname, $2) AND runner.rolpassword IS DISTINCT FROM service.rolpassword`, ServiceRole, RunnerPrefix)
	if err != nil {
		return nil, fmt.Errorf("set the password of the runner logins: %w", err)
	}
	err = executeGenerated(ctx, transaction, `
		SELECT format('ALTER ROLE %I SET backtrace_functions = pgland_runner', rolname) -- For pgland.is_runner.
		FROM pg_roles WHERE starts_with(rolname, $2) AND ('backtrace_functions=pgland_runner' = ANY (rolconfig)) IS NOT TRUE
		UNION ALL
		-- A failed statement and an error's details hold row values, which nothing could remove from the server's log.
		SELECT format('ALTER ROLE %1$I SET log_min_error_statement = panic; ALTER ROLE %1$I SET log_error_verbosity = terse', rolname)
		FROM pg_roles WHERE starts_with(rolname, $2) AND ('log_error_verbosity=terse' = ANY (rolconfig)) IS NOT TRUE
		UNION ALL
		SELECT format('GRANT CONNECT ON DATABASE %I TO %I', d.datname, r.rolname)
		FROM pg_database d, pg_roles r
		WHERE d.datname = current_database() AND (r.rolname = $1 OR r.rolname IN (SELECT runner_name FROM pgland.roles))
		  AND NOT EXISTS (SELECT FROM aclexplode(d.datacl) WHERE grantee = r.oid)`, ServiceRole, RunnerPrefix)
	if err != nil {
		return nil, fmt.Errorf("update the runner logins: %w", err)
	}
	rows, _ = transaction.Query(ctx, `SELECT role_name FROM pgland.roles ORDER BY 1`)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

func createRunner(ctx context.Context, transaction pgx.Tx, role string) error {
	runner := RunnerPrefix + role
	if len(runner) > maxIdentifierBytes {
		return fmt.Errorf("its name is longer than %d bytes", maxIdentifierBytes-len(RunnerPrefix))
	}
	var problem *string
	if err := transaction.QueryRow(ctx, `
		SELECT coalesce(pgland.find_role_problem($1::text), CASE WHEN convert_to($1, getdatabaseencoding()) <> convert_to($1, 'UTF8') THEN
		  format('its name is not ASCII, and PostgreSQL does not convert the names of logins to the encoding %s', getdatabaseencoding()) END)`,
		role).Scan(&problem); err != nil {
		return err
	}
	if problem != nil {
		return fmt.Errorf("%s", *problem)
	}
	// A proposal can become the runner with RESET SESSION AUTHORIZATION. The runner inherits
	// from the role, so that no error of privilege hides that from the audit. The watchdog
	// resolves a runner's deadlocks, because a proposal could catch the deadlock detector's error.
	err := executeGenerated(ctx, transaction, `
		SELECT format('CREATE ROLE %1$I LOGIN; ALTER ROLE %1$I SET deadlock_timeout = ''1d''', $1::text)
		WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = $1)
		UNION ALL
		SELECT format('GRANT %I TO %I WITH INHERIT TRUE, SET TRUE', $2::text, $1::text)
		WHERE NOT EXISTS (SELECT FROM pg_auth_members WHERE member = to_regrole(quote_ident($1)) AND roleid = to_regrole(quote_ident($2)) AND set_option)`,
		runner, role)
	if err != nil {
		return err
	}
	_, err = transaction.Exec(ctx, `INSERT INTO pgland.roles VALUES ($1, $2, to_regrole(quote_ident($1::name))) ON CONFLICT DO NOTHING`, role, runner)
	return err
}

// executeGenerated executes each statement that query returns. Utility
// statements take no parameters, so query quotes the arguments with format().
func executeGenerated(ctx context.Context, transaction pgx.Tx, query string, arguments ...any) error {
	rows, _ := transaction.Query(ctx, query, arguments...)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if _, err := transaction.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}
