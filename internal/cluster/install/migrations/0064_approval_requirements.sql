-- The person for whom an agent acts, who cannot approve its proposals.
ALTER TABLE pgland.tokens ADD acts_for text CHECK (acts_for IS NULL OR kind = 'agent');
ALTER TABLE pgland.proposals ADD acts_for text;

CREATE TABLE pgland.approval_groups (
  name text PRIMARY KEY,
  members text[] NOT NULL
);

CREATE TABLE pgland.approval_requirements (
  name text PRIMARY KEY,
  -- The element '*' matches every table. table_oids has the others, so that a renamed table keeps its requirements.
  tables text[] NOT NULL,
  table_oids oid[] NOT NULL,
  min_rows bigint NOT NULL CHECK (min_rows >= 0),
  approver_count integer NOT NULL CHECK (approver_count > 0),
  group_name text REFERENCES pgland.approval_groups
);
