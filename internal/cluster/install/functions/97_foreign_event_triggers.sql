-- The DDL of these SECURITY DEFINER functions would fire the application's event triggers with a
-- superuser's privileges. pgland's own event triggers ignore their only caller, the service role.
DO $$
DECLARE
  function_name text;
BEGIN
  FOREACH function_name IN ARRAY '{attach_job, complete_key, create_copy, create_index, create_job, create_log, create_log_function, drop_job, prepare_shrinking, start_copy_counts}'::text[] LOOP
    EXECUTE format('ALTER FUNCTION pgland_shadow.%I SET event_triggers = off', function_name);
  END LOOP;
END $$;
ALTER FUNCTION pgland.update_dump_members SET event_triggers = off;
