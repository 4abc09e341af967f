package decompose

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// SourceColumn is the name under which a rewritten unit reports, for each row
// that it returns or inserts, the anchor's key in the text form of a record.
const SourceColumn = "pgland_source"

// KeySet selects keys. A key has one value in text form for each key column.
type KeySet struct {
	// Keys lists the keys, unless After or Through is set.
	Keys [][]string
	// After and Through are the exclusive lower and inclusive upper bound of a range.
	After, Through []string
	// Query, if set, is a query that returns the keys instead.
	Query string
	// IsComplement selects all other keys instead.
	IsComplement bool
}

// Restrict returns the unit's SQL for only the given keys of its anchor. Image
// references remain as they are.
func (u *Unit) Restrict(keys KeySet) (string, error) {
	a, err := u.analyze()
	if err != nil {
		return "", err
	}
	if err := a.restrict(keys); err != nil {
		return "", err
	}
	return syntax.FormatStatement(a.root)
}

func (a *analysis) restrict(keys KeySet) error {
	condition, err := parseExpression(keys.buildCondition(a.anchor))
	if err != nil {
		return err
	}
	restrict := func(existing **pg.Node) {
		*existing = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, append(listConjuncts(*existing), condition), 0)
		if arguments := (*existing).GetBoolExpr().Args; len(arguments) == 1 {
			*existing = arguments[0]
		}
	}
	switch scope := a.anchor.scope.(type) {
	case *pg.SelectStmt:
		restrict(&scope.WhereClause)
	case *pg.UpdateStmt:
		restrict(&scope.WhereClause)
	case *pg.DeleteStmt:
		restrict(&scope.WhereClause)
	case *pg.MergeStmt:
		restrict(&scope.JoinCondition)
		for _, node := range scope.MergeWhenClauses {
			if clause := node.GetMergeWhenClause(); clause.MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
				restrict(&clause.Condition)
			}
		}
	}
	return nil
}

func (k KeySet) buildCondition(anchor *reference) string {
	table := anchor.table
	formatKey := func(values []string) string {
		literals := make([]string, len(values))
		for index, value := range values {
			literals[index] = syntax.QuoteLiteral(value) + "::" + table.Columns[table.FindColumn(table.Key[index])].TypeName
		}
		return "(" + strings.Join(literals, ", ") + ")"
	}
	columns := "(" + JoinColumns(anchor.alias, table.Key) + ")"
	var conditions, listed []string
	if k.After != nil {
		conditions = append(conditions, columns+" > "+formatKey(k.After))
	}
	if k.Through != nil {
		conditions = append(conditions, columns+" <= "+formatKey(k.Through))
	}
	for _, key := range k.Keys {
		listed = append(listed, formatKey(key))
	}
	condition := strings.Join(conditions, " AND ")
	if k.Query != "" {
		listed = []string{k.Query}
	}
	if condition == "" && len(listed) > 0 {
		condition = columns + " IN (" + strings.Join(listed, ", ") + ")"
	} else if condition == "" {
		condition = "false"
	}
	if k.IsComplement {
		return "NOT (" + condition + ")"
	}
	return condition
}

// JoinColumns returns the quoted columns, qualified by alias unless it is empty.
func JoinColumns(alias string, columns []string) string {
	quoted := make([]string, len(columns))
	for index, column := range columns {
		if quoted[index] = syntax.QuoteIdentifier(column); alias != "" {
			quoted[index] = syntax.QuoteIdentifier(alias) + "." + quoted[index]
		}
	}
	return strings.Join(quoted, ", ")
}

// Binding says how Retarget rewrites a unit.
type Binding struct {
	// GetRelation returns the name of the temporary relation that stands in for
	// an image of the anchor, or for the insert target. If it is nil, the unit
	// keeps its tables.
	GetRelation func(*catalog.Table, Image) string
	// Now replaces the transaction's time in the unit's own text.
	Now time.Time
	// AddsSource appends SourceColumn to the rows that are returned or inserted.
	AddsSource bool
	// Schema is that of the relations from GetRelation. The default is pg_temp.
	Schema string
	// Keys, if set, has the effect of Restrict.
	Keys *KeySet
	// DropsReturning removes the RETURNING clause of the outermost statement.
	DropsReturning bool
}

// Retarget returns the unit's SQL for other relations and another time.
func (u *Unit) Retarget(binding Binding) (string, error) {
	a, err := u.analyze()
	if err != nil {
		return "", err
	}
	if binding.AddsSource && a.query != nil {
		if err := a.addSource(); err != nil {
			return "", err
		}
	}
	if binding.Keys != nil {
		if err := a.restrict(*binding.Keys); err != nil {
			return "", err
		}
	}
	if statement, ok := syntax.Unwrap(a.root).(proto.Message); ok && binding.DropsReturning {
		statement.ProtoReflect().Clear(statement.ProtoReflect().Descriptor().Fields().ByName("returning_list"))
	}
	for _, moved := range a.references {
		if binding.GetRelation != nil && moved.table != nil && (moved.table == a.unit.Table || moved.scope == any(a.insert)) {
			moved.node.Catalogname, moved.node.Schemaname = "", cmp.Or(binding.Schema, "pg_temp")
			moved.node.Relname, moved.node.Alias = binding.GetRelation(moved.table, moved.image), &pg.Alias{Aliasname: moved.alias}
		}
	}
	if err := replaceTime(a.root, binding.Now); err != nil {
		return "", err
	}
	return syntax.FormatStatement(a.root)
}

func (a *analysis) addSource() error {
	source, err := parseExpression("ROW(" + JoinColumns(a.anchor.alias, a.unit.Table.Key) + ")::pg_catalog.text")
	if err != nil {
		return err
	}
	if a.cte != nil {
		returned := pg.MakeResTargetNodeWithNameAndVal(SourceColumn, source, 0)
		if update := a.cte.Ctequery.GetUpdateStmt(); update != nil {
			update.ReturningList = append(update.ReturningList, returned)
		} else {
			a.cte.Ctequery.GetDeleteStmt().ReturningList = append(a.cte.Ctequery.GetDeleteStmt().ReturningList, returned)
		}
		source = pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(a.cteReference.alias), pg.MakeStrNode(SourceColumn)}, 0)
	}
	if a.insert != nil {
		if len(a.insert.Cols) == 0 {
			if err := a.listInsertColumns(); err != nil {
				return err
			}
		}
		a.insert.Cols, a.insert.ReturningList = append(a.insert.Cols, pg.MakeResTargetNodeWithName(SourceColumn, 0)), nil
	}
	a.query.TargetList = append(a.query.TargetList, pg.MakeResTargetNodeWithNameAndVal(SourceColumn, source, 0))
	return nil
}

// listInsertColumns makes the implicit column list of the INSERT explicit.
func (a *analysis) listInsertColumns() error {
	for index, target := range a.query.TargetList {
		value := target.GetResTarget().GetVal()
		if slices.Contains(syntax.GetNames(slices.Concat(value.GetColumnRef().GetFields(), value.GetAIndirection().GetIndirection())), "*") ||
			index >= len(a.unit.InsertTarget.Columns) {
			return NewObstacle("List the columns after the name of the table.", "it inserts * without a column list")
		}
		a.insert.Cols = append(a.insert.Cols, pg.MakeResTargetNodeWithName(a.unit.InsertTarget.Columns[index].Name, 0))
	}
	return nil
}

func formatTime(now time.Time) string {
	return syntax.QuoteLiteral(now.UTC().Format(time.RFC3339Nano)) + "::pg_catalog.timestamptz"
}

// replaceTime replaces now() and its equivalents by constants.
func replaceTime(root *pg.Node, now time.Time) (err error) {
	replaceNodes(root, func(node *pg.Node) *pg.Node {
		sql := formatTime(now)
		if keyword := node.GetSqlvalueFunction(); timeKeywords[keyword.GetOp()] != "" {
			if sql += "::pg_catalog." + timeKeywords[keyword.Op]; keyword.Typmod >= 0 {
				sql += fmt.Sprintf("(%d)", keyword.Typmod)
			}
		} else if _, name := syntax.SplitName(node.GetFuncCall().GetFuncname()); !slices.Contains(timeFunctions, name) || len(node.GetFuncCall().Args) > 0 {
			return nil
		}
		constant, parseError := parseExpression(sql)
		if parseError != nil {
			err = parseError
		}
		return constant
	})
	return err
}

// replaceNodes replaces each node for which replace returns another one.
func replaceNodes(root proto.Message, replace func(*pg.Node) *pg.Node) {
	visitMessages(root.ProtoReflect(), func(message protoreflect.Message) bool {
		if node, ok := message.Interface().(*pg.Node); ok {
			if replacement := replace(node); replacement != nil {
				node.Node = replacement.Node
				return false
			}
		}
		return true
	})
}

// visitMessages is like syntax.Walk, but also visits the *pg.Node wrappers.
func visitMessages(message protoreflect.Message, visit func(protoreflect.Message) bool) {
	if !visit(message) {
		return
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Message() != nil && field.IsList() {
			for index := range value.List().Len() {
				visitMessages(value.List().Get(index).Message(), visit)
			}
		} else if field.Message() != nil {
			visitMessages(value.Message(), visit)
		}
		return true
	})
}

func parseExpression(sql string) (*pg.Node, error) {
	statements, err := syntax.Parse("SELECT " + sql)
	if err != nil {
		return nil, fmt.Errorf("parse the generated expression %.200q: %w", sql, err)
	}
	return statements[0].Node.GetSelectStmt().TargetList[0].GetResTarget().Val, nil
}

// checkDeparsing fails unless statement's text parses to the same tree. It
// guards against a deparser that loses parentheses or a clause.
func checkDeparsing(statement *pg.Node) error {
	sql, err := syntax.FormatStatement(statement)
	reparsed, parseError := syntax.Parse(sql)
	if err != nil || parseError != nil || len(reparsed) != 1 || !hasSameTree(statement, reparsed[0].Node) {
		return NewObstacle("Simplify its expressions.", "it cannot be converted back to the same SQL")
	}
	return nil
}

func hasSameTree(a, b *pg.Node) bool { return proto.Equal(removeLocations(a), removeLocations(b)) }

func removeLocations(statement *pg.Node) proto.Message {
	cloned := proto.Clone(statement)
	visitMessages(cloned.ProtoReflect(), func(message protoreflect.Message) bool {
		if field := message.Descriptor().Fields().ByName("location"); field != nil {
			message.Clear(field)
		}
		return true
	})
	return cloned
}
