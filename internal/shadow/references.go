package shadow

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/model"
)

// The values of pg_constraint.confdeltype that staging distinguishes.
const (
	actionNone     = "a"
	actionRestrict = "r"
	actionCascade  = "c"
	actionSetNull  = "n"
)

// foreignKey describes an enforced foreign key from a child table to a parent table.
type foreignKey struct {
	Name          string   `json:"name"`
	ChildOID      uint32   `json:"child_oid"`
	ChildColumns  []string `json:"child_columns"`
	ParentOID     uint32   `json:"parent_oid"`
	ParentColumns []string `json:"parent_columns"`
	// ClearedColumns are those of ON DELETE SET NULL.
	ClearedColumns []string `json:"cleared_columns"`
	OnDelete       string   `json:"on_delete"`
	IsMatchFull    bool     `json:"is_match_full"`
	// Condition is true if the row "child" references the row "parent". It has the
	// constraint's own operators, and is empty if the columns' collations differ.
	Condition string `json:"condition"`
	// ParentCondition is true if the rows "parent" and "logged" are equal in ParentColumns.
	ParentCondition string `json:"parent_condition"`
}

func (k foreignKey) forbidsDeletion() bool {
	return k.OnDelete == actionNone || k.OnDelete == actionRestrict
}

// checkForeignKey returns an *obstacle.Error unless queries on root tables can check key.
func (p *plan) checkForeignKey(key foreignKey) error {
	for _, oid := range []uint32{key.ChildOID, key.ParentOID} {
		root := p.program.Catalog.GetRoot(oid)
		if key.Condition == "" || root == nil || root.OID != oid {
			return obstacle.New(obstacle.UseRanges, "foreign key %s concerns a single partition, or columns with different collations", key.Name)
		}
	}
	return nil
}

// addForeignKeyRules takes a key of which t is the parent, the child or both.
func (p *plan) addForeignKeyRules(t *table, key foreignKey) error {
	if p.program.Catalog.GetRoot(key.ParentOID) == t.Table && t.isModified() {
		err := p.addParentRule(t, key)
		if err != nil {
			return err
		}
	}
	if p.program.Catalog.GetRoot(key.ChildOID) != t.Table {
		return nil
	}
	if t.source == nil && !t.isAssigned(key.ChildColumns...) {
		t.protectColumns(key.ChildColumns)
		return nil
	}
	return p.addChildRule(t, key)
}

// newReferenceViolation returns the error that PostgreSQL would raise for a write of t. If other,
// the other table of the foreign key, is also written, a rule on its live rows cannot be sure.
func (p *plan) newReferenceViolation(t *table, other *catalog.Table, child *catalog.Table, description string) *model.Refusal {
	staged := p.findTable(other.OID)
	if staged != nil && staged.isSwapped() {
		return newDeclination("it %s", description)
	}
	_, line := p.program.Describe(execution.Step{Kind: execution.StepStatement, Index: t.firstWriteIndex})
	return &model.Refusal{
		Reason: model.ReasonSQLError, SQLState: pgerrcode.ForeignKeyViolation, Line: line, Table: child.QualifiedName,
		Message: "the change " + description, Hint: "Correct the SQL or the rows, and submit it again.",
	}
}

// addParentRule requires that no live row references a row that is deleted from t.
func (p *plan) addParentRule(t *table, key foreignKey) error {
	if t.isAssigned(key.ParentColumns...) {
		return obstacle.New(obstacle.UseRanges, "it changes a column of %s that foreign key %s references", t.QualifiedName, key.Name)
	}
	t.protectColumns(key.ParentColumns)
	if !t.writes.Deletes || t.findDependent(key) != nil {
		return nil
	}
	err := p.checkForeignKey(key)
	if err != nil {
		return err
	}
	child := p.program.Catalog.GetTable(key.ChildOID)
	description := fmt.Sprintf("deletes a row of %s that %s references", t.QualifiedName, child.QualifiedName)
	violation := newDeclination("it %s", description)
	if key.forbidsDeletion() {
		violation = p.newReferenceViolation(t, child, child, description)
	}
	t.rules = append(t.rules, rule{violation: violation, formatQuery: func(int64) string {
		deleted := t.expand(`SELECT t.* FROM {replaced} k, LATERAL (SELECT * FROM {table} t WHERE {t=k} OFFSET 0) t WHERE pgland_is_deleted`)
		if slices.Equal(key.ParentColumns, t.Key) {
			deleted = t.expand(`SELECT {key} FROM {replaced} WHERE pgland_is_deleted`)
		}
		return t.expand(`SELECT ROW({key})::text FROM (%s) parent WHERE EXISTS (SELECT FROM %s child WHERE %s)`, deleted, child.QualifiedName, key.Condition)
	}})
	t.lookups = append(t.lookups, lookup{child, key.ChildColumns, key.ChildColumns, func(changes string, _ int64) string {
		return t.expand(`SELECT t.* FROM (%s) child, LATERAL (SELECT {key} FROM {table} parent WHERE %s OFFSET 0) t`, changes, key.Condition)
	}})
	return nil
}

// addChildRule requires a live parent for each row of t that is inserted, or whose reference changes.
func (p *plan) addChildRule(t *table, key foreignKey) error {
	err := p.checkForeignKey(key)
	if err != nil {
		return err
	}
	parent := p.program.Catalog.GetTable(key.ParentOID)
	staged := p.findTable(parent.OID)
	isOnlyCleared := slices.ContainsFunc(t.steps, func(step stagedStep) bool { return step.Updates && step.dependency != nil })
	if (t.isModified() && !t.hasOneWrite()) || (staged != nil && staged.writes.Deletes && !isOnlyCleared) {
		return obstacle.New(obstacle.UseProposals, "it writes references from %s to %s, and also writes the former again or deletes from the latter",
			t.QualifiedName, parent.QualifiedName)
	}
	written := t.expand(`{new}`)
	if t.source == nil {
		written = t.expand(`(SELECT * FROM {new} t WHERE NOT EXISTS (SELECT FROM {table} s WHERE {s=t} AND record_image_eq(ROW(%s), ROW(%s)) OFFSET 0))`,
			keyed.JoinColumns("s", key.ChildColumns), keyed.JoinColumns("t", key.ChildColumns))
	}
	needsParent := `num_nulls(` + keyed.JoinColumns("child", key.ChildColumns) + `) = 0`
	if key.IsMatchFull {
		needsParent = `num_nonnulls(` + keyed.JoinColumns("child", key.ChildColumns) + `) > 0`
	}
	isOrphan := fmt.Sprintf(`NOT EXISTS (SELECT FROM %s parent WHERE %s OFFSET 0)`, parent.QualifiedName, key.Condition)
	description := fmt.Sprintf("writes a row of %s whose row in %s does not exist", t.QualifiedName, parent.QualifiedName)
	owner := t.getOwner()
	owner.rules = append(owner.rules, rule{violation: p.newReferenceViolation(t, parent, t.Table, description), formatQuery: func(int64) string {
		return t.expand(`SELECT ROW({key})::text FROM %s child WHERE %s AND %s`, written, needsParent, isOrphan)
	}})
	owner.lookups = append(owner.lookups, lookup{parent, key.ParentColumns, key.ParentColumns, func(changes string, jobID int64) string {
		return t.formatOrphanedKeys(key, parent, changes, jobID)
	}})
	return nil
}

// formatOrphanedKeys returns a query for the keys of t's owner whose staged rows in t reference
// a row among changes that parent no longer has.
func (t *table) formatOrphanedKeys(key foreignKey, parent *catalog.Table, changes string, jobID int64) string {
	orphans := t.expand(`SELECT t.* FROM (SELECT * FROM (%s) logged WHERE NOT EXISTS (SELECT FROM %s parent WHERE %s OFFSET 0) OFFSET 0) parent,
		LATERAL (SELECT {key} FROM %s child WHERE %s OFFSET 0) t`,
		changes, parent.QualifiedName, key.ParentCondition, getObjectName("copy", jobID, t.OID), key.Condition)
	if t.source == nil || t.source.isConstant() {
		return orphans
	}
	return t.expand(`SELECT (s.source::%s).* FROM (%s) k, LATERAL (SELECT source FROM %s WHERE added_key = ROW({k.key})::text COLLATE "C" OFFSET 0) s`,
		t.source.expand(`{keys}`), orphans, getObjectName("origins", jobID, t.OID))
}
