-- The SHA-256 of the migration's file. It is NULL up to version 19.
ALTER TABLE pgland.migrations ADD checksum text;

-- The SHA-256 of the function files that were installed last.
CREATE TABLE pgland.function_set (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  checksum text NOT NULL
);
