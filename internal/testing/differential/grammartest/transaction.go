package grammartest

import (
	"fmt"
	"slices"
	"strings"
)

// pointIndexes favors the first failpoints, because only the plan "shadow" passes more than three before its fence.
var pointIndexes = []int{0, 0, 1, 1, 2, 3, 5, 7}

// addTransactions adds transactions that mostly write the tables of the generated case.
func (g *generator) addTransactions(generated *Case) {
	targets := slices.Concat(g.tables, g.usedTables, g.usedTables)
	if g.drawFeature("changed setting", 30) {
		generated.Setup = append(generated.Setup, g.generateDefaultSetting())
	}
	// These replace the rows that earlier cases deleted.
	for range 3 {
		t := pickItem(g, targets)
		insert := g.generateRowInsert(t, t.qualifiedName, g.drawInteger(1, maxInitialKey))
		generated.Setup = append(generated.Setup, strings.Join(append(g.drawCommitMode(), insert), "; "))
	}
	if g.drawFeature("changed setting", 15) {
		generated.Transactions = append(generated.Transactions, Transaction{Phase: PhaseBeforeLanding, IsSuperuser: true, Statements: []string{g.generateDefaultSetting()}})
	}
	for range pickItem(g, []int{0, 1, 2, 2, 3, 4, 6}) {
		generated.Transactions = append(generated.Transactions, g.generateTransaction(targets))
	}
}

// drawEmptyTransaction returns a transaction that writes nothing yet.
func (g *generator) drawEmptyTransaction() Transaction {
	transaction := Transaction{
		Phase:      pickItem(g, []Phase{PhaseBeforeLanding, PhaseBeforeLanding, PhaseBeforeFence, PhaseBeforeFence, PhaseBeforeFence, PhaseBeforeFence, PhaseInsideFence}),
		PointIndex: pickItem(g, pointIndexes),
	}
	transaction.StaysOpen = transaction.Phase != PhaseInsideFence && g.drawFeature("open transaction", 20)
	transaction.Statements = g.drawCommitMode()
	return transaction
}

// drawCommitMode returns the first statements of a transaction, which can make its commit asynchronous.
func (g *generator) drawCommitMode() []string {
	if g.drawFeature("asynchronous commit", 50) {
		return []string{"SET LOCAL synchronous_commit = off"}
	}
	return nil
}

func (g *generator) generateTransaction(targets []*table) Transaction {
	transaction := g.drawEmptyTransaction()
	t := pickItem(g, targets)
	switch {
	case g.drawFeature("schema change", 12):
		transaction.IsSuperuser = true
		transaction.Statements = append(transaction.Statements, g.generateSchemaChange(t))
		return transaction
	case g.drawFeature(largeObjectRead, 12) && transaction.Phase != PhaseInsideFence:
		// No trigger or lock can delay this write, so only those before the fence have a defined order.
		transaction.StaysOpen = false
		transaction.Statements = append(transaction.Statements, fmt.Sprintf(`SELECT lo_put(4000, 0, '\x%02x')`, g.drawInteger(0, maxInitialKey)))
		return transaction
	case g.drawFeature("truncate", 4):
		transaction.IsSuperuser = true
		transaction.Statements = append(transaction.Statements, "TRUNCATE "+t.qualifiedName+g.drawText(50, " CASCADE"))
		return transaction
	case g.drawFeature("replica mode", 20):
		transaction.IsSuperuser = true
		transaction.Statements = append(transaction.Statements, "SET LOCAL session_replication_role = replica")
	case g.drawFeature("isolation level", 20):
		transaction.Isolation = g.pickText("REPEATABLE READ", "SERIALIZABLE")
	}
	for range pickItem(g, []int{1, 1, 1, 2, 3}) {
		write := g.generateCustomerWrite(pickItem(g, []*table{t, pickItem(g, targets)}))
		if g.drawFeature("savepoint", 10) {
			write = "SAVEPOINT nested; " + write + g.pickText("; ROLLBACK TO nested", "; RELEASE nested")
		}
		transaction.Statements = append(transaction.Statements, write)
	}
	return transaction
}

// generateCustomerWrite mostly writes one row, because a write of many would wait for the landing's locks.
func (g *generator) generateCustomerWrite(t *table) string {
	g.scanBudget = 0
	target := g.scanTable(t)
	condition := " WHERE " + target.values[0].sql + " = " + g.generateKeyLiteral(target.values[0].family, g.drawInteger(1, maxInitialKey))
	return g.expandRule([]production{
		{"", 9, true, func() string {
			return "UPDATE " + target.sql + " SET " + g.generateAssignments(t, scope{values: target.values}) + condition
		}},
		{"", 6, true, func() string {
			return g.generateRowInsert(t, g.referenceTable(t), g.drawInteger(maxInitialKey-1, 2*maxInitialKey-1))
		}},
		{"", 4, true, func() string { return "DELETE FROM " + target.sql + condition }},
		{"row lock", 1, true, func() string {
			return "SELECT FROM " + target.sql + condition + g.pickText(" FOR UPDATE", " FOR KEY SHARE")
		}},
		{"", 2, true, func() string { return g.generateWrite(t, g.getStatementScope()) }},
	})
}
