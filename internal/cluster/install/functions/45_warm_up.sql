-- Makes a new session compile and plan the functions of a landing, which it would otherwise do
-- inside its first fence. It locks no table of the application. The caller rolls back.
CREATE OR REPLACE FUNCTION pgland.warm_up_session(secret text, watch_key bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  no_rows constant jsonb := format('[{"table": %s, "columns": ["id"], "keys": [], "mode": "KEY SHARE"}]', 'pgland.proposals'::regclass::oid);
  -- No proposal has such an ID, and no other session uses it.
  missing_id constant text := '-' || watch_key;
BEGIN
  PERFORM pgland.begin_execution(secret, watch_key), pgland.prepare_deferred_triggers();
  PERFORM pgland.get_object_version('{}'), pgland.audit_schema(NULL, NULL, NULL), pgland.find_due_deadlock_check('1s', '0');
  PERFORM pgland.start_fence(0), pgland.lock_rows(secret, no_rows, '0'), pgland.run_deferred_triggers(), pgland.can_role_read_table(0, 0);
  PERFORM pgland.count_captured_rows(secret, 0), pgland.list_captured_rows(secret, 0, 0, '{}', '{}', '{}', NULL);
  PERFORM pgland.insert_effects(secret, missing_id, '', '{}', '{}'), pgland.insert_row_chunk(secret, missing_id, 1, '');
  PERFORM pgland.reject_late_writes(), pgland.finish_fence(watch_key);
  -- Each of these fails after it has planned its write.
  BEGIN
    PERFORM pgland.prepare_landed_verdict(secret, missing_id, 0, '');
  EXCEPTION WHEN SQLSTATE 'PL001' THEN
  END;
  BEGIN
    PERFORM pgland.insert_landed_verdict(secret, missing_id, '{}', '[]', now(), '{}');
  EXCEPTION WHEN foreign_key_violation THEN
  END;
END $$;
