-- script: after an update
UPDATE accounts SET balance = balance + 5 WHERE id < 9;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
-- script: dependent views
DELETE FROM accounts WHERE region = 'region0';
refresh materialized view concurrently shop.totals with data;
refresh materialized view concurrently top_region;
-- script: between two writes
UPDATE accounts SET balance = balance * 2 WHERE id = 1;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
UPDATE accounts SET balance = total FROM totals WHERE totals.region = accounts.region AND id = 4;
-- script: twice, with a check
INSERT INTO accounts VALUES (31, 'north');
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
INSERT INTO accounts VALUES (32, 'south');
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
ANALYZE totals;
-- pgland:check is_current
SELECT region FROM accounts EXCEPT SELECT region FROM totals;
-- script: in a DO block
DO $$ BEGIN
  UPDATE accounts SET balance = balance - 1 WHERE id = 2;
  IF FOUND THEN REFRESH MATERIALIZED VIEW CONCURRENTLY totals; END IF;
EXCEPTION WHEN unique_violation THEN NULL;
END $$;
-- script: by a computed name
UPDATE accounts SET balance = balance + 900 WHERE id = 2;
SELECT refresh_view(name) FROM unnest('{totals, top_region}'::regclass[]) name;
-- script: statement trigger
UPDATE tags SET name = upper(name) WHERE id = 1;
-- script: row trigger
INSERT INTO tags VALUES (3, 'gift'), (4, 'rare');
-- script: deferred trigger
DELETE FROM tags WHERE id = 2;
-- script: beside a slow search
DELETE FROM events WHERE md5(repeat(label, 500)) < '08';
UPDATE accounts SET balance = balance + 1;
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
-- script: without CONCURRENTLY
-- refused: blocks its readers
SELECT refresh_view('totals', '');
-- script: view of another role
-- refused: permission denied for materialized view
REFRESH MATERIALIZED VIEW CONCURRENTLY restricted.answers;
-- script: rebuild after a refresh
-- refused: created or rebuilt
REFRESH MATERIALIZED VIEW CONCURRENTLY totals;
DO $$ BEGIN EXECUTE lower('CLUSTER totals USING totals_region_idx'); END $$;
