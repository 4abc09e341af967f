CREATE TABLE accounts (
  id int PRIMARY KEY, balance bigint NOT NULL, points bigint NOT NULL, status text NOT NULL DEFAULT 'open', token text UNIQUE,
  updated_at timestamptz, updated_by text, is_dirty boolean NOT NULL DEFAULT false,
  is_funded boolean GENERATED ALWAYS AS (balance > 0) STORED);
CREATE TABLE notes (account_id int, note text, version int);
CREATE TABLE events (id int, day int, amount int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
CREATE TABLE events_2 (amount int, day int NOT NULL, id int NOT NULL);
ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES IN (2);
CREATE TABLE documents (id int PRIMARY KEY, title text);
CREATE TABLE invoices (PRIMARY KEY (id)) INHERITS (documents);
CREATE TABLE corrections (id int, amount bigint);
CREATE TABLE archived_accounts (LIKE accounts);
CREATE TABLE audit (content text);
CREATE SCHEMA tenant;

CREATE PROCEDURE reset_rows() LANGUAGE plpgsql AS $$ BEGIN
  DELETE FROM accounts; DELETE FROM notes; DELETE FROM events; DELETE FROM documents;
  INSERT INTO accounts (id, balance, points) SELECT id, 100, 100 FROM generate_series(1, 4) id;
  INSERT INTO notes VALUES (1, 'first', 1), (2, 'second', 1);
  INSERT INTO events VALUES (1, 1, 10), (2, 1, 20);
  INSERT INTO invoices VALUES (1, 'draft');
  DELETE FROM subscriptions; DELETE FROM coupons; DELETE FROM deliveries;
  INSERT INTO subscriptions (email, plan) VALUES ('ada', 'trial');
  INSERT INTO coupons VALUES ('spring', 5);
  INSERT INTO deliveries VALUES (1, '2030-01-01 00:00+00', 'today');
END $$;

CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'UPDATE' THEN
    NEW.updated_at := clock_timestamp();
    NEW.updated_by := coalesce(current_setting('app.actor', true), current_user);
  END IF;
  NEW.is_dirty := true;
  RETURN NEW;
END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION stamp();

CREATE FUNCTION forfeit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.points := 0; RETURN NEW; END $$;
CREATE TRIGGER forfeit BEFORE UPDATE ON accounts FOR EACH ROW WHEN (NEW.status = 'closed') EXECUTE FUNCTION forfeit();

CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format('INSERT INTO %I VALUES ($1)', btrim('audit')) USING OLD::text;
  RETURN NULL;
END $$;
CREATE TRIGGER log AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.id = 4) EXECUTE FUNCTION log_change();

CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE btrim(command); END $$;

-- Each of the following sets or increases the balance or the points of one account.
CREATE FUNCTION apply(account int, target text, is_relative boolean, amount bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF target = 'balance' AND is_relative THEN
    UPDATE accounts SET balance = balance + amount WHERE id = account;
  ELSIF target = 'balance' THEN
    UPDATE accounts SET balance = amount WHERE id = account;
  ELSE
    UPDATE accounts SET points = CASE WHEN is_relative THEN points + amount ELSE amount END WHERE id = account;
  END IF;
END $$;
CREATE PROCEDURE apply_positional(int, text, boolean, bigint) LANGUAGE sql AS 'SELECT apply($1, $2, $3, $4)';

CREATE FUNCTION apply_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM apply(NEW.account, NEW.target, NEW.is_relative, NEW.amount);
  RETURN NEW;
END $$;
CREATE TABLE requests (account int, target text, is_relative boolean, amount bigint);
CREATE TRIGGER apply AFTER INSERT ON requests FOR EACH ROW EXECUTE FUNCTION apply_row();
CREATE TABLE deferred_requests (LIKE requests);
CREATE CONSTRAINT TRIGGER apply AFTER INSERT ON deferred_requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION apply_row();
CREATE VIEW trigger_view AS TABLE requests;
CREATE TRIGGER apply INSTEAD OF INSERT ON trigger_view FOR EACH ROW EXECUTE FUNCTION apply_row();
CREATE VIEW rule_view AS TABLE requests;
CREATE RULE apply AS ON INSERT TO rule_view DO INSTEAD UPDATE accounts SET
  balance = CASE WHEN NEW.target <> 'balance' THEN balance WHEN NEW.is_relative THEN balance + NEW.amount ELSE NEW.amount END,
  points = CASE WHEN NEW.target <> 'points' THEN points WHEN NEW.is_relative THEN points + NEW.amount ELSE NEW.amount END
  WHERE id = NEW.account;

CREATE TABLE subscriptions (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text NOT NULL UNIQUE, plan text NOT NULL, seats int[] DEFAULT '{1,1}');
CREATE TABLE coupons (code text UNIQUE, amount int);
CREATE TYPE delivery_slot AS ENUM ('today', 'tomorrow', 'cancelled');
CREATE TABLE deliveries (id int, due_at timestamptz, slot delivery_slot, starts_on date, ends_on date, PRIMARY KEY (id, due_at));

CREATE FUNCTION stamp_start() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'INSERT' THEN NEW.starts_on := current_date; END IF;
  RETURN NEW;
END $$;
CREATE TRIGGER stamp_start BEFORE INSERT OR UPDATE ON deliveries FOR EACH ROW EXECUTE FUNCTION stamp_start();
CREATE FUNCTION stamp_end() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.ends_on := current_date; RETURN NEW; END $$;
CREATE TRIGGER stamp_end BEFORE UPDATE ON deliveries FOR EACH ROW EXECUTE FUNCTION stamp_end();
ALTER TABLE deliveries DISABLE TRIGGER stamp_end;

CREATE FUNCTION set_balance(account int, balance bigint) RETURNS void LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN UPDATE accounts SET balance = balance WHERE id = account; END $$;
CREATE FUNCTION get_list_price(account int) RETURNS bigint LANGUAGE sql RETURN 105;

CREATE FUNCTION stamp_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.balance := random(); RETURN NEW; END $$;
CREATE FUNCTION stamp_inserted_item() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF TG_OP = 'INSERT' THEN NEW.balance := random(); END IF;
  RETURN NEW;
END $$;

CREATE TABLE switches ();
-- The code 0 stands for the rows of tier 1.
CREATE FUNCTION write_item(item_code int, target text, is_relative boolean, amount int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF target = 'balance' AND is_relative THEN
    UPDATE items SET balance = balance + amount WHERE code = item_code OR item_code = 0 AND tier = 1;
  ELSIF target = 'balance' THEN
    UPDATE items SET balance = amount WHERE code = item_code OR item_code = 0 AND tier = 1;
  ELSE
    UPDATE items SET points = CASE WHEN is_relative THEN points + amount ELSE amount END WHERE code = item_code OR item_code = 0 AND tier = 1;
  END IF;
END $$;
