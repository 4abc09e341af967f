ALTER TABLE pgland.proposals
  -- The proposal that must land first. For a part of a series, that is the part whose key range precedes its own.
  ADD after_id text,
  -- The other columns are set for a part of a series.
  ADD series_id text,
  ADD part_number integer,
  ADD encrypted_range text NOT NULL DEFAULT '';

-- The parts that can land form one chain, so no key range lands twice.
CREATE UNIQUE INDEX ON pgland.proposals (series_id, after_id) NULLS NOT DISTINCT WHERE series_id IS NOT NULL AND state <> 'refused';
CREATE INDEX ON pgland.proposals (series_id, part_number) WHERE series_id IS NOT NULL;
CREATE INDEX ON pgland.proposals (after_id) WHERE coalesce(after_id, series_id) IS NOT NULL AND state IN ('queued', 'rehearsing', 'rehearsed');

-- The totals of the confirmed parts. kind is an operation, or "effects".
CREATE TABLE pgland.series_counts (
  series_id text,
  target text,
  kind text,
  count bigint NOT NULL,
  PRIMARY KEY (series_id, target, kind)
);
