-- All privileges on pgland's objects. This file also runs after a restore, which can omit them.
--
-- It first removes whatever the administrator's default privileges gave to other
-- roles. Functions guard themselves, and customers' triggers call some of them, so
-- everyone may execute all but trigger functions and those listed at the end.

DO $$
DECLARE
  statement text;
BEGIN
  IF to_regrole(pgland.get_dump_role()) IS NULL THEN
    EXECUTE format('CREATE ROLE %I', pgland.get_dump_role());
  END IF;
  -- After a restore without privileges, a member of pg_read_all_data can have read the key.
  IF has_function_privilege('public', 'pgland.unseal_key'::regproc, 'EXECUTE') THEN
    REFRESH MATERIALIZED VIEW pgland.secret_key;
  END IF;
  FOR statement IN
    SELECT DISTINCT format('REVOKE ALL ON %s FROM %s', c.oid::regclass, coalesce(nullif(a.grantee, 0)::regrole::text, 'PUBLIC'))
    FROM pg_class c, aclexplode(c.relacl) a
    WHERE pgland.is_installed_object(c.relnamespace, c.relname) AND a.grantee <> c.relowner
    UNION
    SELECT format('REVOKE ALL ON SCHEMA %I FROM %s', n.nspname, a.grantee::regrole)
    FROM pg_namespace n, aclexplode(n.nspacl) a WHERE pgland.is_installed_object(n.oid, '') AND a.grantee NOT IN (0, n.nspowner)
    UNION
    SELECT format('REVOKE ALL ON ROUTINE %s FROM %s', p.oid::regprocedure, a.grantee::regrole)
    FROM pg_proc p, aclexplode(p.proacl) a WHERE pgland.is_installed_object(pronamespace, proname) AND a.grantee NOT IN (0, p.proowner)
    UNION
    -- Another role could attach a trigger function to a table of its own.
    SELECT format(CASE WHEN prorettype IN ('trigger'::regtype, 'event_trigger'::regtype) AND (prosecdef OR pronamespace = 'pgland'::regnamespace)
                       THEN 'REVOKE ALL ON ROUTINE %s FROM PUBLIC' ELSE 'GRANT EXECUTE ON ROUTINE %s TO PUBLIC' END, oid::regprocedure)
    FROM pg_proc WHERE pgland.is_installed_object(pronamespace, proname)
  LOOP
    EXECUTE statement;
  END LOOP;
  FOR statement IN
    SELECT format('GRANT SELECT ON %s TO %I', oid::regclass, pgland.get_dump_role()) FROM pg_class
    WHERE relnamespace IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace) AND relkind IN ('r', 'p', 'S')
    UNION
    SELECT format('GRANT SELECT ON %s TO pgland', oid::regclass) FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'v') AND pgland.is_installed_object(relnamespace, relname)
  LOOP
    EXECUTE statement;
  END LOOP;
  -- The dump of a table includes its triggers.
  GRANT EXECUTE ON FUNCTION pgland.capture_row TO PUBLIC;
END $$;
REVOKE CREATE ON SCHEMA pgland FROM PUBLIC;
-- With its own grant, a server can still report a REVOKE from PUBLIC.
GRANT USAGE ON SCHEMA pgland, pgland_shadow TO PUBLIC, pgland;
GRANT SELECT ON pgland.enrolment TO PUBLIC;
GRANT INSERT ON pgland.logins TO PUBLIC;
GRANT SELECT, INSERT, UPDATE, DELETE, MAINTAIN ON ALL TABLES IN SCHEMA pgland TO pgland;
REVOKE INSERT, UPDATE, DELETE ON pgland.audit_events, pgland.approval_policy, pgland.approval_rules, pgland.origin,
  pgland.approval_requirements, pgland.approval_groups, pgland.landing_windows, pgland.policy_table_names, pgland.column_drops,
  pgland.declarations, pgland.migrations, pgland.function_set FROM pgland;
GRANT USAGE ON ALL SEQUENCES IN SCHEMA pgland TO pgland;
REVOKE USAGE ON pgland.encryption_key_a, pgland.encryption_key_b, pgland.encryption_key_c, pgland.encryption_key_d FROM pgland;
GRANT SELECT ON pgland.encryption_key_a, pgland.encryption_key_b, pgland.encryption_key_c, pgland.encryption_key_d TO pgland;
-- Only an execution's own functions write these. The leader deletes the garbage.
REVOKE INSERT, UPDATE ON pgland.executions, pgland.captured_rows, pgland.pending_objects, pgland.trigger_events FROM pgland;

-- A test of session_user would also admit a table owner's code, which an index build or a vacuum runs in the service role's session.
DO $$
DECLARE
  service_functions constant text := 'pgland.check_history, pgland.derive_secret, pgland.expire_declarations, pgland.get_custom_settings, pgland.read_process_status,
    pgland.republish_requested_table, pgland.reserve_keys, pgland.count_remaining_values, pgland.terminate_realtime_runners,
    pgland.arm_gate, pgland.disarm_gate, pgland.log_restart_point, pgland.unseal_key, pgland.update_dump_members,
    pgland_shadow.abandon_job, pgland_shadow.add_hot_rows, pgland_shadow.adopt_job, pgland_shadow.attach_job, pgland_shadow.change_placeholders,
    pgland_shadow.analyze_swapped_table, pgland_shadow.create_rewrite_queue, pgland_shadow.set_polled_tables,
    pgland_shadow.complete_key, pgland_shadow.create_copy, pgland_shadow.create_index, pgland_shadow.create_job, pgland_shadow.create_log,
    pgland_shadow.create_log_function, pgland_shadow.delete_last_pages, pgland_shadow.describe_node, pgland_shadow.detach_job, pgland_shadow.drop_job,
    pgland_shadow.block_writers, pgland_shadow.list_followers, pgland_shadow.record_standbys,
    pgland_shadow.list_volumes, pgland_shadow.loosen_job_dependencies, pgland_shadow.prepare_shrinking, pgland_shadow.request_lock,
    pgland_shadow.sample_commits, pgland_shadow.start_copy_counts, pgland_shadow.stop_mirror, pgland_shadow.prepare_long_copy, pgland_shadow.trim_logs';
BEGIN
  EXECUTE format('REVOKE ALL ON FUNCTION %1$s, pgland.seal_key FROM PUBLIC; GRANT EXECUTE ON FUNCTION %1$s TO pgland', service_functions);
END $$;
