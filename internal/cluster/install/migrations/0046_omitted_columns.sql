-- The names of the columns whose values the capture omits, by the OID of their leaf table.
ALTER TABLE pgland.executions ADD omitted_columns jsonb;
