-- Makes a branch log every written row. No landing runs there, so the trigger
-- pgland_write, which each enrolled table has, is free for this purpose.

CREATE UNLOGGED TABLE pgland.write_log (written_at timestamptz, table_oid oid, old_row text, new_row text);
ALTER TABLE pgland.write_log ENABLE ROW LEVEL SECURITY, ALTER old_row SET STATISTICS 0, ALTER new_row SET STATISTICS 0;
CREATE TABLE pgland.write_log_password (password_hash bytea);
ALTER TABLE pgland.write_log_password ENABLE ROW LEVEL SECURITY;

CREATE OR REPLACE FUNCTION pgland.register_write() RETURNS boolean LANGUAGE sql RETURN true;

-- format calls output functions only. A cast to text could run a user's function.
CREATE OR REPLACE FUNCTION pgland.capture_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF TG_NAME = 'pgland_write' AND TG_LEVEL = 'ROW' THEN
    INSERT INTO pgland.write_log VALUES (clock_timestamp(), TG_RELID,
      CASE WHEN TG_OP <> 'INSERT' THEN format('%s', OLD) END, CASE WHEN TG_OP <> 'DELETE' THEN format('%s', NEW) END);
  END IF;
  RETURN NULL;
END $$;

-- Returns and deletes the logged rows. They include rows that the role cannot read, so
-- password must be the branch's, which the server knows and the clients of a recorded branch do not.
CREATE FUNCTION pgland.drain_write_log(password text) RETURNS TABLE (written_at timestamptz, table_oid oid, old_row bytea, new_row bytea)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pgland.write_log_password WHERE password_hash = sha256(convert_to(password, 'UTF8'))) THEN
    RAISE 'password is not that of the branch' USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN QUERY DELETE FROM pgland.write_log l
    RETURNING l.written_at, l.table_oid, convert_to(l.old_row, getdatabaseencoding()), convert_to(l.new_row, getdatabaseencoding());
END $$;
GRANT EXECUTE ON FUNCTION pgland.drain_write_log TO PUBLIC;
