package landing

// A partitioned statement runs before the fence for a list of partitions, which
// makes it an ordinary early statement with a narrow footprint. What remains to be
// shown is that it has no rows in the other partitions, or to write those in the fence.
//
// Invariants:
//
//  1. Outside its early partitions, the landing has written nothing that the
//     statement reads, neither before the statement nor by the end of the early
//     steps. So those partitions look as they would at the statement's position.
//  2. rows has every other partition with rows, as of the tracker's snapshot.
//  3. The fence brings that snapshot to the present before any fenced step runs.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint"
)

const (
	// emptyStatement stands for a part without partitions.
	emptyStatement = "SELECT"
	// maxFencedRowFactor is how many times its planned rows a fenced part may come to have.
	maxFencedRowFactor = 4
)

// partitionedStatement is a statement's partitionPlan in one attempt.
type partitionedStatement struct {
	*partitionTracker
	earlyPartitions partitionSet
	// ownChanges has the partitions that the landing has changed, by source.
	ownChanges map[int]partitionSet
	// otherRowLocks are the plan's locks without those on the rows of the fenced part.
	otherRowLocks []execution.RowLock
}

// restrictStatements scans for the partitions in which each partitioned statement
// has rows, and makes those its early part. The landing holds no row lock meanwhile.
func (a *attempt) restrictStatements(ctx context.Context) error {
	if len(a.statements) == 0 {
		return nil
	}
	// The rounds need a watch to wait for the feed.
	since, err := a.lander.Index.GetPresent(ctx, a.session.GetConnection())
	if err != nil {
		return err
	}
	a.early.watch = a.lander.Index.Watch(&footprint.Footprint{}, since)
	for _, statement := range a.statements {
		output, err := statement.scanOutput(ctx, maxPartitionRows)
		if err != nil {
			return a.program.TranslateError(statement.step, err)
		}
		statement.storeRows(output)
	}
	program, file := *a.plan.program, *a.plan.program.File
	program.File, file.Statements = &file, slices.Clone(file.Statements)
	for _, statement := range a.statements {
		if err := statement.advance(ctx); err != nil {
			return a.program.TranslateError(statement.step, err)
		}
		statement.chooseEarlyPartitions()
		file.Statements[statement.step.Index].SQL = statement.queries.Restricted.Format(statement.earlyPartitions.list())
		if statement.isSplit {
			file.Statements[statement.step.Index].SQL = statement.formatPart(statement.earlyPartitions.list())
			file.Statements[statement.step.Index+1].SQL = statement.formatPart(slices.Collect(maps.Keys(statement.rows)))
			statement.otherRowLocks, a.plan.deferredRows = a.plan.rowLocks, statement.listRowLocks()
		}
		a.transaction.ReplaceQuery(statement.step, file.Statements[statement.step.Index].SQL)
		if statement.step.Index > 0 {
			a.transaction.PrecedeStep(statement.step, statement.queueOwnWrites)
		}
	}
	a.plan.program = &program
	return nil
}

func (s *partitionedStatement) formatPart(partitions []decompose.Partition) string {
	if len(partitions) == 0 {
		return emptyStatement
	}
	return s.queries.Restricted.Format(partitions)
}

// chooseEarlyPartitions leaves in s.rows the busiest partitions that fit in the fence.
func (s *partitionedStatement) chooseEarlyPartitions() {
	activity := map[decompose.Partition]float64{}
	for partition, keys := range s.rows {
		activity[partition] = float64(s.record.changeCounts[partition])
		for _, key := range keys {
			if len(key) == 0 {
				break
			} else if rate := s.lander.Index.GetKeyWriteRate(s.partitioning.Target.OID, s.partitioning.Target.Key, key); rate >= busyRowRate {
				activity[partition] += rate
			}
		}
	}
	s.earlyPartitions, s.ownChanges = maps.Clone(s.record.required), map[int]partitionSet{}
	// Quiet partitions are in the fence only if that saves the early part.
	remaining, fitsWhole := s.fencedRowCount, s.countRows() <= s.fencedRowCount
	for _, partition := range slices.SortedFunc(maps.Keys(s.rows), func(a, b decompose.Partition) int { return cmp.Compare(activity[b], activity[a]) }) {
		if count := len(s.rows[partition]); count <= remaining && (fitsWhole || activity[partition] > 0) && !s.earlyPartitions[partition] {
			remaining -= count
		} else {
			s.earlyPartitions[partition] = true
			delete(s.rows, partition)
		}
	}
}

func (s *partitionedStatement) countRows() (count int) {
	for _, keys := range s.rows {
		count += len(keys)
	}
	return count
}

func (s *partitionedStatement) listRowLocks() (locks []execution.RowLock) {
	target, mode := s.partitioning.Target, execution.LockNoKeyUpdate
	if s.partitioning.Writes.Deletes {
		mode = execution.LockUpdate
	}
	for _, keys := range s.rows {
		for _, key := range keys {
			if len(key) > 0 {
				locks = append(locks, execution.RowLock{TableOID: target.OID, Columns: target.Key, Values: key, Mode: mode})
			}
		}
	}
	return locks
}

// queueOwnWrites adds to s.ownChanges the net effect of the landing's writes so far.
func (s *partitionedStatement) queueOwnWrites(batch *pgx.Batch) {
	for index, source := range s.partitioning.Sources {
		before, after := source.FormatVersions(s.program.FormatImage(source.Table, true, 0)), source.FormatVersions(s.program.FormatImage(source.Table, false, 0))
		if s.ownChanges[index] == nil {
			s.ownChanges[index] = partitionSet{}
		}
		batch.Queue(fmt.Sprintf(`SELECT DISTINCT value::pg_catalog.text FROM (SELECT *, -1 FROM (%s) old_rows UNION ALL SELECT *, 1 FROM (%s) new_rows)
			versions (value, contents, sign) GROUP BY value, contents COLLATE "C" HAVING pg_catalog.sum(sign) <> 0`, before, after)).Query(func(rows pgx.Rows) error {
			values, err := pgx.CollectRows(rows, pgx.RowTo[*string])
			for _, value := range values {
				s.ownChanges[index][newPartition(value)] = true
			}
			return s.program.TranslateError(s.step, err)
		})
	}
}

// verifyOwnWrites establishes invariant 1, or makes the next attempt do so.
func (s *partitionedStatement) verifyOwnWrites() error {
	var missing []decompose.Partition
	for index, source := range s.partitioning.Sources {
		for partition := range s.ownChanges[index] {
			if source.Value == "" {
				return s.reject("the change writes %s, whose rows can affect any value of %s", source.Table.QualifiedName, s.partitioning.Name)
			} else if !s.earlyPartitions[partition] {
				missing = append(missing, partition)
			}
		}
	}
	if len(missing) > maxPartitionRows {
		return s.reject("the change writes more than %d values of %s", maxPartitionRows, s.partitioning.Name)
	}
	return s.requireEarly(missing, "the change wrote further values of "+s.partitioning.Name)
}

// requireEarly ends the attempt, unless partitions is empty, and adds them to the next early part.
func (s *partitionedStatement) requireEarly(partitions []decompose.Partition, detail string) error {
	if len(partitions) == 0 {
		return nil
	}
	for _, partition := range partitions {
		s.record.required[partition] = true
	}
	return &ContentionError{Kind: ContentionPlan, Detail: detail}
}

// listLateChanges is listChanged without the early partitions, for which the seal answers.
func (s *partitionedStatement) listLateChanges(ctx context.Context, next *snapshotCursor) (partitionSet, error) {
	changed, err := s.listChanged(ctx, next)
	maps.DeleteFunc(changed, func(partition decompose.Partition, _ bool) bool { return s.earlyPartitions[partition] })
	return changed, err
}

// advance is one round.
func (s *partitionedStatement) advance(ctx context.Context) error {
	next, err := s.openNextCursor(ctx, s.trackers)
	if err != nil {
		return err
	}
	changed, err := s.listLateChanges(ctx, next)
	if err != nil {
		return err
	}
	return s.updateRows(ctx, next, changed)
}

// catchUp is one round after the early steps.
func (s *partitionedStatement) catchUp(ctx context.Context) error {
	if err := s.advance(ctx); err != nil {
		return err
	} else if s.isSplit {
		s.plan.rowLocks = slices.Concat(s.otherRowLocks, s.listRowLocks())
	}
	return s.verifyRowCount()
}

func (s *partitionedStatement) verifyRowCount() error {
	if count := s.countRows(); count > maxFencedRowFactor*s.fencedRowCount {
		return s.newConflict(s.partitioning.Sources[s.partitioning.RootSource], fmt.Sprintf("customers' writes gave a statement %d further rows", count))
	}
	return nil
}

// finish gives the fenced part its partitions, or shows that none is needed.
func (s *partitionedStatement) finish(ctx context.Context) error {
	for _, tracker := range s.trackers {
		if err := tracker.drain(nil); err != nil {
			return err
		}
	}
	changed, err := s.listLateChanges(ctx, nil)
	if err != nil {
		return err
	} else if !s.isSplit {
		if err := s.updateRows(ctx, nil, changed); err != nil {
			return err
		}
		return s.verifyRowCount()
	}
	err = s.verifyEvaluationFits(changed)
	for partition := range s.rows {
		changed[partition] = true
	}
	sql := emptyStatement
	if len(changed) > 0 {
		sql, _ = s.formatQueries(changed)
	}
	s.transaction.ReplaceQuery(execution.Step{Kind: execution.StepStatement, Index: s.step.Index + 1}, sql)
	return err
}

// finishStatements gives the fenced statements their final SQL. The gate is closed
// and the feed is current.
func (a *attempt) finishStatements(ctx context.Context) error {
	a.guard.SetActivity("finding the changed partitions inside the fence")
	for _, statement := range a.statements {
		if err := statement.finish(ctx); err != nil {
			return a.program.TranslateError(statement.step, err)
		}
	}
	_, err := a.replaceRepairedSteps(ctx, execution.StepStatement, func(sql string) string { return sql })
	return err
}
