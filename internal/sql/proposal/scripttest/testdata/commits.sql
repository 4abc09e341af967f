-- script: transactions without state
BEGIN;
UPDATE accounts SET balance = balance + 1 WHERE id = 1;
COMMIT;
BEGIN;
SELECT set_config('app.actor', 'a', true);
UPDATE accounts SET balance = balance + 1 WHERE id = 2;
COMMIT;
-- script: a function's temporary table
-- refused: COMMIT would end the ON COMMIT in the function add_to_batch
BEGIN;
SELECT public.add_to_batch(1);
COMMIT;
SELECT public.add_to_batch(2);
-- script: a function's local setting, in a loop
-- refused: COMMIT would end the set_config with is_local in the function set_actor
DO $$ BEGIN FOR index IN 1..2 LOOP PERFORM public.set_actor(); COMMIT; END LOOP; END $$;
-- script: dynamic SQL
-- refused: COMMIT would end the SET LOCAL in the statement on line 2
DO $$ BEGIN EXECUTE 'SET LOCAL app.actor = ' || 1; END $$;
COMMIT;
UPDATE accounts SET balance = balance + 1 WHERE id = 2;
-- script: a deferred trigger
-- refused: COMMIT would fire the deferred trigger settle
INSERT INTO public.settlements VALUES (1);
COMMIT;
INSERT INTO public.settlements VALUES (2);
-- script: dynamic SQL that ends inside a quotation
-- refused: COMMIT would end the SET LOCAL in the statement on line 2
DO $$ BEGIN EXECUTE 'SET LOCAL app.actor = ''' || 1 || ''''; END $$;
COMMIT;
UPDATE accounts SET balance = balance + 1 WHERE id = 2;
-- script: a text that resembles a clause
BEGIN;
UPDATE accounts SET balance = balance + length('charged on commit') WHERE id = 1;
\echo :ROW_COUNT
COMMIT;
UPDATE accounts SET balance = balance + 1 WHERE id = 2;
-- script: the row count of ignored statements
DO $$ DECLARE row_count_after int; BEGIN
  UPDATE accounts SET balance = balance + 1 WHERE id <= 3;
  ANALYZE accounts;
  GET DIAGNOSTICS row_count_after = ROW_COUNT;
  INSERT INTO tags VALUES (10, row_count_after || ' ' || FOUND);
  FOR account_id IN 1..2 LOOP
    GET CURRENT DIAGNOSTICS row_count_after := ROW_COUNT;
    INSERT INTO tags VALUES (10 + account_id, row_count_after || ' ' || FOUND);
    IF account_id = 1 THEN SET
      LOCAL lock_timeout = '1s'; END IF;
  END LOOP;
END $$;
-- script: the row count after a branch, beside ignored statements
CREATE PROCEDURE pg_temp.credit_accounts() LANGUAGE plpgsql AS 'DECLARE changed_count int; BEGIN
  SET lock_timeout = 1000;
  LOCK accounts IN EXCLUSIVE MODE;
  IF EXISTS (SELECT FROM plans) THEN UPDATE accounts SET balance = balance + 1 WHERE id <= 3; END IF;
  GET DIAGNOSTICS changed_count = ROW_COUNT;
  INSERT INTO tags VALUES (10, changed_count);
END';
CALL pg_temp.credit_accounts();
-- script: a trigger that compares xmin
-- refused: COMMIT would give later writes another transaction ID
BEGIN;
INSERT INTO public.versions VALUES (1);
COMMIT;
UPDATE public.versions SET id = 2;
-- script: a deferred trigger before BEGIN
-- refused: COMMIT would fire the deferred trigger settle
INSERT INTO public.settlements VALUES (1);
BEGIN;
INSERT INTO public.settlements VALUES (2);
COMMIT;
-- script: a temporary table before BEGIN
CREATE TEMP TABLE input (id int);
INSERT INTO input VALUES (3);
BEGIN;
INSERT INTO public.settlements SELECT id FROM input WHERE id > 3;
UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM input);
COMMIT;
-- script: an assertion before BEGIN
DO $$ BEGIN ASSERT EXISTS (SELECT FROM accounts); END $$;
BEGIN;
INSERT INTO public.settlements SELECT id FROM accounts WHERE id < 0;
UPDATE accounts SET balance = balance + 1 WHERE id = 1;
COMMIT;
-- script: an upsert test
BEGIN;
INSERT INTO accounts SELECT * FROM accounts WHERE id = 1 ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1 RETURNING xmax = 0;
COMMIT;
UPDATE accounts SET balance = balance + 1 WHERE id = 2;
