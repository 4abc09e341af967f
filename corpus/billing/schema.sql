-- A subscription billing service as an ORM creates it: UUID keys, timestamps without
-- a time zone, soft deletion, JSON settings and a polymorphic history table.
CREATE FUNCTION make_id(kind text, number bigint) RETURNS uuid LANGUAGE sql IMMUTABLE RETURN md5(kind || number)::uuid;

CREATE TABLE organizations (id int PRIMARY KEY, name varchar(80) NOT NULL, timezone varchar NOT NULL DEFAULT 'UTC', vat_rate float8 NOT NULL DEFAULT 0,
  invoice_count bigint NOT NULL DEFAULT 0, settings jsonb NOT NULL DEFAULT '{}', last_request_at timestamp(6));
CREATE TABLE exchange_rates (currency char(3), day date, rate numeric(12, 6) NOT NULL, PRIMARY KEY (currency, day));
CREATE TABLE plans (id serial PRIMARY KEY, organization_id int NOT NULL REFERENCES organizations, code varchar NOT NULL, amount_cents bigint NOT NULL,
  parent_id int REFERENCES plans, deleted_at timestamp(6));
CREATE UNIQUE INDEX ON plans (organization_id, code) WHERE deleted_at IS NULL;
CREATE TABLE customers (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), organization_id int NOT NULL REFERENCES organizations, external_id varchar NOT NULL,
  name varchar, email varchar, phone varchar, country char(2), currency char(3) NOT NULL, segment varchar, metadata jsonb NOT NULL DEFAULT '{}',
  lifetime_cents bigint, last_seen_at timestamp(6), created_at timestamp(6) NOT NULL DEFAULT now(), updated_at timestamp(6) NOT NULL DEFAULT now(), deleted_at timestamp(6));
CREATE TABLE subscriptions (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer_id uuid NOT NULL, plan_id int NOT NULL, status int NOT NULL,
  started_at timestamp(6) NOT NULL, trial_ends_at timestamp(6), terminated_at timestamp(6), usage_units bigint NOT NULL DEFAULT 0);
CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), organization_id int NOT NULL, customer_id uuid NOT NULL, sequential_id int, number varchar,
  status varchar NOT NULL, currency char(3) NOT NULL, total_cents bigint NOT NULL CHECK (total_cents >= 0), paid_cents bigint NOT NULL DEFAULT 0, euro_cents bigint,
  issued_on date NOT NULL, due_on date, reminder_count int NOT NULL DEFAULT 0, view_count int NOT NULL DEFAULT 0, updated_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE fees (id bigserial PRIMARY KEY, invoice_id uuid NOT NULL, organization_id int, kind varchar NOT NULL, amount_cents bigint NOT NULL,
  tax_cents bigint NOT NULL DEFAULT 0, properties json NOT NULL DEFAULT '{}');
CREATE TABLE payments (id bigserial PRIMARY KEY, invoice_id uuid NOT NULL, provider varchar NOT NULL, provider_reference varchar NOT NULL, amount_cents bigint NOT NULL,
  status varchar NOT NULL, created_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE credit_notes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), invoice_id uuid NOT NULL REFERENCES invoices ON DELETE CASCADE, reason varchar NOT NULL,
  amount_cents bigint NOT NULL, created_at timestamp(6) NOT NULL DEFAULT now(), UNIQUE (invoice_id, reason));
CREATE TABLE wallets (id bigserial PRIMARY KEY, customer_id uuid NOT NULL, balance_cents bigint NOT NULL, expires_at timestamp(6), status varchar NOT NULL DEFAULT 'active',
  lock_version int NOT NULL DEFAULT 0);
CREATE TABLE wallet_transactions (id bigserial PRIMARY KEY, wallet_id bigint NOT NULL, amount_cents bigint NOT NULL, source varchar NOT NULL,
  created_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE versions (id bigserial PRIMARY KEY, item_type varchar NOT NULL, item_id varchar NOT NULL, event varchar NOT NULL, object jsonb, created_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE webhook_attempts (id bigserial PRIMARY KEY, organization_id int NOT NULL, status varchar NOT NULL, retry_count int NOT NULL DEFAULT 0, endpoint varchar NOT NULL,
  created_at timestamp(6) NOT NULL DEFAULT now());
CREATE TABLE monthly_revenues (organization_id int, month date, amount_cents numeric NOT NULL, invoice_count bigint NOT NULL, PRIMARY KEY (organization_id, month));
CREATE TABLE archived_payments (LIKE payments);
CREATE VIEW overdue_invoices AS SELECT * FROM invoices WHERE status = 'finalized' AND paid_cents < total_cents AND due_on < current_date;

INSERT INTO organizations (id, name, vat_rate) SELECT n, 'Organization ' || n, n % 5 * 5 FROM generate_series(1, 50) n;
INSERT INTO exchange_rates SELECT currency, current_date - n, rate + n % 17 / 1000.0
FROM (VALUES ('EUR', 1), ('USD', 0.9), ('GBP', 1.15)) r (currency, rate), generate_series(-2, 800) n;
INSERT INTO plans (organization_id, code, amount_cents) SELECT o, (ARRAY['legacy', 'starter', 'team', 'business'])[k], 900 * k FROM generate_series(1, 50) o, generate_series(1, 4) k ORDER BY o, k;
INSERT INTO customers (id, organization_id, external_id, name, email, phone, country, currency, metadata, last_seen_at, created_at, deleted_at)
SELECT make_id('customer', n), n % 50 + 1, 'cus_' || n, CASE WHEN n % 97 = 0 THEN '  ' ELSE '' END || 'Customer ' || n,
  CASE WHEN n % 199 = 0 AND n > 50 THEN 'User' || n - 50 ELSE 'user' || n END || CASE WHEN n % 1009 = 0 THEN '@exmaple.com' ELSE '@example.com' END,
  '(555) 01' || n % 100, (ARRAY['DE', 'FR', 'US', 'UK', 'NL', 'ES', NULL])[n % 7 + 1], (ARRAY['EUR', 'USD', 'GBP'])[n % 3 + 1],
  jsonb_build_object('source', (ARRAY['web', 'api', 'import'])[n % 3 + 1]) || CASE WHEN n % 23 = 0 THEN jsonb_build_object('crm_id', n) ELSE '{}' END,
  now() - n % 400 * interval '1 day', now() - (800 - n / 50) * interval '1 day', CASE WHEN n > 39000 THEN now() - n % 200 * interval '1 day' - interval '12 hours' END
FROM generate_series(1, 40000) n;
INSERT INTO subscriptions (id, customer_id, plan_id, status, started_at, trial_ends_at)
SELECT make_id('subscription', n), make_id('customer', n), n % 50 * 4 + n / 50 % 4 + 1, CASE WHEN n % 11 = 0 THEN 2 ELSE 1 END,
  now() - (800 - n / 50) * interval '1 day', CASE WHEN n % 31 = 0 THEN now() + (n % 14 + 1) * interval '1 day' END FROM generate_series(1, 40000) n;
INSERT INTO invoices (id, organization_id, customer_id, status, currency, total_cents, paid_cents, issued_on, due_on)
SELECT make_id('invoice', n), c % 50 + 1, make_id('customer', c), CASE WHEN n % 101 = 0 THEN 'draft' ELSE 'finalized' END, (ARRAY['EUR', 'USD', 'GBP'])[c % 3 + 1],
  1000 + n % 9000, CASE WHEN n % 13 = 0 OR n % 101 = 0 OR n % 887 = 0 THEN 0 ELSE 1000 + n % 9000 END, current_date - (730 - n / 210), CASE WHEN n % 59 <> 0 THEN current_date - (700 - n / 210) END
FROM generate_series(1, 150000) n, LATERAL (SELECT n % 40000 + 1) customer (c);
INSERT INTO fees (invoice_id, kind, amount_cents) SELECT make_id('invoice', n), kind, CASE kind WHEN 'subscription' THEN 900 ELSE 100 + n % 9000 + (n % 2003 = 0)::int END
FROM generate_series(1, 150000) n, unnest(ARRAY['subscription', 'usage']) kind;
INSERT INTO payments (invoice_id, provider, provider_reference, amount_cents, status, created_at)
SELECT make_id('invoice', n), (ARRAY['card', 'debit', 'Card'])[CASE WHEN n % 41 = 0 THEN 3 ELSE n % 2 + 1 END], 'ref_' || n, 1000 + n % 9000,
  CASE WHEN n % 1300 = 0 THEN 'pending' WHEN n % 13 = 0 THEN 'failed' ELSE 'succeeded' END, now() - (728.5 - n / 210) * interval '1 day' + copy * interval '1 second'
FROM generate_series(1, 150000) n, generate_series(1, 1 + (n % 499 = 0)::int) copy WHERE n % 101 <> 0;
INSERT INTO wallets (customer_id, balance_cents, expires_at)
SELECT make_id('customer', n), 1000000000 + (n % 1499 = 0)::int, CASE WHEN n > 19500 THEN now() - interval '3 days' END FROM generate_series(1, 20000) n;
INSERT INTO wallet_transactions (wallet_id, amount_cents, source, created_at)
SELECT n % 20000 + 1, 125000000, 'top_up', now() - (400.5 - n / 400) * interval '1 day' FROM generate_series(1, 160000) n;
INSERT INTO versions (item_type, item_id, event, object, created_at)
SELECT (ARRAY['Customer', 'Invoice', 'Billing::Plan'])[n % 3 + 1], make_id('customer', n % 40000 + 1), 'update', jsonb_build_object('email', 'user' || n || '@example.com', 'name', 'Old name'),
  now() - (500.5 - n / 300) * interval '1 day' FROM generate_series(1, 150000) n;
INSERT INTO webhook_attempts (organization_id, status, retry_count, endpoint, created_at)
SELECT n % 50 + 1, CASE WHEN n % 17 = 0 THEN 'failed' ELSE 'succeeded' END, n % 4, 'http://hooks.example.com/' || n % 50, now() - (100.5 - n / 1000) * interval '1 day' FROM generate_series(1, 100000) n;

CREATE UNIQUE INDEX ON customers (organization_id, external_id) WHERE deleted_at IS NULL;
CREATE INDEX ON subscriptions (customer_id);
CREATE INDEX ON subscriptions (plan_id);
CREATE INDEX ON invoices (customer_id);
CREATE INDEX ON invoices (organization_id);
CREATE UNIQUE INDEX ON invoices (customer_id, sequential_id);
CREATE INDEX ON fees (invoice_id);
CREATE INDEX ON payments (invoice_id);
CREATE INDEX ON wallets (customer_id);
CREATE INDEX ON wallet_transactions (wallet_id);
CREATE INDEX ON versions (item_type, item_id);
CREATE INDEX ON webhook_attempts (id) WHERE status = 'pending';
ALTER TABLE subscriptions ADD FOREIGN KEY (customer_id) REFERENCES customers, ADD FOREIGN KEY (plan_id) REFERENCES plans;
ALTER TABLE invoices ADD FOREIGN KEY (customer_id) REFERENCES customers, ADD FOREIGN KEY (organization_id) REFERENCES organizations;
ALTER TABLE fees ADD FOREIGN KEY (invoice_id) REFERENCES invoices, ADD FOREIGN KEY (organization_id) REFERENCES organizations NOT VALID;
ALTER TABLE payments ADD FOREIGN KEY (invoice_id) REFERENCES invoices;
ALTER TABLE wallets ADD FOREIGN KEY (customer_id) REFERENCES customers;
ALTER TABLE wallet_transactions ADD FOREIGN KEY (wallet_id) REFERENCES wallets;
