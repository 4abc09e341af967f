package shadow

import (
	"context"
	_ "embed" // The catalog query is an embedded file.
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

//go:embed referencing_table.sql
var referencingTableQuery string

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
	IsDeferrable   bool     `json:"is_deferrable"`
	IsDeferred     bool     `json:"is_deferred"`
	// Condition is true if the row "child" references the row "parent". It has the
	// constraint's own operators, and is empty if the columns' collations differ.
	Condition string `json:"condition"`
	// ParentCondition is true if the rows "parent" and "logged" are equal in ParentColumns.
	ParentCondition string `json:"parent_condition"`
}

// checkForeignKey returns an *unsupported.Error unless queries on root tables can check key.
func (p *plan) checkForeignKey(key foreignKey) error {
	for _, oid := range []uint32{key.ChildOID, key.ParentOID} {
		root := p.program.Catalog.GetRoot(oid)
		if key.Condition == "" || root == nil || root.OID != oid {
			return unsupported.New(unsupported.UseRanges, "foreign key %s concerns a single partition, or columns with different collations", key.Name)
		}
	}
	return nil
}

// newReferenceViolation returns the error that PostgreSQL would raise. If other, the table
// of the foreign key that description does not write, is also written, a guard cannot be sure.
func (p *planner) newReferenceViolation(other, child *catalog.Table, description string) *model.Refusal {
	staged := p.findTable(other.OID)
	if p.expected.getWrites(other).Table != "" || (staged != nil && staged.isWritten()) {
		return newDeclination("it %s", description)
	}
	_, line := p.program.Describe(p.step)
	return &model.Refusal{
		Reason: model.ReasonSQLError, SQLState: pgerrcode.ForeignKeyViolation, Line: line, Table: child.QualifiedName,
		Message: "the change " + description, Hint: "Correct the SQL or the rows, and submit it again.",
	}
}

// protectReferences requires that only statements change the columns of t's foreign keys, and none those that others reference.
func (p *plan) protectReferences(t *table) error {
	for _, key := range t.facts.ForeignKeys {
		if p.program.Catalog.GetRoot(key.ParentOID) == t.Table {
			if t.isAssigned(key.ParentColumns...) {
				return unsupported.New(unsupported.UseRanges, "it changes a column of %s that foreign key %s references", t.QualifiedName, key.Name)
			}
			t.protectColumns(key.ParentColumns)
		}
	}
	return nil
}

// addDeletionRules applies the foreign keys to each table from which rows were deleted at position.
func (p *planner) addDeletionRules(ctx context.Context, position int) error {
	for _, parent := range slices.Clone(p.tables) {
		keys := slices.DeleteFunc(slices.Clone(parent.facts.ForeignKeys), func(key foreignKey) bool { return p.program.Catalog.GetRoot(key.ParentOID) != parent.Table })
		if len(keys) == 0 || !slices.ContainsFunc(parent.ownWrites, func(write ownWrite) bool { return write.position == position && write.deletes }) {
			continue
		}
		deleted, err := p.addDeletedRows(ctx, parent, keys, position)
		if err != nil {
			return err
		}
		// The keys that only check come first, as rule 3 of consequence_order.go requires.
		keys = slices.Concat(slices.DeleteFunc(slices.Clone(keys), p.isCascading), slices.DeleteFunc(keys, func(key foreignKey) bool { return !p.isCascading(key) }))
		for _, key := range keys {
			err = p.addDeletionRule(ctx, parent, key, deleted)
			if err != nil {
				return fmt.Errorf("it deletes rows that foreign key %s can reference, and %w", key.Name, err)
			}
		}
	}
	return nil
}

// isCascading is true if the action of key is staged. Any other action must find no row.
func (p *planner) isCascading(key foreignKey) bool {
	child := p.program.Catalog.GetTable(key.ChildOID)
	return child != nil && key.ChildOID != key.ParentOID &&
		((key.OnDelete == actionCascade && p.expected.getWrites(child).Deleted > 0) || (key.OnDelete == actionSetNull && p.expected.getWrites(child).Updated > 0))
}

func (p *planner) isDeferred(key foreignKey) bool {
	return key.IsDeferred || (key.IsDeferrable && p.defersConstraints)
}

// addDeletedRows returns a local table with the columns that keys reference, of the rows that were deleted at position.
func (p *planner) addDeletedRows(ctx context.Context, parent *table, keys []foreignKey, position int) (*table, error) {
	columns := slices.Clone(parent.Key)
	for _, key := range keys {
		columns = addDistinct(columns, key.ParentColumns...)
	}
	deleted, err := p.createIntermediate(ctx, p.takeName(), parent.expand(`AS SELECT %s FROM {table} WITH NO DATA`, joinColumns("", columns)))
	if err != nil {
		return nil, err
	}
	liveColumns := map[string]string{}
	for _, name := range columns {
		liveColumns[name] = name
	}
	parent.oldColumns = addDistinct(parent.oldColumns, columns...)
	rows := p.addToFragment(deleted, parent.unit, liveColumns)
	p.addStep(parent.unit, stagedStep{isOmittedFromMirror: true, format: func(w workspace) string {
		return w.expand(parent, `INSERT INTO %s SELECT %s, {t.origin} FROM {replaced} t WHERE pgland_statement = %d AND pgland_is_deleted`,
			rows.getName(w), joinColumns("", columns), position)
	}})
	deleted.deletedFrom = parent
	return deleted, nil
}

func (p *planner) addDeletionRule(ctx context.Context, parent *table, key foreignKey, deleted *table) error {
	err := p.checkForeignKey(key)
	if err != nil {
		return err
	}
	child := p.program.Catalog.GetTable(key.ChildOID)
	var hasOtherOwner, hasStatementCode bool
	err = p.connection.QueryRow(ctx, referencingTableQuery, child.OID, key.OnDelete).Scan(&hasOtherOwner, &hasStatementCode)
	if err != nil {
		return err
	}
	if p.isCascading(key) {
		defer func(cause writeCause) { p.cause = cause }(p.cause)
		p.cause = causeForeignKey
		defer func(outer triggerContext) { p.triggerContext = outer }(p.triggerContext)
		p.triggerContext.isDefiner = p.triggerContext.isDefiner || hasOtherOwner
		sql := fmt.Sprintf(`DELETE FROM %s child USING %s parent WHERE %s`, child.QualifiedName, deleted.QualifiedName, key.Condition)
		if key.OnDelete == actionSetNull {
			var assignments []string
			for _, column := range key.ClearedColumns {
				assignments = append(assignments, syntax.QuoteIdentifier(column)+" = NULL")
			}
			sql = fmt.Sprintf(`UPDATE %s child SET %s FROM %s parent WHERE %s`, child.QualifiedName, strings.Join(assignments, ", "), deleted.QualifiedName, key.Condition)
		}
		return p.addDataStatement(ctx, sql)
	}
	if hasStatementCode {
		return unsupported.New(unsupported.UseRanges, "%s has a statement trigger or a rule, which runs even if the action finds no row", child.QualifiedName)
	}
	description := fmt.Sprintf("deletes a row of %s that %s references", parent.QualifiedName, child.QualifiedName)
	added := guard{fmt.Sprintf(`SELECT FROM %s parent JOIN %s child ON %s`, deleted.QualifiedName, child.QualifiedName, key.Condition), newDeclination("it %s", description)}
	// An insert into the parent can restore the key.
	if (key.OnDelete == actionNone || key.OnDelete == actionRestrict) && p.expected.getWrites(parent.Table).Inserted == 0 {
		added.violation = p.newReferenceViolation(child, child, description)
	}
	if key.OnDelete == actionNone && p.isDeferred(key) {
		p.deferredGuards = append(p.deferredGuards, added)
		return nil
	}
	err = p.checkDeletionOrder(key, child)
	if err != nil {
		return err
	}
	return p.addGuard(ctx, added)
}

// assignsReference reports whether the statement at position can give t's own rows a reference under key.
func (t *table) assignsReference(key foreignKey, position int) bool {
	return slices.ContainsFunc(t.ownWrites, func(write ownWrite) bool {
		return write.position == position && t.includesColumn(write.columns, key.ChildColumns) && (key.IsMatchFull || !t.includesColumn(write.nullColumns, key.ChildColumns))
	})
}

// canUpdateAgain reports whether the statement at position can update a row of t that the change has already updated.
func (p *plan) canUpdateAgain(t *table, position int) bool {
	updates := slices.DeleteFunc(slices.Clone(t.ownWrites), func(write ownWrite) bool { return len(write.columns) == 0 })
	return slices.ContainsFunc(updates, func(write ownWrite) bool { return write.position == position }) &&
		(updates[0].position < position || p.statementIndexes[position-1] == analyzer.InTrigger)
}

// addReferenceGuards requires a parent for each row that was inserted at position, whose reference changed, or that was updated again.
func (p *planner) addReferenceGuards(ctx context.Context, position int) error {
	for _, t := range slices.Clone(p.tables) {
		for _, key := range t.facts.ForeignKeys {
			var written []piece
			if t.assignsReference(key, position) || p.canUpdateAgain(t, position) {
				written = append(written, piece{table: t, relation: relationNew})
			}
			for _, added := range t.fragments {
				if added.lastPosition == position {
					written = append(written, piece{table: t, fragment: added})
				}
			}
			for index := 0; index < len(written) && p.program.Catalog.GetRoot(key.ChildOID) == t.Table; index++ {
				err := p.addReferenceGuard(ctx, written[index], key, position)
				if err != nil {
					return fmt.Errorf("it writes the columns of foreign key %s, and %w", key.Name, err)
				}
			}
		}
	}
	return nil
}

// referencesOrigin reports whether each row of children references the live row of its origin.
func (p *planner) referencesOrigin(children piece, key foreignKey, parent *table) bool {
	return children.getOwner() == parent.unit && (piece{table: parent, relation: relationWork}).isLive(p.getPosition(), key.ParentColumns) &&
		slices.EqualFunc(key.ChildColumns, key.ParentColumns, func(name, parentName string) bool { return children.findLiveColumn(name) == parentName })
}

func (p *planner) addReferenceGuard(ctx context.Context, children piece, key foreignKey, position int) error {
	err := p.checkForeignKey(key)
	if err != nil {
		return err
	}
	t := children.table
	owner := children.getOwner()
	parent, err := p.resolveTable(key.ParentOID, key.Name)
	if err != nil || p.referencesOrigin(children, key, parent) {
		return err
	}
	pieces, _ := p.listTablePieces(parent, relationWork) // Nothing is written at this position.
	isSibling := func(candidate piece) bool { return candidate.fragment != nil && candidate.fragment.owner == owner }
	siblingIndex := slices.IndexFunc(pieces, isSibling)
	parents, err := p.readExternally(ctx, owner, parent, slices.DeleteFunc(slices.Clone(pieces), isSibling), key.ParentColumns, key.ParentColumns)
	if err != nil {
		return err
	}
	conditions := `num_nulls(` + joinColumns("child", key.ChildColumns) + `) = 0`
	if key.IsMatchFull {
		conditions = `num_nonnulls(` + joinColumns("child", key.ChildColumns) + `) > 0`
	}
	isAssigned := children.fragment != nil || t.assignsReference(key, position)
	// The foreign key itself keeps a live parent of an unassigned reference, so no lookup needs that reference in the copy.
	if children.fragment == nil && (isAssigned || len(parents.derived) > 0) {
		t.guardedReferences = append(t.guardedReferences, guardedReference{key, p.getPosition()})
	}
	description := fmt.Sprintf("writes a row of %s whose row in %s does not exist", t.QualifiedName, parent.QualifiedName)
	violation := newDeclination("it %s", description)
	if isAssigned {
		violation = p.newReferenceViolation(parent.Table, t.Table, description)
	}
	p.addGuardStep(owner, func(w workspace) string {
		orphans := fmt.Sprintf(`SELECT * FROM %s child WHERE %s AND NOT EXISTS (SELECT FROM %s parent WHERE %s OFFSET 0)`,
			children.formatRows(w), conditions, parents.format(w), key.Condition)
		if siblingIndex >= 0 {
			orphans += fmt.Sprintf(` AND NOT EXISTS (SELECT FROM %s parent WHERE parent.%s = child.%[2]s AND %s)`, pieces[siblingIndex].formatRows(w), originColumn, key.Condition)
		}
		// PostgreSQL omits the check only if a transaction's first update of a row keeps the reference,
		// which can be wrong under a key that is NOT VALID, or after a write with disabled triggers.
		isChecked := "true"
		if children.fragment == nil {
			isChecked = w.expand(t, `NOT EXISTS (SELECT FROM {table} s WHERE {s=t} AND record_image_eq(ROW(%s), ROW(%s)) OFFSET 0)
				OR t.%s IN (SELECT {t.origin} FROM {replaced} t GROUP BY 1 HAVING count(*) > 1)`,
				joinColumns("s", key.ChildColumns), joinColumns("t", key.ChildColumns), originColumn)
		}
		return fmt.Sprintf(`SELECT %s FROM (%s OFFSET 0) t WHERE %s`, originColumn, orphans, isChecked)
	}, violation)
	if siblingIndex >= 0 {
		pieces[siblingIndex].fragment.isSearchedByOrigin = true
	}
	// Only a parent that is gone matters, so a busy parent table costs no search in the staged rows.
	owner.addLookups(parents, lookup{loggedColumns: key.ParentColumns, formatKeys: func(w workspace, changes string) string {
		return fmt.Sprintf(`SELECT t.* FROM (SELECT * FROM %s logged WHERE NOT EXISTS (SELECT FROM %s parent WHERE %s OFFSET 0) OFFSET 0) parent,
			LATERAL (SELECT child.%s FROM %s child WHERE %s OFFSET 0) t`,
			changes, parents.format(w), key.ParentCondition, originColumn, children.formatStagedRows(w), key.Condition)
	}})
	return nil
}

// guardedReference is a foreign key whose columns were set in a table's own rows before position.
type guardedReference struct {
	foreignKey
	position int
}

// checkGuardedReferences requires that the copy has each reference whose parent must exist.
func (t *table) checkGuardedReferences() error {
	for _, reference := range t.guardedReferences {
		if slices.ContainsFunc(t.ownWrites, func(write ownWrite) bool {
			return write.position > reference.position && (write.deletes || t.includesColumn(write.columns, reference.ChildColumns))
		}) {
			return unsupported.New("Set those columns last, with one statement.",
				"it sets the columns of foreign key %s, and then sets them again or deletes from %s", reference.Name, t.QualifiedName)
		}
	}
	return nil
}
