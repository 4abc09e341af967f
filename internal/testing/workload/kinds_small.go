package workload

import (
	"crypto/md5"
	"fmt"
	"hash/fnv"
)

func newSmallKind(name string, weight int, build func(*builder)) Kind {
	return Kind{Name: name, Class: ClassSmall, Expected: ExpectLanded, weight: weight, build: build}
}

var overlappingKind = newSmallKind("overlapping", 10, buildOverlapping)

var smallKinds = []Kind{
	newSmallKind("key_update", 60, buildKeyUpdate),
	newSmallKind("uuid_key", 20, buildUUIDKeyUpdate),
	newSmallKind("text_key", 30, buildReserveTransfer),
	newSmallKind("credit", 60, buildCredit),
	newSmallKind("refund", 50, buildRefund),
	newSmallKind("range_update", 30, buildRangeUpdate),
	newSmallKind("non_key_predicate", 30, buildNonKeyUpdate),
	newSmallKind("join_view", 30, buildJoinUpdate),
	newSmallKind("cte", 30, buildCommonTableExpression),
	newSmallKind("merge", 20, buildMerge),
	newSmallKind("upsert", 20, buildUpsert),
	newSmallKind("do_block", 30, buildDoBlock),
	newSmallKind("temporary_table", 20, buildTemporaryTable),
	newSmallKind("delete_cascade", 30, buildCardReissue),
	newSmallKind("toasted_value", 15, buildToastUpdate),
	newSmallKind("insert_customer", 20, buildNewCustomer),
	newSmallKind("email", 20, buildEmail),
	newSmallKind("drift_none_cold", 10, buildColdDriftNone),
	overlappingKind,
	newSmallKind("slow_scan", 10, buildCustomerScan),
	newSmallKind("slow_ledger_scan", 4, buildLedgerScan),
	newSmallKind("busy_table_check", 8, buildBusyTableCheck),
}

// buildKeyUpdate assigns constants to columns that customers never write, on a
// row that they do write.
func buildKeyUpdate(b *builder) {
	status := []string{"open", "frozen", "review"}[b.random.IntN(3)]
	b.addStatementf("UPDATE accounts SET status = '%s', label = '%s' WHERE id = %d", status, b.name, b.reserveLiveID())
}

func formatUUID(text string) string {
	sum := md5.Sum([]byte(text))
	return fmt.Sprintf("%x-%x-%x-%x-%x", sum[:4], sum[4:6], sum[6:8], sum[8:10], sum[10:])
}

func buildUUIDKeyUpdate(b *builder) {
	externalID := formatUUID(fmt.Sprintf("%d-customer-%d", b.layout.Seed, getCustomerID(b.drawLiveID())))
	b.addStatementf("UPDATE customers SET risk_score = least(risk_score + 5, 100) WHERE external_id = '%s'", externalID)
}

func buildReserveTransfer(b *builder) {
	first, amount := b.drawInteger(0, reserveCount-2), b.drawAmount()
	b.addStatementf("UPDATE reserves SET amount = amount - %d WHERE name = 'reserve-%d'", amount, first)
	b.addStatementf("UPDATE reserves SET amount = amount + %d WHERE name = 'reserve-%d'", amount, b.drawInteger(first+1, reserveCount-1))
	b.addCheck(Query{Name: "reserves_balance", SQL: "SELECT sum(amount) FROM reserves HAVING sum(amount) <> 0", IsStandalone: true})
}

func buildCredit(b *builder) {
	b.addCredit(b.drawLiveIDs(8), b.drawAmount())
	b.addBalanceCheck()
	b.addLedgerWebhooks()
}

// buildRefund finds the fees by ledger ID, because a busy account's index entries
// grow without bound during a run.
func buildRefund(b *builder) {
	var entryIDs []int64
	for _, accountID := range b.drawLiveIDs(4) {
		entryIDs = append(entryIDs, (accountID-1)*entriesPerAccount+2, (accountID-1)*entriesPerAccount+3)
	}
	fees := fmt.Sprintf("FROM ledger WHERE id IN (%s) AND kind = 'fee' AND created_at < now() - interval '1 day'", formatIDs(entryIDs))
	b.addStatementf(`UPDATE accounts a SET balance = a.balance - f.total
FROM (SELECT account_id, sum(amount) AS total %s GROUP BY account_id) f
WHERE a.id = f.account_id`, fees)
	b.addStatementf("INSERT INTO ledger (account_id, amount, kind, reference)\nSELECT account_id, -amount, 'refund', '%s' %s", b.name, fees)
	b.addBalanceCheck()
	b.addEffectf("webhook", `SELECT '%s-' || id AS idempotency_key, jsonb_build_object('account', account_id) AS payload
FROM pgland_new.ledger`, b.name)
}

func buildRangeUpdate(b *builder) {
	firstID, lastID := b.drawLiveRange(b.drawInteger(5, 45))
	b.addStatementf("UPDATE accounts SET credit_limit = credit_limit + 100 WHERE id BETWEEN %d AND %d", firstID, lastID)
	b.addCheck(Query{Name: "limits_only_rise", SQL: `SELECT id FROM pgland_old.accounts o JOIN pgland_new.accounts n USING (id)
WHERE n.credit_limit <= o.credit_limit`})
}

func buildNonKeyUpdate(b *builder) {
	firstID, lastID := b.drawLiveRange(b.drawInteger(6, 60))
	b.addStatementf(`UPDATE accounts SET points = points + balance %% 7
WHERE customer_id BETWEEN %d AND %d AND currency = 'EUR' AND balance > 0`, getCustomerID(firstID), getCustomerID(lastID))
}

func buildJoinUpdate(b *builder) {
	b.addStatementf(`UPDATE customers c SET risk_score = (c.risk_score + d.balance) %% 100
FROM account_details d
WHERE d.id = %d AND d.customer_id = c.id AND d.country <> 'US'`, b.drawLiveID())
}

func buildCommonTableExpression(b *builder) {
	b.addStatementf(`WITH interest AS (
    SELECT id, 1 + balance %% 100 AS amount FROM accounts WHERE id IN (%s)
), credited AS (
    UPDATE accounts a SET balance = a.balance + i.amount FROM interest i WHERE a.id = i.id RETURNING a.id, i.amount
)
INSERT INTO ledger (account_id, amount, kind, reference) SELECT id, amount, 'interest', '%s' FROM credited`, formatIDs(b.drawLiveIDs(5)), b.name)
	b.addBalanceCheck()
}

func buildMerge(b *builder) {
	firstID := b.reserveColdBlock()
	b.addStatementf("INSERT INTO daily_totals VALUES (%d, '2026-01-03', 0) ON CONFLICT DO NOTHING", firstID)
	b.addStatementf(`MERGE INTO daily_totals t
USING (SELECT account_id, sum(amount) AS amount FROM ledger WHERE account_id BETWEEN %d AND %d GROUP BY account_id) s
ON t.account_id = s.account_id AND t.day = '2026-01-03'
WHEN MATCHED THEN UPDATE SET amount = s.amount
WHEN NOT MATCHED THEN INSERT VALUES (s.account_id, '2026-01-03', s.amount)`, firstID, firstID+3)
}

func buildUpsert(b *builder) {
	b.addStatementf(`INSERT INTO daily_totals AS t VALUES (%d, '2026-01-02', %d)
ON CONFLICT (account_id, day) DO UPDATE SET amount = t.amount + excluded.amount`, b.reserveLiveID(), b.drawAmount())
}

func buildDoBlock(b *builder) {
	b.addDirective("overwrite accounts.balance") // The amount follows the balance, so it can differ from the rehearsal's.
	b.addStatementf(`DO $$
DECLARE
    account record;
BEGIN
    FOR account IN SELECT id, balance FROM accounts WHERE id IN (%s) ORDER BY id LOOP
        PERFORM credit_account(account.id, CASE WHEN account.balance %% 2 = 0 THEN 10 ELSE 20 END, '%s');
    END LOOP;
END $$`, formatIDs(b.drawLiveIDs(4)), b.name)
	b.addLedgerWebhooks()
}

func buildTemporaryTable(b *builder) {
	accountIDs := formatIDs(b.drawLiveIDs(6))
	b.addStatementf("CREATE TEMPORARY TABLE corrections ON COMMIT DROP AS\nSELECT id, 1 + balance %% 50 AS amount FROM accounts WHERE id IN (%s)", accountIDs)
	b.addStatementf("UPDATE accounts a SET balance = a.balance + c.amount FROM corrections c WHERE a.id = c.id AND a.id IN (%s)", accountIDs)
	b.addStatementf("INSERT INTO ledger (account_id, amount, kind, reference) SELECT id, amount, 'correction', '%s' FROM corrections", b.name)
}

func buildCardReissue(b *builder) {
	accountID, cardID := b.reserveColdBlock(), formatUUID(b.name)
	b.addStatementf("DELETE FROM cards WHERE account_id = %d", accountID)
	b.addStatementf("INSERT INTO cards (id, account_id) VALUES ('%s', %d)", cardID, accountID)
	b.addStatementf("INSERT INTO card_limits VALUES ('%[1]s', 'day', 50000), ('%[1]s', 'month', 500000)", cardID)
	b.addCheck(Query{Name: "old_limits_removed", SQL: "SELECT count(*) FROM pgland_old.card_limits HAVING count(*) <> 2"})
}

// buildToastUpdate leaves one out-of-line value unchanged and rewrites another.
func buildToastUpdate(b *builder) {
	customerID := 50 * b.drawInteger(1, getCustomerID(b.layout.AccountCount)/50-1)
	b.addStatementf("UPDATE customers SET risk_score = (risk_score + 1) %% 100 WHERE id = %d", customerID)
	b.addStatementf("UPDATE customers SET document = repeat(md5(document), 100) WHERE id = %d", customerID+50)
	b.addCheck(Query{Name: "documents_kept", SQL: "SELECT id FROM pgland_new.customers WHERE length(document) IS DISTINCT FROM 3200"})
}

// deriveNewID returns an ID far above those of the dataset.
func deriveNewID(name string) int64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name))
	return int64(1<<60 | hash.Sum64()>>4)
}

func buildNewCustomer(b *builder) {
	id, amount := deriveNewID(b.name), b.drawAmount()
	b.addStatementf("INSERT INTO customers (id, external_id, email, country) VALUES (%d, '%s', '%s@example.com', 'NL')", id, formatUUID(b.name), b.name)
	b.addStatementf("INSERT INTO accounts (id, customer_id, balance) VALUES (%[1]d, %[1]d, %d)", id, amount)
	b.addStatementf("INSERT INTO ledger (account_id, amount, kind) VALUES (%d, %d, 'bonus')", id, amount)
	b.addStatementf("INSERT INTO events (account_id, kind) VALUES (%d, 'opened')", id)
}

func buildEmail(b *builder) {
	b.addCredit(b.drawLiveIDs(2), b.drawAmount())
	b.addEffectf("email", `SELECT '%s-' || a.id AS idempotency_key,
    jsonb_build_object('to', c.email, 'subject', 'Goodwill credit', 'body', 'Your balance is now ' || a.balance) AS payload
FROM pgland_new.accounts a JOIN customers c ON c.id = a.customer_id`, b.name)
}

func buildColdDriftNone(b *builder) {
	b.addDirective("drift none")
	b.addStatementf("UPDATE cards SET status = 'blocked' WHERE account_id = %d", b.reserveColdBlock())
}

// buildOverlapping writes three of the five busiest accounts and the hot row. No
// two of these proposals commute.
func buildOverlapping(b *builder) {
	var accountIDs []int64
	for _, rank := range b.random.Perm(5)[:3] {
		accountIDs = append(accountIDs, b.layout.GetLiveAccountID(int64(rank)))
	}
	b.addStatementf("UPDATE accounts SET points = (points * 31 + %d) %% 1000003 WHERE id IN (%d, %s)", b.drawAmount(), HotAccountID, formatIDs(accountIDs))
	b.addCredit(accountIDs[:1], b.drawAmount())
	b.addBalanceCheck()
	b.addLedgerWebhooks()
}

func buildCustomerScan(b *builder) {
	b.addStatementf(`UPDATE customers SET risk_score = (risk_score + 10) %% 100
WHERE lower(email) IN ('customer%d@example.com', 'customer%d@example.com')`, getCustomerID(b.drawColdID()), getCustomerID(b.drawColdID()))
}

// buildLedgerScan scans the table into which customers insert most.
func buildLedgerScan(b *builder) {
	b.addStatementf(`UPDATE accounts SET points = points + 1
WHERE id IN (
    SELECT account_id FROM ledger WHERE kind = 'fee' AND amount = %d
    ORDER BY created_at, -account_id LIMIT 3)`, -b.drawInteger(1, 256))
}

func buildBusyTableCheck(b *builder) {
	b.addCredit([]int64{b.drawColdID()}, -b.drawAmount())
	b.addCheck(Query{Name: "nobody_overdrawn", SQL: "SELECT id FROM accounts WHERE balance < -credit_limit", IsStandalone: true})
}
