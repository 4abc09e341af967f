-- pay@25 --
\set payer 2 + random(1, 36000)
\set payee 2 + random_zipfian(1, 36000, 1.05)
\set amount random(1, 20)
SELECT ledger.post_transfer(:payer, :payee, :amount, 'payment');
-- charge_fee@5 --
\set payer 2 + random(1, 36000)
SELECT ledger.post_transfer(:payer, 1, 0.25, 'service');
-- authorize@25 --
\set card random_zipfian(1, 29000, 1.05)
\set merchant random_zipfian(1, 2800, 1.05)
BEGIN;
UPDATE cards.cards SET spent_today = spent_today + 3 WHERE token = md5(:card::text)::uuid;
INSERT INTO cards.authorizations (card_token, merchant_id, amount, status) VALUES (md5(:card::text)::uuid, :merchant, 3, 'settled');
COMMIT;
-- add_volume@10 --
\set merchant random_zipfian(1, 2800, 1.05)
UPDATE cards.merchants SET volume = volume + 3 WHERE id = :merchant;
-- log_in@20 --
\set party random_zipfian(1, 29000, 1.05)
UPDATE "Compliance"."Party" SET "LastLogin" = now() WHERE "Id" = :party;
-- read_entries@15 --
\set account 2 + random(1, 36000)
BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT balance FROM ledger.accounts WHERE id = :account;
SELECT amount FROM ledger.entries WHERE account_id = :account ORDER BY id DESC LIMIT 20;
COMMIT;
