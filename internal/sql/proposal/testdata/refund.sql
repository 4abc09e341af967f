-- pgland:title Refund duplicate fees
-- pgland:drift 25%
-- pgland:overwrite accounts.status
-- pgland:change
INSERT INTO ledger (account_id, amount, kind)
SELECT account_id, -amount, 'refund' FROM ledger WHERE id IN (17, 18);
UPDATE accounts SET balance = balance + 250 WHERE id IN (4, 9);

-- pgland:check no_negative_balance
SELECT id FROM pgland_new.accounts WHERE balance < 0;

-- pgland:effect webhook
SELECT 'refund-' || id AS idempotency_key, jsonb_build_object('account', account_id) AS payload
FROM pgland_new.ledger;
