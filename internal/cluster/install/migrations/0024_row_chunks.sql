-- Every row that a proposal's first rehearsal and its landing wrote, as encrypted
-- chunks of the package rowlog. A landing inserts its own, so they commit with its verdict.
CREATE TABLE pgland.row_chunks (
  proposal_id text COLLATE "C",
  stage text COLLATE "C",
  number integer,
  -- Ciphertext cannot be compressed, and the attempt would lengthen the fence.
  content bytea STORAGE EXTERNAL NOT NULL,
  PRIMARY KEY (proposal_id, stage, number)
) WITH (vacuum_truncate = off, toast.vacuum_truncate = off, toast_tuple_target = 8160);
