package proposal

// Django writes SET CONSTRAINTS name IMMEDIATE beside the statement that adds or drops a foreign key. The
// data change can run while that key does not exist, so it omits such a statement if that cannot affect it.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// constraintMode is a SET CONSTRAINTS with one name, which no data statement of its section precedes or follows so far.
type constraintMode struct {
	name     string
	location textRange
}

func (m *migrationParser) trackConstraintMode(statement *pg.ConstraintsSetStmt, location textRange) {
	if len(statement.Constraints) == 1 && !m.isInChange {
		m.unusedModes = append(m.unusedModes, constraintMode{statement.Constraints[0].GetRangeVar().Relname, location})
	}
}

// omitConstraintModes removes those of unusedModes for which isObsolete is true from the data changes.
func (m *migrationParser) omitConstraintModes(isObsolete func(name string) bool) {
	for _, mode := range m.unusedModes {
		if isObsolete(mode.name) {
			m.removedRanges = append(m.removedRanges, mode.location)
		}
	}
}

func dropsConstraint(statement *pg.Node, name string) bool {
	return slices.ContainsFunc(statement.GetAlterTableStmt().GetCmds(), func(node *pg.Node) bool {
		return node.GetAlterTableCmd().Subtype == pg.AlterTableType_AT_DropConstraint && node.GetAlterTableCmd().Name == name
	})
}
