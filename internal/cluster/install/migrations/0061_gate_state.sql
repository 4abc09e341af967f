-- See 11_arming.sql.
CREATE TABLE pgland.gate_state (
  is_singleton boolean PRIMARY KEY DEFAULT true CHECK (is_singleton),
  arming_count bigint NOT NULL DEFAULT 0,
  is_ready boolean NOT NULL DEFAULT true
);
INSERT INTO pgland.gate_state DEFAULT VALUES;
