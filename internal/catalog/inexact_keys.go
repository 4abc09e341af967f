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

// InexactIndex is a unique index with an expression, a custom equality or NULLS NOT DISTINCT, or one that only a partition has.
type InexactIndex struct {
	Elements []IndexElement `json:"elements"`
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
}

// listFoldedColumns returns the columns of table in which colliding rows differ at most in case and in surrounding spaces.
func (i InexactIndex) listFoldedColumns(table *Table) (names []string) {
	expressionColumns := listFoldedArguments(i.Expressions)
	for _, element := range i.Elements {
		number := element.ColumnNumber
		if number == 0 && len(expressionColumns) > 0 {
			number, expressionColumns = expressionColumns[0], expressionColumns[1:]
		}
		for _, column := range table.Columns {
			isText := element.IsCitext || element.ColumnNumber == 0
			if column.Number == number && element.HasKnownEquality && (isText || slices.Contains(canonicalTypeOIDs, column.TypeOID)) {
				names = append(names, column.Name)
			}
		}
	}
	return names
}

// listFoldedArguments returns, for each expression in a node tree's text, the number of the
// column to which it applies nothing but foldingFunctionOIDs, or 0.
func listFoldedArguments(tree string) (numbers []int) {
	words := strings.Fields(strings.NewReplacer("(", " ", ")", " ", "}", " } ").Replace(tree))
	depth, number, isFolding := 0, 0, true
	for index, word := range words {
		switch {
		case strings.HasPrefix(word, "{"):
			depth++
			isFolding = isFolding && slices.Contains([]string{"{FUNCEXPR", "{RELABELTYPE", "{VAR"}, word)
		case word == ":funcid":
			isFolding = isFolding && slices.Contains(foldingFunctionOIDs, words[index+1])
		case word == ":varattno":
			number, _ = strconv.Atoi(words[index+1])
		case word == "}":
			if depth--; depth > 0 {
				continue
			}
			if !isFolding {
				number = 0
			}
			numbers, number, isFolding = append(numbers, number), 0, true
		}
	}
	return numbers
}

// addInexactKeys sets InexactUniqueKeys of each root.
func (c *Catalog) addInexactKeys() {
	for _, table := range c.Tables {
		root := c.GetTable(table.RootOID)
		for _, index := range table.InexactIndexes {
			columns := index.listFoldedColumns(table)
			if root != nil && !slices.ContainsFunc(root.InexactUniqueKeys, func(key []string) bool { return slices.Equal(key, columns) }) {
				root.InexactUniqueKeys = append(root.InexactUniqueKeys, columns)
			}
		}
	}
}
