-- What administrators have declared about the application's objects. functions/53_declarations.sql has the invariants.
CREATE TABLE pgland.declarations (
  kind text NOT NULL,
  object_type text NOT NULL CHECK (object_type IN ('table', 'column', 'function', 'login trigger')),
  object_name text NOT NULL,
  -- NULL once the declaration has expired.
  object_oid oid,
  -- 0 for TABLE.* and for an object that is not a column.
  column_number smallint NOT NULL,
  definition_digest bytea NOT NULL,
  declared_by text NOT NULL DEFAULT session_user,
  declared_at timestamptz NOT NULL DEFAULT now(),
  PRIMARY KEY (kind, object_name)
);
