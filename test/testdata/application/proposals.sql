-- double_one --
UPDATE counters SET value = value * 2 WHERE id = 1;
-- increment_many --
UPDATE counters SET value = value + 1 WHERE id > 50;
-- unknown_table --
DELETE FROM missing;
-- invalid_syntax --
DELETE;
