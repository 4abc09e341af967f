package workload

var bulkKinds = []Kind{
	{Name: "bulk_cold_update", Class: ClassMedium, Expected: ExpectLanded, weight: 25, build: buildBulkColdUpdate},
	{Name: "bulk_cold_join", Class: ClassMedium, Expected: ExpectLanded, weight: 15, build: buildBulkColdJoin},
	{Name: "bulk_credit", Class: ClassMedium, Expected: ExpectLanded, weight: 15, build: buildBulkCredit},
	{Name: "bulk_ledger_update", Class: ClassMedium, Expected: ExpectLanded, weight: 10, build: buildBulkLedgerUpdate},
	{Name: "bulk_live_update", Class: ClassMedium, Expected: ExpectLanded, weight: 10, build: buildBulkLiveUpdate},
	{Name: "bulk_cold_hot_balance", Class: ClassMedium, Expected: ExpectLanded, UsesHotRow: true, weight: 15, build: buildBulkWithHotBalance},
	{Name: "bulk_live_hot_read", Class: ClassMedium, Expected: ExpectLanded, UsesHotRow: true, isOptional: true, weight: 10, build: buildBulkLiveHotRead},
	{Name: "bulk_live_hot_value", Class: ClassMedium, Expected: ExpectLanded, UsesHotRow: true, isOptional: true, weight: 10, build: buildBulkLiveHotValue},
	{Name: "large_cold", Class: ClassLargeCold, Expected: ExpectLanded, weight: 1, build: buildLargeCold},
	{Name: "large_live", Class: ClassLargeLive, Expected: ExpectLanded, weight: 1, build: buildLargeLive},
}

const (
	liveTableRowCount = 2_500

	addPointsSQL      = "UPDATE accounts SET points = points + 1 WHERE id BETWEEN %d AND %d"
	annotateLedgerSQL = "UPDATE ledger SET reference = left(md5(concat(reference, kind)), 8) WHERE id BETWEEN %d AND %d"
)

func buildBulkColdUpdate(b *builder) {
	firstID, lastID := b.drawColdRange(b.drawMediumRowCount())
	b.addStatementf(addPointsSQL, firstID, lastID)
	b.addBalanceCheck()
}

// buildBulkColdJoin also fires the audit trigger for each row.
func buildBulkColdJoin(b *builder) {
	firstID, lastID := b.drawColdRange(b.drawMediumRowCount())
	b.addStatementf(`UPDATE accounts a SET credit_limit = a.credit_limit + 100 - c.risk_score
FROM customers c
WHERE c.id = a.customer_id AND a.id BETWEEN %d AND %d AND c.id BETWEEN %d AND %d AND c.country <> 'SE'`,
		firstID, lastID, getCustomerID(firstID), getCustomerID(lastID))
}

func addBulkCredit(b *builder, rowCount, amount int64) (firstID, lastID int64) {
	firstID, lastID = b.drawColdRange(rowCount)
	b.addStatementf(`WITH credited AS (
    UPDATE accounts SET balance = balance + %[1]d WHERE id BETWEEN %[2]d AND %[3]d RETURNING id
)
INSERT INTO ledger (account_id, amount, kind, reference) SELECT id, %[1]d, 'adjustment', '%[4]s' FROM credited`, amount, firstID, lastID, b.name)
	b.addBalanceCheck()
	return firstID, lastID
}

func buildBulkCredit(b *builder) {
	addBulkCredit(b, b.drawMediumRowCount(), b.drawAmount())
	b.addEffectf("webhook", `SELECT '%s-' || account_id AS idempotency_key, jsonb_build_object('amount', amount) AS payload
FROM pgland_new.ledger WHERE account_id %% 20 = 0`, b.name)
}

func buildBulkWithHotBalance(b *builder) {
	firstID, lastID := addBulkCredit(b, b.drawMediumRowCount(), -1)
	b.addToHotRow(lastID - firstID + 1)
}

func buildBulkLedgerUpdate(b *builder) {
	firstID, lastID := b.drawRange(1, b.layout.AccountCount*entriesPerAccount, b.drawMediumRowCount())
	b.addStatementf(annotateLedgerSQL, firstID, lastID)
}

func buildBulkLiveUpdate(b *builder) {
	firstID, lastID := b.drawLiveRange(min(b.drawMediumRowCount(), b.drawInteger(100, 500)))
	b.addStatementf(addPointsSQL, firstID, lastID)
}

// buildBulkLiveHotRead records the hot row's balance in one ledger entry.
func buildBulkLiveHotRead(b *builder) {
	firstID, lastID := b.drawLiveRange(liveTableRowCount)
	b.addStatementf(addPointsSQL, firstID, lastID)
	b.addStatementf("INSERT INTO ledger (account_id, amount, kind, reference) SELECT id, 0, 'adjustment', balance::text FROM accounts WHERE id = %d", HotAccountID)
}

// buildBulkLiveHotValue computes every row from the hot row's balance.
func buildBulkLiveHotValue(b *builder) {
	firstID, lastID := b.drawLiveRange(liveTableRowCount)
	b.addStatementf("UPDATE accounts SET points = points + (SELECT balance %% 7 FROM accounts WHERE id = %d) WHERE id BETWEEN %d AND %d", HotAccountID, firstID, lastID)
}

func buildLargeCold(b *builder) {
	firstID, lastID := b.drawRange(1, b.layout.AccountCount*entriesPerAccount, b.options.LargeRowCount)
	b.addStatementf(annotateLedgerSQL, firstID, lastID)
}

func buildLargeLive(b *builder) {
	b.addStatementf(addPointsSQL, firstLiveAccountID, firstLiveAccountID+b.options.LargeRowCount-1)
	b.addBalanceCheck()
}
