#!/usr/bin/env bash
# A file that fails in plain SQL, in every order of its rows, lands.
# For a large invoice, a trigger inserts a surcharge line before the receipt that it references. The foreign key is not deferrable.
# Cause: staging checks the foreign keys of a trigger's inserts against all rows of the statement, and not after each INSERT of the trigger (addTriggerInsert, internal/engine/shadow/triggers.go).
# Trigger: after the rehearsal, a customer adds a large invoice.
. "$(dirname "$0")/../reinsertion/lib.sh"
cat >"$input_directory/schema.sql" <<'SQL'
CREATE TABLE invoices (id int PRIMARY KEY, amount numeric NOT NULL, is_paid boolean NOT NULL DEFAULT false);
CREATE TABLE receipts (id int PRIMARY KEY);
CREATE TABLE lines (receipt_id int REFERENCES receipts, kind text, PRIMARY KEY (receipt_id, kind));
INSERT INTO invoices SELECT generate_series(1, 1000), 10;
CREATE FUNCTION create_receipt() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.amount > 50 THEN INSERT INTO lines VALUES (NEW.id, 'surcharge'); END IF;
  INSERT INTO receipts VALUES (NEW.id);
  INSERT INTO lines VALUES (NEW.id, 'amount');
  RETURN NULL;
END $$;
CREATE TRIGGER create_receipt AFTER UPDATE OF is_paid ON invoices FOR EACH ROW EXECUTE FUNCTION create_receipt();
SQL
echo 'UPDATE invoices SET is_paid = true WHERE NOT is_paid;' >"$input_directory/change.sql"
compare_with_plain_sql 'INSERT INTO invoices VALUES (5000, 150)' 'SELECT count(*) FROM receipts'
