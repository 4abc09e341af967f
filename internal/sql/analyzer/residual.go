package analyzer

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// maxResiduals limits the reads with a residual. Each costs the seal a query.
const maxResiduals = 32

// rowCondition is one conjunct of a [Residual].
type rowCondition struct {
	sql     string
	columns []string
}

func newResidual(table *tableDefinition, conditions []rowCondition) *footprint.Residual {
	residual := &footprint.Residual{}
	var conjuncts, arrays, aliases, casts []string
	for _, condition := range conditions {
		conjuncts, residual.Columns = append(conjuncts, "("+condition.sql+")"), sliceset.Add(residual.Columns, condition.columns...)
	}
	for index, name := range residual.Columns {
		current := table.Attributes[name]
		cast := fmt.Sprintf("value_%d::%s", index, current.TypeName)
		if current.Collation != "" {
			cast += " COLLATE " + current.Collation
		}
		arrays, aliases = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", index+1)), append(aliases, fmt.Sprint("value_", index))
		casts = append(casts, cast+" AS "+syntax.QuoteIdentifier(name))
	}
	residual.Condition = strings.Join(conjuncts, " AND ")
	residual.Query = fmt.Sprintf(`SELECT EXISTS (SELECT FROM (SELECT %s FROM ROWS FROM (%s) changed (%s)) typed WHERE %s)`,
		strings.Join(casts, ", "), strings.Join(arrays, ", "), strings.Join(aliases, ", "), residual.Condition)
	return residual
}

// recordInexactCondition records a conjunct that the target's terms only approximate.
func (t translator) recordInexactCondition(condition *pg.Node) {
	t.target.hasInexactCondition = true
	residual := t.buildRowCondition(condition)
	if residual != nil {
		t.target.residuals = append(t.target.residuals, *residual)
		return
	}
	t.target.hasOtherCondition = true
	t.target.callsFunctions = t.target.callsFunctions || syntax.Contains(condition, t.isUserCall)
}

// buildRowCondition returns nil unless condition depends on the target's row alone.
func (t translator) buildRowCondition(condition *pg.Node) *rowCondition {
	if !t.isRowCondition(condition) {
		return nil
	}
	var residual rowCondition
	condition = proto.CloneOf(condition)
	syntax.Walk(condition, func(node any) bool {
		if reference, isReference := node.(*pg.ColumnRef); isReference {
			name := t.resolveAttribute(reference).Name
			reference.Fields, residual.columns = []*pg.Node{pg.MakeStrNode(name)}, sliceset.Add(residual.columns, name)
		}
		return true
	})
	residual.sql = formatExpression(condition)
	if residual.sql == "" || len(residual.columns) == 0 {
		return nil
	}
	return &residual
}

// isRowCondition reports whether condition has the same result, throughout the
// transaction, for the same values of the target's row.
func (t translator) isRowCondition(condition *pg.Node) bool {
	return !t.isSummary && !t.forbidsResiduals && !syntax.Contains(condition, func(node any) bool {
		switch node := node.(type) {
		case *pg.ColumnRef:
			current := t.resolveAttribute(node)
			return current == nil || current.IsGenerated
		case *pg.FuncCall:
			return t.canCall(node, func(function *functionDefinition) bool { return !t.summarizeFunction(function).isRepeatable })
		case *pg.A_Indirection: // (value).name can call the function name.
			return slices.ContainsFunc(syntax.GetNames(node.Indirection), func(name string) bool {
				return name != "" && slices.ContainsFunc(t.schema.listFunctions(name), func(function *functionDefinition) bool { return !function.IsBuiltin })
			})
		case *pg.SelectStmt, *pg.ParamRef, *pg.CurrentOfExpr:
			return true
		}
		return false
	})
}
