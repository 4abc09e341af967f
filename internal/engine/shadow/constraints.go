package shadow

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/model"
)

// A constraint between rows holds after the change for one of two reasons. Either its
// columns are protected, so it holds because it held before, or a guard checks it.

// newDeclination returns the refusal for staged rows whose fate only the unchanged SQL can decide.
func newDeclination(format string, arguments ...any) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Hint: unsupported.UseRanges,
		Message: "the change cannot be staged key by key, because " + fmt.Sprintf(format, arguments...),
	}
}

// addConstraints follows the last statement. It covers deferred foreign keys, unique indexes and exclusion constraints.
func (p *planner) addConstraints(ctx context.Context) error {
	for _, deferred := range p.deferredGuards {
		err := p.addGuard(ctx, deferred)
		if err != nil {
			return err
		}
	}
	for _, t := range p.tables {
		err := cmp.Or(p.protectReferences(t), t.checkGuardedReferences())
		for index := 0; err == nil && index < len(t.facts.Indexes); index++ {
			err = p.addIndexGuards(t, t.facts.Indexes[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addIndexGuards leaves the uniqueness of the result to the copy's index. Unless a constraint
// is deferrable, PostgreSQL also rejects a new entry that equals the old entry of a row that
// it has not updated yet. That depends on the order of the rows, so it is declined.
func (p *planner) addIndexGuards(t *table, index indexFacts) error {
	switch {
	case !t.isModified() || index.IsInherited || (!index.IsUnique && !index.IsExclusion):
		return nil
	case !t.isAssigned(index.Columns...):
		t.protectColumns(index.Columns)
		return nil
	case index.IsExclusion || len(index.Entries) == 0 || t.countEntryWrites(index) > 1:
		return unsupported.New(unsupported.UseRanges, "it sets one of the columns %s of %s, and cannot check their unique or exclusion constraint",
			strings.Join(addDistinct(nil, index.Columns...), ", "), t.QualifiedName)
	case index.IsDeferrable:
		return nil
	}
	var values []string
	var conditions []string
	for position, entry := range index.Entries {
		name := fmt.Sprintf("pgland_entry_%d", position)
		values = append(values, entry.Expression+" AS "+name)
		conditions = append(conditions, entry.formatComparison(entry.Expression, "=", "k."+name))
	}
	formatQuery := func(rows, others string) string {
		return t.expand(`SELECT ROW({k.key})::text FROM (SELECT {key}, %s FROM %s t WHERE %s) k
			WHERE EXISTS (SELECT FROM %s s WHERE %[3]s AND %[5]s AND NOT {s=k} OFFSET 0)`,
			strings.Join(values, ", "), rows, index.Predicate, others, strings.Join(conditions, " AND "))
	}
	violation := newDeclination("it gives a row of %s a unique value that another row has before the change", t.QualifiedName)
	p.addGuardStep(t.unit, func(w workspace) string { return formatQuery(w.expand(t, `{new}`), t.QualifiedName) }, violation)
	t.unit.copyGuards = append(t.unit.copyGuards, &stagedStep{Step: p.step, kind: kindGuard, violation: violation, format: func(w workspace) string {
		return formatQuery("("+t.selectLoadedRows()+")", w.expand(t, `(SELECT * FROM {copy} t WHERE %s)`, t.formatIsOwnRow(w)))
	}})
	return nil
}

// countEntryWrites returns the number of statements that can add or remove entries of index.
// If there is one, only the final version of each row needs to meet its constraint.
func (t *table) countEntryWrites(index indexFacts) int {
	return len(slices.DeleteFunc(slices.Clone(t.ownWrites), func(write ownWrite) bool { return !write.deletes && !t.includesColumn(write.columns, index.Columns) }))
}

// selectLoadedRows returns a query for the live rows of the loaded keys.
func (t *table) selectLoadedRows() string {
	return t.expand(`SELECT t.* FROM {keys} k, LATERAL (%s) t`, t.formatRowSearch("*", "t", "k"))
}

// formatUncopiedConstraints returns the condition that a written row violates a constraint that the
// workspace lacks, because it is not valid for existing rows or is on one partition. It is "" if there is none.
func (t *table) formatUncopiedConstraints() string {
	var violations []string
	for _, constraint := range t.facts.Constraints {
		if !constraint.IsValid || constraint.TableOID != t.OID {
			violations = append(violations, fmt.Sprintf(`CASE WHEN %s THEN (%s) IS FALSE END`, constraint.Scope, constraint.Condition))
		}
	}
	slices.Sort(violations)
	return strings.Join(violations, " OR ")
}
