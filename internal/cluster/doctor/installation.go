package doctor

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/install"
)

const reinstallFix = "Run pgland uninstall and pgland init. This deletes the history of proposals and any undelivered effects."

// objectRule is a check that lists the objects which violate it.
type objectRule struct {
	check string
	level Level
	// query returns one text column.
	query string
	// problem precedes the list of objects; success is the message without any.
	problem, success string
	fix              string
}

func (i *inspection) applyRules(ctx context.Context, rules ...objectRule) error {
	for _, rule := range rules {
		rows, _ := i.pool.Query(ctx, rule.query)
		names, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return err
		}
		message := rule.success
		if len(names) > 0 {
			message = rule.problem + ": " + formatNames(names)
		}
		i.addResult(rule.check, len(names) == 0, rule.level, message, rule.fix)
	}
	return nil
}

func (i *inspection) checkSchema(ctx context.Context) error {
	err := install.CheckReady(ctx, i.pool)
	versionError, isVersionError := errors.AsType[*install.VersionError](err)
	switch {
	case err == nil:
		i.isInstalled = true
		i.addFinding("schema", LevelOK, "the schema pgland is installed and current", "")
	case errors.Is(err, install.ErrNotInstalled):
		i.addFinding("schema", LevelError, "pgland is not installed in this database", "Run pgland init --role ROLE.")
	case errors.Is(err, install.ErrRestored):
		i.addFinding("schema", LevelError, err.Error(),
			"Run pgland init. It cancels the open proposals and marks the undelivered effects in_doubt.")
	case errors.Is(err, install.ErrOtherFunctions):
		i.addFinding("schema", LevelError, "the functions in the schema pgland belong to another build of pgland", "Run pgland init.")
	case isVersionError:
		fix := "Run pgland init."
		if versionError.Installed > versionError.Expected {
			fix = "Upgrade this program."
		}
		i.addFinding("schema", LevelError,
			fmt.Sprintf("the schema pgland has version %d, and this program needs version %d", versionError.Installed, versionError.Expected), fix)
	default:
		return err
	}
	return nil
}

func (i *inspection) checkEventTriggers(ctx context.Context) error {
	return i.applyRules(ctx, objectRule{
		check: "schema_triggers", level: LevelError,
		query: `SELECT unnest('{` + strings.Join(install.EventTriggerNames, ",") + `}'::text[])
		        EXCEPT SELECT evtname FROM pg_event_trigger WHERE evtenabled = 'A' ORDER BY 1`,
		problem: "no proposal can run, because event triggers are missing or not enabled always",
		success: "pgland's event triggers are enabled",
		fix:     "Run `pgland init`.",
	}, objectRule{
		check: "owner", level: LevelError,
		query: `SELECT DISTINCT quote_ident(rolname) FROM pg_event_trigger JOIN pg_roles r ON r.oid = evtowner
		        WHERE evtname = 'pgland_ddl_end' AND NOT rolsuper`,
		problem: "schema changes fail, because the owner of pgland's objects is no longer a superuser",
		success: "a superuser owns pgland's objects",
		fix:     "Run `pgland init`.",
	}, objectRule{
		check: "commit_gate", level: LevelError,
		query: `SELECT 'pgland_pass_gate' WHERE 2 > (
		          SELECT count(*) FROM pg_trigger WHERE tgrelid IN (to_regclass('pgland.gate_tickets'), to_regclass('pgland.deferred_tickets'))
		            AND tgenabled = 'A' AND tginitdeferred)
		          OR to_regclass('pgland.ticket_view') IS NOT NULL AND 2 > (
		            SELECT count(*) FROM pg_trigger WHERE tgrelid = to_regclass('pgland.ticket_view') AND (tginitdeferred OR tgname = 'pgland_skip_row'))`,
		problem: "landings cannot fence customers' commits, because a trigger is missing, not enabled always or not deferred",
		success: "the commit gate is enabled",
		fix:     "Run `pgland init`. If the trigger is missing: " + reinstallFix,
	})
}

func (i *inspection) checkPublications(ctx context.Context) error {
	return i.applyRules(ctx, objectRule{
		check: "publications", level: LevelError,
		query: `SELECT unnest('{pgland_keyed, pgland_keyless}'::text[])
		        EXCEPT SELECT pubname FROM pg_publication
		        WHERE pubinsert AND pubtruncate AND NOT pubviaroot
		          AND pubupdate = (pubname = 'pgland_keyed') AND pubdelete = pubupdate ORDER BY 1`,
		problem: "the change feed is incomplete, because publications are missing or altered",
		success: "pgland's publications are intact",
		fix:     "Drop a publication that was altered, and run `pgland init`.",
	}, objectRule{
		check: "all_tables_publications", level: LevelWarning,
		query:   `SELECT quote_ident(pubname) FROM pg_publication WHERE puballtables ORDER BY 1`,
		problem: "pgland's tables, which stop a PostgreSQL subscriber, are included in publications FOR ALL TABLES",
		success: "no publication includes pgland's tables",
		fix:     "Publish FOR TABLES IN SCHEMA instead, unless the consumers ignore unknown tables.",
	})
}

func (i *inspection) checkTables(ctx context.Context) error {
	return i.applyRules(ctx, objectRule{
		check: "table_triggers", level: LevelError,
		query:   `SELECT table_name FROM pgland.enrolment WHERE has_disabled_trigger ORDER BY 1`,
		problem: "pgland's triggers are disabled on",
		success: "none of pgland's triggers is disabled",
		fix:     "Run pgland init.",
	}, objectRule{
		check: "own_triggers", level: LevelError,
		query:   `SELECT format('%I on %s', trigger_name, table_name) FROM ` + install.AlteredTriggersSQL + ` ORDER BY 1`,
		problem: "triggers that protect pgland's tables are disabled, or no longer enabled always",
		success: "the triggers on pgland's tables are enabled",
		fix:     "Run pgland init.",
	}, objectRule{
		check: "enrolment", level: LevelWarning,
		query: `SELECT table_name FROM pgland.enrolment
		        WHERE NOT has_disabled_trigger AND (NOT is_enrolled OR coverage <> expected_coverage) ORDER BY 1`,
		problem: "proposals cannot use tables that are not enrolled",
		success: "every table is enrolled",
		fix:     "Run pgland init.",
	}, objectRule{
		check: "feed_coverage", level: LevelWarning,
		query:   `SELECT table_name FROM pgland.enrolment WHERE expected_coverage = 'none' ORDER BY 1`,
		problem: "unlogged tables are absent from branches and from the change feed",
		success: "no table is unlogged",
		fix:     "Run ALTER TABLE name SET LOGGED for each table that proposals use.",
	}, objectRule{
		check: "table_keys", level: LevelWarning,
		query:   `SELECT table_name FROM pgland.enrolment WHERE expected_coverage = 'keyless' ORDER BY 1`,
		problem: "every UPDATE or DELETE conflicts with every proposal that reads the same table, for tables without a replica identity",
		success: "every logged table has a replica identity",
		fix:     "Add a primary key without generated columns to each of them that customers update or delete from.",
	})
}

func (i *inspection) checkServiceRole(ctx context.Context) error {
	return i.applyRules(ctx, objectRule{
		check: "service_role", level: LevelError,
		query: `SELECT requirement FROM (VALUES ('pgland')) AS service (name) LEFT JOIN pg_roles r ON rolname = name,
		        LATERAL (VALUES ('LOGIN', rolcanlogin), ('REPLICATION', rolreplication),
		                        ('an unexpired password', coalesce(rolvaliduntil > now(), true)),
		                        ('pg_read_all_stats', pg_has_role(r.oid, 'pg_read_all_stats', 'USAGE')),
		                        ('CONNECT', has_database_privilege(r.oid, current_database(), 'CONNECT'))) AS checks (requirement, is_met)
		        WHERE is_met IS NOT TRUE`,
		problem: "the role pgland lacks",
		success: "the role pgland has its privileges",
		fix:     "Run ALTER ROLE pgland LOGIN REPLICATION VALID UNTIL 'infinity'; GRANT pg_read_all_stats TO pgland; then run pgland init.",
	}, objectRule{
		check: "system_views", level: LevelError,
		query: `SELECT format('%s (%I)', view_name, rolname)
		        FROM (SELECT unnest('{pg_settings, pg_roles}'::text[]), 'pgland'::name UNION ALL SELECT 'pg_settings', role_name FROM pgland.roles) AS needed (view_name, role_name)
		        JOIN pg_roles r ON rolname = role_name
		        WHERE NOT has_table_privilege(r.oid, view_name, 'SELECT')
		           OR view_name = 'pg_settings' AND NOT has_function_privilege(r.oid, 'pg_show_all_settings()', 'EXECUTE') ORDER BY 1`,
		problem: "branch hosts or proposals fail, because roles cannot read system views",
		success: "pgland and the registered roles can read the system views that they need",
		fix:     "Grant SELECT on each view to the role that is named, and for pg_settings also EXECUTE on the function pg_show_all_settings.",
	})
}

func (i *inspection) checkProposalRoles(ctx context.Context) error {
	return i.applyRules(ctx, objectRule{
		check: "proposal_roles", level: LevelError,
		query: `SELECT format('%I (%s)', role_name, problem) FROM pgland.roles, coalesce(pgland.find_role_problem(role_name),
		          CASE WHEN role_oid <> to_regrole(quote_ident(role_name))::oid THEN 'the registered role was renamed or dropped' END) AS problem
		        WHERE problem IS NOT NULL
		        UNION ALL SELECT 'none is registered' WHERE NOT EXISTS (SELECT FROM pgland.roles) ORDER BY 1`,
		problem: "roles cannot run proposals",
		success: "every registered role can run proposals",
		fix:     "Run pgland init --role ROLE with an unprivileged role, or revoke the privilege that is named. pgland init also unregisters a role that was dropped or renamed.",
	}, objectRule{
		check: "schema_usage", level: LevelError,
		query: `SELECT format('%I (%I)', nspname, rolname) FROM pgland.roles JOIN pg_roles r ON rolname = role_name, pg_namespace n
		        WHERE nspname IN ('pgland', 'pgland_shadow') AND NOT has_schema_privilege(r.oid, n.oid, 'USAGE') ORDER BY 1`,
		problem: "proposals fail, because roles lack USAGE on pgland's schemas",
		success: "every registered role can use pgland's schemas",
		fix:     "Run pgland init.",
	}, objectRule{
		check: "temporary_tables", level: LevelWarning,
		query: `SELECT quote_ident(role_name) FROM pgland.roles JOIN pg_roles ON rolname = role_name
		        WHERE NOT has_database_privilege(pg_roles.oid, current_database(), 'TEMPORARY') ORDER BY 1`,
		problem: "roles lack the privilege TEMPORARY, which undo, COPY and the shadow strategy need",
		success: "every registered role can create temporary tables",
		fix:     "Run GRANT TEMPORARY ON DATABASE ... TO ROLE.",
	}, objectRule{
		check: "runner_logins", level: LevelError,
		query: `SELECT quote_ident(runner_name) FROM pgland.roles
		        LEFT JOIN pg_roles runner ON runner.rolname = runner_name
		        LEFT JOIN pg_roles proposal_role ON proposal_role.rolname = role_name
		        WHERE (runner.rolcanlogin AND coalesce(runner.rolvaliduntil > now(), true)
		               AND pg_has_role(runner.oid, proposal_role.oid, 'SET')
		               AND pg_has_role(runner.oid, proposal_role.oid, 'USAGE')
		               AND NOT EXISTS (SELECT FROM pgland.list_extra_memberships(role_name))
		               AND pg_has_role(to_regrole('pgland')::oid, 'pg_signal_backend', 'USAGE')
		               AND has_database_privilege(runner.oid, current_database(), 'CONNECT')) IS NOT TRUE ORDER BY 1`,
		problem: "runner logins are missing, locked or without their memberships, or have others",
		success: "every registered role has a working runner login",
		fix:     "Run pgland init. If that does not help, drop each of these logins, then run pgland init --role ROLE for its role.",
	})
}

// checkReadOnlyRoles does nothing if an administrator has revoked the access to pg_db_role_setting.
func (i *inspection) checkReadOnlyRoles(ctx context.Context) error {
	var canRead bool
	err := i.pool.QueryRow(ctx, `SELECT has_table_privilege('pg_db_role_setting', 'SELECT')`).Scan(&canRead)
	if err != nil || !canRead {
		return err
	}
	return i.applyRules(ctx, objectRule{
		check: "read_only_roles", level: LevelError,
		query: `SELECT quote_ident(role_name) FROM pgland.roles JOIN pg_roles r ON rolname = role_name
		        WHERE (SELECT split_part(setting, '=', 2) FROM pg_db_role_setting, unnest(setconfig) setting
		               WHERE starts_with(setting, 'default_transaction_read_only=') AND setrole IN (0, r.oid)
		                 AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
		               ORDER BY setrole DESC, setdatabase DESC LIMIT 1)::boolean ORDER BY 1`,
		problem: "default_transaction_read_only refuses every proposal of",
		success: "no registered role has default_transaction_read_only",
		fix:     "Run ALTER ROLE ... IN DATABASE ... SET default_transaction_read_only = off.",
	})
}
