-- The names that the tables of requirements and windows have had. A dump keeps names, and not OIDs.
-- It has no unique index, so that recording a name never makes a customer's DDL wait or fail.
CREATE TABLE pgland.policy_table_names (
  database_identity text NOT NULL,
  table_oid oid NOT NULL,
  table_name text NOT NULL
);
ALTER TABLE pgland.policy_table_names REPLICA IDENTITY FULL;
