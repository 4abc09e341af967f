package install

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// The first temporary table in a connection slot creates the slot's two schemas, and a new schema makes every
// session plan all its statements again. A landing opens up to 17 sessions with temporary tables beside customers,
// so an installation creates those schemas in advance. journal/temporary-schemas.md has the measurements.

// createTemporarySchemasSQL omits the slots of other sessions, which could create their schemas at the same time. It
// revokes the default privileges that CREATE SCHEMA applies. The role with the OID 10 owns every temporary schema.
//
// A session that connects meanwhile does not see its schemas, and would get a unique violation after the commit. So the block finally
// drops the schemas of each slot that is now in use, and commits at once. A session in its first transaction is not yet
// listed in the statistics, but its lock has the slot's number. Standbys would replay a lock that delays logins.
const createTemporarySchemasSQL = `DO $$
DECLARE
  max_slot_count constant integer := 1000;
  schema_name text;
  grantee_name text;
  created_names text[] := '{}';
  used_slots text[];
BEGIN
  PERFORM set_config('allow_system_table_mods', 'on', true), set_config('event_triggers', 'off', true), set_config('lock_timeout', '10ms', true);
  FOR schema_name IN
    SELECT prefix || slot FROM generate_series(0, least(current_setting('max_connections')::integer, max_slot_count) - 1) slot,
      unnest('{pg_temp_, pg_toast_temp_}'::text[]) prefix
    WHERE to_regnamespace(prefix || slot) IS NULL
      AND slot NOT IN (SELECT id FROM pg_stat_get_backend_idset() id WHERE pg_stat_get_backend_pid(id) <> pg_backend_pid())
  LOOP
    EXECUTE format('CREATE SCHEMA %I AUTHORIZATION %s', schema_name, 10::regrole);
    created_names := created_names || schema_name;
    FOR grantee_name IN
      SELECT DISTINCT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') FROM pg_namespace, aclexplode(nspacl) WHERE nspname = schema_name::name AND grantee <> nspowner
    LOOP
      EXECUTE format('REVOKE ALL ON SCHEMA %I FROM %s', schema_name, grantee_name);
    END LOOP;
  END LOOP;
  IF created_names = '{}' THEN
    RETURN;
  END IF;
  PERFORM set_config('synchronous_commit', 'off', true);
  used_slots := ARRAY(SELECT split_part(virtualxid, '/', 1) FROM pg_locks WHERE locktype = 'virtualxid' AND granted AND pid <> pg_backend_pid());
  PERFORM pg_stat_clear_snapshot();
  used_slots := used_slots || ARRAY(SELECT id::text FROM pg_stat_get_backend_idset() id WHERE pg_stat_get_backend_pid(id) <> pg_backend_pid());
  FOR schema_name IN SELECT prefix || slot FROM unnest(used_slots) slot, unnest('{pg_temp_, pg_toast_temp_}'::text[]) prefix INTERSECT SELECT unnest(created_names) LOOP
    EXECUTE format('DROP SCHEMA %I', schema_name);
  END LOOP;
END $$`

// createTemporarySchemas gives up if a new session creates one of them meanwhile. Landings work without them.
func createTemporarySchemas(ctx context.Context, connection *pgx.Conn) error {
	_, err := connection.Exec(ctx, createTemporarySchemasSQL)
	switch sqlstate.GetCode(err) {
	case pgerrcode.UniqueViolation, pgerrcode.DuplicateSchema, pgerrcode.LockNotAvailable, pgerrcode.DeadlockDetected:
		return nil
	}
	if err != nil {
		return fmt.Errorf("create the temporary schemas: %w", err)
	}
	return nil
}
