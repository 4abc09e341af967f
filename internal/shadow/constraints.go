package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/model"
)

// A constraint between rows holds after the change for one of two reasons. Either its
// columns are protected, so it holds because it held before, or a rule checks it.

// rule is a check of pgland's own, which follows the statements of a batch.
type rule struct {
	// formatQuery returns a query for the keys, as text, that violate the rule.
	formatQuery func(jobID int64) string
	violation   *model.Refusal
	// isForRepairs is true if the query reads the copy, and the loaded keys.
	isForRepairs bool
}

// newDeclination returns the refusal for staged rows whose fate only the unchanged SQL can decide.
func newDeclination(format string, arguments ...any) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Hint: obstacle.UseRanges,
		Message: "the change cannot be staged key by key, because " + fmt.Sprintf(format, arguments...),
	}
}

func findViolation(step boundStep, rows pgx.Rows) error {
	if !rows.Next() {
		return nil
	}
	violation := *step.violation
	violation.Keys = []string{string(rows.RawValues()[0])}
	return &violation
}

// addConstraints covers the unique indexes, exclusion constraints and foreign keys of each swapped table.
func (p *plan) addConstraints(context.Context) error {
	for _, t := range p.listSwappedTables() {
		for _, index := range t.facts.Indexes {
			err := t.addIndexRules(index)
			if err != nil {
				return err
			}
		}
		for _, key := range t.facts.ForeignKeys {
			err := p.addForeignKeyRules(t, key)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// hasOneWrite is true if only the final version of each row needs to meet the constraints.
func (t *table) hasOneWrite() bool {
	return len(t.listSteps(func(step stagedStep) bool { return step.Updates || step.Deletes })) == 1
}

// addIndexRules leaves the uniqueness of the result to the copy's index. Unless a constraint
// is deferrable, PostgreSQL also rejects a new entry that equals the old entry of a row that
// it has not updated yet. That depends on the order of the rows, so it is declined.
func (t *table) addIndexRules(index indexFacts) error {
	switch {
	case !t.isModified() || index.IsInherited || (!index.IsUnique && !index.IsExclusion):
		return nil
	case !t.isAssigned(index.Columns...):
		t.protectColumns(index.Columns)
		return nil
	case index.IsExclusion || len(index.Entries) == 0 || !t.hasOneWrite():
		return obstacle.New(obstacle.UseRanges, "it sets one of the columns %s of %s, and cannot check their unique or exclusion constraint",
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
	t.rules = append(t.rules,
		rule{violation: violation, formatQuery: func(int64) string { return formatQuery(t.expand(`{new}`), t.QualifiedName) }},
		rule{violation: violation, isForRepairs: true, formatQuery: func(jobID int64) string {
			return formatQuery("("+t.selectLoadedRows()+")", getObjectName("copy", jobID, t.OID))
		}})
	return nil
}

// selectLoadedRows returns a query for the live rows of the loaded keys.
func (t *table) selectLoadedRows() string {
	return t.expand(`SELECT t.* FROM {keys} k, LATERAL (SELECT * FROM {table} t WHERE {t=k} OFFSET 0) t`)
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
