-- All privileges on pgland's objects. This file also runs after a restore, which can omit them.
--
-- It first removes whatever the administrator's default privileges gave to other
-- roles. Functions guard themselves, and customers' triggers call some of them, so
-- everyone may execute all but trigger functions.

DO $$
DECLARE
  statement text;
BEGIN
  IF to_regrole(pgland.get_dump_role()) IS NULL THEN
    EXECUTE format('CREATE ROLE %I', pgland.get_dump_role());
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
    WHERE relnamespace IN ('pgland'::regnamespace, 'pgland_shadow'::regnamespace) AND relkind IN ('r', 'S')
    UNION
    SELECT format('GRANT SELECT ON %s TO pgland', oid::regclass) FROM pg_class
    WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind IN ('r', 'v') AND pgland.is_installed_object(relnamespace, relname)
  LOOP
    EXECUTE statement;
  END LOOP;
  -- The dump of a table includes its triggers.
  EXECUTE format('GRANT EXECUTE ON FUNCTION pgland.capture_row TO %I', pgland.get_dump_role());
END $$;
REVOKE CREATE ON SCHEMA pgland FROM PUBLIC;
GRANT USAGE ON SCHEMA pgland, pgland_shadow TO PUBLIC;
GRANT SELECT ON pgland.enrolment TO PUBLIC;
GRANT INSERT ON pgland.logins TO PUBLIC;
GRANT SELECT, INSERT, UPDATE, DELETE, MAINTAIN ON ALL TABLES IN SCHEMA pgland TO pgland;
REVOKE INSERT, UPDATE, DELETE ON pgland.audit_events, pgland.approval_policy, pgland.approval_rules, pgland.origin,
  pgland.migrations, pgland.function_set FROM pgland;
GRANT USAGE ON ALL SEQUENCES IN SCHEMA pgland TO pgland;
REVOKE USAGE ON pgland.encryption_key_a, pgland.encryption_key_b, pgland.encryption_key_c, pgland.encryption_key_d FROM pgland;
GRANT SELECT ON pgland.encryption_key_a, pgland.encryption_key_b, pgland.encryption_key_c, pgland.encryption_key_d TO pgland;
