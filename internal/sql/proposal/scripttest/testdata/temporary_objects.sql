-- script: SQL function with a numbered parameter
CREATE FUNCTION pg_temp.clean(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(btrim($1))';
UPDATE accounts SET email = pg_temp.clean(email) WHERE email <> pg_temp.clean(email);
-- script: standard body, dropped at the end
DROP FUNCTION IF EXISTS pg_temp.fee(bigint, numeric);
CREATE OR REPLACE FUNCTION pg_temp.fee(amount bigint, rate numeric DEFAULT 0.03) RETURNS bigint RETURN ceil(amount * rate);
UPDATE accounts SET balance = balance - pg_temp.fee(balance) WHERE id < 4;
DROP FUNCTION pg_temp.fee;
-- script: function that writes
CREATE FUNCTION pg_temp.transfer(source int, target int, amount accounts.balance%TYPE) RETURNS void AS $body$
BEGIN
  UPDATE accounts SET balance = balance - amount WHERE id = source;
  IF NOT FOUND THEN RAISE 'no account %', source; END IF;
  UPDATE accounts SET balance = balance + amount WHERE id = target;
END $body$ LANGUAGE 'plpgsql';
SELECT pg_temp.transfer(1, 2, 30), pg_temp.transfer(2, 3, 5);
-- script: BEGIN ATOMIC
CREATE FUNCTION pg_temp.list_ids(selected text) RETURNS TABLE (id int) LANGUAGE sql BEGIN ATOMIC
  SELECT id FROM accounts WHERE region = selected;
END;
DELETE FROM accounts WHERE id IN (SELECT * FROM pg_temp.list_ids('region1'));
-- script: procedure with a loop
CREATE PROCEDURE pg_temp.purge(batch_size int) LANGUAGE plpgsql AS $$
BEGIN
  LOOP
    DELETE FROM accounts WHERE id IN (SELECT id FROM accounts WHERE region = 'region2' LIMIT batch_size FOR UPDATE SKIP LOCKED);
    EXIT WHEN NOT FOUND;
    PERFORM pg_sleep(0.01);
  END LOOP;
END $$;
CALL pg_temp.purge(4);
DROP PROCEDURE pg_temp.purge(int);
-- script: replaced and recursive function
CREATE FUNCTION pg_temp.bonus(n int) RETURNS int RETURN 1;
UPDATE accounts SET balance = balance + pg_temp.bonus(id) WHERE id = 4;
CREATE OR REPLACE FUNCTION pg_temp.bonus(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN n = 0 THEN 1 ELSE n * pg_temp.bonus(n - 1) END; END $$;
UPDATE accounts SET balance = balance + pg_temp.bonus(id) WHERE id = 5;
-- script: function in a slow search and in a check
CREATE FUNCTION pg_temp.upper(label text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN md5(repeat(label, 500)); END $$;
UPDATE events SET label = upper(label) WHERE pg_temp.upper(label) < '08';
-- pgland:check has_digest
SELECT id FROM events WHERE id < 9 AND pg_temp.upper(label) IS NULL;
-- script: view as a source
DROP VIEW IF EXISTS targets;
CREATE TEMP VIEW targets (account_id) AS SELECT id, balance FROM accounts WHERE region = 'region0';
UPDATE accounts SET balance = targets.balance * 2 FROM targets WHERE id = account_id;
SELECT count(*) FROM targets;
DROP VIEW targets;
-- script: view as a target
CREATE OR REPLACE TEMPORARY VIEW first_accounts AS SELECT * FROM accounts WHERE id < 5 WITH CHECK OPTION;
UPDATE first_accounts SET balance = balance + id;
DELETE FROM pg_temp.first_accounts WHERE balance = 101;
-- script: recursive view on a temporary table
CREATE TEMP TABLE bounds AS SELECT 4 AS last_id;
CREATE TEMP RECURSIVE VIEW numbers (n) AS SELECT 1 UNION ALL SELECT n + 1 FROM numbers, bounds WHERE n < last_id;
DELETE FROM accounts USING numbers WHERE id = n;
-- script: view that hides a table
CREATE VIEW pg_temp.accounts AS SELECT * FROM shop.accounts WHERE id = 7;
UPDATE accounts SET balance = balance + 1;
-- script: view with a slow search
CREATE TEMP VIEW suspects AS SELECT id FROM events WHERE md5(repeat(label, 500)) < '08';
DELETE FROM events WHERE id IN (TABLE suspects);
-- script: function that truncates
-- refused: cannot truncate
CREATE FUNCTION pg_temp.clear(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'TRUNCATE ' || name; END $$;
SELECT pg_temp.clear('events');
