-- Keys whose equal values differ in text, or that have no ordinary equality.
SELECT lower(id), code, document::text FROM typed WHERE amount > 1;
SELECT lower(label COLLATE "C"), count(*) FROM typed GROUP BY /* Any member gives the key its text. */ label;
SELECT round(amount, 3), count(*) FROM typed GROUP BY /* Any member gives the key its text. */ amount HAVING count(*) > 1;
SELECT tags, color, code, count(*) FROM typed GROUP BY tags, color, code;
SELECT x.id, y.id FROM typed x JOIN typed y ON x.label = y.label AND x.id < y.id;
SELECT t.id, g.n FROM typed t JOIN (SELECT name, count(*) n FROM typed GROUP BY name) g USING (name);
SELECT t.id, g.n FROM typed t JOIN (SELECT label, count(*) n FROM typed GROUP BY label) g ON g.label = t.label;
SELECT id, doubled, to_jsonb(t) FROM typed t WHERE doubled > 2;
SELECT to_jsonb(s) FROM sums s;
-- Corrected sums keep their scale, NaN and infinities.
SELECT sum(amount), avg(amount), count(amount), count(*) FILTER (WHERE color = 'red') FROM typed;
SELECT color, sum(amount) FILTER (WHERE amount < 100), avg(amount), count(tags) FROM typed GROUP BY color;
SELECT id, (SELECT sum(amount) FROM typed o WHERE o.color = t.color) FROM typed t;
SELECT 1 WHERE (SELECT sum(a) FROM plain) <> (SELECT sum(b) FROM keyless);
SELECT p.id, p.b FROM plain p LEFT JOIN composite c ON c.a = p.id GROUP BY p.id HAVING coalesce(sum(c.b), 0) <> p.b;
SELECT p.id, p.b, count(*), sum(coalesce(k.b, 5)), array_agg(DISTINCT k.b) FROM plain p LEFT JOIN keyless k ON k.a = p.a AND k.id > 1 WHERE p.id > 1 GROUP BY p.id;
SELECT p.id, count(*), avg(k.b) FROM keyless k JOIN plain p ON k.a = p.id GROUP BY p.id, p.b HAVING sum(k.b) <> p.b;
SELECT a, array_agg(b ORDER BY id), count(DISTINCT b), percentile_disc(0.5) WITHIN GROUP (ORDER BY b) FROM plain GROUP BY a;
SELECT a % 2, sum((SELECT count(*) FROM keyless k WHERE k.a = p.b)) FROM plain p GROUP BY a % 2 ORDER BY 2;
-- The clock.
SELECT id, age(created_at::date) FROM typed WHERE age(created_at) > interval '1 day';
SELECT id FROM typed WHERE created_at < now() - interval '1 day';
SELECT id FROM typed WHERE created_at::date = current_date OR localtimestamp(0) - created_at > interval '2 days';
SELECT color, count(*) FILTER (WHERE created_at > now() - interval '2 days') FROM typed GROUP BY color;
SELECT DISTINCT color, now() FROM typed t WHERE NOT EXISTS (SELECT FROM typed o WHERE o.name = t.name AND o.created_at > now() - interval '1 day');
SELECT day::date, count(t.id) FROM generate_series(now() - interval '2 days', now(), '1 day') day LEFT JOIN typed t ON t.created_at::date = day::date GROUP BY 1;
-- Names, views and functions.
SELECT id FROM plain WHERE is_even(halve(a));
SELECT * FROM plain FULL JOIN keyless USING (id) FULL JOIN partitioned USING (id);
SELECT * FROM plain NATURAL JOIN keyless;
SELECT j.x FROM (plain p (x, y, z) RIGHT JOIN keyless ON y = a) j;
SELECT p.id, s.total FROM plain p JOIN sums s ON s.a = p.b WHERE s.row_count > 1;
SELECT t.id, tag, position FROM typed t, unnest(t.tags) WITH ORDINALITY u (tag, position) WHERE tag IN (SELECT a FROM plain);
SELECT DISTINCT unnest(tags) FROM typed;
SELECT p.id, v.y FROM plain p JOIN (VALUES (1, 'one'), (2, 'it''s "two"\')) v (x, y) ON v.x = p.a WHERE p.id IN (1, 2, 3, 5, 8);
SELECT id, tableoid::regclass FROM partitioned WHERE a = ANY (ARRAY(SELECT b FROM plain ORDER BY id LIMIT 2));
SELECT id, ARRAY(SELECT b FROM composite c WHERE c.a = p.a ORDER BY c.id DESC) FROM plain p;
SELECT id, lag(b) OVER w, sum(b) OVER (w ROWS 1 PRECEDING), count(*) OVER (PARTITION BY a, b) FROM plain WINDOW w AS (PARTITION BY a ORDER BY id);
SELECT a, rank() OVER (ORDER BY sum(b)) FROM plain GROUP BY a;
SELECT a FROM plain ORDER BY a OFFSET 1 LIMIT 2;
SELECT a FROM plain ORDER BY a DESC NULLS LAST FETCH FIRST 2 ROWS WITH TIES;
SELECT id::bigint, 'plain' FROM plain UNION SELECT a, 'keyless' FROM keyless ORDER BY 1, 2 LIMIT 5;
SELECT id FROM plain WHERE (a, b) NOT IN (SELECT a, b FROM keyless);
SELECT id FROM plain p WHERE EXISTS (SELECT FROM keyless k WHERE k.a = p.a AND NOT EXISTS (SELECT FROM composite c WHERE c.b = k.b AND c.id = p.id));
-- Operators without a rule.
SELECT count(DISTINCT 16), count(*) FROM scratch;
SELECT id FROM composite WHERE id < count_plain();
SELECT a, sum(b * count_plain()) FROM keyless GROUP BY a;
DELETE FROM partitioned p WHERE EXISTS (SELECT FROM keyless k WHERE k.a = p.a AND is_used(k.id + p.b));
SELECT 3::float8 + 0, '4'::float8 + 0, max(id) FROM plain GROUP BY ROLLUP (3::float8, '4'::float8);
SELECT p.id, g.total FROM plain p JOIN (SELECT a, sum(b) total FROM keyless GROUP BY ROLLUP (a)) g ON g.a IS NOT DISTINCT FROM p.a;
WITH RECURSIVE reachable (id) AS (SELECT 1 UNION SELECT p.a FROM plain p JOIN reachable r ON p.id = r.id) SELECT k.* FROM keyless k JOIN reachable USING (id);
WITH RECURSIVE chain AS (SELECT id, a FROM plain UNION ALL SELECT p.id, p.a FROM plain p JOIN chain c ON p.id = c.a) CYCLE id SET is_cycle USING path
  SELECT id FROM chain WHERE is_cycle;
-- Writes.
UPDATE plain SET b = b + 1 WHERE a > 1;
UPDATE plain SET b = DEFAULT, id = id + 100 WHERE a IS NULL RETURNING id;
UPDATE plain p SET b = s.total FROM sums s WHERE s.a = p.id AND p.b IS DISTINCT FROM s.total;
UPDATE plain p SET (a, b) = (SELECT count(*), sum(b) FROM keyless k WHERE k.a = p.id);
UPDATE plain p SET (a, b) = (SELECT a, b FROM partitioned o WHERE o.a = p.a ORDER BY id LIMIT 1) WHERE b > 0;
UPDATE composite SET b = (SELECT max(b) FROM plain) + count_plain() WHERE a IN (SELECT id FROM scratch);
UPDATE keyless k SET b = p.b FROM plain p WHERE p.id = k.a;
UPDATE typed SET tags[1] = 5, created_at = now() WHERE created_at < now() - interval '1 day';
UPDATE scratch s SET b = p.b FROM plain p WHERE p.id = s.a;
UPDATE partitioned SET b = 0 WHERE id IN (SELECT id FROM partitioned WHERE b > 0 ORDER BY a, id LIMIT 3);
DELETE FROM plain WHERE id NOT IN (SELECT min(id) FROM plain GROUP BY a);
DELETE FROM plain WHERE id IN (SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY a + b ORDER BY id) n FROM plain) x WHERE n > 1);
DELETE FROM keyless x USING keyless y WHERE x.a = y.a AND x.id > y.id;
DELETE FROM keyless WHERE id NOT IN (SELECT min(id) FROM keyless GROUP BY a, b);
INSERT INTO sink SELECT id, NULL, '7' FROM plain p WHERE NOT EXISTS (SELECT FROM scratch s WHERE s.id = p.a) ORDER BY id;
INSERT INTO sink VALUES (1, (SELECT sum(a) FROM plain), (SELECT count(*) FROM keyless));
INSERT INTO plain SELECT id, a, b FROM partitioned ON CONFLICT (id) DO UPDATE SET b = excluded.b + plain.b;
WITH moved AS (DELETE FROM plain WHERE a < 2 RETURNING *) INSERT INTO sink SELECT * FROM moved;
WITH chosen AS (SELECT a FROM keyless), changed AS (UPDATE plain SET b = 9 WHERE id IN (TABLE chosen) RETURNING id, a),
  logged AS (INSERT INTO sink SELECT id, a, 0 FROM changed RETURNING 1) SELECT count(*) FROM logged;
WITH added AS (INSERT INTO sink SELECT * FROM keyless WHERE b > 1 RETURNING a, b)
  UPDATE plain p SET b = p.b + s.total FROM (SELECT a, sum(b) total FROM added GROUP BY a) s WHERE s.a = p.id;
WITH owed AS (SELECT a, sum(b) total FROM composite GROUP BY a), added AS (INSERT INTO sink SELECT 0, a, total FROM owed)
  UPDATE plain p SET b = total FROM owed WHERE owed.a = p.id;
WITH drawn AS (SELECT id, random() AS fraction FROM plain WHERE a > 0) INSERT INTO sink SELECT id, floor(fraction), fraction - fraction FROM drawn;
MERGE INTO plain p USING (SELECT a, sum(b) total FROM composite GROUP BY a) s ON p.id = s.a
  WHEN MATCHED AND p.b > 2 THEN DELETE WHEN MATCHED THEN UPDATE SET b = p.b + s.total WHEN NOT MATCHED THEN INSERT VALUES (s.a, 0, s.total);
CREATE TEMPORARY TABLE sink (x, y) ON COMMIT DROP AS SELECT id, max(id) OVER (PARTITION BY a), b FROM plain;
SELECT id, a, b INTO TEMPORARY sink FROM plain WHERE b > a;

SELECT min(a), max(b) FILTER (WHERE a > 1), bool_and(a > b), bool_or(a IS NULL), count(DISTINCT a), sum(b), max(7) FROM plain;
SELECT max(a + b), min(DISTINCT id) FROM keyless HAVING count(*) > 2;

SELECT a, b % 2, sum(a), count(*) FROM plain GROUP BY CUBE (a, b % 2) HAVING a IS DISTINCT FROM 1;
INSERT INTO sink SELECT coalesce(a, 9), b, max(id) FROM keyless WHERE id > 6 GROUP BY GROUPING SETS ((a, b), (), ROLLUP (b));
SELECT id, a, a + 1 FROM composite GROUP BY id, GROUPING SETS (a, a + 1);
-- A changed row alters rows that were not computed from it.
UPDATE plain t SET b = r.n FROM (SELECT id, row_number() OVER (PARTITION BY a ORDER BY id) n FROM partitioned WHERE b > 0) r WHERE r.id = t.id;
UPDATE plain t SET b = r.b FROM (SELECT DISTINCT ON (a) id, b FROM partitioned WHERE b > 0 ORDER BY a, id DESC) r WHERE r.id = t.id;
SELECT t.id, r.n FROM plain t JOIN (SELECT id, sum(b) OVER (PARTITION BY a) n FROM (TABLE partitioned UNION ALL TABLE keyless) u) r USING (id);
SELECT t.id, r.n FROM plain t JOIN (SELECT coalesce(p.id, 1) id, count(*) n FROM keyless k
  LEFT JOIN partitioned p ON p.id = k.id AND EXISTS (SELECT FROM composite c WHERE c.a = p.a AND c.b <> k.b) GROUP BY 1) r USING (id);
