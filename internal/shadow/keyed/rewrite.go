package keyed

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/relational"
)

// SourceColumn is the name under which a rewritten unit reports, for each row
// that it returns or inserts, the anchor's key in the text form of a record.
const SourceColumn = "pgland_source"

// JoinColumns returns the quoted columns, qualified by alias unless it is empty.
func JoinColumns(alias string, columns []string) string {
	quoted := make([]string, len(columns))
	for index, column := range columns {
		quoted[index] = syntax.QuoteIdentifier(column)
		if alias != "" {
			quoted[index] = syntax.QuoteIdentifier(alias) + "." + quoted[index]
		}
	}
	return strings.Join(quoted, ", ")
}

// Binding says how Retarget rewrites a unit.
type Binding struct {
	// GetRelation returns the name of the relation in Schema that stands in for an
	// image of the anchor, or for the insert target.
	GetRelation func(*catalog.Table, Image) string
	Schema      string
	// AddsSource appends SourceColumn to the rows that are returned or inserted.
	AddsSource bool
	// FormatFilter, if set, returns a condition that selects rows of the anchor under alias.
	FormatFilter func(alias string) string
	// DropsReturning removes the RETURNING clause of the outermost statement.
	DropsReturning bool
}

// Retarget returns the unit's SQL for the relations of binding.
func (u *Unit) Retarget(binding Binding) (string, error) {
	a, err := analyze(u.statement)
	if err != nil {
		return "", err
	}
	if binding.AddsSource && a.output != nil {
		a.addSource()
	}
	if binding.FormatFilter != nil {
		a.anchor.scope.addCondition(syntax.ParseExpression(binding.FormatFilter(a.anchor.alias)))
	}
	if binding.DropsReturning {
		*getReturningList(syntax.Unwrap(a.root)) = nil
	}
	moved := a.anchorItems
	if a.insert != nil {
		moved = append(slices.Clone(moved), a.scopes[a.insert].items[0])
	}
	for _, read := range moved {
		read.relation.Catalogname = ""
		read.relation.Schemaname = binding.Schema
		read.relation.Relname = binding.GetRelation(read.table, read.image)
		read.relation.Alias = &pg.Alias{Aliasname: read.alias}
	}
	err = a.restrictGroupedReads(binding)
	if err != nil {
		return "", err
	}
	return relational.DeparseStatement(a.root)
}

func getReturningList(statement any) *[]*pg.Node {
	switch statement := statement.(type) {
	case *pg.InsertStmt:
		return &statement.ReturningList
	case *pg.UpdateStmt:
		return &statement.ReturningList
	case *pg.DeleteStmt:
		return &statement.ReturningList
	}
	return new([]*pg.Node)
}

// addCondition limits s to the rows that meet condition.
func (s *scope) addCondition(condition *pg.Node) {
	_, where := s.getClauses()
	clauses := []**pg.Node{where}
	merge, _ := s.node.(*pg.MergeStmt)
	for _, entry := range merge.GetMergeWhenClauses() {
		if entry.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
			clauses = append(clauses, &entry.GetMergeWhenClause().Condition)
		}
	}
	for _, clause := range clauses {
		if *clause == nil {
			*clause = condition
		} else {
			*clause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, []*pg.Node{condition, *clause}, 0)
		}
	}
}

// restrictGroupedReads limits each subquery that groups a lookup's rows to the groups
// that the batch joins. PostgreSQL would compute all groups for every batch.
func (a *analysis) restrictGroupedReads(binding Binding) error {
	restrictions := map[*scope]string{}
	for _, read := range a.items {
		for _, link := range a.listEqualities(read) {
			if !link.passesGrouping || !link.isExact || !slices.Contains(a.anchorItems, link.other) || slices.Contains(a.anchorItems, read) {
				continue
			}
			operands := []*pg.Node{link.condition.GetAExpr().Lexpr, link.condition.GetAExpr().Rexpr}
			alias, _, _ := splitOperand(operands[0])
			if alias != read.alias {
				slices.Reverse(operands)
			}
			own, err := relational.DeparseExpression(operands[0])
			if err != nil {
				return err
			}
			other, err := relational.DeparseExpression(operands[1])
			if err != nil {
				return err
			}
			rows := binding.Schema + "." + syntax.QuoteIdentifier(link.other.relation.Relname) + " " + syntax.QuoteIdentifier(link.other.alias)
			if binding.FormatFilter != nil {
				rows += " WHERE " + binding.FormatFilter(link.other.alias)
			}
			restrictions[read.scope] = fmt.Sprintf("%s = ANY (ARRAY(SELECT %s FROM %s))", own, other, rows)
		}
	}
	for restricted, condition := range restrictions {
		restricted.addCondition(syntax.ParseExpression(condition))
	}
	return nil
}

func (a *analysis) addSource() {
	source := syntax.ParseExpression("ROW(" + JoinColumns(a.anchor.alias, a.unit.Table.Key) + ")::pg_catalog.text")
	if a.writer != nil {
		returned := getReturningList(a.writer.node)
		*returned = append(*returned, pg.MakeResTargetNodeWithNameAndVal(SourceColumn, source, 0))
		source = makeColumn(a.writer.readers[0].alias, SourceColumn)
	}
	if a.insert != nil {
		a.insert.Cols = append(a.insert.Cols, pg.MakeResTargetNodeWithName(SourceColumn, 0))
	}
	query := a.output.getQuery()
	query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithNameAndVal(SourceColumn, source, 0))
}

// Projection is an UPDATE or a DELETE as expressions over one row.
type Projection struct {
	// Alias is the name by which the expressions refer to the row.
	Alias string
	// Condition selects the written rows. It is empty for all.
	Condition string
	// Values has the expression for each assigned column.
	Values map[string]string
}

// Project returns the projection of a plain UPDATE or DELETE that reads only single
// columns of its own row. It returns nil for any other unit.
func (u *Unit) Project() (*Projection, error) {
	a, err := analyze(u.statement)
	if err != nil {
		return nil, err
	}
	update := a.root.GetUpdateStmt()
	isPlain := (update != nil || a.root.GetDeleteStmt() != nil) && len(a.scopes) == 1 && len(a.items) == 1
	readsWholeRow := containsColumn(a.root, func(column *pg.ColumnRef) bool { return slices.Contains(syntax.GetNames(column.Fields), "*") })
	if !isPlain || readsWholeRow || len(*getReturningList(syntax.Unwrap(a.root))) > 0 {
		return nil, nil
	}
	projection := &Projection{Alias: a.anchor.alias, Values: map[string]string{}}
	for _, node := range update.GetTargetList() {
		target := node.GetResTarget()
		if len(target.Indirection) > 0 {
			return nil, nil
		}
		projection.Values[target.Name], err = relational.DeparseExpression(target.Val)
		if err != nil {
			return nil, err
		}
	}
	_, condition := a.anchor.scope.getClauses()
	if *condition != nil {
		projection.Condition, err = relational.DeparseExpression(*condition)
	}
	return projection, err
}
