package shadow

// PostgreSQL runs the cascades of a statement level by level, and within a level row by row, between the triggers.
// Staging runs them depth first, each for all rows. That gives the same result if:
//
//  1. Of two writes or foreign key checks of one table, either the order does not matter, or the first has a lower level.
//  2. A trigger action reads no table that the statement's consequences write, except by cascades that precede each of its calls.
//  3. The same holds for its target, which other actions may write only if all add to columns that nothing reads in between.
//
// The writes of a batch loop, and those of a statement with an action in a BEFORE trigger, count as consequences.

import (
	"context"
	"math"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// unorderedLevel is the level of a trigger action and its cascades, whose calls interleave with all others.
const unorderedLevel = math.MaxInt32

// statementOrder describes the current statement of the file, with its consequences.
type statementOrder struct {
	// firstPosition is that of the statement itself.
	firstPosition int
	// cascadeLevel is 0 for the statement, the number of cascades that lead to the current write, or at least unorderedLevel.
	cascadeLevel int64
	// isInterleaved is true if a consequence can run before the statement has written all its rows.
	isInterleaved bool
	// isInBeforeTrigger is true while the inserts of a BEFORE trigger are added.
	isInBeforeTrigger bool
	// hasIntendedOrder is analyzedSQL.hasIntendedOrder for any write of the statement.
	hasIntendedOrder bool
}

// listStatementWrites returns the writes of the own rows of root by the current statement and its consequences.
func (p *planner) listStatementWrites(root *catalog.Table) []ownWrite {
	t := p.findTable(root.OID)
	if t == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.ownWrites), func(write ownWrite) bool { return write.position < p.firstPosition })
}

// checkCascadeOrder enforces rule 1 for the action or the check of key, which follows the deletes of p.cascadeLevel.
// A check that precedes a write needs no rule, because it then finds more rows.
func (p *planner) checkCascadeOrder(ctx context.Context, key foreignKey, child *catalog.Table) error {
	for _, write := range p.listStatementWrites(child) {
		isOrdered := !p.isInterleaved && (write.cascadeLevel == 0 || (write.cascadeLevel <= p.cascadeLevel && p.cascadeLevel < unorderedLevel))
		if isOrdered {
			continue
		}
		commutes, err := p.commutesWithKey(ctx, p.findTable(child.OID), write, key)
		if err != nil {
			return err
		}
		if !commutes {
			return unsupported.New("Delete or update the referencing rows first, with a separate statement.",
				"what happens to %s can depend on the order of its cascades, triggers and batches", child.QualifiedName)
		}
	}
	return nil
}

// commutesWithKey is true if the result is the same whether write of child precedes or follows the action or the check of key.
func (p *planner) commutesWithKey(ctx context.Context, child *table, write ownWrite, key foreignKey) (bool, error) {
	// PostgreSQL's order of a delete and a SET NULL of one level follows that of the parents' rows, and shows only in triggers.
	isSameLevel := write.cascadeLevel == p.cascadeLevel+1 && p.cascadeLevel < unorderedLevel && !p.isInterleaved && p.isCascading(key)
	switch {
	case write.deletes && key.OnDelete == actionCascade:
		return len(write.columns) == 0, nil
	case child.includesColumn(write.columns, key.ChildColumns):
		return false, nil
	case !p.isCascading(key):
		return !write.deletes, nil
	case !isSameLevel && (write.deletes || key.OnDelete == actionCascade):
		return false, nil
	}
	isRead, err := p.hasReadingTrigger(ctx, child, routine.Writes{
		Updates: true, Deletes: write.deletes || key.OnDelete == actionCascade, AssignedColumns: slices.Concat(write.columns, key.ClearedColumns),
	})
	return !isRead, err
}

// checkActionOrder follows the last consequence of a statement, and enforces rules 2 and 3.
func (p *planner) checkActionOrder(ctx context.Context) error {
	if p.hasIntendedOrder && slices.ContainsFunc(p.generations, func(generated generation) bool {
		return generated.position > p.firstPosition && !generated.isModificationTime
	}) {
		return errSortedGeneration
	}
	actions := slices.DeleteFunc(slices.Clone(p.triggerActions), func(action triggerAction) bool {
		return action.position < p.firstPosition || !p.isActionExpected(action)
	})
	for _, action := range actions {
		isObserved, err := p.hasObservedColumns(ctx, action)
		if err != nil {
			return err
		}
		isDependent := slices.ContainsFunc(action.ReadTables, func(read *catalog.Table) bool { return p.isWrittenBeside(action, read, true) })
		// addSharedRowGuard covers the actions of one position.
		sharesTarget := slices.ContainsFunc(actions, func(other triggerAction) bool {
			return other.Target == action.Target && other.position != action.position
		})
		isDependent = isDependent || p.isWrittenBeside(action, action.Target, false) || (sharesTarget && (isObserved || !action.IsAdditive))
		if isDependent {
			return unsupported.New(unsupported.UseRanges, "what its triggers do to %s can depend on the order in which they fire", action.Target.QualifiedName)
		}
	}
	return nil
}

// isWrittenBeside is true unless each write of root in the current statement precedes every call of action.
// It ignores the writes of actions unless includesActions is true.
func (p *planner) isWrittenBeside(action triggerAction, root *catalog.Table, includesActions bool) bool {
	t := p.findTable(root.OID)
	hasLateRows := t != nil && slices.ContainsFunc(t.fragments, func(added *fragment) bool {
		return added.lastPosition >= p.firstPosition && (added.hasTriggerRows || p.isInterleaved)
	})
	return hasLateRows || slices.ContainsFunc(p.listStatementWrites(root), func(write ownWrite) bool {
		if p.statementIndexes[write.position-1] == analyzer.InTrigger {
			return includesActions
		}
		// The triggers of a cascade's rows fire after all cascades of that level.
		precedesCalls := write.position <= action.position && write.cascadeLevel <= action.cascadeLevel && action.cascadeLevel < unorderedLevel
		return p.isInterleaved || (write.cascadeLevel > 0 && !precedesCalls)
	})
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
