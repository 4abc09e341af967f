package shadow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
)

// dependency is a foreign key between two staged tables, from whose parent rows are deleted.
//
// The parent is staged first, and records the keys that it deletes. A step of the child then
// applies the key's ON DELETE action to the rows that reference those. If a repair finds that
// a parent is no longer deleted, or newly so, the next round repairs its children. The mirror
// and the fences cannot do that, so such a parent stops them.
type dependency struct {
	foreignKey
	parent *table
	child  *table
}

func (t *table) findDependent(key foreignKey) *dependency {
	for _, dependent := range t.dependents {
		if dependent.ChildOID == key.ChildOID && dependent.Name == key.Name {
			return dependent
		}
	}
	return nil
}

// addDependencies stages the children of parent that the rehearsal deleted from or cleared.
func (p *plan) addDependencies(parent *table) error {
	deletions := parent.listSteps(func(step stagedStep) bool { return step.Deletes })
	for _, key := range parent.facts.ForeignKeys {
		root := p.program.Catalog.GetTable(key.ChildOID)
		if len(deletions) == 0 || key.ParentOID != parent.OID || root == parent.Table || p.checkForeignKey(key) != nil {
			continue
		}
		staged := p.findTable(root.OID)
		cascades := (key.OnDelete == actionCascade || key.OnDelete == actionSetNull) && slices.Contains(p.expected.writtenTables, root.QualifiedName)
		if !cascades && (staged == nil || !staged.writes.Deletes || !key.forbidsDeletion()) {
			continue
		}
		added := &dependency{key, parent, p.getTable(root)}
		parent.dependents = append(parent.dependents, added)
		step := stagedStep{Step: deletions[0].Step, Unit: &keyed.Unit{Table: root, Deletes: key.OnDelete == actionCascade}, dependency: added}
		if key.OnDelete == actionSetNull {
			step.Updates = true
			step.AssignedColumns = key.ClearedColumns
		}
		if key.forbidsDeletion() {
			step.violation = newDeclination("it deletes a row of %s that %s references", parent.QualifiedName, root.QualifiedName)
		}
		err := p.addUnit(step)
		if err != nil {
			return err
		}
		slices.SortStableFunc(added.child.steps, compareSteps)
	}
	return nil
}

// compareSteps puts statements first, in the order of the file. PostgreSQL's order among the
// foreign keys of one statement is not reproduced, so those that only check come first.
func compareSteps(a, b stagedStep) int {
	getRank := func(step stagedStep) []int {
		switch {
		case step.Kind != execution.StepStatement:
			return []int{1}
		case step.violation != nil:
			return []int{0, step.Index, 0}
		}
		return []int{0, step.Index, 1}
	}
	return slices.Compare(getRank(a), getRank(b))
}

// sortParentsFirst also requires that each parent's rows are deleted by one statement.
func (p *plan) sortParentsFirst() error {
	depths := map[*table]int{}
	for range p.tables {
		for _, parent := range p.tables {
			for _, dependent := range parent.dependents {
				depths[dependent.child] = max(depths[dependent.child], depths[parent]+1)
			}
		}
	}
	for _, t := range p.tables {
		deletions := t.listSteps(func(step stagedStep) bool { return step.Deletes })
		if depths[t] >= len(p.tables) || (len(t.dependents) > 0 && deletions[0].Index != deletions[len(deletions)-1].Index) {
			return obstacle.New(obstacle.UseProposals, "its deletions from %s cascade in a cycle, or from several statements", t.QualifiedName)
		}
	}
	slices.SortStableFunc(p.tables, func(a, b *table) int { return cmp.Compare(depths[a], depths[b]) })
	return nil
}

// getDeletedKeysName returns the table of t's deleted keys. Job 0 is a comparison on a branch.
func (t *table) getDeletedKeysName(jobID int64) string {
	if jobID == 0 {
		return temporarySchema + "." + getRelationName("deleted", t.OID)
	}
	return getObjectName("origins", jobID, t.OID)
}

// formatIsDeleted returns the condition that the key in keyColumns is recorded as deleted.
func (t *table) formatIsDeleted(keyColumns []string, jobID int64) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM %s deleted WHERE deleted.source = ROW(%s)::text COLLATE "C" OFFSET 0)`,
		t.getDeletedKeysName(jobID), strings.Join(keyColumns, ", "))
}

// formatStep returns the SQL that applies d to the rows of child's workspace that meet filter.
func (d *dependency) formatStep(child *table, filter string, jobID int64) string {
	condition := fmt.Sprintf(`%s AND EXISTS (SELECT FROM %s parent WHERE %s AND %s OFFSET 0)`,
		filter, d.parent.QualifiedName, d.Condition, d.parent.formatIsDeleted(d.parent.listKeyColumns("parent"), jobID))
	switch d.OnDelete {
	case actionCascade:
		return child.expand(`DELETE FROM {work} child WHERE %s`, condition)
	case actionSetNull:
		var assignments []string
		for _, column := range d.ClearedColumns {
			assignments = append(assignments, syntax.QuoteIdentifier(column)+" = NULL")
		}
		return child.expand(`UPDATE {work} child SET %s WHERE %s`, strings.Join(assignments, ", "), condition)
	}
	return child.expand(`SELECT ROW({key})::text FROM {work} child WHERE %s`, condition)
}

// deletionScript maintains the deleted keys of a parent.
type deletionScript struct {
	// listChildren has, for each dependent, a query with a row for each loaded parent
	// whose fate has changed. The row has the keys of its children.
	listChildren []string
	removeKeys   string
	storeKeys    string
}

func (t *table) buildDeletionScript(jobID int64) (s deletionScript) {
	if len(t.dependents) == 0 {
		return s
	}
	deletedKeys := t.expand(`SELECT ROW({key})::text COLLATE "C" FROM {replaced} WHERE pgland_is_deleted`)
	s.storeKeys = `INSERT INTO ` + t.getDeletedKeysName(jobID) + ` ` + deletedKeys
	s.removeKeys = buildDeletion(t.getDeletedKeysName(jobID), t.expand(`{keys}`), t.getOriginCondition())
	for _, dependent := range t.dependents {
		children := dependent.child.expand(`SELECT ROW({key})::text FROM {table} child WHERE %s`, dependent.Condition)
		s.listChildren = append(s.listChildren, t.expand(`SELECT ARRAY(%s) FROM (%s) parent WHERE %s <> (ROW({key})::text COLLATE "C" IN (%s))`,
			children, t.selectLoadedRows(), t.formatIsDeleted(t.listKeyColumns("parent"), jobID), deletedKeys))
	}
	return s
}

// queueDeletedKeys records the keys that the batch deleted from a parent.
func (b *stagingBatch) queueDeletedKeys(s *script) {
	if len(s.dependents) == 0 {
		return
	}
	if b.isRange {
		b.Queue(s.deletions.storeKeys)
		return
	}
	b.Queue(allowScansSQL, "off")
	for index, dependent := range s.dependents {
		b.Queue(s.deletions.listChildren[index]).Query(func(rows pgx.Rows) error {
			var keys []string
			_, err := pgx.ForEachRow(rows, []any{&keys}, func() error {
				if b.mode != modeStage {
					return newLockContention("a write changed whether a row of " + s.QualifiedName + " is deleted")
				}
				b.job.pendingKeys.addKeys(dependent.child.OID, keys)
				return nil
			})
			return err
		})
	}
	if b.mode == modeStage {
		b.Queue(s.deletions.removeKeys)
		b.Queue(s.deletions.storeKeys)
	}
	b.Queue(allowScansSQL, "on")
}
