package install

import (
	"context"

	"github.com/jackc/pgx/v5"
)

const (
	// identifyRolesSQL sets role_oid where it is NULL, or from another cluster. The runner's membership
	// follows a renamed role, and ends with a dropped one, so the name counts only after a restore.
	identifyRolesSQL = `
		UPDATE pgland.roles SET role_oid = coalesce(
			(SELECT roleid FROM pg_auth_members WHERE member = to_regrole(quote_ident(runner_name)) AND set_option
			 ORDER BY pg_get_userbyid(roleid) = role_name DESC, oid LIMIT 1),
			CASE WHEN NOT ` + hasOriginalRunnerSQL + ` THEN to_regrole(quote_ident(role_name))::oid END)
		WHERE role_oid IS NULL OR NOT ` + isOriginalDatabaseSQL

	isOriginalDatabaseSQL = `EXISTS (SELECT FROM pgland.origin WHERE database_identity = pgland.get_database_identity())`

	// hasOriginalRunnerSQL is false after a restore, until `init` has found the role and created its runner. In
	// the transaction whose migration adds role_oid, a missing runner is no such evidence: it can have been dropped with its role.
	hasOriginalRunnerSQL = `(` + isOriginalDatabaseSQL + ` AND (to_regrole(quote_ident(runner_name)) IS NOT NULL
		OR EXISTS (SELECT FROM pgland.migrations WHERE version = 48 AND applied_at = now())))`

	// staleRolesSQL selects the registrations whose role was renamed or dropped. After a restore, a role may not be created yet.
	staleRolesSQL = `(SELECT * FROM pgland.roles
		WHERE NOT EXISTS (SELECT FROM pg_roles WHERE oid = role_oid AND rolname = role_name) AND (role_oid IS NOT NULL OR ` + hasOriginalRunnerSQL + `)) stale`

	// unregisterRolesSQL keeps a later role of the same name from getting the tokens, proposals and sessions
	// of the registered one. The revocation is for the audit trail: the last statement deletes the tokens.
	unregisterRolesSQL = `
		UPDATE pgland.tokens SET revoked_at = now() FROM ` + staleRolesSQL + ` WHERE tokens.role_name = stale.role_name AND revoked_at IS NULL;
		UPDATE pgland.proposals SET role_name = coalesce((SELECT rolname FROM pg_roles WHERE oid = role_oid), stale.role_name || ' (dropped)')
		FROM ` + staleRolesSQL + ` WHERE proposals.role_name = stale.role_name;
		SELECT pg_terminate_backend(pid) FROM pg_stat_activity, ` + staleRolesSQL + ` WHERE datname = current_database() AND usename = runner_name;
		DELETE FROM pgland.roles WHERE role_name IN (SELECT role_name FROM ` + staleRolesSQL + `)`
)

// updateRegistrations unregisters the proposal roles that were renamed or dropped. It precedes the adoption of a restored database.
func updateRegistrations(ctx context.Context, transaction pgx.Tx) error {
	_, err := transaction.Exec(ctx, identifyRolesSQL+`; `+unregisterRolesSQL)
	return err
}
