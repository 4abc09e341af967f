package workload

import (
	"fmt"
	"math"
)

// scaleKinds take a time that depends on the dataset's size, unless the landing avoids its tables' scans and copies.
var scaleKinds = []Kind{
	{Name: "ledger_check", Class: ClassSmall, Expected: ExpectLanded, isOptional: true, weight: 10, build: buildLedgerCheck},
	{Name: "long_search", Class: ClassMedium, Expected: ExpectLanded, isOptional: true, weight: 10, build: buildLongSearch},
	{Name: "live_credit", Class: ClassMedium, Expected: ExpectLanded, isOptional: true, weight: 10, build: buildLiveCredit},
}

const sampledEntryCount = 300

// buildLedgerCheck has a check on which every customer's transfer has an effect.
func buildLedgerCheck(b *builder) {
	b.addCredit(b.drawLiveIDs(3), b.drawAmount())
	b.addCheck(Query{Name: "books_balance", IsStandalone: true, SQL: `SELECT entries.total, balances.total AS balance_total
FROM (SELECT sum(amount) AS total FROM ledger WHERE account_id <> 1) entries,
    (SELECT sum(balance) AS total FROM accounts WHERE id <> 1) balances
WHERE entries.total <> balances.total`})
}

// buildLongSearch samples the whole ledger by a hash, which some of the customers' new entries match too.
// It rewards the accounts with the newest samples.
func buildLongSearch(b *builder) {
	b.addStatementf(`CREATE TEMPORARY TABLE sampled ON COMMIT DROP AS
SELECT id, account_id FROM ledger WHERE md5(repeat(id::text || ':' || amount::text, %d)) < '%016x'`,
		b.options.SearchCost, math.MaxUint64/uint64(b.layout.AccountCount*entriesPerAccount)*sampledEntryCount)
	b.addStatementf(`UPDATE accounts SET points = points + 1
WHERE id IN (SELECT account_id FROM sampled GROUP BY account_id ORDER BY max(id) DESC LIMIT %d)`, sampledEntryCount/2)
}

// buildLiveCredit credits accounts that are spread over all live ones.
func buildLiveCredit(b *builder) {
	count := min(b.options.CreditRowCount, b.layout.countLiveAccounts())
	stride := b.layout.countLiveAccounts() / count
	firstID := b.drawInteger(firstLiveAccountID, firstLiveAccountID+stride-1)
	ids := fmt.Sprintf("generate_series(%d, %d, %d)", firstID, firstID+(count-1)*stride, stride)
	amount := b.drawAmount()
	b.addStatementf("UPDATE accounts SET balance = balance + %d WHERE id IN (SELECT %s)", amount, ids)
	b.addStatementf("INSERT INTO ledger (account_id, amount, kind, reference) SELECT id, %d, 'adjustment', '%s' FROM %s id", amount, b.name, ids)
	b.addBalanceCheck()
}
