-- The mirror keeps a job's copies current in customers' own transactions, for the
-- moment before the swap. A snapshot from that time reads the new files after the
-- swap, and must find every customer's transaction in them whole.
--
--   state_J            a sequence: the ID of the transaction that started the
--                      mirror, or 0 if it is off. No rollback undoes a stop.
--                      The swap negates it. The mirror ends only if that commits.
--   reserved_J         sequence values for the rows that the mirror inserts, and
--   taken_J            the number of the next one
--   pgland_shadow_J    a schema with the proposal's code, owned by its role
--
-- The mirror never fails or delays a customer for its own sake. It stops instead,
-- and a job whose mirror has stopped cannot swap until it starts another.

-- The sequences are logged: in PostgreSQL 17.10, an unlogged one is unreadable after a promotion.
CREATE OR REPLACE FUNCTION pgland_shadow.create_mirror_state(job bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format($sql$
    CREATE SEQUENCE pgland_shadow.state_%1$s MINVALUE -9223372036854775807;
    CREATE SEQUENCE pgland_shadow.taken_%1$s MINVALUE 0;
    CREATE UNLOGGED TABLE pgland_shadow.reserved_%1$s (
      sequence_oid oid, number bigint, value bigint NOT NULL, PRIMARY KEY (sequence_oid, number)) WITH (autovacuum_enabled = off)$sql$, job);
  PERFORM pgland_shadow.allow_staging(job, format('pgland_shadow.reserved_%s', job));
  PERFORM pgland_shadow.set_privileges(format('pgland_shadow.%s_%s', kind, job), 'SELECT', role_name), setval(format('pgland_shadow.%s_%s', kind, job), 0)
    FROM pgland_shadow.jobs, unnest('{state, taken}'::text[]) kind WHERE id = job;
END $$;

-- Executes definitions as the job's role, in the job's own schema. Each function
-- mirror_T gets the calling session's settings, and schema_names as its path.
CREATE OR REPLACE FUNCTION pgland_shadow.create_mirror(job bigint, secret text, definitions text[], schema_names name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET event_triggers = off SET check_function_bodies = off AS $$
DECLARE
  proposal_role name := (SELECT role_name FROM pgland_shadow.jobs WHERE id = job);
  own_schema text := 'pgland_shadow_' || job;
  path text := (SELECT string_agg(quote_ident(name), ', ') FROM unnest(schema_names) name);
  created regprocedure;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret), pgland_shadow.hold_job(job);
  EXECUTE format($sql$
    CREATE SCHEMA %1$s; GRANT USAGE ON SCHEMA %1$s TO PUBLIC; GRANT CREATE ON SCHEMA %1$s TO %2$I;
    CREATE FUNCTION %1$s.execute_all(text[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = %3$s, pg_temp
      AS 'DECLARE statement text; BEGIN FOREACH statement IN ARRAY $1 LOOP EXECUTE statement; END LOOP; END';
    ALTER FUNCTION %1$s.execute_all OWNER TO %2$I$sql$, own_schema, proposal_role, path);
  EXECUTE format('SELECT %s.execute_all($1)', own_schema) USING definitions;
  PERFORM pgland.require_system_search_path();
  EXECUTE format('DROP FUNCTION %1$s.execute_all; REVOKE CREATE ON SCHEMA %1$s FROM %2$I', own_schema, proposal_role);
  PERFORM pgland_shadow.set_privileges(oid, 'SELECT', proposal_role) FROM pg_class WHERE relnamespace = own_schema::regnamespace AND relkind = 'r';
  FOR created IN SELECT oid FROM pg_proc WHERE pronamespace = own_schema::regnamespace AND starts_with(proname, 'mirror_') LOOP
    EXECUTE format($sql$
      REVOKE ALL ON FUNCTION %1$s FROM PUBLIC;
      ALTER FUNCTION %1$s SECURITY DEFINER SET search_path = %2$s, pg_temp SET pgland.shadow_secret = '' SET enable_hashjoin = off SET enable_mergejoin = off
        SET lock_timeout = '10ms' SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off SET max_parallel_workers_per_gather = 0
        SET plan_cache_mode = force_generic_plan SET client_min_messages = error SET standard_conforming_strings = on
        SET TimeZone FROM CURRENT SET DateStyle FROM CURRENT SET IntervalStyle FROM CURRENT SET extra_float_digits FROM CURRENT
        SET bytea_output FROM CURRENT$sql$, created, path);
  END LOOP;
  PERFORM pgland_shadow.loosen_dependencies(ARRAY(SELECT oid FROM pg_class WHERE relnamespace = own_schema::regnamespace), own_schema::regnamespace);
END $$;

-- The caller blocks the tables' writers, and has repaired the copies.
CREATE OR REPLACE FUNCTION pgland_shadow.start_mirror(job bigint, secret text, lifetime interval, mirror_obstacle text, is_dry_run boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own_id bigint := pg_current_xact_id()::text;
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  DELETE FROM pgland_shadow.mirrors WHERE job_id = job AND NOT is_dry_run;
  INSERT INTO pgland_shadow.mirrors SELECT job, own_id, pgland_shadow.format_secret_seed(job, proposal_id, lease_token), clock_timestamp() + lifetime, mirror_obstacle
    FROM pgland_shadow.jobs WHERE id = job AND NOT is_dry_run;
  UPDATE pgland_shadow.jobs SET mirror_start_id = own_id WHERE id = job AND NOT is_dry_run;
  PERFORM setval(format('pgland_shadow.state_%s', job), own_id) WHERE NOT is_dry_run;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.record_mirror_failure(job bigint, failure_cause text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval(format('pgland_shadow.state_%s', job), 0);
  INSERT INTO pgland_shadow.mirror_failures SELECT job, start_id, failure_cause FROM pgland_shadow.mirrors WHERE job_id = job;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.stop_mirror(job bigint, secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_write_secret(job, secret);
  PERFORM setval(format('pgland_shadow.state_%s', job), 0);
END $$;

-- Keeps the swap of this transaction from recording that the mirror ran until then. The caller has locked the tables.
CREATE OR REPLACE FUNCTION pgland_shadow.reject_mirrored_snapshots(job bigint, secret text) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  DELETE FROM pgland_shadow.mirrors WHERE job_id = job;
END $$;

-- Raises an error with the cause unless the mirror has run since its last start.
CREATE OR REPLACE FUNCTION pgland_shadow.require_mirror(job bigint) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pgland_shadow.mirrors WHERE job_id = job AND start_id = abs(pg_sequence_last_value(format('pgland_shadow.state_%s', job)))) THEN
    RAISE 'the mirror stopped, because %', coalesce(
      (SELECT cause FROM pgland_shadow.mirror_failures JOIN pgland_shadow.mirrors USING (job_id, start_id) WHERE job_id = job LIMIT 1),
      'of a transaction that has not committed') USING ERRCODE = 'lock_not_available';
  END IF;
END $$;

-- Returns the secret with which the caller mirrors one write, or NULL if it must not.
CREATE OR REPLACE FUNCTION pgland_shadow.admit_write(job bigint, current_start_id bigint, changes_key boolean) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  mirror pgland_shadow.mirrors;
  cost float8[] := nullif(current_setting('pgland.mirror_cost', true), '');
  cause text;
BEGIN
  SELECT * INTO mirror FROM pgland_shadow.mirrors WHERE job_id = job AND start_id = current_start_id;
  IF NOT FOUND AND current_setting('transaction_isolation') NOT IN ('read committed', 'read uncommitted') THEN
    BEGIN
      -- A crash or a promotion removes the row of a start that the snapshot does see.
      IF pg_xact_status(current_start_id::text::xid8) = 'committed' AND NOT pg_visible_in_snapshot(current_start_id::text::xid8, pg_current_snapshot()) THEN
        RAISE 'could not serialize access due to a concurrent pgland landing' USING ERRCODE = 'serialization_failure',
          DETAIL = 'The replacement of the table began after this snapshot was taken.', HINT = 'The transaction might succeed if retried.';
      END IF;
    EXCEPTION WHEN invalid_parameter_value THEN
      NULL; -- The ID is from another cluster, whose dump was restored here.
    END;
  END IF;
  cause := CASE
    WHEN NOT FOUND THEN 'its start was rolled back or lost'
    WHEN mirror.obstacle IS NOT NULL THEN mirror.obstacle
    WHEN pgland.is_runner() THEN 'another proposal wrote the table'
    WHEN changes_key THEN 'a transaction changed a key'
    WHEN clock_timestamp() > mirror.expires_at THEN 'it expired'
    -- A trial has shown that a few rows are cheap, so only a busy machine makes them slow.
    WHEN cost[1] >= 8 AND cost[2] > 0.02 THEN 'a transaction wrote more rows than it can follow in 20 ms' END;
  IF cause IS NULL THEN
    RETURN pgland.derive_secret(mirror.secret_seed);
  END IF;
  PERFORM pgland_shadow.record_mirror_failure(job, cause);
  RETURN NULL;
END $$;

-- pgland.mirror_cost has the rows that this transaction has mirrored, and their seconds.
CREATE OR REPLACE FUNCTION pgland_shadow.add_mirror_cost(started_at timestamptz) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  cost float8[] := coalesce(nullif(current_setting('pgland.mirror_cost', true), ''), '{0,0}');
BEGIN
  RETURN set_config('pgland.mirror_cost', ARRAY[cost[1] + 1, cost[2] + date_part('epoch', clock_timestamp() - started_at)]::text, true);
END $$;

-- Returns the part of a log's trigger function that calls the mirror. An error's
-- message can contain the customer's values, so only its SQLSTATE is recorded.
CREATE OR REPLACE FUNCTION pgland_shadow.format_mirror_call(job bigint, target oid, key_list text, is_same_key text) RETURNS text LANGUAGE sql STABLE
RETURN pg_catalog.format($body$
  -- A negative state without swapped_J is from a swap that was rolled back.
  IF pg_catalog.pg_sequence_last_value('pgland_shadow.state_%1$s') OPERATOR(pg_catalog.<>) 0
    AND pg_catalog.to_regclass('pgland_shadow.swapped_%1$s') IS NULL
  THEN
    DECLARE
      started_at pg_catalog.timestamptz := pg_catalog.clock_timestamp();
      secret pg_catalog.text := pgland_shadow.admit_write(
        %1$s, pg_catalog.abs(pg_catalog.pg_sequence_last_value('pgland_shadow.state_%1$s')), TG_OP OPERATOR(pg_catalog.=) 'UPDATE' AND NOT %4$s);
    BEGIN
      -- No timer can interrupt the copying of a large row, or the change's expressions on it.
      IF secret IS NOT NULL AND pg_catalog.int8gt(%5$s, 65536) THEN
        RAISE program_limit_exceeded;
      ELSIF secret IS NOT NULL AND pgland_shadow_%1$s.mirror_%2$s(secret, TG_OP OPERATOR(pg_catalog.=) 'INSERT', %3$s) THEN
        secret := pgland_shadow.add_mirror_cost(started_at);
      END IF;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
      PERFORM pgland_shadow.record_mirror_failure(%1$s, pg_catalog.concat('a write met the error SQLSTATE ', SQLSTATE));
    END;
  END IF;$body$, job, target, key_list, is_same_key, pgland.format_row_size(target, 'NEW', NULL));

-- Replaces nextval in the mirror, where that would change what currval and lastval
-- return to the customer. Whoever locks a number while it is the next one takes it.
CREATE OR REPLACE FUNCTION pgland_shadow.take_number(job bigint) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  counter regclass := to_regclass('pgland_shadow.taken_' || job);
  number bigint;
BEGIN
  PERFORM pgland_shadow.require_write_secret(job, current_setting('pgland.shadow_secret', true));
  LOOP
    number := pg_sequence_last_value(counter);
    PERFORM pg_advisory_xact_lock(counter::oid::integer, number::integer);
    IF pg_sequence_last_value(counter) = number THEN
      PERFORM setval(counter, number + 1);
      RAISE SQLSTATE 'PL008'; -- This releases the lock.
    END IF;
  END LOOP;
EXCEPTION WHEN SQLSTATE 'PL008' THEN
  RETURN number;
END $$;
