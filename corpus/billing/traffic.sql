-- spend@35 --
\set wallet random_zipfian(1, 19000, 1.05)
\set amount random(1, 50)
BEGIN;
UPDATE wallets SET balance_cents = balance_cents - :amount, lock_version = lock_version + 1 WHERE id = :wallet;
INSERT INTO wallet_transactions (wallet_id, amount_cents, source) VALUES (:wallet, 0 - :amount::bigint, 'usage');
COMMIT;
-- meter@20 --
\set subscription random_zipfian(1, 38000, 1.05)
UPDATE subscriptions SET usage_units = usage_units + 1 WHERE id = make_id('subscription', :subscription);
-- sign_in@12 --
\set customer random_zipfian(1, 38000, 1.05)
BEGIN;
UPDATE customers SET last_seen_at = now(), updated_at = now() WHERE id = make_id('customer', :customer);
INSERT INTO versions (item_type, item_id, event) VALUES ('Customer', make_id('customer', :customer), 'update');
COMMIT;
-- view_invoice@12 --
\set invoice 150001 - random_zipfian(1, 150000, 1.05)
BEGIN;
SELECT status FROM invoices WHERE id = make_id('invoice', :invoice) FOR UPDATE;
UPDATE invoices SET view_count = view_count + 1, updated_at = now() WHERE id = make_id('invoice', :invoice);
COMMIT;
-- bill@5 --
\set customer random(1, 38000)
WITH invoice AS (
  INSERT INTO invoices (organization_id, customer_id, status, currency, total_cents, paid_cents, issued_on, due_on)
  SELECT organization_id, id, 'finalized', currency, 900, 900, current_date, current_date + 30 FROM customers WHERE id = make_id('customer', :customer) RETURNING id),
fee AS (INSERT INTO fees (invoice_id, kind, amount_cents) SELECT id, 'subscription', 900 FROM invoice)
INSERT INTO payments (invoice_id, provider, provider_reference, amount_cents, status) SELECT id, 'card', id, 900, 'succeeded' FROM invoice;
-- deliver@8 --
\set organization random(1, 50)
INSERT INTO webhook_attempts (organization_id, status, endpoint) VALUES (:organization, 'pending', 'https://hooks.example.com/') RETURNING id \gset
UPDATE webhook_attempts SET status = 'succeeded' WHERE id = :id;
-- touch_organization@3 --
\set organization random_zipfian(1, 50, 1.2)
UPDATE organizations SET last_request_at = now() WHERE id = :organization;
-- read_statement@5 --
\set customer random(1, 38000)
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT sum(total_cents) FROM invoices WHERE customer_id = make_id('customer', :customer);
SELECT balance_cents FROM wallets WHERE customer_id = make_id('customer', :customer);
COMMIT;
