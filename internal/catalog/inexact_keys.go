package catalog

// This file describes the unique indexes in which two rows can collide although their texts differ.

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// foldingFunctionOIDs are those of lower, upper, ltrim, rtrim, btrim and casefold with one text argument.
var foldingFunctionOIDs = []string{"870", "871", "881", "882", "885", "6412"}

// canonicalTypeOIDs are the types whose equal values have one text, apart from trailing spaces.
var canonicalTypeOIDs = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID,
}

// InexactIndex is a unique index with an expression, a custom equality or NULLS NOT DISTINCT, one that only a partition has, or that of an exclusion constraint.
type InexactIndex struct {
	Elements     []IndexElement `json:"elements"`
	IsDeferrable bool           `json:"is_deferrable,omitempty"`
	// Expressions is the text of pg_index.indexprs. pg_get_indexdef would lock the table.
	Expressions string `json:"expressions"`
}

// IndexElement is one key column of an index.
type IndexElement struct {
	// ColumnNumber is 0 for an expression.
	ColumnNumber int `json:"column_number"`
	// HasKnownEquality is true for a deterministic collation with a built-in operator class or that of citext.
	HasKnownEquality bool `json:"has_known_equality"`
	IsCitext         bool `json:"is_citext"`
	// HasOtherOperator is true if an exclusion constraint does not compare the element by "=". Only a row with the same value then replaces another.
	HasOtherOperator bool `json:"has_other_operator,omitempty"`
}

// listFoldedColumns returns the columns of table in which colliding rows differ at most in case and in surrounding spaces.
func (i InexactIndex) listFoldedColumns(table *Table) (names []string) {
	expressionColumns := listFoldedArguments(i.Expressions)
	for _, element := range i.Elements {
		arguments := indexArguments{columnNumbers: []int{element.ColumnNumber}, isFolding: true}
		if element.ColumnNumber == 0 && len(expressionColumns) > 0 {
			arguments, expressionColumns = expressionColumns[0], expressionColumns[1:]
		}
		for _, column := range table.Columns {
			isText := element.IsCitext || element.ColumnNumber == 0
			isFolded := arguments.isFolding && element.HasKnownEquality && (isText || slices.Contains(canonicalTypeOIDs, column.TypeOID))
			if slices.Contains(arguments.columnNumbers, column.Number) && (isFolded || element.HasOtherOperator) {
				names = append(names, column.Name)
			}
		}
	}
	return names
}

// indexArguments has the columns of one IndexElement.
type indexArguments struct {
	columnNumbers []int
	// isFolding is true if the element applies nothing but foldingFunctionOIDs to its column.
	isFolding bool
}

// listFoldedArguments describes each expression in a node tree's text.
func listFoldedArguments(tree string) (expressions []indexArguments) {
	words := strings.Fields(strings.NewReplacer("(", " ", ")", " ", "}", " } ").Replace(tree))
	var numbers []int
	depth, isFolding := 0, true
	for index, word := range words {
		switch {
		case strings.HasPrefix(word, "{"):
			depth++
			isFolding = isFolding && slices.Contains([]string{"{FUNCEXPR", "{RELABELTYPE", "{VAR"}, word)
		case word == ":funcid":
			isFolding = isFolding && slices.Contains(foldingFunctionOIDs, words[index+1])
		case word == ":varattno":
			number, _ := strconv.Atoi(words[index+1])
			numbers = append(numbers, number)
		case word == "}":
			if depth--; depth > 0 {
				continue
			}
			expressions = append(expressions, indexArguments{numbers, isFolding})
			numbers, isFolding = nil, true
		}
	}
	return expressions
}

// addInexactKeys sets InexactUniqueKeys and DeferrableInexactKeys of each root.
func (c *Catalog) addInexactKeys() {
	for _, table := range c.Tables {
		root := c.GetTable(table.RootOID)
		for _, index := range table.InexactIndexes {
			columns := index.listFoldedColumns(table)
			if root != nil && !slices.ContainsFunc(root.InexactUniqueKeys, func(key []string) bool { return slices.Equal(key, columns) }) {
				root.InexactUniqueKeys = append(root.InexactUniqueKeys, columns)
			}
			if root != nil && index.IsDeferrable && !slices.ContainsFunc(root.DeferrableInexactKeys, func(key []string) bool { return slices.Equal(key, columns) }) {
				root.DeferrableInexactKeys = append(root.DeferrableInexactKeys, columns)
			}
		}
	}
}
