package proposal

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// QualifyImages returns the file with pgland_new.SCHEMA.TABLE in place of
// pgland_new.TABLE, and likewise for pgland_old, if isAmbiguous(TABLE) and the
// change's statements write a table of that name in only one schema, which they name.
func (f *File) QualifyImages(isAmbiguous func(table string) bool) *File {
	var writtenSchemas map[string][]string
	getSchema := func(table string) string {
		if !isAmbiguous(table) {
			return ""
		} else if writtenSchemas == nil {
			writtenSchemas = f.listWrittenSchemas()
		}
		if len(writtenSchemas[table]) != 1 {
			return ""
		}
		return writtenSchemas[table][0]
	}
	qualified := *f
	qualified.Checks, qualified.Effects = slices.Clone(f.Checks), slices.Clone(f.Effects)
	for index, check := range f.Checks {
		qualified.Checks[index].SQL = qualifyImages(check.SQL, getSchema)
	}
	for index, effect := range f.Effects {
		qualified.Effects[index].SQL = qualifyImages(effect.SQL, getSchema)
	}
	return &qualified
}

// listWrittenSchemas returns the distinct schemas of the statements' targets by table
// name, also inside DO blocks. It has "" for a target without a schema.
func (f *File) listWrittenSchemas() map[string][]string {
	schemas := map[string][]string{}
	var visit func(node any) bool
	visit = func(node any) bool {
		switch node := node.(type) {
		case *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt:
			write, _ := node.(interface{ GetRelation() *pg.RangeVar })
			if target := write.GetRelation(); !slices.Contains(schemas[target.Relname], target.Schemaname) {
				schemas[target.Relname] = append(schemas[target.Relname], target.Schemaname)
			}
		case *pg.DoStmt:
			body, _ := syntax.GetDoBlock(node)
			if procedure, err := syntax.ParseDoBlock(body); err == nil {
				for _, fragment := range procedure.Fragments {
					syntax.Walk(fragment.Node, visit)
				}
			}
		}
		return true
	}
	for _, statement := range f.Statements {
		parsed, _ := syntax.Parse(statement.SQL) // Parse has accepted it.
		for _, current := range parsed {
			syntax.Walk(current.Node, visit)
		}
	}
	return schemas
}

// qualifyImages leaves a name as it is if getSchema returns "".
func qualifyImages(sql string, getSchema func(table string) string) string {
	statements, _ := syntax.Parse(sql) // Parse has accepted it.
	r := &rewriter{}
	r.tokens, _ = syntax.Scan(sql)
	qualify := func(location int32, table string) {
		if schema := getSchema(table); schema != "" {
			dot := r.findToken(location) + 1
			r.edits = append(r.edits, edit{first: dot, last: dot, text: "." + syntax.QuoteIdentifier(schema) + "."})
		}
	}
	for _, statement := range statements {
		syntax.Walk(statement.Node, func(node any) bool {
			if relation, ok := node.(*pg.RangeVar); ok && isImageSchema(relation.Schemaname) {
				qualify(relation.Location, relation.Relname)
			} else if column, ok := node.(*pg.ColumnRef); ok && len(column.Fields) == 3 && isImageSchema(syntax.GetNames(column.Fields)[0]) {
				qualify(column.Location, syntax.GetNames(column.Fields)[1])
			}
			return true
		})
	}
	return r.applyEdits(sql)
}
