-- The objects of a shadow landing: how they are created.
--
-- One attempt to stage a proposal is a job. Its objects are in the schema
-- pgland_shadow, and have the job's ID and a table's OID in their names:
--
--   copy_J_T     the shadow table: the rows that table or partition T will have
--   log_J_T      the keys that transactions wrote in root table T, by transaction ID
--   origins_J_N  the key that caused each row that fragment N adds to a copy
--   rows_J_N     derived table N, with blocks_J_N, and changes_J_N its log
--   deferred_J   keys that a batch has left to the next round
--   progress_J   what each transaction has staged, so that the job can be resumed
--   barrier_J    a table whose all-visible flag proves that old snapshots ended
--   gate_J       the table that a swap locks first: see replay_gate.go
--
-- The files on verification, markers, the mirror and the guard describe the others.
--
-- The service role creates and drops them through these functions, but cannot
-- read or write them. The proposal's role can write them only with the job's secret.
--
-- SQLSTATE PL004: the job is no longer valid, and staging must start again.

-- Replaces whatever the administrator's default privileges granted.
CREATE OR REPLACE FUNCTION pgland_shadow.set_privileges(target regclass, privileges text, grantee_name name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  holder text;
BEGIN
  FOR holder IN
    SELECT DISTINCT coalesce(nullif(a.grantee, 0)::regrole::text, 'PUBLIC')
    FROM pg_class c, aclexplode(c.relacl) a WHERE c.oid = target AND a.grantee <> c.relowner
  LOOP
    EXECUTE format('REVOKE ALL ON %s FROM %s', target, holder);
  END LOOP;
  EXECUTE format('GRANT %s ON %s TO %I', privileges, target, grantee_name);
  -- pg_dump fails on a table that it cannot read.
  EXECUTE coalesce((SELECT format('GRANT SELECT ON %s TO %I', target, rolname) FROM pg_roles WHERE rolname = pgland.get_dump_role()), '');
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.require_service() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF session_user <> 'pgland' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.require_write_secret(job bigint, secret text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job AND secret_hash = sha256(textsend(secret)) AND transaction_id IS NULL) THEN
    RAISE 'shadow job % has ended, or the caller is not pgland', job USING ERRCODE = 'PL004';
  END IF;
END $$;

-- The mirror has the secret in customers' sessions, where it must allow nothing but writes of the job's tables.
CREATE OR REPLACE FUNCTION pgland_shadow.require_secret(job bigint, secret text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_write_secret(job, secret);
  IF NOT EXISTS (SELECT FROM pgland_shadow.jobs WHERE id = job AND role_name = pgland.get_proposal_role()) THEN
    RAISE 'only a runner of the role of shadow job % can call this function', job USING ERRCODE = 'insufficient_privilege';
  END IF;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.authorize_write() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_write_secret(TG_ARGV[0]::bigint, current_setting('pgland.shadow_secret', true));
  RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.allow_staging(job bigint, target regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.set_privileges(target, 'SELECT, INSERT, UPDATE, DELETE', role_name) FROM pgland_shadow.jobs WHERE id = job;
  EXECUTE format('CREATE TRIGGER authorize_write BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION pgland_shadow.authorize_write(%s)', target, job);
END $$;

-- Returns why the leaf table target cannot be swapped, or NULL. Rules that depend
-- on the proposal's statements are checked in Go.
CREATE OR REPLACE FUNCTION pgland_shadow.find_restriction(target regclass, proposal_role name) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  lineage oid[] := ARRAY(SELECT relid::oid FROM pg_partition_ancestors(target) UNION SELECT target::oid);
  own_indexes oid[] := ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = target AND indisready);
BEGIN
  RETURN coalesce(
    (SELECT 'it is unlogged, or not a heap table' FROM pg_class c LEFT JOIN pg_am a ON a.oid = c.relam
     WHERE c.oid = target AND (c.relkind <> 'r' OR c.relpersistence <> 'p' OR a.amname <> 'heap' OR c.oid < 16384)),
    (SELECT format('role "%s" has no privilege to write it', proposal_role) WHERE NOT EXISTS (
       SELECT FROM unnest(lineage) o WHERE has_any_column_privilege(proposal_role, o, 'INSERT, UPDATE') OR has_table_privilege(proposal_role, o, 'DELETE'))),
    (pgland_shadow.find_publication_restriction(target)).cause,
    pgland_shadow.find_foreign_slot(),
    pgland_shadow.find_lost_order(target),
    (SELECT 'it has only identity columns, so its rows cannot be rewritten after a swap' WHERE pgland_shadow.choose_assigned_column(target) IS NULL),
    (SELECT format('its rewrite after a swap would compute column %I again, whose function or domain may depend on the search path', generated.attname)
     FROM pg_attribute assigned, pg_attribute generated JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
     WHERE assigned.attrelid = target AND generated.attrelid = target AND generated.attgenerated = 's' AND (pg_basetype(generated.atttypid) <> generated.atttypid OR EXISTS (
         SELECT FROM pg_depend WHERE classid = d.tableoid AND objid = d.oid
           AND (refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) OR refclassid = 'pg_type'::regclass AND pg_basetype(refobjid) <> refobjid)
           -- PostgreSQL has bound such a body, and it uses only built-in objects.
           AND NOT EXISTS (SELECT FROM pg_proc p WHERE p.tableoid = refclassid AND p.oid = refobjid AND prosqlbody IS NOT NULL AND NOT EXISTS (
             SELECT FROM pg_depend used WHERE used.classid = p.tableoid AND used.objid = p.oid AND used.refclassid <> 'pg_namespace'::regclass))))
       AND assigned.attname = pgland_shadow.choose_assigned_column(target) AND EXISTS (
         SELECT FROM pg_depend WHERE classid = d.tableoid AND objid = d.oid AND (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, target, assigned.attnum)) LIMIT 1),
    (SELECT 'it has had 1600 columns, and a swap needs one more' WHERE pgland_shadow.get_marker_number(target) > 1600),
    -- It lacks entries for existing duplicates, so a complete one would reject their updates.
    (SELECT format('index %s is invalid, but enforces uniqueness', indexrelid::regclass) FROM pg_index
     WHERE indexrelid = ANY (own_indexes) AND NOT indisvalid AND (indisunique OR indisexclusion) LIMIT 1),
    -- create_index parses the definition again under this search path, and these expressions cannot name their operator's schema.
    (SELECT format('index %s has NULLIF, IS DISTINCT FROM, CASE ... WHEN or a row comparison, and an operator outside pg_catalog', indexrelid::regclass) FROM pg_index
     WHERE indexrelid = ANY (own_indexes) AND concat(indexprs, indpred) ~ '[{](NULLIFEXPR|DISTINCTEXPR|CASEEXPR :casetype [0-9]+ :casecollid [0-9]+ :arg [{][A-Z]+|ROWCOMPAREEXPR) ' AND EXISTS (
       SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND refclassid = 'pg_operator'::regclass) LIMIT 1),
    -- PostgreSQL builds an index under this search path too. A name that is not found fails that, unless the function handles
    -- the error, or a type with an implicit cast gets the operator of a built-in one.
    (WITH RECURSIVE called (oid) AS (
       SELECT refobjid FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = ANY (own_indexes) AND refclassid = 'pg_proc'::regclass
       UNION SELECT refobjid FROM called JOIN pg_depend ON classid = 'pg_proc'::regclass AND objid = called.oid AND refclassid = classid)
     SELECT format('an index calls function %s, which has no SET search_path clause, and can give another result under the path of an index build', p.oid::regprocedure)
     FROM called JOIN pg_proc p USING (oid) JOIN pg_language l ON l.oid = prolang
     WHERE lanname NOT IN ('c', 'internal') AND prosqlbody IS NULL AND NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE starts_with(setting, 'search_path='))
       AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype = 'e')
       AND (lanname NOT IN ('sql', 'plpgsql') OR prosrc ~* '[[:<:]]to_reg[a-z]+[(]''[^.'']*'''
         OR prosrc ~* '[[:<:]]exception[[:>:]].*[[:<:]](others|undefined_|datatype_mismatch|syntax_error|invalid_schema_name|sqlstate[[:space:]]*''(42|3F))' OR EXISTS (
         SELECT FROM pg_cast JOIN pg_type converted ON converted.oid = castsource
         WHERE castcontext = 'i' AND castsource >= 16384 AND (strpos(lower(prosrc), converted.typname::text) > 0 OR EXISTS (
           SELECT FROM unnest(proargtypes::oid[]) type_oid JOIN pg_type t ON t.oid = pg_basetype(type_oid)
           WHERE castsource IN (t.oid, pg_basetype(t.typelem)) OR t.typtype IN ('c', 'p'))))) LIMIT 1),
    -- Parsing the next two kinds of definition could run user-defined code as this function's caller.
    (SELECT format('the partition key of %s has an expression or a user-defined type', partrelid::regclass)
     FROM pg_partitioned_table CROSS JOIN unnest(partattrs) number LEFT JOIN pg_attribute ON attrelid = partrelid AND attnum = number
       LEFT JOIN pg_type t ON t.oid = atttypid
     WHERE partrelid = ANY (lineage) AND (typtype IN ('e', 'b') AND typcategory <> 'A') IS NOT TRUE LIMIT 1),
    (SELECT format('index %s has an expression or a condition that uses a user-defined type', objid::regclass) FROM pg_depend
     WHERE classid = 'pg_class'::regclass AND objid = ANY (own_indexes) AND refclassid = 'pg_type'::regclass
       AND (SELECT typtype NOT IN ('e', 'b') OR typcategory = 'A' FROM pg_type WHERE oid = refobjid) LIMIT 1));
END $$;

-- Returns how well the order of the rows follows the first of column_numbers that has several values, from 0 to 1.
-- It is NULL without statistics that the caller can read.
CREATE OR REPLACE FUNCTION pgland_shadow.get_correlation(target regclass, column_numbers smallint[]) RETURNS real LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT abs(correlation) FROM unnest(column_numbers) WITH ORDINALITY entry (number, position), pg_attribute a, pg_class c, pg_namespace n, pg_stats s
          WHERE attrelid = target AND attnum = number AND c.oid = target AND n.oid = relnamespace
            AND (s.schemaname, s.tablename, s.attname) = (nspname, relname, a.attname) AND n_distinct <> 1 ORDER BY position LIMIT 1);
END $$;

-- A copy has its rows in the order of the key. This describes a BRIN index or a clustered index of the leaf
-- table target that the rows now follow better than they follow the key. It ignores tables of less than 1,000 pages.
CREATE OR REPLACE FUNCTION pgland_shadow.find_lost_order(target regclass) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_relation_size(target) < 1000 * current_setting('block_size')::bigint THEN
    RETURN NULL;
  END IF;
  RETURN (
    SELECT format('index %s relies on the order of its rows, and a copy has the order of the key', indexrelid::regclass)
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam, unnest(indkey) number
    WHERE indrelid = target AND (amname = 'brin' OR indisclustered AND number = indkey[0])
      AND CASE number WHEN 0 THEN 1 ELSE pgland_shadow.get_correlation(target, ARRAY[number]) END - 0.1 > (
        SELECT pgland_shadow.get_correlation(target, key.indkey::smallint[]) FROM pg_index key
        WHERE key.indrelid = target AND key.indisunique ORDER BY key.indisprimary DESC, key.indisreplident DESC, key.indexrelid LIMIT 1)
    LIMIT 1);
END $$;

-- Plugins other than pgoutput decode every table, without a publication.
CREATE OR REPLACE FUNCTION pgland_shadow.find_foreign_slot() RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT format('the consumer of replication slot %s would not receive the change', slot_name)
          FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput' LIMIT 1);
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.format_secret_seed(job bigint, proposal text, token bigint) RETURNS text LANGUAGE sql IMMUTABLE
RETURN pg_catalog.format('shadow job %s of %s, lease %s', job, proposal, token);

CREATE OR REPLACE FUNCTION pgland_shadow.create_job(proposal text, token bigint, planned_version bigint, planned_oids oid[], OUT job bigint, OUT secret text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  UPDATE pgland_shadow.counter SET last_job_id = last_job_id + 1 RETURNING last_job_id INTO job;
  secret := pgland.derive_secret(pgland_shadow.format_secret_seed(job, proposal, token));
  INSERT INTO pgland_shadow.jobs
    SELECT job, id, token, role_name, sha256(textsend(secret)), planned_version, NULL, planned_oids FROM pgland.proposals
    WHERE id = proposal AND lease_token = token AND state = 'landing';
  IF NOT FOUND THEN
    RAISE 'lease % on proposal % is no longer held', token, proposal USING ERRCODE = 'PL001';
  END IF;
  EXECUTE format($sql$
    CREATE TABLE pgland_shadow.barrier_%1$s () WITH (autovacuum_enabled = off, vacuum_truncate = off);
    INSERT INTO pgland_shadow.barrier_%1$s DEFAULT VALUES;
    CREATE TABLE pgland_shadow.gate_%1$s (is_swapping boolean UNIQUE DEFERRABLE INITIALLY DEFERRED) WITH (autovacuum_enabled = off);
    CREATE UNLOGGED TABLE pgland_shadow.deferred_%1$s (pgland_transaction_id xid8, unit integer, origin text COLLATE "C") WITH (autovacuum_enabled = off);
    CREATE INDEX ON pgland_shadow.deferred_%1$s (pgland_transaction_id);
    CREATE UNLOGGED TABLE pgland_shadow.progress_%1$s (
      pgland_transaction_id xid8 DEFAULT pg_current_xact_id(), kind text, unit integer, table_oid oid, operation integer, texts text[], hashes bigint[] STORAGE EXTERNAL
    ) WITH (autovacuum_enabled = off)$sql$, job);
  PERFORM pgland_shadow.set_privileges(format('pgland_shadow.barrier_%s', job), 'INSERT, MAINTAIN', 'pgland'),
          pgland_shadow.set_privileges(format('pgland_shadow.gate_%s', job), 'SELECT', 'pgland'),
          pgland_shadow.allow_staging(job, format('pgland_shadow.deferred_%s', job)),
          pgland_shadow.allow_staging(job, format('pgland_shadow.progress_%s', job)),
          pgland_shadow.create_mirror_state(job), pgland_shadow.create_guard_function(job), pgland_shadow.create_counts(job);
END $$;

-- What a mirror has written is not in progress_J.
CREATE OR REPLACE FUNCTION pgland_shadow.can_resume(job pgland_shadow.jobs) RETURNS boolean LANGUAGE sql STABLE
RETURN job.secret_hash <> '' AND job.transaction_id IS NULL AND to_regnamespace('pgland_shadow_' || job.id) IS NULL AND job.mirror_start_id IS NULL;

-- Gives the unfinished job of a proposal, if it has one, to the holder of its lease. It waits for
-- the transactions of the previous holder, whose secret is then no longer valid.
CREATE OR REPLACE FUNCTION pgland_shadow.adopt_job(proposal text, token bigint, OUT job bigint, OUT secret text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $$
BEGIN
  PERFORM pgland_shadow.require_service();
  SELECT j.id INTO job FROM pgland_shadow.jobs j JOIN pgland.proposals p ON p.id = j.proposal_id
    WHERE p.id = proposal AND p.lease_token = token AND p.state = 'landing' AND pgland_shadow.can_resume(j) ORDER BY j.id DESC LIMIT 1 FOR NO KEY UPDATE OF j;
  IF FOUND THEN
    EXECUTE format('LOCK TABLE pgland_shadow.progress_%s IN SHARE MODE', job);
    secret := pgland.derive_secret(pgland_shadow.format_secret_seed(job, proposal, token));
    UPDATE pgland_shadow.jobs SET lease_token = token, secret_hash = sha256(textsend(secret)) WHERE id = job;
  END IF;
END $$;

-- Returns the role of a job, and keeps the job from ending in this transaction. Whatever
-- creates an object calls it: the cleanup would miss that object, and PostgreSQL lets a
-- trigger be created on a function that another transaction is dropping.
CREATE OR REPLACE FUNCTION pgland_shadow.hold_job(job bigint) RETURNS name LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  proposal_role name;
BEGIN
  SELECT role_name INTO proposal_role FROM pgland_shadow.jobs WHERE id = job AND secret_hash <> '' AND transaction_id IS NULL FOR SHARE;
  IF NOT FOUND THEN
    RAISE 'shadow job % has ended', job USING ERRCODE = 'PL004';
  END IF;
  RETURN proposal_role;
END $$;

-- Holds a job, whose role must be able to read every row of target, and returns that role.
CREATE OR REPLACE FUNCTION pgland_shadow.get_reading_role(job bigint, target regclass) RETURNS name
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  proposal_role name;
BEGIN
  PERFORM pgland_shadow.require_service();
  proposal_role := pgland_shadow.hold_job(job);
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = coalesce(pg_partition_root(target), target)
                 AND has_table_privilege(proposal_role, oid, 'SELECT') AND NOT relrowsecurity) THEN
    RAISE 'role "%" cannot read every row of %', proposal_role, target USING ERRCODE = 'PL002';
  END IF;
  RETURN proposal_role;
END $$;

-- True if get_reading_role would now reject a table that job has copied or logged. The role could still read those values in the job's tables.
CREATE OR REPLACE FUNCTION pgland_shadow.has_lost_read_access(job pgland_shadow.jobs) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM pgland_shadow.relations JOIN pg_class c ON c.oid = coalesce(pg_partition_root(live_oid)::oid, live_oid)
    WHERE job_id = job.id AND kind IN ('table', 'log') AND relkind IN ('r', 'p') AND NOT pgland.can_role_read_table(to_regrole(quote_ident(job.role_name)), c.oid));
END $$;

CREATE OR REPLACE FUNCTION pgland_shadow.format_collation(collation_oid oid) RETURNS text LANGUAGE sql STABLE
RETURN CASE WHEN collation_oid = 0 THEN '' ELSE ' COLLATE ' || collation_oid::regcollation::text END;

-- Creates the empty counterpart of target, with the same tuple layout and storage parameters,
-- and those of its ancestors that are missing. It has no constraint that could affect another table.
CREATE OR REPLACE FUNCTION pgland_shadow.create_table_like(job bigint, target regclass) RETURNS regclass
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET default_tablespace = '' SET default_table_access_method = heap AS $$
DECLARE
  copy_name text := format('pgland_shadow.copy_%s_%s', job, target::oid);
  live pg_class := (SELECT c FROM pg_class c WHERE oid = target);
  marker_number integer := pgland_shadow.get_marker_number(target);
  dropped_name name;
BEGIN
  IF to_regclass(copy_name) IS NOT NULL THEN
    RETURN copy_name;
  END IF;
  PERFORM set_config('default_tablespace', coalesce((SELECT spcname FROM pg_tablespace WHERE oid = live.reltablespace), ''), true);
  EXECUTE format('CREATE TABLE %s (%s, pgland_marker integer) %s', copy_name,
    (SELECT string_agg(CASE WHEN attisdropped THEN format('%I boolean', attname) ELSE concat(
         quote_ident(attname), ' ', format_type(atttypid, atttypmod),
         -- SET STORAGE PLAIN leaves existing values that fit on no page.
         ' STORAGE ' || CASE WHEN typstorage = 'p' THEN 'PLAIN' WHEN attstorage = 'e' THEN 'EXTERNAL' WHEN attstorage = 'x' THEN 'EXTENDED' ELSE 'MAIN' END,
         ' COMPRESSION ' || CASE attcompression WHEN 'p' THEN 'pglz' WHEN 'l' THEN 'lz4' END,
         pgland_shadow.format_collation(attcollation),
         CASE WHEN attnotnull AND attgenerated <> 'v' AND NOT EXISTS (
           SELECT FROM pg_constraint WHERE conrelid = target AND contype = 'n' AND conkey[1] = attnum AND NOT convalidated) THEN ' NOT NULL' END) END,
       ', ' ORDER BY attnum)
     FROM pg_attribute LEFT JOIN pg_type t ON t.oid = atttypid WHERE attrelid = target AND attnum > 0 AND attnum < marker_number),
    coalesce('PARTITION BY ' || pg_get_partkeydef(target), (
      SELECT format('WITH (%s)', concat_ws(', ', 'autovacuum_enabled = off', string_agg(format('%I = %L', option_name, option_value), ', ')))
      FROM pg_options_to_table(live.reloptions) WHERE option_name IN ('fillfactor', 'toast_tuple_target'))));
  FOR dropped_name IN SELECT attname FROM pg_attribute WHERE attrelid = target AND attisdropped AND attnum < marker_number LOOP
    EXECUTE format('ALTER TABLE %s DROP COLUMN %I', copy_name, dropped_name);
  END LOOP;
  -- After the swap this table has the old rows, which pg_dump reads. They can have values of dropped columns, and lack those of added ones.
  UPDATE pg_attribute own SET (attlen, attbyval, attalign, atthasmissing, attmissingval) =
      (CASE WHEN a.attisdropped AND a.attbyval AND a.attlen = 3 THEN 4 ELSE a.attlen END, a.attbyval, a.attalign, a.atthasmissing, a.attmissingval)
    FROM pg_attribute a
    WHERE own.attrelid = copy_name::regclass AND a.attrelid = target AND a.attnum = own.attnum AND a.attnum < marker_number AND (a.attisdropped OR a.atthasmissing);
  IF live.relispartition THEN
    EXECUTE format('ALTER TABLE %s ATTACH PARTITION %s %s', pgland_shadow.create_table_like(job, (SELECT inhparent FROM pg_inherits WHERE inhrelid = target)),
                   copy_name, pg_get_expr(live.relpartbound, target));
  END IF;
  -- From here on, PostgreSQL evaluates index expressions as the table's owner.
  EXECUTE format('ALTER TABLE %s OWNER TO %s', copy_name, live.relowner::regrole);
  PERFORM pgland_shadow.allow_staging(job, copy_name);
  EXECUTE format('GRANT MAINTAIN ON %s TO pgland', copy_name);
  UPDATE pg_class SET reloptions = (SELECT reloptions FROM pg_class WHERE oid = live.reltoastrelid)
    WHERE oid = (SELECT reltoastrelid FROM pg_class WHERE oid = copy_name::regclass);
  RETURN copy_name;
END $$;

-- Creates the empty shadow table of a leaf, and the index of its marker.
CREATE OR REPLACE FUNCTION pgland_shadow.create_copy(job bigint, target regclass, key_columns name[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET default_tablespace = '' SET lock_timeout = '500ms' AS $$
DECLARE
  restriction text := pgland_shadow.find_restriction(target, pgland_shadow.get_reading_role(job, target));
  created regclass;
BEGIN
  IF restriction IS NOT NULL THEN
    RAISE 'table % cannot be swapped: %', target, restriction USING ERRCODE = 'PL002';
  END IF;
  created := pgland_shadow.create_table_like(job, target);
  INSERT INTO pgland_shadow.relations VALUES (job, 'table', target, created, pg_relation_filenode(target), pgland_shadow.describe_copy(created));
  EXECUTE format('CREATE INDEX marker_%s_%s ON %s (pgland_marker) WHERE pgland_marker IS NOT NULL', job, target::oid, created);
END $$;

-- Index builds, and repairs of scattered keys, log whole pages. This lasts for the session.
CREATE OR REPLACE FUNCTION pgland_shadow.compress_wal(method text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM set_config(name, method, false) FROM pg_settings WHERE name = 'wal_compression' AND method IN ('lz4', 'zstd') AND method = ANY (enumvals)
    AND (session_user = 'pgland' OR pgland.is_runner());
END $$;

-- Returns the part of an index's definition from USING on.
CREATE OR REPLACE FUNCTION pgland_shadow.format_index_method(live_index regclass) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  definition text := pg_get_indexdef(live_index);
  prefix text := (
    SELECT format('CREATE %sINDEX %I ON %s%s ', CASE WHEN indisunique THEN 'UNIQUE ' END, relname, CASE WHEN relkind = 'I' THEN 'ONLY ' END, indrelid::regclass)
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indexrelid = live_index);
BEGIN
  IF starts_with(definition, prefix || 'USING ') IS NOT TRUE THEN
    RAISE 'index % was changed', live_index USING ERRCODE = 'PL004';
  END IF;
  RETURN substr(definition, length(prefix) + 1);
END $$;

-- Creates the counterpart of live_index on its table's copy. Its file is the same whether or
-- not it is_unique. A build cannot be throttled, and customers' commits wait for its WAL.
-- zstd, if the server has it, makes that smaller and slower.
CREATE OR REPLACE FUNCTION pgland_shadow.create_index(job bigint, live_index regclass, is_unique boolean, worker_count integer) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET default_tablespace = '' SET maintenance_work_mem = '256MB'
SET max_parallel_maintenance_workers = 0 AS $$
DECLARE
  item record;
  restriction text;
  index_name text := format('index_%s_%s', job, live_index::oid);
BEGIN
  PERFORM pgland_shadow.require_service();
  IF EXISTS (SELECT FROM pgland_shadow.relations WHERE job_id = job AND kind = 'index' AND live_oid = live_index) THEN
    PERFORM pgland_shadow.hold_job(job);
    RETURN; -- The job was adopted after it had built the index.
  END IF;
  SELECT c.relfilenode, t.spcname, i.indrelid, r.own_oid INTO STRICT item
    FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid LEFT JOIN pg_tablespace t ON t.oid = c.reltablespace, pgland_shadow.relations r
    WHERE i.indexrelid = live_index AND r.job_id = job AND r.kind = 'table' AND r.live_oid = i.indrelid;
  restriction := pgland_shadow.find_restriction(item.indrelid, pgland_shadow.get_reading_role(job, item.indrelid));
  IF restriction IS NOT NULL THEN
    RAISE 'index % cannot be copied: %', live_index, restriction USING ERRCODE = 'PL002';
  END IF;
  PERFORM set_config('default_tablespace', coalesce(item.spcname, ''), true), set_config('max_parallel_maintenance_workers', worker_count::text, true),
          pgland_shadow.compress_wal('lz4'), pgland_shadow.compress_wal('zstd');
  EXECUTE format('CREATE %sINDEX %s ON %s %s', CASE WHEN is_unique THEN 'UNIQUE ' END, index_name, item.own_oid::regclass,
                 pgland_shadow.format_index_method(live_index));
  INSERT INTO pgland_shadow.relations VALUES (job, 'index', live_index, ('pgland_shadow.' || index_name)::regclass, item.relfilenode);
  PERFORM pgland_shadow.loosen_dependencies(ARRAY[('pgland_shadow.' || index_name)::regclass], 0);
END $$;

-- Follows the creation of the counterparts of key_index, a root table's, on all leaves. It gives
-- a partitioned copy the index that ON CONFLICT needs, and makes the WAL name the copies' changed rows.
CREATE OR REPLACE FUNCTION pgland_shadow.complete_key(job bigint, key_index regclass) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET default_tablespace = '' AS $$
DECLARE
  root regclass := (SELECT indrelid FROM pg_index WHERE indexrelid = key_index);
  statement text;
BEGIN
  PERFORM pgland_shadow.get_reading_role(job, root);
  FOR statement IN
    SELECT format('CREATE UNIQUE INDEX IF NOT EXISTS index_%1$s_%2$s ON pgland_shadow.copy_%1$s_%3$s %4$s', job, oid, root::oid, pgland_shadow.format_index_method(oid))
    FROM pg_class WHERE oid = key_index AND relkind = 'I'
    UNION ALL
    SELECT format('ALTER TABLE %s REPLICA IDENTITY USING INDEX index_%s_%s', indrelid::regclass, job, live_oid)
    FROM pgland_shadow.relations JOIN pg_index ON indexrelid = own_oid
    WHERE job_id = job AND kind = 'index' AND coalesce(pg_partition_root(live_oid), live_oid) = key_index
  LOOP
    EXECUTE statement;
  END LOOP;
  PERFORM pgland_shadow.loosen_job_dependencies(job);
END $$;

-- Creates a table with the columns of template, a temporary table. indexes is an array of arrays of column names.
CREATE OR REPLACE FUNCTION pgland_shadow.create_job_table(job bigint, secret text, kind text, number integer, template regclass, indexes jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET default_tablespace = '' SET event_triggers = off AS $$
DECLARE
  table_name text := format('pgland_shadow.%s_%s_%s', kind, job, number);
  proposal_role name := pgland_shadow.hold_job(job);
  column_names name[];
BEGIN
  PERFORM pgland_shadow.require_secret(job, secret);
  IF kind NOT IN ('rows', 'blocks', 'changes', 'origins') THEN
    RAISE 'invalid kind "%"', kind;
  END IF;
  EXECUTE format('CREATE UNLOGGED TABLE %s (LIKE %s) WITH (autovacuum_enabled = off, toast_tuple_target = 8160)', table_name, template);
  FOR column_names IN SELECT ARRAY(SELECT jsonb_array_elements_text(entry)) FROM jsonb_array_elements(nullif(indexes, 'null')) entry LOOP
    EXECUTE format('CREATE INDEX ON %s (%s)', table_name, pgland_shadow.format_columns('%I', column_names));
  END LOOP;
  PERFORM pgland_shadow.allow_staging(job, table_name), pgland.disable_untrusted_statistics(table_name);
  EXECUTE format('GRANT MAINTAIN ON %s TO %I', table_name, proposal_role);
END $$;
