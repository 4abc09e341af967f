-- script: CREATE TABLE AS
CREATE TABLE accounts_backup AS SELECT * FROM accounts WHERE id = 1;
UPDATE accounts SET email = NULL WHERE id = 1;
-- script: same name in another schema
CREATE TABLE backup.accounts AS TABLE accounts;
DELETE FROM accounts WHERE id IN (SELECT backup.accounts.id FROM backup.accounts WHERE region = 'region1');
-- pgland:check is_complete
SELECT id FROM accounts EXCEPT SELECT id FROM backup.accounts;
-- script: SELECT INTO
SELECT id, balance INTO "Balances 2027-01" FROM accounts WHERE id < 9;
UPDATE accounts a SET balance = b.balance * 2 FROM shop."Balances 2027-01" b WHERE b.id = a.id;
-- script: LIKE and INSERT
CREATE TABLE closed_accounts (LIKE accounts);
INSERT INTO closed_accounts SELECT * FROM accounts WHERE id > 25;
UPDATE closed_accounts SET balance = 0;
DELETE FROM accounts WHERE id > 25;
-- script: LIKE INCLUDING ALL, filled by a delete
CREATE TABLE IF NOT EXISTS backup.moved (LIKE accounts INCLUDING ALL, position bigserial, reason text DEFAULT 'closed');
WITH deleted AS (DELETE FROM accounts WHERE region = 'region2' RETURNING *) INSERT INTO backup.moved SELECT * FROM deleted ORDER BY id;
-- script: key, index and comment
DROP TABLE IF EXISTS backup.plans_before;
CREATE TABLE backup.plans_before (plan_id, old_code) AS SELECT id, code FROM plans;
ALTER TABLE backup.plans_before ADD PRIMARY KEY (plan_id);
CREATE INDEX ON backup.plans_before (old_code);
COMMENT ON TABLE backup.plans_before IS 'Drop after a month';
ANALYZE backup.plans_before;
UPDATE plans SET code = upper(code);
-- script: unlogged, without data
CREATE UNLOGGED TABLE scratch AS TABLE plans WITH NO DATA;
TRUNCATE scratch;
COPY scratch FROM STDIN (FORMAT csv);
1,gratis
\.
UPDATE plans SET code = scratch.code FROM scratch WHERE scratch.id = plans.id;
-- script: result of an update
CREATE TABLE changed AS WITH updated AS (UPDATE accounts SET balance = balance + 5 WHERE id < 4 RETURNING id, balance) SELECT * FROM updated;
-- script: in a DO block
DO $$ BEGIN
  IF to_regclass('backup.tags') IS NULL THEN CREATE TABLE backup.tags AS SELECT * FROM tags; END IF;
  DELETE FROM accounts WHERE id IN (SELECT id FROM backup.tags);
END $$;
-- script: under another search path
SET search_path = backup, shop;
CREATE TABLE plans AS TABLE shop.plans;
UPDATE plans SET code = 'copy';
-- script: table that exists
CREATE TABLE IF NOT EXISTS plans (LIKE tags);
INSERT INTO plans SELECT id + 10, name FROM tags;
-- script: slow search
CREATE TABLE backup.events AS SELECT * FROM events WHERE md5(repeat(label, 500)) < '08';
DELETE FROM events USING backup.events saved WHERE saved.id = events.id;
-- script: slow search into LIKE
CREATE TABLE old_events (LIKE events INCLUDING INDEXES);
INSERT INTO old_events SELECT * FROM events WHERE md5(repeat(label, 500)) < '08';
UPDATE events SET label = upper(label) WHERE id IN (SELECT id FROM old_events);
-- script: schema without the privilege
-- refused: permission denied for schema restricted
CREATE TABLE restricted.accounts AS TABLE accounts;
-- script: replacement of an existing table
-- refused: cannot change the schema (DROP TABLE)
DROP TABLE IF EXISTS events;
CREATE TABLE events AS TABLE plans;
-- script: change of the original
-- refused: cannot change the schema (ALTER TABLE)
CREATE TABLE backup.plans AS TABLE plans;
ALTER TABLE plans ADD price integer;
-- script: child of an existing table
-- refused: cannot change the schema (ALTER TABLE)
CREATE TABLE more_plans (LIKE plans);
ALTER TABLE more_plans INHERIT plans;
-- script: data with another delimiter
-- refused: if ';' separates the fields
CREATE TABLE more_plans (LIKE plans);
COPY more_plans FROM STDIN CSV;
3;business
\.
-- script: own columns, and a work table
CREATE TABLE work AS SELECT * FROM accounts WHERE id < 5;
CREATE TABLE backup.emails (id integer PRIMARY KEY, email text, balance bigint);
INSERT INTO backup.emails SELECT id, email, balance FROM work;
ALTER TABLE backup.emails DROP COLUMN balance;
COMMENT ON COLUMN backup.emails.email IS 'Before the cleanup';
DROP TABLE work;
-- script: drop of the original
-- refused: cannot change the schema (DROP TABLE)
CREATE TABLE backup.events AS TABLE events;
DROP TABLE backup.events, events;
-- script: data with swapped columns
-- refused: by position: invalid input syntax for type integer: "business"
COPY plans FROM STDIN CSV;
business,3
\.
-- script: data with an extra column
-- refused: the rows have 3 fields
COPY plans FROM STDIN CSV;
3,business,
\.
