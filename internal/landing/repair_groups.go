package landing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/decompose"
)

const (
	// maxTotalledGroups is the number of groups whose totals the fence can carry.
	maxTotalledGroups = 500
	// maxSlowRounds is the number of rounds that may take about as long as the
	// scan. More mean that no index finds the groups.
	maxSlowRounds = 3
)

// groupRepair maintains a check that is a [decompose.Grouping].
//
// Its state is exact as of one snapshot. Each round opens a newer snapshot, takes
// from the feed the keys that changed between the two, and looks at the joined rows
// with those keys in both. With few groups, it corrects each group's totals. With
// many, it evaluates the check again for the groups that contain such a row.
type groupRepair struct {
	*attempt
	grouping *decompose.Grouping
	// trackers follows grouping.Tables.
	trackers []*changeTracker
	cursor   *snapshotCursor
	// state has every group's totals if hasTotals, and otherwise the failing groups.
	state     columns
	hasTotals bool
	// totalTypes are the types of the totals' columns. With needsTotals, a scan that finds none stops there.
	totalTypes  []string
	needsTotals bool
	// changedParts, which follows trackers, returns the groups or the totals of the
	// rows with changed keys.
	changedParts []string
	// usedValues follows trackers too. See [decompose.Grouping.FormatUsedValues].
	usedValues []string
	// roundQueries and checkQueries are indexed by whether their argument has a
	// NULL. The first return the next state, and the second the check's rows.
	roundQueries map[bool]columnQuery
	checkQueries map[bool]string

	scanDuration   time.Duration
	slowRoundCount int
}

func (r *groupRepair) scan(ctx context.Context) (err error) {
	if r.cursor, err = openSnapshotCursor(ctx, r.session.GetConnection()); err != nil {
		return err
	}
	r.roundQueries, r.checkQueries = map[bool]columnQuery{}, map[bool]string{}
	if r.grouping.HasTotals {
		if err := r.scanTotals(ctx); err != nil {
			return err
		}
	}
	if !r.hasTotals && !r.needsTotals {
		if err := r.scanGroups(ctx); err != nil {
			return err
		}
	}
	if r.usedValues, err = r.grouping.FormatUsedValues(); err != nil {
		return wrapRewriteError(err)
	}
	_, r.changedParts, err = r.grouping.FormatContents(r.hasTotals)
	return wrapRewriteError(err)
}

func wrapRewriteError(err error) error {
	if err == nil {
		return nil
	}
	return errors.Join(errRewriteFailed, err)
}

// scanTotals sets r.hasTotals unless there are too many groups or an inexact sum.
func (r *groupRepair) scanTotals(ctx context.Context) error {
	sql, _, err := r.grouping.FormatContents(true)
	if err != nil {
		return wrapRewriteError(err)
	}
	typeNames, err := r.listColumnTypes(ctx, sql, r.grouping.GroupCount+1+2*len(r.grouping.Aggregates))
	if err != nil || slices.ContainsFunc(typeNames[r.grouping.GroupCount:], func(name string) bool {
		return !slices.Contains([]string{"integer", "bigint", "numeric"}, name)
	}) {
		return err
	}
	if err := r.scanState(ctx, sql, len(typeNames), maxTotalledGroups); err != nil || r.state.countRows() > maxTotalledGroups {
		return err
	}
	check, err := r.grouping.FormatCheckOnTotals(typeNames)
	for _, hasNull := range []bool{false, true} {
		r.roundQueries[hasNull], r.checkQueries[hasNull] = newColumnQuery(r.grouping.FormatMergedTotals(typeNames), len(typeNames)), check
	}
	r.hasTotals, r.totalTypes = true, typeNames
	return wrapRewriteError(err)
}

func (r *groupRepair) scanGroups(ctx context.Context) error {
	sql, err := r.grouping.FormatCheckOnGroups(nil, false, true)
	if err != nil || r.grouping.GroupCount == 0 {
		return errors.Join(errRewriteFailed, err)
	}
	typeNames, err := r.listColumnTypes(ctx, sql, r.grouping.GroupCount)
	if err != nil {
		return err
	}
	for _, hasNull := range []bool{false, true} {
		failing, failingError := r.grouping.FormatCheckOnGroups(typeNames, hasNull, true)
		check, checkError := r.grouping.FormatCheckOnGroups(typeNames, hasNull, false)
		if err := errors.Join(failingError, checkError); err != nil {
			return wrapRewriteError(err)
		}
		r.roundQueries[hasNull], r.checkQueries[hasNull] = newColumnQuery(failing, len(typeNames)), check
	}
	return r.scanState(ctx, sql, len(typeNames), maxFailingKeys)
}

func (r *groupRepair) scanState(ctx context.Context, sql string, columnCount, maxRows int) (err error) {
	startedAt := time.Now()
	query := newColumnQuery(fmt.Sprintf("SELECT * FROM (%s) scanned LIMIT %d", sql, maxRows+1), columnCount)
	r.state, err = r.cursor.evaluate(ctx, r.session.GetConnection(), query, nil)
	r.scanDuration = time.Since(startedAt)
	return err
}

// listColumnTypes returns the types of the columns of sql. It accepts only those
// whose text, cast back, is equal under the operator that GROUP BY uses.
func (r *groupRepair) listColumnTypes(ctx context.Context, sql string, count int) (typeNames []string, err error) {
	connection := r.session.GetConnection()
	description, err := connection.PgConn().Prepare(ctx, "", sql, nil)
	if err != nil {
		return nil, err
	}
	var oids []uint32
	for _, field := range description.Fields {
		oids = append(oids, field.DataTypeOID)
	}
	err = connection.QueryRow(ctx, `
		SELECT ARRAY(SELECT pg_catalog.format_type(oid, -1) FROM pg_catalog.unnest($1::pg_catalog.oid[]) WITH ORDINALITY types (oid, position)
		  JOIN pg_catalog.pg_type USING (oid) WHERE typtype = 'e' OR (oid < 16384 AND typcategory NOT IN ('A', 'P', 'C')) ORDER BY position)`,
		oids).Scan(&typeNames)
	if err == nil && len(typeNames) != count {
		err = errRewriteFailed
	}
	return typeNames, err
}

func (r *groupRepair) evaluatePending(ctx context.Context) error {
	connection := r.session.GetConnection()
	next, err := r.openNextCursor(ctx, r.trackers)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	argument, err := r.buildArgument(ctx, next)
	if err != nil {
		return err
	}
	r.cursor = next
	if r.state, err = next.evaluate(ctx, connection, r.roundQueries[argument.containsValue(isNull)], argument); err != nil {
		return err
	}
	if time.Since(startedAt) > max(r.scanDuration/2, r.lander.Fences.Limits.FenceTimeout) {
		r.slowRoundCount++
	}
	if r.slowRoundCount > maxSlowRounds {
		return errRewriteFailed
	}
	return nil
}

func (r *groupRepair) finish(ctx context.Context) (string, columns, error) {
	argument, err := r.buildArgument(ctx, nil)
	return r.checkQueries[argument.containsValue(isNull)], argument, err
}

// buildArgument returns what the queries need to bring the state from r.cursor to
// next, and clears the pending keys.
func (r *groupRepair) buildArgument(ctx context.Context, next *snapshotCursor) (columns, error) {
	if err := r.dropUnchangedKeys(ctx, next); err != nil {
		return nil, err
	}
	var keys, before, after columns
	var parts []string
	for index, tracker := range r.trackers {
		// Planning a join takes milliseconds, even for no keys.
		if len(tracker.pending) > 0 {
			parts = append(parts, r.changedParts[index])
		}
		keys = append(keys, tracker.pending.listColumns(len(tracker.unit.Table.Key))...)
		clear(tracker.pending)
	}
	if len(parts) > 0 {
		batch, query := &pgx.Batch{}, newColumnQuery(strings.Join(parts, " UNION ALL "), len(r.state))
		r.cursor.queue(batch, query, keys, &before)
		next.queue(batch, query, keys, &after)
		if err := r.session.GetConnection().SendBatch(ctx, batch).Close(); err != nil {
			return nil, err
		}
	}
	argument := concatenateRows(r.state, after, before)
	// Subtracting one of these values does not undo adding it.
	isNotFinite := func(value *string) bool {
		return value != nil && slices.Contains([]string{"NaN", "Infinity", "-Infinity"}, *value)
	}
	if r.state.countRows() > maxFailingKeys || argument[r.grouping.GroupCount:].containsValue(isNotFinite) {
		return nil, errRewriteFailed
	} else if !r.hasTotals {
		return argument, nil
	}
	signs := slices.Concat(slices.Repeat([]*string{new("1")}, r.state.countRows()+after.countRows()), slices.Repeat([]*string{new("-1")}, before.countRows()))
	return append(argument, signs), nil
}

// dropUnchangedKeys keeps the pending keys whose rows differ in a column that the
// check reads. One row of a small table can be joined with most rows of a large one.
func (r *groupRepair) dropUnchangedKeys(ctx context.Context, next *snapshotCursor) error {
	if len(r.trackers) == 1 {
		return nil
	}
	batch, versions := &pgx.Batch{}, make([][2]columns, len(r.trackers))
	for index, tracker := range r.trackers {
		if keyLength := len(tracker.unit.Table.Key); len(tracker.pending) > 0 {
			query, keys := newColumnQuery(r.usedValues[index], keyLength+1), tracker.pending.listColumns(keyLength)
			r.cursor.queue(batch, query, keys, &versions[index][0])
			next.queue(batch, query, keys, &versions[index][1])
		}
	}
	if err := r.session.GetConnection().SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	for index, tracker := range r.trackers {
		// A row that is the same in both snapshots cancels itself.
		unmatched := map[string][]string{}
		for _, version := range versions[index] {
			for _, row := range version.listRows() {
				if name := joinKey(row); unmatched[name] == nil {
					unmatched[name] = row[:len(row)-1]
				} else {
					delete(unmatched, name)
				}
			}
		}
		clear(tracker.pending)
		tracker.pending.add(slices.Collect(maps.Values(unmatched))...)
	}
	return nil
}

func isNull(value *string) bool { return value == nil }
