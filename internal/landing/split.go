package landing

import (
	"cmp"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/proposal"
)

const (
	// busyRowRate is the number of writes per second from which a row is worth
	// deferring into the fence. Lower rates cannot be told from the estimate's error.
	busyRowRate = 2
	// deferredRowOverhead is the time to lock and report one row, beyond its update.
	deferredRowOverhead = 40 * time.Microsecond
)

// statementSplit defers the busy rows of slow statements into the fence.
//
// It covers a run of statements that each decompose by key. Executing all of
// them for the other keys and then all of them for the busy keys equals
// executing them in order.
type statementSplit struct {
	program *execution.Program
	// The run begins at the index first. count statements were inserted after it.
	first, count  int
	rowLocks      []execution.RowLock
	writtenTables []uint32
	duration      time.Duration
	partitioned   []*partitionPlan
	repaired      []*repairPlan
}

// planSplit returns the split of the statements before firstFenced, or nil if
// none applies or no row is busy.
func (r *rewriter) planSplit(p planner, firstFenced int, budget time.Duration) *statementSplit {
	if r == nil || r.keepsOrder {
		return nil
	}
	units, writtenTables := r.listTrailingUnits(firstFenced)
	first := firstFenced - len(units)
	rowLocks, duration := r.chooseBusyRows(units, execution.SumDurations(p.durations[first:firstFenced]), budget)
	if len(rowLocks) == 0 {
		return nil
	}

	var divisions []division
	for index, unit := range units {
		var keys [][]string
		for _, lock := range rowLocks {
			// A file can have thousands of statements on one row each.
			if lock.TableOID == unit.Table.OID && unit.CanAffect(lock.Values) {
				keys = append(keys, lock.Values)
			}
		}
		if len(keys) == 0 {
			continue
		}
		earlySQL, earlyError := unit.Restrict(decompose.KeySet{Keys: keys, IsComplement: true})
		fencedSQL, fencedError := unit.Restrict(decompose.KeySet{Keys: keys})
		if cmp.Or(earlyError, fencedError) != nil {
			return nil
		}
		divisions = append(divisions, division{first + index, earlySQL, fencedSQL})
	}
	program, err := divideStatements(r.program, firstFenced, divisions)
	if err != nil {
		return nil
	}
	return &statementSplit{program: program, first: first, count: len(divisions), rowLocks: rowLocks, writtenTables: writtenTables, duration: duration}
}

// division is the two parts of the statement at index.
type division struct {
	index               int
	earlySQL, fencedSQL string
}

// divideStatements leaves each early part in its statement's position, and inserts
// the fenced parts, in order, at firstFenced.
func divideStatements(program *execution.Program, firstFenced int, divisions []division) (*execution.Program, error) {
	file, fencedIndexes := *program.File, map[int]int{}
	earlyParts := slices.Clone(file.Statements[:firstFenced])
	var fencedParts []proposal.Statement
	for _, divided := range divisions {
		earlyParts[divided.index].SQL, fencedIndexes[divided.index] = divided.earlySQL, firstFenced+len(fencedParts)
		fencedParts = append(fencedParts, proposal.Statement{SQL: divided.fencedSQL, Line: earlyParts[divided.index].Line})
	}
	file.Statements = slices.Concat(earlyParts, fencedParts, file.Statements[firstFenced:])
	var blindWrites []execution.BlindWrite
	for _, write := range program.BlindWrites {
		if write.StatementIndex >= firstFenced {
			write.StatementIndex += len(divisions)
		} else if fencedIndex, isDivided := fencedIndexes[write.StatementIndex]; isDivided {
			blindWrites, write.StatementIndex = append(blindWrites, write), fencedIndex
		}
		blindWrites = append(blindWrites, write)
	}
	return execution.NewProgram(&file, program.Catalog, blindWrites)
}

// apply returns unsplit, which has only statements so far, with the split.
func (s *statementSplit) apply(unsplit plan) plan {
	steps, earlyCount := s.program.ListSteps(), len(unsplit.early)
	return plan{
		program: s.program, early: slices.Clone(steps[:earlyCount]), fenced: slices.Clone(steps[earlyCount : earlyCount+s.count+len(unsplit.fenced)]),
		rowLocks: slices.Concat(unsplit.rowLocks, s.rowLocks), deferredRows: s.rowLocks, partitioned: s.partitioned, repaired: s.repaired, isRewritten: true,
	}
}

// listTrailingUnits returns the longest run of independent units that ends
// before the statement at index end, and the root tables that they write.
func (r *rewriter) listTrailingUnits(end int) (units []*decompose.Unit, writtenTables []uint32) {
	var anchors, insertTargets []uint32
	for index := end - 1; index >= 0; index-- {
		unit, err := r.schema.Analyze(r.program.File.Statements[index].SQL, r.isWritten)
		if err != nil || unit.Deletes || r.startsReferentialAction(unit.Table, decompose.Writes{Updates: true}) {
			break
		}
		targets, ok := r.listInsertTargets(unit.Table, decompose.Writes{Updates: unit.Updates, AssignedColumns: unit.AssignedColumns}, unit.InsertTarget)
		if !ok {
			break
		}
		// A row that one statement inserts has no place in another's order of keys.
		newAnchors, newTargets := append(slices.Clone(anchors), unit.Table.OID), slices.Concat(insertTargets, targets)
		if slices.ContainsFunc(newAnchors, func(oid uint32) bool { return slices.Contains(newTargets, oid) }) {
			break
		}
		anchors, insertTargets, units = newAnchors, newTargets, slices.Insert(units, 0, unit)
	}
	return units, slices.Concat(anchors, insertTargets)
}

// startsReferentialAction reports whether writes of the root table, which keep its
// key, could start a foreign key's action.
func (r *rewriter) startsReferentialAction(written *catalog.Table, writes decompose.Writes) bool {
	hasAction := func(action string) bool { return action != "a" && action != "r" }
	return slices.ContainsFunc(r.program.Catalog.Tables, func(table *catalog.Table) bool {
		return slices.ContainsFunc(table.ForeignKeys, func(key catalog.ForeignKey) bool {
			return r.program.Catalog.GetRoot(key.ReferencedOID) == written &&
				((writes.Deletes && hasAction(key.OnDelete)) || (writes.Updates && hasAction(key.OnUpdate) && !slices.Equal(key.ReferencedColumns, written.Key)))
		})
	})
}

// listInsertTargets returns the root tables into which a statement and its triggers
// insert, and false unless every trigger depends on its own row alone. The statement
// updates or deletes rows of anchor, and inserts into insertTarget, which may be nil.
func (r *rewriter) listInsertTargets(anchor *catalog.Table, writes decompose.Writes, insertTarget *catalog.Table) (rootOIDs []uint32, ok bool) {
	var targets []*catalog.Table
	if insertTarget != nil {
		targets = append(targets, insertTarget)
	}
	for _, leaf := range r.program.Catalog.ListLeaves(anchor.OID) {
		triggers, err := r.schema.AnalyzeTriggers(leaf, writes)
		if err != nil || leaf.RootOID != anchor.OID {
			return nil, false
		}
		for _, trigger := range triggers {
			targets = append(targets, trigger.InsertTargets...)
		}
	}
	for _, target := range targets {
		for _, leaf := range r.program.Catalog.ListLeaves(target.OID) {
			if _, err := r.schema.AnalyzeTriggers(leaf, decompose.Writes{Inserts: true}); err != nil {
				return nil, false
			}
		}
		rootOIDs = append(rootOIDs, target.RootOID)
	}
	return rootOIDs, true
}

// chooseBusyRows returns the locks on the busiest rows of the units' anchors that
// fit in budget, and their time. duration is that of the units for all rows.
func (r *rewriter) chooseBusyRows(units []*decompose.Unit, duration, budget time.Duration) ([]execution.RowLock, time.Duration) {
	var candidates []rowLock
	var rowCount int
	isVisited := map[uint32]bool{}
	for _, unit := range units {
		if table := unit.Table; unit.Updates && !isVisited[table.OID] {
			isVisited[table.OID] = true
			rowCount += len(r.updatedKeys[table.OID])
			for _, key := range r.updatedKeys[table.OID] {
				if rate := r.getWriteRate(table.OID, table.Key, key); rate >= busyRowRate {
					lock := execution.RowLock{TableOID: table.OID, Columns: table.Key, Values: key, Mode: execution.LockNoKeyUpdate}
					candidates = append(candidates, rowLock{RowLock: lock, writeRate: rate})
				}
			}
		}
	}
	if len(candidates) == 0 {
		return nil, 0
	}
	slices.SortStableFunc(candidates, func(a, b rowLock) int { return cmp.Compare(b.writeRate, a.writeRate) })
	rowDuration := duration/time.Duration(rowCount) + deferredRowOverhead
	// A slow scan inflates the time per row, and the hottest rows matter most.
	count := min(len(candidates), max(int(budget/2/rowDuration), 8))
	var locks []execution.RowLock
	for _, candidate := range candidates[:count] {
		locks = append(locks, candidate.RowLock)
	}
	return locks, min(time.Duration(count)*rowDuration, budget/2)
}
