-- One row of captured_rows can hold many writes. Compressing them would cost more than storing them.
ALTER TABLE pgland.captured_rows
  ADD row_count integer DEFAULT 1,
  ALTER old_row SET STORAGE EXTERNAL,
  ALTER new_row SET STORAGE EXTERNAL;
