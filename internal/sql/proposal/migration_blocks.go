package proposal

// This file records the transaction blocks of a migration, which schemastep.Block must not divide silently.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// tableFreeFunctions are those that a statement which fills a new table commonly calls. They use no table.
var tableFreeFunctions = []string{
	"count", "gen_random_uuid", "generate_series", "lower", "max", "nextval", "now", "pg_get_serial_sequence", "setval", "unnest", "upper", "uuid_generate_v4",
}

// blockTracker numbers the ranges of the file between its BEGIN and COMMIT statements.
type blockTracker struct {
	transactionNumber int
	// blockNumbers has those of the ranges that are one transaction.
	blockNumbers []int
}

// trackBlock precedes the addition of a statement of the change.
func (p *fileParser) trackBlock(statement fileStatement) {
	tracker := &p.migration.blockTracker
	switch statement.node.GetTransactionStmt().GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		if p.transactions.beginLine == 0 {
			tracker.transactionNumber++
		}
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		tracker.transactionNumber++
	default:
		// A LOCK without BEGIN fails in psql, so its file expects to run in one transaction.
		isInBlock := p.transactions.beginLine > 0 || p.transactions.isAutocommitOff(p.getLine(statement.start)) || statement.node.GetLockStmt() != nil
		if isInBlock && !slices.Contains(tracker.blockNumbers, tracker.transactionNumber) {
			tracker.blockNumbers = append(tracker.blockNumbers, tracker.transactionNumber)
		}
	}
}

// markBlocks follows the last statement.
func (m *migrationParser) markBlocks() {
	for index := range m.Sections {
		section := &m.Sections[index]
		for position := range section.SchemaStatements {
			statement := &section.SchemaStatements[position]
			statement.IsInBlock = slices.Contains(m.blockNumbers, statement.TransactionNumber)
		}
		var kept []schemastep.DataStatement
		for _, statement := range section.BlockStatements {
			if slices.Contains(m.blockNumbers, statement.TransactionNumber) {
				kept = append(kept, statement)
			}
		}
		section.BlockStatements = kept
	}
}

func (p *fileParser) describeDataStatement(statement *pg.Node, line int) schemastep.DataStatement {
	described := schemastep.DataStatement{
		Line: line, TransactionNumber: p.migration.transactionNumber, Schemas: map[string][]string{}, SettingCount: len(p.migration.settings),
		FollowsCode: slices.ContainsFunc(p.migration.Sections[len(p.migration.Sections)-1].BlockStatements, func(earlier schemastep.DataStatement) bool {
			return earlier.CallsFunctions || earlier.IsOpaque
		}),
	}
	addName := func(names *[]string, relation *pg.RangeVar) {
		if relation != nil && !hasTemporaryName(relation) && !p.validator.isTemporaryRelation(relation) {
			*names = append(*names, relation.Relname)
			described.Schemas[relation.Relname] = append(described.Schemas[relation.Relname], relation.Schemaname)
		}
	}
	writeCount := 0
	syntax.Walk(statement, func(node any) bool {
		switch node := node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CopyStmt:
			writeCount++
			if target, hasTarget := node.(interface{ GetRelation() *pg.RangeVar }); hasTarget {
				addName(&described.WrittenTables, target.GetRelation())
			}
		case *pg.RangeVar:
			addName(&described.Tables, node)
		case *pg.FuncCall:
			_, name := syntax.SplitName(node.Funcname)
			described.CallsFunctions = described.CallsFunctions || !slices.Contains(tableFreeFunctions, name)
		case *pg.DoStmt, *pg.CallStmt, *pg.ExecuteStmt, *pg.TruncateStmt, *pg.RefreshMatViewStmt, *pg.FetchStmt:
			described.IsOpaque = true
		}
		return true
	})
	described.IsOpaque = described.IsOpaque || described.CallsFunctions && statement.GetSelectStmt() != nil && writeCount == 0
	update := statement.GetUpdateStmt()
	if update == nil || writeCount > 1 || len(described.WrittenTables) == 0 {
		return described
	}
	described.IsUpdate = true
	for _, target := range update.TargetList {
		name := target.GetResTarget().Name
		isNullTest := func(conjunct *pg.Node) bool {
			qualifier, column := syntax.SplitName(conjunct.GetNullTest().GetArg().GetColumnRef().GetFields())
			return conjunct.GetNullTest().GetNulltesttype() == pg.NullTestType_IS_NULL && column == name &&
				slices.Contains([]string{"", update.Relation.Relname, update.Relation.Alias.GetAliasname()}, qualifier)
		}
		if slices.ContainsFunc(syntax.ListConjuncts(update.WhereClause), isNullTest) {
			described.FilledColumns = append(described.FilledColumns, name)
		} else {
			described.AssignedColumns = append(described.AssignedColumns, name)
		}
	}
	syntax.Walk(update.TargetList, func(node any) bool {
		reference, _ := node.(*pg.ColumnRef)
		qualifier, column := syntax.SplitName(reference.GetFields())
		if reference != nil && slices.Contains([]string{"", update.Relation.Relname, update.Relation.Alias.GetAliasname()}, qualifier) {
			described.ReadColumns = append(described.ReadColumns, column)
		}
		return true
	})
	syntax.Walk(update.WhereClause, func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference {
			_, column := syntax.SplitName(reference.Fields)
			described.ConditionColumns = append(described.ConditionColumns, column)
		}
		return true
	})
	return described
}
