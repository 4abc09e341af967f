package shadow

// The consequences of a statement are its foreign key actions and checks, and the writes of its triggers. PostgreSQL runs
// them row by row, and staging runs each for all rows. These rules leave only statements for which no order can matter:
//
//  1. If a consequence writes a table, all writes of that table by the statement and its consequences are inserts,
//     or all are deletes by the statement and by cascades, or they are one SET NULL, or the actions of the triggers
//     that one write fires. trigger_order.go has the rules for a row that several calls of such actions reach.
//  2. No trigger reads a table that a consequence writes. checkFunctionTables enforces that for its queries.
//  3. No foreign key is checked against rows that a consequence inserts, or after one has removed references.
//
// The statement's own writes precede all consequences. Those of a batch loop do not, and neither do
// those of a statement with a write in a BEFORE trigger.

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// writeCause says what executes an UPDATE or a DELETE.
type writeCause int

const (
	causeStatement writeCause = iota
	causeForeignKey
	causeTrigger
)

// statementOrder describes the current statement of the file, with its consequences.
type statementOrder struct {
	// firstPosition is that of the statement itself.
	firstPosition int
	// cause is that of the current write.
	cause          writeCause
	triggerInserts []triggerInsert
	// isInterleaved is true if an update or a delete of a consequence can run before the statement has written all its rows.
	isInterleaved bool
	// isInBeforeTrigger is true while the inserts of a BEFORE trigger are added.
	isInBeforeTrigger bool
	// hasSortedInput is analyzedSQL.hasSortedInput for any write of the statement.
	hasSortedInput bool
}

// triggerInsert is an INSERT in a trigger. isBefore has the meaning that it has in triggerAction.
type triggerInsert struct {
	target   *table
	isBefore bool
}

// tableWrites is what the current statement and its consequences have done to one table so far.
type tableWrites struct {
	ownWrites []ownWrite
	// hasInserts is also true for those of triggers.
	hasInserts        bool
	hasTriggerInserts bool
	hasEarlyInserts   bool
}

func (p *planner) describeWrites(rootOID uint32) (writes tableWrites) {
	t := p.findTable(rootOID)
	if t == nil {
		return writes
	}
	writes.ownWrites = slices.DeleteFunc(slices.Clone(t.ownWrites), func(write ownWrite) bool { return write.position < p.firstPosition })
	writes.hasInserts = slices.ContainsFunc(t.fragments, func(added *fragment) bool { return added.lastPosition >= p.firstPosition })
	writes.hasEarlyInserts = slices.Contains(p.triggerInserts, triggerInsert{target: t, isBefore: true})
	writes.hasTriggerInserts = writes.hasEarlyInserts || slices.Contains(p.triggerInserts, triggerInsert{target: t})
	return writes
}

func (w tableWrites) isEmpty() bool { return len(w.ownWrites) == 0 && !w.hasInserts }

func (w tableWrites) hasCause(cause writeCause) bool {
	return slices.ContainsFunc(w.ownWrites, func(write ownWrite) bool { return write.cause == cause })
}

func (w tableWrites) hasConsequence() bool {
	return w.hasTriggerInserts || w.hasCause(causeForeignKey) || w.hasCause(causeTrigger)
}

// isOfOneKind is rule 1, apart from the position of trigger actions.
func (w tableWrites) isOfOneKind(isInterleaved bool) bool {
	switch {
	case w.hasInserts:
		return len(w.ownWrites) == 0
	case w.hasCause(causeTrigger):
		return !w.hasCause(causeStatement) && !w.hasCause(causeForeignKey)
	case w.hasCause(causeStatement) && isInterleaved:
		return false
	}
	return len(w.ownWrites) == 1 || !slices.ContainsFunc(w.ownWrites, func(write ownWrite) bool { return len(write.columns) > 0 })
}

func newOrderRestriction(remedy, tableName string) error {
	return unsupported.New(remedy+" "+unsupported.UseRanges, "what happens to %s can depend on the order of its cascades, triggers and batches", tableName)
}

const (
	writeReferencesFirst = "Delete or update the referencing rows first, with a separate statement."
	writeOneTable        = "Use statements whose triggers do not use the tables that other triggers or cascades write."
)

// checkConsequences follows the writes of each position.
func (p *planner) checkConsequences() error {
	for _, t := range p.tables {
		writes := p.describeWrites(t.OID)
		switch {
		case !writes.hasConsequence() || writes.isOfOneKind(p.isInterleaved):
		case writes.hasCause(causeForeignKey):
			return newOrderRestriction(writeReferencesFirst, t.QualifiedName)
		default:
			return newOrderRestriction(writeOneTable, t.QualifiedName)
		}
		err := p.checkInsertOrder(t, writes)
		if err != nil {
			return err
		}
	}
	actions := slices.DeleteFunc(slices.Clone(p.triggerActions), func(action triggerAction) bool {
		return action.position < p.firstPosition || !p.isActionExpected(action)
	})
	for _, action := range actions {
		readsWrittenTable := slices.ContainsFunc(action.ReadTables, func(read *catalog.Table) bool {
			writes := p.describeWrites(read.RootOID)
			return writes.hasConsequence() || (p.isInterleaved && !writes.isEmpty())
		})
		sharesTarget := slices.ContainsFunc(actions, func(other triggerAction) bool {
			return other != action && other.Target == action.Target && (other.position != action.position || !action.IsUpdateByKey)
		})
		if readsWrittenTable || sharesTarget {
			return newOrderRestriction(writeOneTable, action.Target.QualifiedName)
		}
	}
	return nil
}

// checkInsertOrder enforces rule 3 for the foreign keys of child, which has the given writes.
func (p *planner) checkInsertOrder(child *table, writes tableWrites) error {
	for _, key := range child.facts.ForeignKeys {
		parent := p.program.Catalog.GetRoot(key.ParentOID)
		isChecked := writes.hasInserts || slices.ContainsFunc(writes.ownWrites, func(write ownWrite) bool { return child.includesColumn(write.columns, key.ChildColumns) })
		if !isChecked || parent == nil || p.program.Catalog.GetRoot(key.ChildOID) != child.Table || p.isDeferred(key) {
			continue
		}
		parentWrites := p.describeWrites(parent.OID)
		if parentWrites.hasTriggerInserts || (parentWrites.hasInserts && (p.isInterleaved || writes.hasEarlyInserts)) {
			return unsupported.New("Make that constraint DEFERRABLE INITIALLY DEFERRED. "+unsupported.UseRanges,
				"foreign key %s can depend on the order in which its triggers and batches insert into %s", key.Name, parent.QualifiedName)
		}
	}
	return nil
}

// checkDeletionOrder enforces rule 3 for key, whose guard requires that no row of child references a deleted row.
// A write that staging runs later needs no rule, because the guard then finds more rows than PostgreSQL does.
func (p *planner) checkDeletionOrder(key foreignKey, child *catalog.Table) error {
	for _, write := range p.describeWrites(child.OID).ownWrites {
		precedesCheck := write.cause == causeStatement && !p.isInterleaved
		isEquivalent := key.OnDelete == actionCascade && write.cause != causeTrigger && len(write.columns) == 0
		removesReferences := write.deletes || p.findTable(child.OID).includesColumn(write.columns, key.ChildColumns)
		if removesReferences && !precedesCheck && !isEquivalent {
			return newOrderRestriction(writeReferencesFirst, child.QualifiedName)
		}
	}
	return nil
}

// checkUpsertTargets rejects a bound statement with ON CONFLICT and another write of that table.
// A conflict depends on the present entries of an index, and not on the statement's snapshot.
func checkUpsertTargets(node *pg.Node) error {
	writes := []*pg.Node{node}
	for _, entry := range (*getClauses(node).with).GetCtes() {
		writes = append(writes, entry.GetCommonTableExpr().Ctequery)
	}
	for _, upsert := range writes {
		target := upsert.GetInsertStmt().GetRelation()
		if upsert.GetInsertStmt().GetOnConflictClause() != nil && slices.ContainsFunc(writes, func(other *pg.Node) bool {
			relation := getClauses(other).relation
			return other != upsert && relation.GetRelname() == target.Relname && relation.Schemaname == target.Schemaname
		}) {
			return unsupported.New("Write separate statements.", "it has ON CONFLICT, and another of its parts writes %s too", syntax.QuoteIdentifier(target.Relname))
		}
	}
	return nil
}
