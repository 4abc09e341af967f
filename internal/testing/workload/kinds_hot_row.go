package workload

import (
	"fmt"
	"strconv"
)

func newHotRowKind(name string, weight int, build func(*builder)) Kind {
	kind := newSmallKind(name, weight, build)
	kind.UsesHotRow = true
	return kind
}

var hotRowKinds = []Kind{
	newHotRowKind("hot_relative", 40, buildHotRelativeUpdate),
	newHotRowKind("hot_guarded", 20, buildHotGuardedPayout),
	newHotRowKind("hot_rounding", 20, buildHotRounding),
	newHotRowKind("hot_read", 25, buildHotRead),
	newHotRowKind("hot_read_then_write", 20, buildHotReadThenWrite),
	newHotRowKind("hot_overwrite_allowed", 5, buildHotAllowedOverwrite),
}

func (b *builder) setHotRowChangef(format string, arguments ...any) {
	b.proposals[len(b.proposals)-1].HotRowChangeSQL = fmt.Sprintf(format, arguments...)
}

func (b *builder) addToHotRow(amount int64) {
	b.addStatementf("UPDATE accounts SET balance = balance + %d WHERE id = %d", amount, HotAccountID)
	b.setHotRowChangef("%d", amount)
}

func (b *builder) replaceHotRowBalance(balanceSQL string) {
	if b.options.RecordsHotRowChanges {
		b.addStatementf("INSERT INTO audit_log (account_id, status, credit_limit) SELECT id, '%s', %s - balance FROM accounts WHERE id = %d", b.name, balanceSQL, HotAccountID)
		b.setHotRowChangef("(SELECT credit_limit FROM audit_log WHERE status = '%s')", b.name)
	}
	b.addStatementf("UPDATE accounts SET balance = %s WHERE id = %d", balanceSQL, HotAccountID)
}

// buildHotRelativeUpdate commutes with the customers' updates.
func buildHotRelativeUpdate(b *builder) {
	b.addToHotRow(b.drawAmount())
}

func buildHotGuardedPayout(b *builder) {
	amount := b.drawAmount()
	b.addStatementf("UPDATE accounts SET balance = balance - %[1]d WHERE id = %[2]d AND balance >= %[1]d", amount, HotAccountID)
	b.setHotRowChangef("%d", -amount)
	b.addCredit(b.drawLiveIDs(1), amount)
	b.addBalanceCheck()
	b.addLedgerWebhooks()
}

func buildHotRounding(b *builder) {
	b.replaceHotRowBalance(fmt.Sprintf("(balance / %[1]d + 1) * %[1]d", b.drawAmount()))
}

// buildHotRead computes from the hot row without writing it.
func buildHotRead(b *builder) {
	b.addDirective("overwrite accounts.balance")
	b.addStatementf("SELECT credit_account(%d, 1 + balance %% 1000, '%s') FROM accounts WHERE id = %d", b.drawColdID(), b.name, HotAccountID)
	b.addLedgerWebhooks()
}

// buildHotReadThenWrite loses customers' updates if it runs as a plain READ
// COMMITTED transaction.
func buildHotReadThenWrite(b *builder) {
	b.addDirective("overwrite accounts.balance")
	accountID := b.drawColdID()
	b.addStatementf(`DO $$
DECLARE
    current_balance bigint;
BEGIN
    SELECT balance INTO current_balance FROM accounts WHERE id = %[1]d;
    PERFORM credit_account(%[2]d, current_balance %% 100, '%[3]s');
    UPDATE accounts SET balance = current_balance - current_balance %% 100 WHERE id = %[1]d;
END $$`, HotAccountID, accountID, b.name)
	b.setHotRowChangef("(SELECT -amount FROM ledger WHERE account_id = %d AND reference = '%s')", accountID, b.name)
	b.addBalanceCheck()
}

func buildHotAllowedOverwrite(b *builder) {
	b.addDirective("overwrite accounts.balance")
	addHotOverwrite(b)
}

func addHotOverwrite(b *builder) {
	b.replaceHotRowBalance(strconv.FormatInt(b.drawInteger(1e9, 9e9), 10))
}
