-- double_one --
BEGIN;
CREATE TEMP TABLE increments (id int, increment int);
\copy increments FROM 'increments.csv' CSV
UPDATE counters SET value = value * 2 + increment FROM increments WHERE counters.id = increments.id;
COMMIT;
-- increment_many --
UPDATE counters SET value = value + 1 WHERE id > 50;
-- unknown_table --
DELETE FROM missing;
-- invalid_syntax --
DELETE;
