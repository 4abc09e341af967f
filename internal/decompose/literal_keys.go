package decompose

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
)

// CanAffect reports false if the unit's own condition compares a column of the
// anchor's key with constants that exclude key.
func (u *Unit) CanAffect(key []string) bool {
	for index, column := range u.Table.Key {
		if values, isListed := u.keyLiterals[column]; isListed && !slices.Contains(values, key[index]) {
			return false
		}
	}
	return true
}

func (a *analysis) findKeyLiterals() error {
	if a.anchor == nil {
		return nil
	} else if _, isMerge := a.anchor.scope.(*pg.MergeStmt); isMerge {
		return nil // It can also write the rows that fail its condition.
	}
	a.unit.keyLiterals = map[string][]string{}
	for _, filter := range a.anchor.filters {
		comparison := filter.GetAExpr()
		name, constants := a.anchor.findColumn(comparison.GetLexpr(), a.anchor.scope), []*pg.Node{comparison.GetRexpr()}
		if comparison.GetKind() == pg.A_Expr_Kind_AEXPR_IN {
			constants = comparison.Rexpr.GetList().GetItems()
		} else if comparison.GetKind() != pg.A_Expr_Kind_AEXPR_OP {
			continue
		}
		if table := a.anchor.table; isEquality(comparison.Name) && slices.Contains(table.Key, name) {
			if values, ok := formatConstants(constants, table.Columns[table.FindColumn(name)]); ok {
				a.unit.keyLiterals[name] = values
			}
		}
	}
	return nil
}

// formatConstants returns the text of each value of column that equals one of constants.
func formatConstants(constants []*pg.Node, column catalog.Column) (values []string, ok bool) {
	for _, node := range constants {
		constant := node.GetAConst()
		text := constant.GetSval().GetSval() + constant.GetFval().GetFval()
		if constant.GetIval() != nil {
			text = strconv.Itoa(int(constant.GetIval().Ival))
		}
		switch column.TypeOID {
		case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
			number, err := strconv.ParseInt(text, 10, 64)
			text, ok = strconv.FormatInt(number, 10), err == nil
		case pgtype.TextOID, pgtype.VarcharOID:
			ok = constant.GetSval() != nil && column.IsDeterministic
		case pgtype.UUIDOID:
			var parsed pgtype.UUID
			ok = parsed.Scan(text) == nil && parsed.String() == strings.ToLower(text)
			text = parsed.String()
		}
		if values = append(values, text); !ok {
			return nil, false
		}
	}
	return values, ok
}
