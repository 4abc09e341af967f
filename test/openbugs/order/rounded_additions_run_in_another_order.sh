#!/usr/bin/env bash
# A balance differs by a cent from plain SQL's, in every order of the rows. No directive.
# A trigger inserts a debit and then a cashback, and the ledger's trigger adds each, with a fee of 0.5%, to a numeric(12,2). Each addition rounds, and staging reverses them.
# Cause: addOrderedFields and isAddition (internal/engine/shadow/routine/trigger_sql.go) take every addition to numeric for commutative, whatever its precision and scale.
# Trigger: after the rehearsal, a customer adds an invoice that exceeds the balance.
# VARIANT=domain has exact amounts, and a generated column with a domain, which listBoundedColumns (trigger_order.go) ignores. Plain SQL then fails, and shadow lands the overdraft.
. "$(dirname "$0")/../reinsertion/lib.sh"
factor=1.005 column=
[ "${VARIANT:-}" != domain ] || factor=1 column=', available nonnegative GENERATED ALWAYS AS (balance - reserved) STORED'
cat >"$input_directory/schema.sql" <<SQL
CREATE DOMAIN nonnegative AS numeric CHECK (VALUE >= 0);
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(12,2) NOT NULL, reserved numeric(12,2) NOT NULL DEFAULT 0 $column);
CREATE TABLE invoices (id int PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, amount numeric(12,2) NOT NULL, is_paid boolean NOT NULL DEFAULT false);
CREATE TABLE ledger (id bigserial PRIMARY KEY, account_id int NOT NULL, amount numeric(12,2) NOT NULL);
CREATE INDEX ON invoices (account_id);
INSERT INTO accounts SELECT generate_series(1, 2000), 100;
INSERT INTO invoices SELECT id, id, 10 FROM accounts WHERE id <= 400;
CREATE FUNCTION pay_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
  INSERT INTO ledger (account_id, amount) VALUES (NEW.account_id, -NEW.amount);
  INSERT INTO ledger (account_id, amount) VALUES (NEW.account_id, NEW.amount / 2);
  RETURN NULL; END';
CREATE FUNCTION post_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = balance + NEW.amount * $factor WHERE id = NEW.account_id; RETURN NULL; END';
CREATE TRIGGER pay_invoice AFTER UPDATE OF is_paid ON invoices FOR EACH ROW EXECUTE FUNCTION pay_invoice();
CREATE TRIGGER post_entry AFTER INSERT ON ledger FOR EACH ROW EXECUTE FUNCTION post_entry();
SQL
echo 'UPDATE invoices SET is_paid = true WHERE NOT is_paid;' >"$input_directory/change.sql"
compare_with_plain_sql 'INSERT INTO invoices VALUES (5000, 1900, 151)' 'SELECT balance FROM accounts WHERE id = 1900'
