package workload

import (
	"fmt"

	"github.com/pgland/pgland/model"
)

func newExclusiveKind(name string, build func(*builder)) Kind {
	return Kind{Name: name, Class: ClassSmall, Expected: ExpectOneOfGroup, weight: 6, build: build}
}

var exclusiveKinds = []Kind{
	newExclusiveKind("write_skew", buildWriteSkew),
	newExclusiveKind("phantom_skew", buildPhantomSkew),
	newExclusiveKind("exclusive_claim", buildExclusiveClaim),
	newExclusiveKind("duplicate_insert", buildDuplicateInsert),
}

func newInvalidKind(name string, reason model.Reason, build func(*builder)) Kind {
	return Kind{Name: name, Class: ClassSmall, Expected: ExpectRefused, Reason: reason, weight: 6, build: build}
}

var invalidKinds = []Kind{
	newInvalidKind("overdraft", model.ReasonCheckFailed, buildOverdraft),
	newInvalidKind("unbalanced_reserves", model.ReasonCheckFailed, buildUnbalancedReserves),
	newInvalidKind("division_by_zero", model.ReasonSQLError, buildDivisionByZero),
	newInvalidKind("missing_account", model.ReasonSQLError, buildForeignKeyViolation),
	newInvalidKind("unknown_column", model.ReasonSQLError, buildUnknownColumn),
	{Name: "hot_overwrite", Class: ClassSmall, Expected: ExpectRefused, Reason: model.ReasonOverwrite, UsesHotRow: true, weight: 6, build: addHotOverwrite},
	{Name: "hot_drift_none", Class: ClassSmall, Expected: ExpectRefused, Reason: model.ReasonDrift, UsesHotRow: true, weight: 6, build: buildHotDriftNone},
}

// buildPair calls addMember with 0 and then, for a second proposal, with 1.
func buildPair(b *builder, addMember func(group string, member int64)) {
	group := b.name
	addMember(group, 0)
	b.startProposal()
	addMember(group, 1)
}

// buildWriteSkew writes disjoint rows, so only the checks conflict.
func buildWriteSkew(b *builder) {
	firstID := b.reserveColdBlock()
	buildPair(b, func(group string, member int64) {
		b.addStatementf("UPDATE accounts SET label = '%s' WHERE id = %d", group, firstID+member)
		b.addCheck(Query{Name: "one_account_left", IsStandalone: true, SQL: fmt.Sprintf(
			"SELECT count(*) FROM accounts WHERE id IN (%d, %d) AND label = '%s' HAVING count(*) > 1", firstID, firstID+1, group)})
	})
}

// buildPhantomSkew inserts rows that the other member's check would have found.
func buildPhantomSkew(b *builder) {
	firstID := b.reserveColdBlock()
	buildPair(b, func(group string, member int64) {
		b.addStatementf("SELECT credit_account(%d, 500, '%s')", firstID+member, group)
		b.addCheck(Query{Name: "one_bonus", IsStandalone: true, SQL: fmt.Sprintf(
			"SELECT count(*) FROM ledger WHERE account_id IN (%d, %d) AND reference = '%s' HAVING count(*) > 1", firstID, firstID+1, group)})
		b.addLedgerWebhooks()
	})
}

func buildExclusiveClaim(b *builder) {
	accountID := b.reserveLiveID()
	buildPair(b, func(group string, _ int64) {
		b.addStatementf("UPDATE accounts SET label = '%[1]s' WHERE id = %[2]d AND label <> '%[1]s'", group, accountID)
		b.addCheck(Query{Name: "claimed", SQL: "SELECT count(*) FROM pgland_new.accounts HAVING count(*) = 0"})
	})
}

func buildDuplicateInsert(b *builder) {
	buildPair(b, func(group string, _ int64) {
		b.addStatementf("INSERT INTO customers (id, external_id, email, country) VALUES (%d, '%s', '%s@example.com', 'FR')",
			deriveNewID(b.name), formatUUID(group), group)
	})
}

// The invalid kinds have writes and effects, so that a leak of either shows.

func buildOverdraft(b *builder) {
	b.addCredit(b.drawLiveIDs(3), -1e12)
	b.addBalanceCheck()
	b.addLedgerWebhooks()
}

func buildUnbalancedReserves(b *builder) {
	buildReserveTransfer(b)
	b.addStatementf("UPDATE reserves SET amount = amount + 1 WHERE name = 'reserve-%d'", reserveCount-1)
}

func buildDivisionByZero(b *builder) {
	buildCredit(b)
	b.addStatementf("UPDATE accounts SET points = points / (balance - balance) WHERE id = %d", b.drawColdID())
}

func buildForeignKeyViolation(b *builder) {
	b.addCredit([]int64{-1, b.drawLiveID()}, b.drawAmount())
	b.addLedgerWebhooks()
}

func buildUnknownColumn(b *builder) {
	buildCredit(b)
	b.addStatementf("UPDATE accounts SET state = 'frozen' WHERE id = %d", b.drawColdID())
}

func buildHotDriftNone(b *builder) {
	b.addDirective("drift none")
	buildHotRead(b)
}
