-- post_one_correction --
SELECT ledger.post_transfer(2, 3, 120.50, 'correction', 'CORRECTION-1');
-- pgland:effect webhook
SELECT reference AS idempotency_key, jsonb_build_object('kind', kind) AS payload FROM pgland_new.transfers;
-- post_with_zero_sum_check --
SELECT ledger.post_transfer(1, 4, 15, 'refund', 'REFUND-4');
-- pgland:check ledger_sums_to_zero
SELECT sum(amount) FROM ledger.entries HAVING sum(amount) <> 0;
-- post_with_full_reconciliation --
SELECT ledger.post_transfer(2, 25000, 99, 'correction');
-- pgland:check reconciled
SELECT * FROM ledger.unbalanced_accounts LIMIT 10;
-- pgland:check balances_sum_to_zero
SELECT 1 FROM ledger.accounts HAVING sum(balance) <> 0;
-- post_by_hand --
INSERT INTO ledger.transfers (reference, kind, memo) VALUES ('MANUAL-1', 'correction', 'Returned debit');
INSERT INTO ledger.entries (account_id, transfer_id, amount) VALUES (2, currval('ledger.transfers_id_seq'), -40), (5, currval('ledger.transfers_id_seq'), 40);
UPDATE ledger.accounts SET balance = balance - 40 WHERE id = 2;
UPDATE ledger.accounts SET balance = balance + 40 WHERE id = 5;
-- pgland:check transfers_balanced
SELECT transfer_id FROM ledger.entries GROUP BY 1 HAVING sum(amount) <> 0;
-- post_listed_compensations --
SELECT ledger.post_transfer(2, a.id, v.amount, 'compensation', 'COMP-' || a.id)
FROM (VALUES ('000000000003', 10), ('000000000007', 25), ('000000000150', 25), ('000000020001', 80), ('000000031007', 5)) v (number, amount) JOIN ledger.accounts a ON a.number = v.number::char(12);
-- sweep_fee_account --
SELECT ledger.post_transfer(1, 2, balance, 'sweep') FROM ledger.accounts WHERE id = 1;
-- pgland:check empty
SELECT id FROM ledger.accounts WHERE id = 1 AND balance <> 0;
-- refund_fees_by_function --
SELECT count(ledger.post_transfer(1, e.account_id, -e.amount, 'refund', 'REFUND-' || t.reference))
FROM ledger.transfers t JOIN ledger.entries e ON e.transfer_id = t.id WHERE t.kind = 'fee' AND t.booked_on BETWEEN current_date - 30 AND current_date - 10 AND e.amount < 0;
-- reverse_one_day --
CREATE TEMP TABLE reversals AS SELECT id AS original_id, nextval('ledger.transfers_id_seq') AS id FROM ledger.transfers WHERE booked_on = current_date - 100 AND kind = 'payment';
INSERT INTO ledger.transfers (id, kind, reverses_id) SELECT id, 'reversal', original_id FROM reversals;
INSERT INTO ledger.entries (account_id, transfer_id, amount) SELECT e.account_id, r.id, -e.amount FROM reversals r JOIN ledger.entries e ON e.transfer_id = r.original_id;
UPDATE ledger.accounts a SET balance = balance + d.amount
FROM (SELECT account_id, sum(amount) AS amount FROM ledger.entries WHERE transfer_id IN (SELECT id FROM reversals) GROUP BY 1) d WHERE d.account_id = a.id;
-- pgland:check reversed_once
SELECT reverses_id FROM ledger.transfers WHERE reverses_id IS NOT NULL GROUP BY 1 HAVING count(*) > 1;
-- accrue_interest --
CREATE TEMP TABLE interest AS
SELECT a.id, round(a.balance * r.rate / 12, 2) AS amount FROM ledger.accounts a JOIN ledger.interest_rates r ON r.product = a.product AND r.period @> current_date WHERE a.product = 'savings' AND a.balance > 100;
INSERT INTO interest SELECT 2, -sum(amount) FROM interest;
WITH transfer AS (INSERT INTO ledger.transfers (reference, kind) VALUES ('INTEREST-1', 'interest') RETURNING id)
INSERT INTO ledger.statements (account_id, month, closing_balance) SELECT i.id, '2001-01-01', i.amount FROM interest i, transfer;
-- pay_student_bonus --
WITH transfers AS (
  INSERT INTO ledger.transfers (reference, kind) SELECT 'BONUS-' || id, 'bonus' FROM ledger.accounts WHERE product = 'student' RETURNING id, substr(reference, 7)::bigint AS account_id),
entries AS (
  INSERT INTO ledger.entries (account_id, transfer_id, amount) SELECT account_id, id, 10 FROM transfers UNION ALL SELECT 2, id, -10 FROM transfers RETURNING account_id, amount)
UPDATE ledger.accounts a SET balance = balance + e.amount FROM (SELECT account_id, sum(amount) AS amount FROM entries GROUP BY 1) e WHERE e.account_id = a.id;
-- pgland:check changed_accounts_reconcile
SELECT id FROM pgland_new.accounts a WHERE balance <> (SELECT sum(amount) FROM ledger.entries WHERE account_id = a.id);
-- charge_overdrawn_accounts --
DO $$
DECLARE account ledger.accounts%ROWTYPE;
BEGIN
  FOR account IN SELECT * FROM ledger.accounts WHERE branch = 12 AND balance < -overdraft_limit - 500 ORDER BY id LOOP
    PERFORM ledger.post_transfer(account.id, 1, 7.50, 'overdraft');
  END LOOP;
END $$;
-- run_missed_standing_orders --
DO $$
DECLARE due record;
BEGIN
  FOR due IN SELECT * FROM ledger.standing_orders WHERE is_active AND next_on < current_date ORDER BY id LOOP
    BEGIN
      PERFORM ledger.post_transfer(due.account_id, 2, due.amount, 'standing_order', 'ORDER-' || due.id);
      UPDATE ledger.standing_orders SET next_on = next_on + every WHERE id = due.id;
    EXCEPTION WHEN unique_violation THEN NULL;
    END;
  END LOOP;
END $$;
-- correct_transfer_amount --
UPDATE ledger.accounts a SET balance = balance + e.amount * 9 FROM ledger.entries e WHERE e.transfer_id = 70001 AND e.account_id = a.id;
UPDATE ledger.entries SET amount = amount * 10 WHERE transfer_id = 70001;
-- move_entries_to_right_account --
WITH moved AS (UPDATE ledger.entries SET account_id = 6 WHERE account_id = 38000 RETURNING amount)
UPDATE ledger.accounts SET balance = balance + CASE id WHEN 6 THEN 1 ELSE -1 END * (SELECT sum(amount) FROM moved) WHERE id IN (6, 38000);
-- pgland:check reconciled
SELECT * FROM ledger.unbalanced_accounts WHERE id IN (6, 38000);
-- delete_test_transfers --
UPDATE ledger.accounts a SET balance = balance - e.amount FROM (SELECT account_id, sum(amount) AS amount FROM ledger.entries WHERE transfer_id <= 200 GROUP BY 1) e WHERE e.account_id = a.id;
DELETE FROM ledger.transfers WHERE id <= 200;
DELETE FROM ledger.entries WHERE transfer_id <= 200;
-- backfill_running_balance_of_one_account --
UPDATE ledger.entries e SET running_balance = r.total FROM (SELECT id, sum(amount) OVER (ORDER BY id) AS total FROM ledger.entries WHERE account_id = 1) r WHERE e.account_id = 1 AND e.id = r.id;
-- pgland:drift 100%
-- backfill_running_balances --
UPDATE ledger.entries e SET running_balance = r.total
FROM (SELECT account_id, id, sum(amount) OVER (PARTITION BY account_id ORDER BY id) AS total FROM ledger.entries WHERE account_id BETWEEN 1000 AND 5000) r WHERE (e.account_id, e.id) = (r.account_id, r.id);
-- pgland:check continuous
SELECT id FROM (SELECT id, running_balance - amount - lag(running_balance, 1, 0) OVER (PARTITION BY account_id ORDER BY id) AS gap FROM pgland_new.entries) e WHERE gap <> 0;
-- categorize_by_memo --
UPDATE ledger.entries e SET category = lower(t.memo) FROM ledger.transfers t WHERE t.id = e.transfer_id AND t.memo IN ('Rent', 'Salary');
-- categorize_the_rest --
UPDATE ledger.entries SET category = CASE WHEN amount < 0 THEN 'spending' ELSE 'income' END WHERE category IS NULL;
-- update_one_partition --
UPDATE ledger.entries_3 SET category = 'large' WHERE abs(amount) > 990;
-- clear_empty_memos --
UPDATE ledger.transfers SET memo = NULL WHERE memo = '';
-- mask_card_numbers --
UPDATE ledger.transfers SET memo = regexp_replace(memo, '\d{12}(\d{4})', '************\1') WHERE memo ~ '\d{16}';
-- pgland:check masked
SELECT id FROM ledger.transfers WHERE memo SIMILAR TO '%[0-9]{16}%' ORDER BY id DESC LIMIT 3;
-- rebook_holiday_transfers --
UPDATE ledger.transfers SET booked_on = get_next_business_day(booked_on) WHERE booked_on IN (SELECT day FROM holidays WHERE day BETWEEN current_date - 60 AND current_date - 5);
-- assign_one_batch --
WITH batch AS (SELECT nextval('ledger.batch_numbers') AS id)
UPDATE ledger.transfers t SET batch_id = batch.id FROM batch WHERE t.id IN (SELECT id FROM ledger.transfers WHERE batch_id IS NULL ORDER BY id LIMIT 10000);
-- assign_batches_by_day --
UPDATE ledger.transfers t SET batch_id = d.number
FROM (SELECT booked_on, 1000 + row_number() OVER (ORDER BY booked_on) AS number FROM (SELECT DISTINCT booked_on FROM ledger.transfers) days) d WHERE d.booked_on = t.booked_on AND t.kind = 'fee';
-- prefix_references --
UPDATE ledger.transfers SET reference = 'FEE-' || reference WHERE kind = 'fee' AND reference LIKE 'T%';
-- freeze_busy_account --
UPDATE ledger.accounts SET status = 'frozen' WHERE number = '000000000003';
UPDATE cards.cards SET status = 'blocked' WHERE account_id = 3;
INSERT INTO "Compliance"."Case" ("PartyId", "Kind") SELECT party_id, 'Fraud' FROM ledger.accounts WHERE id = 3;
-- freeze_risky_parties --
UPDATE ledger.accounts SET status = 'frozen' WHERE party_id IN (
  SELECT "PartyId" FROM "Compliance"."Case" c JOIN "Compliance"."Party" p ON p."Id" = c."PartyId" WHERE "Kind" = 'Screening' AND "RiskScore" > 90);
-- close_unused_accounts --
UPDATE ledger.accounts a SET status = 'closed' WHERE balance = 0 AND product <> 'internal' AND NOT EXISTS (SELECT FROM ledger.entries WHERE account_id = a.id);
-- pgland:check closed_are_empty
SELECT id FROM ledger.accounts WHERE status = 'closed' AND (balance <> 0 OR held <> 0);
-- raise_overdraft_limits --
UPDATE ledger.accounts SET overdraft_limit = overdraft_limit + 250 WHERE product = 'current' AND status = 'open';
-- set_limits_from_income --
UPDATE ledger.accounts a SET overdraft_limit = least(2000, income.average * 2)
FROM (SELECT e.account_id, avg(e.amount) AS average FROM ledger.entries e JOIN ledger.transfers t ON t.id = e.transfer_id WHERE t.memo = 'Salary' AND e.amount > 0 GROUP BY 1) income
WHERE income.account_id = a.id AND a.branch < 4;
-- merge_branches --
UPDATE ledger.accounts SET branch = 39 WHERE branch = 40;
-- pgland:effect webhook
SELECT 'branch-40-' || product AS idempotency_key, jsonb_build_object('accounts', count(*), 'balance', sum(balance)) AS payload FROM pgland_new.accounts GROUP BY product;
-- renumber_accounts --
UPDATE ledger.accounts SET number = overlay(number PLACING '77' FROM 1 FOR 2) WHERE branch = 30;
-- backfill_last_entry_date --
UPDATE ledger.accounts a SET last_entry_on = l.booked_on
FROM (SELECT e.account_id, max(t.booked_on) AS booked_on FROM ledger.entries e JOIN ledger.transfers t ON t.id = e.transfer_id GROUP BY 1) l WHERE l.account_id = a.id;
-- upgrade_older_students --
UPDATE ledger.accounts a SET product = 'current' FROM "Compliance"."Party" p WHERE p."Id" = a.party_id AND a.product = 'student' AND age(p."BirthDate") > interval '60 years';
-- upgrade_richest_per_branch --
UPDATE ledger.accounts SET overdraft_limit = overdraft_limit + 5000 WHERE id IN (
  SELECT richest.id FROM generate_series(0, 38) b, LATERAL (SELECT id FROM ledger.accounts WHERE branch = b AND product <> 'internal' ORDER BY balance DESC, id LIMIT 3) richest);
-- open_savings_accounts --
INSERT INTO ledger.accounts (id, party_id, number, product, branch)
SELECT last.id + row_number() OVER (ORDER BY a.id), party_id, 'S' || right(number, 11), 'savings', branch FROM ledger.accounts a, (SELECT max(id) AS id FROM ledger.accounts) last WHERE branch = 20 AND product = 'current';
-- change_interest_rate --
UPDATE ledger.interest_rates SET period = daterange(lower(period), current_date + 1) WHERE product = 'savings' AND upper_inf(period);
INSERT INTO ledger.interest_rates VALUES ('savings', daterange(current_date + 1, NULL), 0.0175);
-- pgland:check no_gaps
SELECT product FROM ledger.interest_rates GROUP BY 1 HAVING range_agg(period) <> '{[2020-01-01,)}';
-- snapshot_balances --
INSERT INTO ledger.statements (account_id, month, closing_balance) SELECT id, date_trunc('month', now()), balance FROM ledger.accounts;
-- pgland:check sums_to_zero
SELECT 1 FROM pgland_new.statements HAVING sum(closing_balance) <> 0;
-- rebuild_past_statements --
INSERT INTO ledger.statements
SELECT account_id, month, sum(sum(amount)) OVER (PARTITION BY account_id ORDER BY month), count(*)
FROM ledger.entries e JOIN ledger.transfers t ON t.id = e.transfer_id, LATERAL (SELECT date_trunc('month', booked_on)::date AS month) m
WHERE account_id BETWEEN 3 AND 2000 AND month < date_trunc('month', now()) GROUP BY 1, 2
ON CONFLICT ON CONSTRAINT statements_pkey DO UPDATE SET closing_balance = excluded.closing_balance;
-- fill_branch_totals --
INSERT INTO ledger.branch_totals SELECT branch, product, sum(balance) FROM ledger.accounts GROUP BY ROLLUP (branch, product);
-- rename_payee --
UPDATE ledger.standing_orders SET payee = 'Utility Company' WHERE payee = 'Payee 17';
-- shift_standing_orders --
UPDATE ledger.standing_orders SET next_on = get_next_business_day(next_on) WHERE next_on > current_date AND next_on <> get_next_business_day(next_on);
-- suspend_unfunded_orders --
UPDATE ledger.standing_orders o SET is_active = false FROM ledger.accounts a WHERE a.id = o.account_id AND a.balance - a.held + a.overdraft_limit < o.amount - 800;
-- index_standing_orders --
SET search_path TO ledger, public;
UPDATE standing_orders SET amount = amount * 1.031 WHERE payee LIKE 'Payee 1__';
-- release_stale_holds --
WITH expired AS (UPDATE cards.authorizations SET status = 'expired' WHERE status = 'held' AND created_at < now() - interval '100 days' RETURNING card_token, amount)
UPDATE ledger.accounts a SET held = held - e.amount FROM (SELECT account_id, sum(amount) AS amount FROM expired JOIN cards.cards ON token = card_token GROUP BY 1) e WHERE e.account_id = a.id;
-- pgland:check holds_match
SELECT 1 WHERE (SELECT sum(held) FROM ledger.accounts) <> (SELECT coalesce(sum(amount), 0) FROM cards.authorizations WHERE status = 'held');
-- recompute_holds --
UPDATE ledger.accounts a SET held = coalesce((SELECT sum(z.amount) FROM cards.cards c JOIN cards.authorizations z ON z.card_token = c.token WHERE c.account_id = a.id AND z.status = 'held'), 0) WHERE branch = 3;
-- erase_raw_messages --
UPDATE cards.authorizations SET raw_message = NULL WHERE created_at < current_timestamp - interval '30 days' AND raw_message IS NOT NULL;
-- purge_declined --
DELETE FROM cards.authorizations WHERE status = 'declined' AND created_at::date < current_date - 150;
-- correct_terminal_clock --
SET LOCAL timezone = 'America/New_York';
UPDATE cards.authorizations SET created_at = created_at - interval '1 hour' WHERE merchant_id BETWEEN 1 AND 100 AND date(created_at) BETWEEN current_date - 40 AND current_date - 20;
-- flag_repeated_charges --
UPDATE cards.authorizations a SET status = 'disputed' WHERE merchant_id = 2850 AND status = 'settled'
  AND EXISTS (SELECT FROM cards.authorizations b WHERE b.card_token = a.card_token AND b.amount = a.amount AND b.id < a.id);
-- block_compromised_cards --
UPDATE cards.cards SET status = 'blocked' WHERE token IN (SELECT card_token FROM cards.authorizations WHERE merchant_id IN (2801, 2802, 2803) AND created_at > now() - interval '180 days');
-- pgland:effect webhook
SELECT 'blocked-' || c.token AS idempotency_key, jsonb_build_object('name', p."FullName", 'city', (p."Address").city) AS payload
FROM pgland_new.cards c JOIN ledger.accounts a ON a.id = c.account_id JOIN "Compliance"."Party" p ON p."Id" = a.party_id;
-- reissue_expired_cards --
WITH expired AS (UPDATE cards.cards SET status = 'expired' WHERE expires_on < current_date AND status = 'active' RETURNING token, account_id, daily_limit)
INSERT INTO cards.cards (account_id, expires_on, daily_limit, replaces) SELECT account_id, current_date + interval '4 years', daily_limit, token FROM expired;
-- pgland:check one_active_card
SELECT account_id FROM cards.cards GROUP BY 1 HAVING count(*) FILTER (WHERE status = 'active') > 1;
-- reset_daily_spending --
-- pgland:overwrite cards.cards.spent_today
UPDATE cards.cards SET spent_today = 0;
-- recompute_daily_spending --
UPDATE cards.cards c SET spent_today = (SELECT coalesce(sum(amount), 0) FROM cards.authorizations WHERE card_token = c.token AND created_at >= current_date) WHERE account_id < 500;
-- raise_one_card_limit --
UPDATE cards.cards SET daily_limit = 5000 WHERE token = 'c4ca4238-a0b9-2382-0dcc-509a6f75849b' AND daily_limit < 5000 RETURNING *;
-- expire_at_month_end --
UPDATE cards.cards SET expires_on = (date_trunc('month', expires_on) + interval '1 month - 1 day')::date WHERE expires_on BETWEEN current_date AND current_date + 200;
-- lower_limits_after_declines --
MERGE INTO cards.cards c USING (SELECT card_token, count(*) AS decline_count FROM cards.authorizations WHERE status = 'declined' GROUP BY 1) d ON d.card_token = c.token
WHEN MATCHED THEN UPDATE SET daily_limit = greatest(100, daily_limit - 100 * decline_count);
-- merge_duplicate_merchants --
CREATE TEMP TABLE duplicates AS SELECT unnest((array_agg(id ORDER BY id))[2:]) AS id, min(id) AS survivor_id FROM cards.merchants GROUP BY lower(trim(name)) HAVING count(*) > 1;
UPDATE cards.authorizations SET merchant_id = survivor_id FROM duplicates d WHERE merchant_id = d.id;
DELETE FROM cards.merchants WHERE id IN (SELECT id FROM duplicates);
-- recompute_merchant_volumes --
UPDATE cards.merchants m SET volume = v.total FROM (SELECT merchant_id, sum(amount) AS total FROM cards.authorizations WHERE status = 'settled' GROUP BY 1) v WHERE v.merchant_id = m.id;
-- discount_largest_merchants --
UPDATE cards.merchants SET fee_rate = fee_rate - 0.002 WHERE id IN (SELECT id FROM (SELECT id, percent_rank() OVER (ORDER BY volume DESC, id) AS share FROM cards.merchants) m WHERE share < 0.05);
-- map_category_codes --
UPDATE cards.merchants SET category_code = m.new_code FROM unnest('{5401,5402,5403}'::text[], '{5811,5812,5813}'::text[]) m (old_code, new_code) WHERE category_code = m.old_code;
-- correct_one_name --
UPDATE "Compliance"."Party" SET "FullName" = 'Zoë O''Example' WHERE "Id" = 1;
-- capitalize_names --
UPDATE "Compliance"."Party" SET "FullName" = initcap("FullName") WHERE "FullName" = upper("FullName");
-- clear_placeholder_birth_dates --
INSERT INTO "Compliance"."Case" ("PartyId", "Kind") SELECT "Id", 'BirthDate' FROM "Compliance"."Party" WHERE "BirthDate" = '1900-01-01' ORDER BY "Id";
UPDATE "Compliance"."Party" SET "BirthDate" = NULL WHERE "BirthDate" = '1900-01-01';
-- correct_composite_field --
UPDATE "Compliance"."Party" SET "Address".country = 'NL' WHERE ("Address").country = 'Holland';
-- rescore_by_turnover --
WITH turnover AS MATERIALIZED (SELECT a.party_id, sum(abs(e.amount)) AS total, count(DISTINCT a.id) AS account_count FROM ledger.accounts a JOIN ledger.entries e ON e.account_id = a.id GROUP BY 1)
UPDATE "Compliance"."Party" p SET "RiskScore" = least(100, "RiskScore" + 5 * account_count) FROM turnover t WHERE t.party_id = p."Id" AND t.total > 9000;
-- spread_overdue_reviews --
UPDATE "Compliance"."Party" p SET "ReviewDue" = current_date + q.week * 7
FROM (SELECT "Id", ntile(8) OVER (ORDER BY "RiskScore" DESC, "Id") AS week FROM "Compliance"."Party" WHERE "ReviewDue" < current_date) q WHERE q."Id" = p."Id";
-- close_cases_under_row_security --
UPDATE "Compliance"."Case" c SET "Status" = 'Closed' FROM "Compliance"."Party" p WHERE p."Id" = c."PartyId" AND c."Kind" = 'Address' AND p."RiskScore" < 50;
-- pgland:check restricted_untouched
SELECT "Id" FROM pgland_new."Case" WHERE "IsRestricted";
-- open_cases_for_large_payments --
INSERT INTO "Compliance"."Case" ("PartyId", "Kind", "Details")
SELECT a.party_id, 'LargePayments', jsonb_build_object('transfers', string_agg(e.transfer_id::text, ',' ORDER BY e.transfer_id), 'largest', max(e.amount))
FROM ledger.entries e JOIN ledger.accounts a ON a.id = e.account_id WHERE e.amount > 995 AND a.party_id IS NOT NULL GROUP BY a.party_id;
-- trace_payees_of_account --
WITH RECURSIVE flow (account_id, depth) AS (
  SELECT 37000::bigint, 0 UNION
  SELECT credit.account_id, depth + 1 FROM flow JOIN ledger.entries debit ON debit.account_id = flow.account_id AND debit.amount < -50
  JOIN ledger.entries credit ON credit.transfer_id = debit.transfer_id AND credit.amount > 0 WHERE depth < 3)
INSERT INTO "Compliance"."Case" ("PartyId", "Kind") SELECT DISTINCT party_id, 'Traced' FROM flow JOIN ledger.accounts ON id = account_id WHERE party_id IS NOT NULL;
-- sample_parties_for_audit --
INSERT INTO "Compliance"."Case" ("PartyId", "Kind") SELECT "Id", 'Audit' FROM "Compliance"."Party" ORDER BY md5("Id"::text) LIMIT 200 OFFSET 10;
-- stage_validate_and_apply --
CREATE TEMP TABLE requests (number text, requested_limit numeric, account_id bigint, problem text);
INSERT INTO requests (number, requested_limit) SELECT lpad((n * 41 + 5)::text, 12, '0'), 100 * (n % 40) FROM generate_series(0, 1100) n;
UPDATE requests r SET account_id = a.id FROM ledger.accounts a WHERE a.number = r.number;
UPDATE requests SET problem = CASE WHEN account_id IS NULL THEN 'unknown' WHEN requested_limit > 3000 THEN 'too high' END;
DELETE FROM requests WHERE problem IS NOT NULL;
UPDATE ledger.accounts a SET overdraft_limit = r.requested_limit FROM requests r WHERE r.account_id = a.id;
-- pgland:check within_policy
SELECT max(overdraft_limit) FROM pgland_new.accounts HAVING max(overdraft_limit) > 3000;
-- assert_total_around_change --
DO $$
DECLARE total_before numeric := (SELECT sum(balance) FROM ledger.accounts);
BEGIN
  PERFORM ledger.post_transfer(2, 8, 1, 'correction');
  IF (SELECT sum(balance) FROM ledger.accounts) <> total_before THEN RAISE EXCEPTION 'the total changed'; END IF;
END $$;
-- pay_out_and_close_account --
SELECT ledger.post_transfer(id, 9, balance, 'closure') FROM ledger.accounts WHERE id = 37501;
DELETE FROM ledger.standing_orders WHERE account_id = 37501;
UPDATE ledger.accounts SET status = 'closed' WHERE id = 37501 AND balance = 0;
-- pgland:check no_active_cards
SELECT token FROM cards.cards c JOIN ledger.accounts a ON a.id = c.account_id WHERE a.status = 'closed' AND c.status = 'active';
-- merge_parties --
UPDATE ledger.accounts SET party_id = 10 WHERE party_id = 29500;
UPDATE "Compliance"."Case" SET "PartyId" = 10 WHERE "PartyId" = 29500;
DELETE FROM "Compliance"."Party" WHERE "Id" = 29500;
-- reward_drawn_winners --
SELECT ledger.post_transfer(2, id, 50, 'prize') FROM (SELECT id FROM ledger.accounts WHERE product = 'savings' AND status = 'open' AND id < 36000 ORDER BY hashint8(id) LIMIT 15) winners;
