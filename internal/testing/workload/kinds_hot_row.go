package workload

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

// buildHotRelativeUpdate commutes with the customers' updates.
func buildHotRelativeUpdate(b *builder) {
	b.addStatementf("UPDATE accounts SET balance = balance + %d WHERE id = %d", b.drawAmount(), HotAccountID)
}

func buildHotGuardedPayout(b *builder) {
	amount := b.drawAmount()
	b.addStatementf("UPDATE accounts SET balance = balance - %[1]d WHERE id = %[2]d AND balance >= %[1]d", amount, HotAccountID)
	b.addCredit(b.drawLiveIDs(1), amount)
	b.addBalanceCheck()
	b.addLedgerWebhooks()
}

func buildHotRounding(b *builder) {
	b.addStatementf("UPDATE accounts SET balance = (balance / %[1]d + 1) * %[1]d WHERE id = %d", b.drawAmount(), HotAccountID)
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
	b.addStatementf(`DO $$
DECLARE
    current_balance bigint;
BEGIN
    SELECT balance INTO current_balance FROM accounts WHERE id = %[1]d;
    PERFORM credit_account(%[2]d, current_balance %% 100, '%[3]s');
    UPDATE accounts SET balance = current_balance - current_balance %% 100 WHERE id = %[1]d;
END $$`, HotAccountID, b.drawColdID(), b.name)
	b.addBalanceCheck()
}

func buildHotAllowedOverwrite(b *builder) {
	b.addDirective("overwrite accounts.balance")
	addHotOverwrite(b)
}

func addHotOverwrite(b *builder) {
	b.addStatementf("UPDATE accounts SET balance = %d WHERE id = %d", b.drawInteger(1e9, 9e9), HotAccountID)
}
