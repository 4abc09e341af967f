ALTER TABLE pgland_shadow.rewrites
  -- The key_numbers of each swapped partition, by its OID. A partition needs its rewrite also after it is detached.
  ADD partition_key_numbers jsonb NOT NULL DEFAULT '{}',
  -- The last time at which keys left the queue.
  ADD progressed_at timestamptz,
  -- pgland_shadow.update_without_constraints copies this expression.
  ADD CONSTRAINT always_true CHECK (true);
