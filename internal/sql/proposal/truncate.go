package proposal

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Truncation is a TRUNCATE of existing tables, which File.Statements has as a DELETE.
// That is equivalent only under the conditions that a rehearsal verifies.
type Truncation struct {
	Tables []TruncatedTable
	Line   int
}

// TruncatedTable has an empty Schema if its name has none.
type TruncatedTable struct {
	Schema           string `json:"schema"`
	Name             string `json:"name"`
	IncludesChildren bool   `json:"includes_children"`
}

// truncatesExistingTables reports whether statement, which may be nil, names no table that the file has created.
func (d *definitions) truncatesExistingTables(statement *pg.TruncateStmt) bool {
	return statement != nil && !slices.ContainsFunc(statement.Relations, func(node *pg.Node) bool { return d.isCreatedRelation(node.GetRangeVar()) })
}

// translateTruncate returns one statement, so that foreign keys among the tables are checked after all deletes.
func (p *fileParser) translateTruncate(statement *pg.TruncateStmt, line int) ([]string, error) {
	if statement.RestartSeqs {
		return nil, newError(line, "RESTART IDENTITY would give customers identifiers that were already used; delete that clause")
	}
	if p.file.Batch != nil {
		return nil, newError(line, "TRUNCATE cannot be combined with pgland:batch; use DELETE")
	}
	truncation := Truncation{Line: line}
	var deletes []string
	for _, node := range statement.Relations {
		relation := node.GetRangeVar()
		message := p.validator.checkNode(relation, validationContext{})
		if message != "" {
			return nil, newError(line, "%s", message)
		}
		truncation.Tables = append(truncation.Tables, TruncatedTable{Schema: relation.Schemaname, Name: relation.Relname, IncludesChildren: relation.Inh})
		deletes = append(deletes, "DELETE FROM "+selectMessage(!relation.Inh, "ONLY ")+joinIdentifiers([]string{relation.Catalogname, relation.Schemaname, relation.Relname}, "."))
	}
	sql := deletes[0]
	var queries []string
	for index, other := range deletes[1:] {
		queries = append(queries, fmt.Sprintf("pgland_truncated_%d AS (%s)", index, other))
	}
	if len(queries) > 0 {
		sql = "WITH " + strings.Join(queries, ", ") + " " + sql
	}
	p.file.Truncations = append(p.file.Truncations, truncation)
	p.addNote(line, "TRUNCATE runs as DELETE, which does not block the table's readers.")
	return []string{sql}, nil
}
