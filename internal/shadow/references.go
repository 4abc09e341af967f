package shadow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/model"
)

// addReferenceChecks does for staged deletions what foreign keys would. Each one
// that references t becomes a check, whose lookup follows the referencing table.
func (p *plan) addReferenceChecks(t *table) error {
	index := slices.IndexFunc(t.steps, func(step stagedStep) bool { return step.Deletes })
	if index < 0 {
		return nil
	}
	tables, deletion, isAdded := p.program.Catalog, t.steps[index].Step, map[string]bool{}
	rootsFirst := slices.Clone(tables.Tables)
	slices.SortStableFunc(rootsFirst, func(a, b *catalog.Table) int { return cmp.Compare(a.OID^a.RootOID, b.OID^b.RootOID) })
	for _, referencing := range rootsFirst {
		for _, foreignKey := range referencing.ForeignKeys {
			root := tables.GetRoot(referencing.OID)
			sql := buildReferenceCheck(t, root, foreignKey)
			if tables.GetRoot(foreignKey.ReferencedOID) != t.Table || isAdded[sql+foreignKey.OnDelete] {
				continue
			}
			isAdded[sql+foreignKey.OnDelete] = true
			unit, err := p.schema.Analyze(sql, func(*catalog.Table) bool { return false })
			// A partition repeats its root's foreign keys, which come first.
			if err != nil || root == t.Table || referencing != root || foreignKey.ReferencedOID != t.OID || p.findTable(root.OID) != nil {
				return decompose.NewObstacle("Delete from the referencing table with an earlier proposal, or use smaller key ranges.",
					"it deletes from %s, and the foreign key of %s cannot be checked by key", t.QualifiedName, referencing.QualifiedName)
			}
			_, line := p.program.Describe(deletion)
			violation := &model.Refusal{
				Reason: model.ReasonSQLError, SQLState: pgerrcode.ForeignKeyViolation, Line: line, Table: root.QualifiedName,
				Message: fmt.Sprintf("the change deletes a row of %s that %s references", t.QualifiedName, root.QualifiedName),
				Hint:    "Delete or update the referencing rows with an earlier proposal.",
			}
			if foreignKey.OnDelete != "a" && foreignKey.OnDelete != "r" {
				violation.Reason, violation.SQLState, violation.Message = model.ReasonUnsupported, "", violation.Message+", and a cascade cannot be staged"
			}
			t.steps = append(t.steps, stagedStep{Step: deletion, Unit: unit, violation: violation})
		}
	}
	return nil
}

// buildReferenceCheck returns the keys of the deleted rows of t that referencing references.
func buildReferenceCheck(t *table, referencing *catalog.Table, foreignKey catalog.ForeignKey) string {
	equate := func(alias string, columns, ownColumns []string) string {
		conditions := make([]string, len(columns))
		for index := range columns {
			conditions[index] = decompose.JoinColumns(alias, columns[index:index+1]) + " = " + decompose.JoinColumns("t", ownColumns[index:index+1])
		}
		return strings.Join(conditions, " AND ")
	}
	return t.expand(`SELECT ROW({t.key})::text FROM pgland_old.{table} t WHERE NOT EXISTS (SELECT FROM pgland_new.{table} n WHERE %s)
		AND EXISTS (SELECT FROM %s r WHERE %s)`, equate("n", t.Key, t.Key), referencing.QualifiedName, equate("r", foreignKey.Columns, foreignKey.ReferencedColumns))
}

func findViolation(step boundStep, rows pgx.Rows) error {
	if !rows.Next() {
		return nil
	}
	violation := *step.violation
	violation.Keys = []string{string(rows.RawValues()[0])}
	return &violation
}
