-- What a role could read at one moment. objects is a result of pgland.describe_read_access.
-- Proposals share equal rows. digest is not unique, so that no insert waits for another.
CREATE TABLE pgland.read_access (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  digest bytea NOT NULL,
  -- The database in which the OIDs of objects are valid.
  database_identity text,
  objects jsonb NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX ON pgland.read_access (digest);

-- The access under which a proposal's error texts and key bounds arose. The rows of a part have the ID of its series.
CREATE TABLE pgland.proposal_read_access (
  proposal_id text NOT NULL,
  -- NULL only until the function files have run.
  read_access_id bigint,
  -- The relations and functions that the proposal can have used. NULL stands for all.
  used_oids oid[],
  -- True for the access on the branch whose error is the proposal's refusal.
  is_refusal_source boolean NOT NULL DEFAULT false
);
ALTER TABLE pgland.proposal_read_access REPLICA IDENTITY FULL;
CREATE INDEX ON pgland.proposal_read_access (proposal_id);
CREATE INDEX ON pgland.proposal_read_access (read_access_id);

-- A stored proposal needs its role's present access, and the access to the tables that its rehearsals and its error name.
WITH retained AS (
  SELECT id, coalesce(series_id, id) AS owner_id, refusal -> 'error_tables' AS error_tables
  FROM pgland.proposals LEFT JOIN pgland.verdicts v ON proposal_id = id WHERE v.proposal_id IS NULL OR retained_since IS NOT NULL),
objects (owner_id, database_identity, object_oid, object_name, column_names, is_used) AS (
  SELECT owner_id, report ->> 'database_identity', value::oid, key, NULL::jsonb, true
  FROM retained JOIN pgland.rehearsals ON proposal_id = id, jsonb_each_text(nullif(report -> 'table_oids', 'null')) WHERE value IS NOT NULL
  UNION
  SELECT owner_id, error_tables ->> 'database_identity', value::oid, key, NULL, true
  FROM retained, jsonb_path_query(error_tables, '$.tables[*].oids') oids, jsonb_each_text(oids)
  UNION
  SELECT owner_id, error_tables ->> 'database_identity', oid::oid, qualified_name, columns, is_assumed IS NOT TRUE
  FROM retained, jsonb_to_recordset(error_tables -> 'read_privileges') privilege (oid bigint, qualified_name text, columns jsonb, is_assumed boolean)),
grouped AS (
  SELECT nextval('pgland.read_access_id_seq') AS id, owner_id, database_identity, coalesce(array_agg(object_oid) FILTER (WHERE is_used), '{}') AS used_oids,
    jsonb_agg(jsonb_build_object('object_oid', object_oid, 'object_name', object_name, 'column_names', column_names)) AS objects
  FROM objects GROUP BY owner_id, database_identity),
inserted AS (INSERT INTO pgland.read_access OVERRIDING SYSTEM VALUE SELECT id, '', database_identity, objects FROM grouped)
INSERT INTO pgland.proposal_read_access SELECT owner_id, id, used_oids FROM grouped UNION SELECT owner_id, NULL, '{}' FROM retained;
