-- See 11_arming.sql. CASCADE drops only functions, which the installation defines again.
ALTER TABLE pgland.gate_state
  ADD unarmed_writer_ids text[] DEFAULT '{}',
  ADD is_feed_stopped boolean NOT NULL DEFAULT false;
UPDATE pgland.gate_state SET unarmed_writer_ids = NULL, is_feed_stopped = true WHERE NOT is_ready;
ALTER TABLE pgland.gate_state DROP is_ready CASCADE, DROP arming_count CASCADE;
