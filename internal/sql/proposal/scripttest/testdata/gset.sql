-- script: generated key
\set id 3
INSERT INTO plans (id, code) VALUES (:id, 'it''s \ $$ new') RETURNING id + 1 AS id, code \gset
\echo created :id
UPDATE accounts SET email = :'code' WHERE id = :id;
SELECT max(id), count(*)::int FROM accounts WHERE id < :'id' -- a comment
\gset last_
DELETE FROM accounts WHERE id IN (:last_max, :last_count + 5) AND ':id' <> '';

-- script: values are text
SELECT sum(balance) + 1 AS total, true AS flag, '' AS empty, 'region' AS name, '1, 2' AS ids, NULL AS unused FROM accounts \gset
UPDATE accounts SET balance = :total / 2 * 2, email = :'flag' || :'empty' || :"name" WHERE id IN (:ids);
SELECT :total + 1 AS total FROM accounts LIMIT 1 FOR UPDATE SKIP LOCKED \gset
CREATE TABLE backup.totals AS SELECT :total AS total;
INSERT INTO backup.totals VALUES (:total);

-- script: NULL unsets the variable
-- refused: syntax error at or near ":"
SELECT NULL AS email \gset
UPDATE accounts SET email = :'email';

-- script: several rows
-- refused: more than one row
UPDATE accounts SET balance = 0 RETURNING id \gset

-- script: no row
-- refused: no rows
SELECT id FROM accounts WHERE false \gset
UPDATE accounts SET balance = 0;
