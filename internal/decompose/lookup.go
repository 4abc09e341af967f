package decompose

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// Lookup is a read of a table other than the anchor.
type Lookup struct {
	Table *catalog.Table
	// Columns includes every column that is read.
	Columns []string
	// A row of Table affects only the anchor rows that satisfy every link. Without
	// links it can affect any of them.
	Links []Link
}

// Link is the condition that a lookup's Column equals the anchor's AnchorColumn.
type Link struct{ Column, AnchorColumn string }

// listLinks returns the equalities that tie the rows of other to the anchor's row.
func (a *analysis) listLinks(other *reference) []Link {
	if a.anchor == nil {
		return nil
	}
	var links []Link
	add := func(otherExpression, anchorExpression *pg.Node, anchorScope any) {
		link := Link{other.findColumn(otherExpression, other.scope), a.anchor.findColumn(anchorExpression, anchorScope)}
		if link.Column != "" && link.AnchorColumn != "" {
			links = append(links, link)
		}
	}
	for _, filter := range other.filters {
		if comparison := filter.GetAExpr(); comparison.GetKind() == pg.A_Expr_Kind_AEXPR_OP && isEquality(comparison.Name) {
			// An ON clause can lie where the anchor's columns are not visible.
			var anchorScope any
			if slices.Contains(a.anchor.filters, filter) {
				anchorScope = a.anchor.scope
			}
			add(comparison.Lexpr, comparison.Rexpr, anchorScope)
			add(comparison.Rexpr, comparison.Lexpr, anchorScope)
		}
	}
	for _, column := range other.table.ListColumnNames() {
		if slices.Contains(other.usingPartners[column], a.anchor) && a.anchor.table.FindColumn(column) >= 0 {
			links = append(links, Link{column, column})
		}
	}
	// In a conjunct of the anchor's own filter, NULL from IN is the same as false.
	for _, filter := range a.anchor.filters {
		test := filter.GetSubLink()
		query := test.GetSubselect().GetSelectStmt()
		if test.GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK && (len(test.OperName) == 0 || isEquality(test.OperName)) &&
			other.scope == any(query) && !other.isNullable && len(query.TargetList) == 1 && a.checkRowWise(query, true) == nil {
			add(query.TargetList[0].GetResTarget().GetVal(), test.Testexpr, a.anchor.scope)
		}
	}
	return slices.DeleteFunc(links, func(link Link) bool {
		anchor := a.anchor.table
		return !hasAnchorEquality(other.table.Columns[other.table.FindColumn(link.Column)], anchor.Columns[anchor.FindColumn(link.AnchorColumn)])
	})
}

// equalityFamilies lists the types between which a value's text keeps its meaning.
var equalityFamilies = [][]uint32{
	{pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID},
	{pgtype.TextOID, pgtype.VarcharOID},
}

// hasAnchorEquality reports whether the text of a value of column, compared with
// anchorColumn, finds every row that the two columns' equality joins it to.
func hasAnchorEquality(column, anchorColumn catalog.Column) bool {
	isSameFamily := column.TypeOID == anchorColumn.TypeOID || slices.ContainsFunc(equalityFamilies, func(family []uint32) bool {
		return slices.Contains(family, column.TypeOID) && slices.Contains(family, anchorColumn.TypeOID)
	})
	return isSameFamily && (column.IsDeterministic || !anchorColumn.IsDeterministic)
}

func isEquality(operator []*pg.Node) bool {
	return slices.Equal(syntax.GetNames(operator), []string{"="})
}

// listReadColumns returns the columns of read's table that the statement may read.
func (t *tree) listReadColumns(read *reference) []string {
	names := map[string]bool{}
	syntax.Walk(t.root, func(node any) bool {
		switch node := node.(type) {
		case *pg.String:
			names[node.Sval] = true
		case *pg.A_Star:
			names["*"] = true
		case *pg.ColumnRef:
			// Both t and t.f, where f is a function, read the whole row.
			if qualifier, name := syntax.SplitName(node.Fields); name == read.alias || (qualifier == read.alias && read.table.FindColumn(name) < 0) {
				names["*"] = true
			}
		}
		return true
	})
	var columns []string
	for _, column := range read.table.Columns {
		if names["*"] || (names[column.Name] && column.IsGenerated) {
			return read.table.ListColumnNames()
		} else if names[column.Name] {
			columns = append(columns, column.Name)
		}
	}
	return columns
}
