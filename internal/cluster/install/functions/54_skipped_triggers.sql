-- The directive skip-trigger. The execution disables the trigger in pg_trigger, and the verdict enables
-- it again in the same transaction. Other sessions never see the change, so customers' writes keep firing it.

-- Disables the trigger trigger_name of target and of its partitions until the verdict.
CREATE OR REPLACE FUNCTION pgland.skip_trigger(secret text, target oid, trigger_name name) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
DECLARE
  root_trigger_oid oid;
  skipped pg_trigger;
BEGIN
  PERFORM pgland.require_secret(secret);
  -- A proposal's code cannot be this statement, even if it has registered a secret.
  IF current_query() <> 'SELECT pgland.skip_trigger($1, $2, $3)' THEN
    RAISE 'only pgland can call this function' USING ERRCODE = 'insufficient_privilege';
  END IF;
  -- A customer's command on the trigger waits for this lock. After a wait for the catalog row, it would fail.
  EXECUTE format('LOCK TABLE %s IN ROW EXCLUSIVE MODE', target::regclass);
  root_trigger_oid := (SELECT oid FROM pg_trigger WHERE tgrelid = target AND tgname = trigger_name);
  IF root_trigger_oid IS NULL THEN
    RAISE 'pgland:skip-trigger names the trigger %, which table % does not have', quote_ident(trigger_name), target::regclass USING ERRCODE = 'PL002';
  ELSIF NOT EXISTS (SELECT FROM pgland.list_declarations('skippable', root_trigger_oid)) THEN
    RAISE 'the trigger % on % is not declared skippable', quote_ident(trigger_name), target::regclass
      USING ERRCODE = 'PL002', HINT = format('Have an administrator run `pgland declare skippable %s.%I`.', target::regclass, trigger_name);
  END IF;
  FOR skipped IN
    WITH RECURSIVE copies (oid) AS (SELECT root_trigger_oid UNION ALL SELECT t.oid FROM copies JOIN pg_trigger t ON tgparentid = copies.oid)
    SELECT t.* FROM copies JOIN pg_trigger t USING (oid) WHERE tgenabled <> 'D' ORDER BY oid
  LOOP
    -- A holdable cursor runs at commit, so a commit without restore_trigger fails.
    EXECUTE format($sql$DECLARE pgland_skipped_%s CURSOR WITH HOLD FOR SELECT ('must roll back: ' || pg_current_xact_id())::integer$sql$, skipped.oid);
    UPDATE pg_trigger SET tgenabled = 'D' WHERE oid = skipped.oid;
    INSERT INTO pgland.pending_objects VALUES ('skipped_trigger', skipped.oid, ascii(skipped.tgenabled::text));
    PERFORM pgland.invalidate_table(skipped.tgrelid, -100);
  END LOOP;
END $$;

-- state_code is the character code of the trigger's earlier tgenabled.
CREATE OR REPLACE FUNCTION pgland.restore_trigger(target oid, state_code integer) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  table_oid oid;
BEGIN
  UPDATE pg_trigger SET tgenabled = state_code::"char" WHERE oid = target RETURNING tgrelid INTO STRICT table_oid;
  PERFORM pgland.invalidate_table(table_oid, -100);
  -- enable_functions closes all cursors.
  IF EXISTS (SELECT FROM pg_cursors WHERE name = 'pgland_skipped_' || target) THEN
    EXECUTE 'CLOSE pgland_skipped_' || target;
  END IF;
END $$;
