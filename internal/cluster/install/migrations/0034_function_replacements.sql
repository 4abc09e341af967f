-- Always empty. An insert keeps its transaction from committing while a function is replaced.
CREATE UNLOGGED TABLE pgland.function_replacements () WITH (vacuum_truncate = off);
