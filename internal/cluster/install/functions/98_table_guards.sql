-- A member of pg_write_all_data needs no grant to write a table, so a trigger checks each writer of pgland's.

-- Admits superusers, who have the privileges of the bootstrap role 10, and the role pgland, which grants limit. A restore can lack that role.
CREATE OR REPLACE FUNCTION pgland.reject_foreign_write() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NOT (pg_catalog.pg_has_role(10::pg_catalog.oid, 'USAGE') OR pg_catalog.pg_has_role('pgland'::pg_catalog.name, 'USAGE')) THEN
    RAISE 'only pgland can write the table %.%', TG_TABLE_SCHEMA, TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN NULL;
END $$;

-- Customers' transactions lock gate, commit_tickets and deferred_tickets, whose rows mean nothing. The triggers of logins store no row.
DO $$
DECLARE
  target regclass;
BEGIN
  FOR target IN
    SELECT oid FROM pg_class WHERE relkind = 'r' AND pgland.is_installed_object(relnamespace, relname)
      AND oid <> ALL ('{pgland.gate, pgland.commit_tickets, pgland.deferred_tickets, pgland.logins}'::regclass[])
  LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER check_writer BEFORE INSERT OR UPDATE OR DELETE ON %1$s EXECUTE FUNCTION pgland.reject_foreign_write();
                    ALTER TABLE %1$s ENABLE ALWAYS TRIGGER check_writer', target);
  END LOOP;
END $$;
