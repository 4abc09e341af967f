-- The share of each sequence's range that each principal's recorded branches have used. A name, unlike an OID, survives a restore.
CREATE TABLE pgland.reserved_keys (
  sequence_name text,
  principal text,
  range_share numeric NOT NULL,
  PRIMARY KEY (sequence_name, principal)
);
