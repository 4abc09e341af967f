-- correct_one_email --
UPDATE customers SET email = 'accounts@example.com', updated_at = now() WHERE organization_id = 28 AND external_id = 'cus_77' AND deleted_at IS NULL;
-- find_customer_without_index --
UPDATE customers SET name = 'Renamed Ltd', updated_at = now() WHERE lower(email) = 'user12@example.com';
-- pgland:check one_customer
SELECT count(*) FROM pgland_new.customers HAVING count(*) <> 1;
-- credit_busiest_wallet --
INSERT INTO wallet_transactions (wallet_id, amount_cents, source) VALUES (1, 5000, 'goodwill');
UPDATE wallets SET balance_cents = balance_cents + 5000, lock_version = lock_version + 1 WHERE id = 1;
-- pgland:check balance_matches
SELECT id FROM wallets w WHERE id = 1 AND balance_cents <> (SELECT sum(amount_cents) FROM wallet_transactions WHERE wallet_id = w.id);
-- credit_organization_wallets --
WITH credited AS (
  UPDATE wallets w SET balance_cents = balance_cents + 300, lock_version = lock_version + 1
  FROM customers c WHERE c.id = w.customer_id AND c.organization_id = 3 RETURNING w.id)
INSERT INTO wallet_transactions (wallet_id, amount_cents, source) SELECT id, 300, 'outage' FROM credited;
-- pgland:effect webhook
SELECT 'outage-3' AS idempotency_key, jsonb_build_object('count', count(*), 'total', sum(amount_cents)) AS payload FROM pgland_new.wallet_transactions;
-- credit_from_temporary_table --
CREATE TEMP TABLE credits AS SELECT id, 100 + id % 7 * 10 AS amount FROM wallets WHERE id % 4 = 1;
INSERT INTO wallet_transactions (wallet_id, amount_cents, source) SELECT id, amount, 'promotion' FROM credits;
UPDATE wallets w SET balance_cents = balance_cents + amount FROM credits c WHERE c.id = w.id;
-- pgland:check same_total
SELECT 1 WHERE (SELECT sum(n.balance_cents - o.balance_cents) FROM pgland_new.wallets n JOIN pgland_old.wallets o USING (id))
  <> (SELECT sum(amount_cents) FROM pgland_new.wallet_transactions);
-- reconcile_wallets --
UPDATE wallets w SET balance_cents = t.total FROM (SELECT wallet_id, sum(amount_cents) AS total FROM wallet_transactions GROUP BY 1) t
WHERE t.wallet_id = w.id AND w.balance_cents <> t.total;
-- pgland:check reconciled
SELECT w.id FROM wallets w JOIN wallet_transactions t ON t.wallet_id = w.id GROUP BY w.id HAVING w.balance_cents <> sum(t.amount_cents) LIMIT 10;
-- expire_wallets --
INSERT INTO wallet_transactions (wallet_id, amount_cents, source) SELECT id, -balance_cents, 'expiry' FROM wallets WHERE expires_at < now() AND status = 'active';
UPDATE wallets SET balance_cents = 0, status = 'terminated' WHERE expires_at < now() AND status = 'active';
-- pgland:effect email
SELECT 'expired-' || w.id AS idempotency_key, jsonb_build_object('to', c.email, 'subject', 'Your credit expired', 'body', 'Wallet ' || w.id) AS payload
FROM pgland_new.wallets w JOIN customers c ON c.id = w.customer_id;
-- transfer_between_wallets --
DO $$
DECLARE available bigint;
BEGIN
  SELECT balance_cents INTO STRICT available FROM wallets WHERE id = 2 FOR UPDATE;
  IF available < 2500 THEN RAISE EXCEPTION 'only % available', available; END IF;
  UPDATE wallets SET balance_cents = balance_cents + CASE id WHEN 2 THEN -2500 ELSE 2500 END WHERE id IN (2, 3);
  INSERT INTO wallet_transactions (wallet_id, amount_cents, source) VALUES (2, -2500, 'transfer'), (3, 2500, 'transfer');
END $$;
-- reward_top_spenders --
WITH top AS (SELECT wallet_id FROM wallet_transactions WHERE source = 'usage' GROUP BY 1 ORDER BY sum(amount_cents), 1 LIMIT 10),
entries AS (INSERT INTO wallet_transactions (wallet_id, amount_cents, source) SELECT wallet_id, 1000, 'reward' FROM top RETURNING wallet_id)
UPDATE wallets SET balance_cents = balance_cents + 1000 WHERE id IN (SELECT wallet_id FROM entries);
-- create_missing_wallets --
INSERT INTO wallets (customer_id, balance_cents)
SELECT c.id, 0 FROM customers c LEFT JOIN wallets w ON w.customer_id = c.id WHERE w.id IS NULL AND c.organization_id = 9 AND c.deleted_at IS NULL ORDER BY c.created_at, c.id;
-- pgland:check one_wallet_each
SELECT customer_id FROM wallets GROUP BY 1 HAVING count(*) > 1;
-- credit_in_a_loop --
DO $$
DECLARE wallet record;
BEGIN
  FOR wallet IN SELECT w.id FROM wallets w JOIN customers c ON c.id = w.customer_id WHERE c.organization_id = 21 AND c.currency = 'USD' ORDER BY w.id LOOP
    INSERT INTO wallet_transactions (wallet_id, amount_cents, source) VALUES (wallet.id, 50, 'rounding');
    UPDATE wallets SET balance_cents = balance_cents + 50 WHERE id = wallet.id;
  END LOOP;
END $$;
-- rename_transaction_source --
UPDATE wallet_transactions SET source = 'purchase' WHERE source = 'top_up' AND created_at < now() - interval '1 year';
-- trim_names --
UPDATE customers SET name = btrim(name), updated_at = now() WHERE name <> btrim(name);
-- pgland:check trimmed
SELECT id FROM customers WHERE name LIKE ' %' LIMIT 5;
-- correct_email_domain --
UPDATE customers SET email = replace(email, '@exmaple.com', '@example.com') WHERE email ILIKE '%@exmaple.com';
-- pgland:effect webhook
SELECT 'email-' || n.id AS idempotency_key, jsonb_build_object('from', o.email, 'to', n.email) AS payload FROM pgland_new.customers n JOIN pgland_old.customers o USING (id);
-- normalize_phones --
UPDATE customers SET phone = '+1' || regexp_replace(phone, '\D', '', 'g') WHERE phone !~ '^\+';
-- correct_country_code --
UPDATE customers SET country = 'GB' WHERE country = 'UK';
-- pgland:check known_countries
SELECT country FROM customers WHERE country IS NOT NULL EXCEPT VALUES ('DE'), ('FR'), ('US'), ('GB'), ('NL'), ('ES');
-- rename_metadata_key --
UPDATE customers SET metadata = metadata - 'crm_id' || jsonb_build_object('crm', jsonb_build_object('id', metadata -> 'crm_id')) WHERE metadata ? 'crm_id';
-- flag_imported_customers --
UPDATE customers SET metadata = jsonb_set(metadata, '{needs_review}', 'true') WHERE metadata @> '{"source": "import"}' AND organization_id = ANY ('{2,5,8}');
-- backfill_lifetime_value --
UPDATE customers c SET lifetime_cents = (SELECT coalesce(sum(paid_cents), 0) FROM invoices WHERE customer_id = c.id) WHERE organization_id BETWEEN 10 AND 14;
-- segment_by_quartile --
UPDATE customers c SET segment = 'q' || ranked.quartile
FROM (SELECT customer_id, ntile(4) OVER (ORDER BY sum(total_cents) DESC, customer_id) AS quartile FROM invoices WHERE organization_id = 17 GROUP BY 1) ranked
WHERE ranked.customer_id = c.id;
-- segment_above_average --
UPDATE customers SET segment = 'large' WHERE organization_id = 18
  AND id IN (SELECT customer_id FROM invoices WHERE issued_on < current_date GROUP BY 1 HAVING avg(total_cents) > (SELECT avg(total_cents) FROM invoices WHERE issued_on < current_date));
-- merge_duplicate_customers --
CREATE TEMP TABLE merges ON COMMIT DROP AS
SELECT id AS duplicate_id, survivor_id FROM (
  SELECT id, first_value(id) OVER (PARTITION BY organization_id, lower(email) ORDER BY created_at, id) AS survivor_id FROM customers WHERE deleted_at IS NULL) c
WHERE id <> survivor_id;
UPDATE invoices SET customer_id = survivor_id, sequential_id = NULL FROM merges WHERE customer_id = duplicate_id;
UPDATE subscriptions SET customer_id = survivor_id FROM merges WHERE customer_id = duplicate_id;
UPDATE customers SET deleted_at = now() WHERE id IN (SELECT duplicate_id FROM merges);
-- pgland:check no_duplicates
SELECT organization_id, lower(email) FROM customers WHERE deleted_at IS NULL GROUP BY 1, 2 HAVING count(*) > 1;
-- anonymize_deleted_customers --
UPDATE versions SET object = object - 'email' - 'name'
WHERE item_type = 'Customer' AND item_id IN (SELECT id::text FROM customers WHERE deleted_at < now() - interval '90 days');
UPDATE customers SET name = NULL, phone = NULL, email = 'deleted-' || id || '@example.invalid' WHERE deleted_at < now() - interval '90 days';
-- erase_one_customer --
CREATE TEMP TABLE erased AS SELECT id FROM customers WHERE external_id = 'cus_38500';
DELETE FROM payments USING invoices i WHERE i.id = invoice_id AND i.customer_id IN (TABLE erased);
DELETE FROM fees USING invoices i WHERE i.id = invoice_id AND i.customer_id IN (TABLE erased);
DELETE FROM invoices WHERE customer_id IN (TABLE erased);
DELETE FROM subscriptions WHERE customer_id IN (TABLE erased);
DELETE FROM versions WHERE item_id IN (SELECT id::text FROM erased);
DELETE FROM customers WHERE id IN (TABLE erased);
-- restore_deleted_customers --
UPDATE customers SET deleted_at = NULL, updated_at = now() WHERE external_id IN ('cus_39201', 'cus_39202', 'cus_39203');
-- import_customers --
INSERT INTO customers (organization_id, external_id, name, email, currency)
SELECT 30, 'cus_' || n, 'Imported ' || n, 'imported' || n || '@example.com', 'EUR' FROM generate_series(29, 3000, 10) n
ON CONFLICT (organization_id, external_id) WHERE deleted_at IS NULL DO UPDATE SET name = excluded.name, updated_at = now();
-- restore_name_from_history --
UPDATE customers c SET name = v.object ->> 'name'
FROM (SELECT DISTINCT ON (item_id) item_id, object FROM versions WHERE item_type = 'Customer' AND object ? 'name' ORDER BY item_id, created_at DESC, id DESC) v
WHERE v.item_id = c.id::text AND c.organization_id = 33;
-- raise_plan_prices --
UPDATE plans SET amount_cents = round(amount_cents * 1.07) WHERE code <> 'legacy' AND deleted_at IS NULL;
-- pgland:check at_most_ten_percent
SELECT id FROM pgland_old.plans o JOIN pgland_new.plans n USING (id) WHERE n.amount_cents > o.amount_cents * 1.1;
-- retire_legacy_plan --
UPDATE subscriptions SET plan_id = (SELECT id FROM plans WHERE organization_id = 2 AND code = 'starter')
WHERE plan_id = (SELECT id FROM plans WHERE organization_id = 2 AND code = 'legacy');
UPDATE plans SET deleted_at = now() WHERE organization_id = 2 AND code = 'legacy';
-- pgland:check none_on_deleted_plans
SELECT s.id FROM subscriptions s JOIN plans p ON p.id = s.plan_id WHERE p.deleted_at IS NOT NULL;
-- copy_plans_with_discount --
WITH copies AS (
  INSERT INTO plans (organization_id, code, amount_cents, parent_id)
  SELECT organization_id, code || '_nonprofit', amount_cents / 2, id FROM plans WHERE organization_id = 6 AND parent_id IS NULL ORDER BY id RETURNING id, parent_id)
UPDATE subscriptions s SET plan_id = copies.id FROM copies, customers c WHERE s.plan_id = copies.parent_id AND c.id = s.customer_id AND c.country = 'NL';
-- extend_trials --
UPDATE subscriptions SET trial_ends_at = trial_ends_at + interval '7 days' WHERE trial_ends_at > now() AND status = 1;
-- pgland:effect email
SELECT 'trial-' || s.id AS idempotency_key, jsonb_build_object('to', c.email, 'subject', 'Trial extended', 'body', 'Until ' || s.trial_ends_at::date) AS payload
FROM pgland_new.subscriptions s JOIN customers c ON c.id = s.customer_id WHERE c.organization_id = 1;
-- terminate_subscriptions_of_deleted --
UPDATE subscriptions s SET status = 2, terminated_at = c.deleted_at FROM customers c WHERE c.id = s.customer_id AND c.deleted_at IS NOT NULL AND s.status = 1;
-- backfill_termination_time --
UPDATE subscriptions s SET terminated_at = last_invoice.issued_on + interval '1 month'
FROM customers c CROSS JOIN LATERAL (SELECT issued_on FROM invoices WHERE customer_id = c.id ORDER BY issued_on DESC LIMIT 1) last_invoice
WHERE c.id = s.customer_id AND s.status = 2 AND s.terminated_at IS NULL;
-- halve_double_counted_usage --
UPDATE subscriptions SET usage_units = usage_units / 2 WHERE plan_id IN (SELECT id FROM plans WHERE organization_id = 4);
-- convert_all_usage_units --
UPDATE subscriptions SET usage_units = usage_units * 10;
-- shift_start_to_utc --
UPDATE subscriptions s SET started_at = started_at AT TIME ZONE 'Europe/Berlin' AT TIME ZONE 'UTC'
WHERE EXISTS (SELECT FROM customers c WHERE c.id = s.customer_id AND c.country = 'DE' AND c.organization_id < 10);
-- void_one_invoice --
UPDATE invoices SET status = 'voided', updated_at = now() WHERE id = make_id('invoice', 149994) AND status = 'finalized';
-- pgland:check unpaid
SELECT p.id FROM payments p JOIN pgland_new.invoices i ON i.id = p.invoice_id WHERE p.status = 'succeeded';
-- pgland:effect webhook
SELECT 'void-' || id AS idempotency_key, to_jsonb(i) - 'view_count' AS payload FROM pgland_new.invoices i;
-- backfill_due_dates --
UPDATE invoices SET due_on = issued_on + 30 WHERE due_on IS NULL;
-- pgland:check complete
SELECT count(*) FROM invoices WHERE due_on IS NULL HAVING count(*) > 0;
-- number_invoices_per_customer --
UPDATE invoices i SET sequential_id = n.position
FROM (SELECT id, row_number() OVER (PARTITION BY customer_id ORDER BY issued_on, id) AS position FROM invoices WHERE organization_id = 41) n WHERE n.id = i.id;
-- number_invoices_per_organization --
WITH numbered AS (SELECT id, row_number() OVER (ORDER BY issued_on, id) AS position FROM invoices WHERE organization_id = 42 AND issued_on < current_date)
UPDATE invoices i SET number = format('INV-%s-%s', to_char(issued_on, 'YYYYMM'), lpad(position::text, 5, '0')) FROM numbered n WHERE n.id = i.id;
-- pgland:check unique_numbers
SELECT 1 FROM invoices WHERE organization_id = 42 HAVING count(number) <> count(DISTINCT number);
-- convert_to_euros --
UPDATE invoices i SET euro_cents = round(total_cents * r.rate) FROM exchange_rates r WHERE r.currency = i.currency AND r.day = i.issued_on;
-- pgland:check plausible
SELECT id FROM pgland_new.invoices WHERE euro_cents NOT BETWEEN total_cents / 2 AND total_cents * 2;
-- recompute_totals --
UPDATE invoices i SET total_cents = f.total, updated_at = now() FROM (SELECT invoice_id, sum(amount_cents) AS total FROM fees GROUP BY 1) f
WHERE f.invoice_id = i.id AND f.total IS DISTINCT FROM i.total_cents;
-- pgland:check totals_match
SELECT 1 WHERE (SELECT sum(total_cents) FROM invoices) <> (SELECT sum(amount_cents) FROM fees);
-- mark_paid_invoices --
UPDATE invoices i SET paid_cents = total_cents WHERE paid_cents = 0 AND EXISTS (SELECT 1 FROM payments p WHERE p.invoice_id = i.id AND p.status = 'succeeded');
-- remind_through_view --
UPDATE overdue_invoices SET reminder_count = reminder_count + 1 WHERE organization_id = 7;
-- pgland:effect webhook
SELECT 'reminder-' || customer_id AS idempotency_key, jsonb_build_object('invoices', jsonb_agg(id ORDER BY id), 'due', sum(total_cents - paid_cents)) AS payload
FROM pgland_new.invoices GROUP BY customer_id;
-- add_late_fees --
INSERT INTO fees (invoice_id, organization_id, kind, amount_cents) SELECT id, organization_id, 'late', 500 FROM overdue_invoices WHERE organization_id = 8 AND due_on < current_date - 60;
UPDATE invoices SET total_cents = total_cents + 500 WHERE id IN (SELECT invoice_id FROM fees WHERE kind = 'late');
-- pgland:check totals_match
SELECT i.id FROM pgland_new.invoices i JOIN pgland_old.invoices o USING (id) WHERE i.total_cents - o.total_cents <> 500;
-- write_off_old_debt --
WITH written_off AS (UPDATE invoices SET status = 'uncollectible' WHERE status = 'finalized' AND paid_cents = 0 AND issued_on < now() - interval '22 months' RETURNING id, total_cents)
INSERT INTO credit_notes (invoice_id, reason, amount_cents) SELECT id, 'write_off', total_cents FROM written_off;
-- delete_old_drafts --
DELETE FROM fees WHERE invoice_id IN (SELECT id FROM invoices WHERE status = 'draft' AND issued_on < current_date - 365);
DELETE FROM invoices WHERE status = 'draft' AND issued_on < current_date - 365;
-- pgland:check no_orphans
SELECT f.id FROM fees f LEFT JOIN invoices i ON i.id = f.invoice_id WHERE i.id IS NULL
UNION ALL SELECT p.id FROM payments p WHERE NOT EXISTS (SELECT FROM invoices WHERE id = p.invoice_id);
-- finalize_newest_drafts --
UPDATE invoices SET status = 'finalized' WHERE id IN (SELECT id FROM invoices WHERE status = 'draft' ORDER BY issued_on DESC, id LIMIT 50);
-- postpone_recent_invoices --
UPDATE invoices SET due_on = due_on + 14, updated_at = now() WHERE issued_on BETWEEN current_date - 25 AND current_date - 1 AND due_on IS NOT NULL;
-- move_weekend_due_dates --
UPDATE invoices SET due_on = due_on + (8 - extract(isodow FROM due_on))::int WHERE extract(isodow FROM due_on) > 5 AND paid_cents < total_cents;
-- credit_listed_invoices --
INSERT INTO credit_notes (invoice_id, reason, amount_cents)
SELECT make_id('invoice', number), 'support', amount FROM (VALUES (150000, 100), (149999, 250), (120001, 75), (99001, 300)) v (number, amount) ON CONFLICT DO NOTHING;
-- pgland:check within_total
SELECT n.id FROM pgland_new.credit_notes n JOIN invoices i ON i.id = n.invoice_id WHERE n.amount_cents > i.total_cents;
-- credit_overpayments --
INSERT INTO credit_notes (invoice_id, reason, amount_cents)
SELECT i.id, 'overpaid', sum(p.amount_cents) - i.total_cents FROM invoices i JOIN payments p ON p.invoice_id = i.id AND p.status = 'succeeded'
GROUP BY i.id HAVING sum(p.amount_cents) > i.total_cents;
-- backfill_fee_organization --
UPDATE fees f SET organization_id = i.organization_id FROM invoices i WHERE i.id = f.invoice_id AND f.organization_id IS NULL;
-- pgland:check complete
SELECT id FROM fees WHERE organization_id IS NULL LIMIT 1;
-- compute_fee_taxes --
UPDATE fees f SET tax_cents = round(f.amount_cents * o.vat_rate::numeric / 100) FROM invoices i JOIN organizations o ON o.id = i.organization_id WHERE i.id = f.invoice_id AND o.id = 19;
-- annotate_json_column --
UPDATE fees SET properties = (properties::jsonb || '{"migrated": true}')::json WHERE id BETWEEN 1000 AND 21000 AND kind = 'usage';
-- lowercase_providers --
UPDATE payments SET provider = lower(provider) WHERE provider <> lower(provider);
-- pgland:check two_providers
SELECT DISTINCT provider FROM payments WHERE provider NOT IN ('card', 'debit');
-- flag_repeated_payments --
UPDATE payments SET status = 'duplicate' WHERE id IN (
  SELECT id FROM (SELECT id, created_at - lag(created_at) OVER (PARTITION BY invoice_id ORDER BY created_at, id) AS gap FROM payments) p WHERE gap < interval '1 minute');
-- delete_duplicate_payments --
DELETE FROM payments a USING payments b WHERE a.provider_reference = b.provider_reference AND a.id > b.id;
-- pgland:check unique_references
SELECT provider_reference FROM payments GROUP BY 1 HAVING count(*) > 1 ORDER BY 1 LIMIT 20;
-- fail_stuck_payments --
UPDATE payments SET status = 'failed' WHERE status = 'pending' AND created_at < now() - interval '1 year';
-- apply_settlement_file --
CREATE TEMP TABLE settlement (reference text PRIMARY KEY, status text);
INSERT INTO settlement SELECT 'ref_' || n * 1300, CASE WHEN n % 2 = 0 THEN 'refunded' ELSE 'failed' END FROM generate_series(70, 100) n;
ANALYZE settlement;
MERGE INTO payments p USING settlement s ON p.provider_reference = s.reference
WHEN MATCHED AND p.status = 'pending' THEN UPDATE SET status = s.status;
-- archive_failed_payments --
WITH moved AS (DELETE FROM payments WHERE status = 'failed' AND created_at < now() - interval '18 months' RETURNING *) INSERT INTO archived_payments SELECT * FROM moved;
-- pgland:check nothing_lost
SELECT id FROM pgland_old.payments EXCEPT SELECT id FROM archived_payments;
-- purge_old_versions --
DELETE FROM versions WHERE created_at < now() - interval '400 days';
-- purge_one_batch_by_ctid --
DELETE FROM versions WHERE ctid IN (SELECT ctid FROM versions WHERE item_type = 'Invoice' ORDER BY id LIMIT 5000);
-- rename_polymorphic_type --
UPDATE versions SET item_type = 'Plan' WHERE item_type = 'Billing::Plan';
-- keep_newest_versions --
DELETE FROM versions WHERE id IN (
  SELECT id FROM (SELECT id, rank() OVER (PARTITION BY item_id ORDER BY id DESC) FROM versions WHERE object IS NOT NULL) v WHERE rank > 2);
-- retry_failed_webhooks --
UPDATE webhook_attempts SET status = 'queued', retry_count = 0 WHERE status = 'failed' AND created_at > now() - interval '7 days';
-- upgrade_endpoints --
UPDATE webhook_attempts SET endpoint = 'https' || substr(endpoint, 5) WHERE endpoint LIKE 'http:%' AND organization_id IN (1, 2, 3);
-- purge_webhooks_in_batches --
DO $$
DECLARE deleted_count int;
BEGIN
  LOOP
    DELETE FROM webhook_attempts WHERE id IN (SELECT id FROM webhook_attempts WHERE status = 'succeeded' AND created_at < now() - interval '80 days' ORDER BY id LIMIT 2000);
    GET DIAGNOSTICS deleted_count = ROW_COUNT;
    EXIT WHEN deleted_count = 0;
    RAISE NOTICE 'deleted %', deleted_count;
  END LOOP;
END $$;
-- enable_feature_everywhere --
UPDATE organizations SET settings = settings || '{"new_checkout": true}';
-- recount_invoices --
UPDATE organizations o SET invoice_count = (SELECT count(*) FROM invoices WHERE organization_id = o.id);
-- disable_failing_webhooks --
UPDATE organizations SET settings = jsonb_set(settings, '{webhooks}', 'false') WHERE id IN (
  SELECT organization_id FROM webhook_attempts GROUP BY 1 ORDER BY count(*) FILTER (WHERE status = 'failed') DESC, 1 LIMIT 3);
-- rebuild_monthly_revenue --
DELETE FROM monthly_revenues;
INSERT INTO monthly_revenues SELECT organization_id, date_trunc('month', issued_on), sum(total_cents), count(*) FROM invoices WHERE status = 'finalized' GROUP BY 1, 2;
-- upsert_revenue_in_euros --
INSERT INTO monthly_revenues
SELECT organization_id, date_trunc('month', issued_on)::date, sum(total_cents * rate), count(*) FROM invoices i JOIN exchange_rates r ON (r.currency, r.day) = (i.currency, i.issued_on)
WHERE organization_id <= 10 GROUP BY 1, 2
ON CONFLICT (organization_id, month) DO UPDATE SET amount_cents = excluded.amount_cents, invoice_count = excluded.invoice_count;
-- move_customer_to_organization --
DO $$
DECLARE moved_id uuid; table_name text;
BEGIN
  UPDATE customers SET organization_id = 50 WHERE external_id = 'cus_38777' RETURNING id INTO moved_id;
  FOREACH table_name IN ARRAY ARRAY['invoices'] LOOP
    EXECUTE format('UPDATE %I SET organization_id = 50 WHERE customer_id = $1', table_name) USING moved_id;
  END LOOP;
END $$;
-- pgland:check same_organization
SELECT i.id FROM invoices i JOIN customers c ON c.id = i.customer_id WHERE c.organization_id <> i.organization_id;
-- issue_missing_invoices --
WITH created AS (
  INSERT INTO invoices (organization_id, customer_id, status, currency, total_cents, issued_on, due_on)
  SELECT c.organization_id, c.id, 'draft', c.currency, p.amount_cents, current_date - 1, current_date + 29
  FROM subscriptions s JOIN customers c ON c.id = s.customer_id JOIN plans p ON p.id = s.plan_id
  WHERE c.organization_id = 25 AND s.status = 1 AND NOT EXISTS (SELECT FROM invoices WHERE customer_id = c.id AND issued_on BETWEEN current_date - 60 AND current_date - 1)
  RETURNING id, organization_id, total_cents)
INSERT INTO fees (invoice_id, organization_id, kind, amount_cents) SELECT id, organization_id, 'subscription', total_cents FROM created;
-- inspect_then_correct --
SELECT status, count(*) FROM invoices GROUP BY 1;
UPDATE organizations SET timezone = 'Europe/Paris', vat_rate = 20 WHERE name = 'Organization 1';
SELECT * FROM organizations WHERE id = 1;
