package shadow

// This file recognizes a batch whose write is a WITH query, and whose rows are counted or inserted into another table. batch_loop.go has the rules.

import (
	"encoding/json"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// findWrappedWrite returns the only query of clause, if that is a write whose rows are all that query, which may be nil, reads.
func findWrappedWrite(clause *pg.WithClause, query *pg.SelectStmt) *pg.Node {
	if len(clause.GetCtes()) != 1 || clause.Recursive || len(query.GetFromClause()) != 1 {
		return nil
	}
	var parts printer
	common := clause.Ctes[0].GetCommonTableExpr()
	source := query.FromClause[0].GetRangeVar()
	plain := &pg.SelectStmt{WithClause: query.WithClause, TargetList: query.TargetList, FromClause: query.FromClause}
	if source.GetRelname() != common.Ctename || source.Schemaname != "" || parts.formatQuery(query) != parts.formatQuery(plain) ||
		common.Ctequery.GetUpdateStmt() == nil && common.Ctequery.GetDeleteStmt() == nil || !hasOnlyPlainValues(*getClauses(common.Ctequery).returning) {
		return nil
	}
	return common.Ctequery
}

// hasOnlyPlainValues reports whether each of targets is a column, a literal or the transaction's time.
func hasOnlyPlainValues(targets []*pg.Node) bool {
	return !slices.ContainsFunc(targets, func(target *pg.Node) bool {
		value := target.GetResTarget().Val
		isNow := slices.Equal(syntax.GetNames(value.GetFuncCall().GetFuncname()), []string{"now"}) && len(value.GetFuncCall().Args) == 0
		return value.GetColumnRef() == nil && value.GetAConst() == nil && value.GetSqlvalueFunction() == nil && !isNow
	})
}

// findCountedWrite takes the fields of WITH batch AS (write) SELECT count(*) INTO name FROM batch. It returns "" for any other statement.
func findCountedWrite(fields blockFields) (writeSQL, name string) {
	var target blockNode
	var parts printer
	query := parts.parse("%s", fields.Statement.getSQL()).GetSelectStmt()
	write := findWrappedWrite(query.GetWithClause(), query)
	if write == nil || json.Unmarshal(fields.Target, &target) != nil || len(target.getFields().Fields) != 1 ||
		parts.formatQuery(&pg.SelectStmt{TargetList: query.TargetList}) != "SELECT count(*)" {
		return "", ""
	}
	*getClauses(write).returning = nil
	return parts.formatStatement(write), target.getFields().Fields[0].Name
}

// findCopiedWrite takes WITH batch AS (write) INSERT INTO archive SELECT ... FROM batch, which inserts one row for each written one.
// It returns nil for any other statement.
func findCopiedWrite(statement *pg.Node) *pg.Node {
	insert := statement.GetInsertStmt()
	query := insert.GetSelectStmt().GetSelectStmt()
	write := findWrappedWrite(insert.GetWithClause(), query)
	if write == nil || insert.OnConflictClause != nil || query.WithClause != nil || !hasOnlyPlainValues(query.TargetList) {
		return nil
	}
	readsArchive := syntax.Contains(write, func(node any) bool {
		relation, _ := node.(*pg.RangeVar)
		return relation.GetRelname() == insert.Relation.Relname
	})
	if readsArchive {
		return nil
	}
	return write
}

// findArchive returns the table into which write inserts its rows, or nil if there is none. That insert must count each row, and relate no two.
func (b *batchBlock) findArchive(write *unbatchedWrite) (*table, error) {
	relation := write.statement.GetInsertStmt().GetRelation()
	if relation == nil {
		return nil, nil
	}
	var archive *table
	if b.findTarget(relation) != nil {
		archive = b.findTable(b.findTarget(relation).OID)
	}
	if archive == nil || b.referencesWrittenTable(archive) ||
		slices.ContainsFunc(archive.fragments, func(added *fragment) bool { return len(added.triggers) > 0 }) {
		return nil, newBatchRestriction("%s is temporary, has a trigger, or references a table that the proposal writes", relation.Relname)
	}
	return archive, nil
}

func (b *batchBlock) referencesWrittenTable(child *table) bool {
	return slices.ContainsFunc(child.ForeignKeys, func(key catalog.ForeignKey) bool {
		root := b.program.Catalog.GetRoot(key.ReferencedOID)
		return root == nil || b.findTable(root.OID) != nil && b.findTable(root.OID).isWritten()
	})
}
