package landing

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/model"
)

const (
	// maxPartitionRows bounds the rows of a step whose partitions are listed in SQL text.
	maxPartitionRows = 50_000
	// maxLockedOutputRows bounds a result while rows may be locked: the watchdog cannot interrupt its conversion.
	maxLockedOutputRows = 5000
	// A step's rounds may take maxRoundsPerScan times as long as its scan, and at least minRoundsTimeout.
	maxRoundsPerScan = 4
	minRoundsTimeout = time.Second
)

// partitionTypes lists the types whose equal values have equal text, by the family
// within which they can be compared.
var partitionTypes = map[uint32]string{
	pgtype.Int2OID: "int8", pgtype.Int4OID: "int8", pgtype.Int8OID: "int8", pgtype.TextOID: "text", pgtype.VarcharOID: "text",
	pgtype.UUIDOID: "uuid", pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
}

type partitionSet map[decompose.Partition]bool

func (s partitionSet) list() []decompose.Partition { return slices.Collect(maps.Keys(s)) }

func newPartition(value *string) decompose.Partition {
	if value == nil {
		return decompose.Partition{IsNull: true}
	}
	return decompose.Partition{Value: *value}
}

// partitionTracker knows the partitions in which a step has rows, as of one
// snapshot. Each round opens a newer snapshot, takes from the feed the keys that
// changed between the two, and evaluates the partitions of those rows in both.
type partitionTracker struct {
	*attempt
	*partitionPlan
	// trackers follows partitioning.Sources.
	trackers     []*changeTracker
	partitioning *decompose.Partitioning
	queries      *decompose.PartitionQueries
	record       *partitionRecord
	cursor       *snapshotCursor
	// index is nil unless an earlier attempt found the partitions slow to read.
	index *partitionIndex
	// rows has the keys of each partition's rows. They are empty except in an UPDATE or a DELETE.
	rows map[decompose.Partition][][]string

	// roundsTimeout is the remaining time for evaluations.
	roundsTimeout time.Duration
	// fastestEvaluation is 0 before the first evaluation of changed partitions.
	fastestEvaluation time.Duration
}

// reject keeps later attempts from partitioning the step.
func (t *partitionTracker) reject(format string, arguments ...any) error {
	t.partitions.rejectedSteps = append(t.partitions.rejectedSteps, t.step)
	return fmt.Errorf("%w: %s", errRewriteFailed, fmt.Sprintf(format, arguments...))
}

// choosePartitioning takes the candidate for which PostgreSQL expects one partition to cost least.
func (t *partitionTracker) choosePartitioning(ctx context.Context) error {
	leastCost := math.Inf(1)
	for _, candidate := range t.candidates {
		typeName, err := t.findValueType(ctx, candidate)
		if err != nil {
			return err
		}
		queries, err := candidate.BuildQueries()
		if err != nil || typeName == "" {
			continue
		}
		var plans []struct {
			Plan struct {
				Cost float64 `json:"Total Cost"`
			}
		}
		if err := t.session.GetConnection().QueryRow(ctx, "EXPLAIN (FORMAT JSON) "+queries.Output.FormatUnknown(typeName)).Scan(&plans); err != nil {
			return err
		} else if plans[0].Plan.Cost < leastCost {
			t.partitioning, t.queries, leastCost = candidate, queries, plans[0].Plan.Cost
		}
	}
	if t.partitioning == nil {
		return t.reject("no partition value is an integer, a text, a UUID or a date")
	}
	t.record = t.partitions.getRecord(t.step, t.partitioning)
	return nil
}

// findValueType returns the family of the linked sources' values, or "" unless they share one.
func (t *partitionTracker) findValueType(ctx context.Context, candidate *decompose.Partitioning) (typeName string, err error) {
	for _, source := range candidate.Sources {
		if source.Value == "" {
			continue
		}
		description, err := t.session.GetConnection().PgConn().Prepare(ctx, "", source.FormatVersions(source.Table.QualifiedName), nil)
		if err != nil {
			return "", err
		}
		family := partitionTypes[description.Fields[0].DataTypeOID]
		if family == "" || (typeName != "" && typeName != "pg_catalog."+family) {
			return "", nil
		}
		typeName = "pg_catalog." + family
	}
	return typeName, nil
}

// scanOutput chooses the partitioning, and returns the output of all partitions.
func (t *partitionTracker) scanOutput(ctx context.Context, maxRows int) (output columns, err error) {
	if err := t.choosePartitioning(ctx); err != nil {
		return nil, err
	}
	if t.cursor, err = openSnapshotCursor(ctx, t.session.GetConnection()); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	output, err = t.queryOutput(ctx, t.cursor, t.queries.WholeOutput, maxRows)
	t.rows, t.roundsTimeout = map[decompose.Partition][][]string{}, max(maxRoundsPerScan*time.Since(startedAt), minRoundsTimeout)
	if err == nil && t.partitions.hasSlowPartitions {
		err = t.buildIndex(ctx)
	}
	return output, err
}

func (t *partitionTracker) queryOutput(ctx context.Context, cursor *snapshotCursor, sql string, maxRows int) (columns, error) {
	// With a LIMIT directly above it, the planner would prefer nested loops.
	query := newColumnQuery(fmt.Sprintf("WITH output AS MATERIALIZED (%s) SELECT * FROM output LIMIT %d", sql, maxRows+1), t.queries.ColumnCount)
	output, err := cursor.evaluate(ctx, t.session.GetConnection(), query, nil)
	if output.countRows() > maxRows {
		return nil, t.reject("it has more than %d rows", maxRows)
	}
	return output, err
}

// storeRows adds a result of the output query to t.rows.
func (t *partitionTracker) storeRows(output columns) {
	keys := output[1:].listRows()
	for index, value := range output[0] {
		var key []string
		if len(keys) > 0 {
			key = keys[index]
		}
		t.rows[newPartition(value)] = append(t.rows[newPartition(value)], key)
	}
}

// listChanged returns the partitions in which a pending key's row differs between
// t.cursor and next, and clears the pending keys. A nil next is the present.
func (t *partitionTracker) listChanged(ctx context.Context, next *snapshotCursor) (partitionSet, error) {
	batch, versions := &pgx.Batch{}, make([][2]columns, len(t.trackers))
	updateIndex := t.queueIndexUpdate(batch, next)
	for index, tracker := range t.trackers {
		if len(tracker.pending) > 0 {
			query, keys := newColumnQuery(t.partitioning.Sources[index].FormatVersionsByKey(), 2), tracker.pending.listColumns(len(tracker.unit.Table.Key))
			t.cursor.queue(batch, query, keys, &versions[index][0])
			next.queue(batch, query, keys, &versions[index][1])
			clear(tracker.pending)
		}
	}
	changed, startedAt := partitionSet{}, time.Now()
	if batch.Len() == 0 {
		return changed, nil
	} else if err := t.session.GetConnection().SendBatch(ctx, batch).Close(); err != nil {
		return nil, err
	}
	updateIndex()
	// A route can lack an index too.
	if t.roundsTimeout -= time.Since(startedAt); t.roundsTimeout < 0 && time.Since(startedAt) > t.lander.Fences.Limits.FenceTimeout {
		return nil, t.newSlowPartitionConflict(time.Since(startedAt))
	}
	for index, source := range t.partitioning.Sources {
		for partition, count := range countDifferences(versions[index][0], versions[index][1]) {
			if source.Value == "" && source.Route == nil {
				return nil, t.newConflict(source, "a row changed that can affect any value of "+t.partitioning.Name)
			}
			changed[partition] = true
			t.record.changeCounts[partition] += count
		}
	}
	return changed, nil
}

// countDifferences returns, by partition, the number of row versions that only one side has.
func countDifferences(before, after columns) map[decompose.Partition]int {
	type version struct {
		partition decompose.Partition
		text      string
	}
	surplus := map[version]int{}
	for side, rows := range []columns{before, after} {
		for index := range rows.countRows() {
			surplus[version{newPartition(rows[0][index]), *rows[1][index]}] += 2*side - 1
		}
	}
	counts := map[decompose.Partition]int{}
	for row, count := range surplus {
		if count != 0 {
			counts[row.partition] += max(count, -count)
		}
	}
	return counts
}

func (t *partitionTracker) newConflict(source decompose.Source, cause string) error {
	return &ContentionError{
		Kind: ContentionConflict, Detail: "data that a slow step read changed before the fence",
		Conflicts: []model.Conflict{{Table: source.Table.QualifiedName, Cause: cause}},
	}
}

func (t *partitionTracker) newSlowPartitionConflict(duration time.Duration) error {
	t.partitions.hasSlowPartitions = true
	return t.newConflict(t.partitioning.Sources[t.partitioning.RootSource], fmt.Sprintf(
		"reading the rows for the changed values of %s takes %s: it needs an index, or has too many rows with one value",
		t.partitioning.Name, duration.Round(time.Millisecond)))
}

// evaluateOutput returns the output of the changed partitions in the snapshot of cursor.
func (t *partitionTracker) evaluateOutput(ctx context.Context, cursor *snapshotCursor, changed partitionSet) (columns, error) {
	if err := t.verifyEvaluationFits(changed); err != nil {
		return nil, err
	}
	startedAt := time.Now()
	_, sql := t.formatQueries(changed)
	output, err := t.queryOutput(ctx, cursor, sql, maxLockedOutputRows)
	duration := time.Since(startedAt)
	if t.roundsTimeout -= duration; t.fastestEvaluation == 0 || duration < t.fastestEvaluation {
		t.fastestEvaluation = duration
	}
	return output, err
}

// verifyEvaluationFits ends an attempt whose rounds do not converge, and a fence that would run out of time.
func (t *partitionTracker) verifyEvaluationFits(changed partitionSet) error {
	if len(changed) > 0 && (t.roundsTimeout < 0 || (t.isFenced && t.fastestEvaluation > t.lander.Fences.Limits.FenceTimeout*2/3)) {
		return t.newSlowPartitionConflict(t.fastestEvaluation)
	}
	return nil
}

// updateRows brings t.rows to the snapshot of next for the changed partitions.
func (t *partitionTracker) updateRows(ctx context.Context, next *snapshotCursor, changed partitionSet) error {
	if t.cursor = next; len(changed) == 0 {
		return nil
	}
	output, err := t.evaluateOutput(ctx, next, changed)
	if err != nil {
		return err
	}
	maps.DeleteFunc(t.rows, func(partition decompose.Partition, _ [][]string) bool { return changed[partition] })
	t.storeRows(output)
	return nil
}
