-- The standbys that have streamed from the cluster. A swap waits while one is missing. See functions/77_shadow_nodes.sql.
CREATE TABLE pgland_shadow.seen_standbys (
  system_identifier bigint NOT NULL,
  -- The primary's timeline, as in the names of its WAL files. A standby can be the primary of a later one.
  timeline text NOT NULL,
  -- The standby's application_name, and the greatest number of client addresses that have had it at once.
  name text NOT NULL,
  address_count integer NOT NULL,
  -- pgland.settings.cluster_size when it was last seen. A later reduction of that says that as many nodes are gone.
  cluster_size integer NOT NULL,
  PRIMARY KEY (system_identifier, timeline, name)
);

-- Once a column of its key is dropped, a rewrite queues the TIDs of the pages from next_page up to, but excluding, end_page.
ALTER TABLE pgland_shadow.rewrites ADD next_page bigint, ADD end_page bigint;
