package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

const (
	// setOwnerRoleSQL makes the bootstrap superuser own what the session creates. No other role is sure to stay a superuser.
	setOwnerRoleSQL = `SELECT set_config('role', pg_get_userbyid(10), false)`

	// listOwnerChangesSQL finds the installed objects of other roles, unless such a role restored them: it cannot create
	// event triggers. Tables precede their sequences. pgland.update_key_share_security chooses the dump role for one table.
	listOwnerChangesSQL = `
		SELECT format('ALTER %s %s OWNER TO %I', type, identity, pg_get_userbyid(10))
		FROM pg_shdepend, pg_identify_object(classid, objid, objsubid)
		WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND deptype = 'o'
		  AND NOT starts_with(pg_get_userbyid(refobjid), 'pgland_dump_') AND identity !~ '_[0-9]+([_(]|$)'
		  AND (schema IN ('pgland', 'pgland_shadow') OR type = 'schema' AND identity IN ('pgland', 'pgland_shadow')
		       OR type = 'publication' AND identity IN ('pgland_keyed', 'pgland_keyless') OR type = 'event trigger' AND identity = ANY ($1))
		  AND EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('pgland.handle_ddl_event'))
		ORDER BY type = 'sequence'`

	// reassignGateSQL does what ALTER TABLE ... OWNER TO does for the tables that every writing transaction locks. Under traffic
	// that command never gets its lock. The tables have no index or sequence.
	reassignGateSQL = `
		WITH tables AS (
			UPDATE pg_class SET relowner = 10, relacl = (
				SELECT array_agg(makeaclitem(grantee, 10, privileges, false))
				FROM (SELECT CASE grantee WHEN relowner THEN 10 ELSE grantee END AS grantee, string_agg(privilege_type, ',') AS privileges
				      FROM aclexplode(relacl) GROUP BY 1) grants)
			WHERE oid IN (to_regclass('pgland.gate'), to_regclass('pgland.ticket_view'), to_regclass('pgland.gate_tickets'), to_regclass('pgland.commit_tickets')) AND relowner <> 10
			  AND EXISTS (SELECT FROM pg_event_trigger WHERE evtfoid = to_regproc('pgland.handle_ddl_event'))
			RETURNING oid, reltype
		), types AS (
			UPDATE pg_type SET typowner = 10 FROM tables WHERE reltype IN (pg_type.oid, typelem))
		DELETE FROM pg_shdepend USING tables
		WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_class'::regclass AND objid = tables.oid AND deptype = 'o'`
)

// reassignObjects gives the bootstrap superuser what an earlier release, or a restore, left to another role.
// Each object has its own transaction, because customers' writes lock some of them.
func reassignObjects(ctx context.Context, connection *pgx.Conn) error {
	if _, err := connection.Exec(ctx, reassignGateSQL); err != nil {
		return fmt.Errorf("change the owner of the commit gate: %w", err)
	}
	rows, _ := connection.Query(ctx, listOwnerChangesSQL, EventTriggerNames)
	statements, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return fmt.Errorf("list the owners of pgland's objects: %w", err)
	}
	for _, statement := range statements {
		if err := executeWithLockRetry(ctx, connection, ownTables, `SET LOCAL event_triggers = off; `+statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}
