package landing

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/footprint/filter"
)

// totalRepair maintains a check on sums and counts.
//
// The change feed has no old values. So a cursor keeps the snapshot in
// which each total was computed, and is asked what a key contributed to it when
// the key first changes:
//
//	total now = total then - changed keys then + changed keys now
type totalRepair struct {
	*attempt
	*repairPlan
	trackers []*changeTracker
	terms    []*termState
	cursor   *snapshotCursor
	// finalSQL takes, for each term, its sum and count without the pending keys,
	// and then the pending keys.
	finalSQL string
}

// subtotal is the sum and the number of the values that are not NULL.
type subtotal struct {
	sum   big.Rat
	count int64
	// scale is the greatest number of decimal places of any value.
	scale int
}

func (s *subtotal) add(other *subtotal, sign int64) {
	s.sum.Add(&s.sum, new(big.Rat).Mul(&other.sum, big.NewRat(sign, 1)))
	s.count, s.scale = s.count+sign*other.count, max(s.scale, other.scale)
}

type termState struct {
	tracker *changeTracker
	// byKey returns each key in its parameter, with its sum and count.
	byKey columnQuery
	total subtotal
	// current has what each changed key contributes to total, by canonical name.
	current map[string]*subtotal
}

func (r *totalRepair) scan(ctx context.Context) (err error) {
	if r.cursor, err = openSnapshotCursor(ctx, r.session.GetConnection()); err != nil {
		return err
	}
	var expressions []string
	columnCount := 0
	for index, term := range r.aggregation.Terms {
		state := &termState{tracker: r.trackers[index], current: map[string]*subtotal{}}
		resultType, err := r.scanTerm(ctx, term, state)
		if err != nil {
			return err
		}
		pendingSQL, err := restrictToArgument(term.Unit, columnCount+2)
		if err != nil {
			return err
		}
		expression := fmt.Sprintf("(SELECT %s)::pg_catalog.int8 + pg_catalog.count(%s)", decompose.FormatArgumentRows(columnCount+1), decompose.TermColumn)
		if term.Function == "sum" {
			expression = fmt.Sprintf("CASE WHEN %s > 0 THEN (SELECT %s)::pg_catalog.numeric + coalesce(pg_catalog.sum(%s), 0) END",
				expression, decompose.FormatArgumentRows(columnCount), decompose.TermColumn)
		}
		expressions = append(expressions, fmt.Sprintf("(SELECT (%s)::%s FROM (%s) pending)", expression, resultType, pendingSQL))
		columnCount += 2 + len(term.Table.Key)
		r.terms = append(r.terms, state)
	}
	r.finalSQL, err = r.aggregation.Combine(r.transaction.StartedAt, func(index int) string { return expressions[index] })
	return err
}

// scanTerm computes a term's total in the kept snapshot, and returns its SQL type.
func (r *totalRepair) scanTerm(ctx context.Context, term decompose.Term, state *termState) (resultType string, err error) {
	aggregates := fmt.Sprintf("coalesce(pg_catalog.sum(%[1]s), '0'), pg_catalog.count(%[1]s)", decompose.TermColumn)
	if term.Function == "count" {
		aggregates = fmt.Sprintf("0, pg_catalog.count(%s)", decompose.TermColumn)
	}
	wholeSQL, restrictedSQL, err := state.tracker.selectWithKeys(r.transaction.StartedAt)
	if err != nil {
		return "", err
	}
	state.byKey = newColumnQuery(fmt.Sprintf("SELECT %[1]s, %[2]s FROM (%[3]s) term GROUP BY %[1]s", decompose.SourceColumn, aggregates, restrictedSQL), 3)
	total, err := r.cursor.evaluate(ctx, r.session.GetConnection(), newColumnQuery(fmt.Sprintf("SELECT pg_catalog.pg_typeof(pg_catalog.%s(%s)), %s FROM (%s) term",
		term.Function, decompose.TermColumn, aggregates, wholeSQL), 3), nil)
	if err != nil {
		return "", err
	}
	// Other sums are not exact, so subtracting a value does not undo adding it.
	if resultType = *total[0][0]; !slices.Contains([]string{"bigint", "numeric"}, resultType) {
		return "", errRewriteFailed
	}
	return resultType, state.total.set(*total[1][0], *total[2][0])
}

func (s *subtotal) set(sum, count string) (err error) {
	if _, ok := s.sum.SetString(sum); !ok {
		return errRewriteFailed // NaN or infinity
	}
	_, decimals, _ := strings.Cut(sum, ".")
	s.scale = len(decimals)
	s.count, err = strconv.ParseInt(count, 10, 64)
	return err
}

// hasComparableKeys reports whether equal keys of unit can be recognised by their
// text, from whichever table they come. Otherwise one could be subtracted twice.
func hasComparableKeys(unit *decompose.Unit) bool {
	integerTypes := []string{"smallint", "integer", "bigint"}
	for _, source := range listKeySources(unit) {
		for index, name := range source.columns {
			key, column := unit.Table.Columns[unit.Table.FindColumn(unit.Table.Key[index])], source.table.Columns[source.table.FindColumn(name)]
			isSameType := column.TypeName == key.TypeName || (slices.Contains(integerTypes, column.TypeName) && slices.Contains(integerTypes, key.TypeName))
			if !isSameType || !column.IsDeterministic || filter.GetClass(column.TypeOID) == "" {
				return false
			}
		}
	}
	return true
}

// getCanonicalName returns the same text for a key from the feed and from a session.
func (s *termState) getCanonicalName(key []string) (string, error) {
	table, values := s.tracker.unit.Table, make([]string, len(key))
	for index, value := range key {
		canonical, ok := filter.GetClass(table.Columns[table.FindColumn(table.Key[index])].TypeOID).Canonicalize([]byte(value))
		if !ok {
			return "", errRewriteFailed
		}
		values[index] = string(canonical)
	}
	return joinKey(values), nil
}

// querySubtotals returns the subtotal of each of keys that has rows in cursor.
func (r *totalRepair) querySubtotals(ctx context.Context, state *termState, cursor *snapshotCursor, keys keySet) (map[string]*subtotal, error) {
	subtotals := map[string]*subtotal{}
	if len(keys) == 0 {
		return subtotals, nil
	}
	rows, err := cursor.evaluate(ctx, r.session.GetConnection(), state.byKey, keys.listColumns(len(state.tracker.unit.Table.Key)))
	for _, row := range rows.listRows() {
		name, nameError := state.getCanonicalName(execution.ParseKey(row[0]))
		subtotals[name] = &subtotal{}
		err = errors.Join(err, nameError, subtotals[name].set(row[1], row[2]))
	}
	return subtotals, err
}

// removePending subtracts from the total what the pending keys contribute to it.
func (r *totalRepair) removePending(ctx context.Context, state *termState) error {
	firstChanged := keySet{}
	for _, key := range state.tracker.pending {
		name, err := state.getCanonicalName(key)
		if err != nil {
			return err
		}
		if contribution, wasChanged := state.current[name]; wasChanged {
			state.total.add(contribution, -1)
		} else {
			firstChanged[name] = key
		}
		state.current[name] = &subtotal{}
	}
	original, err := r.querySubtotals(ctx, state, r.cursor, firstChanged)
	for _, contribution := range original {
		state.total.add(contribution, -1)
	}
	return err
}

func (r *totalRepair) evaluatePending(ctx context.Context) error {
	for _, state := range r.terms {
		if err := r.removePending(ctx, state); err != nil {
			return err
		}
		subtotals, err := r.querySubtotals(ctx, state, nil, state.tracker.pending)
		if err != nil {
			return err
		}
		for name, contribution := range subtotals {
			state.current[name] = contribution
			state.total.add(contribution, 1)
		}
		clear(state.tracker.pending)
	}
	return nil
}

func (r *totalRepair) finish(ctx context.Context) (sql string, argument columns, err error) {
	for _, state := range r.terms {
		if err := r.removePending(ctx, state); err != nil {
			return "", nil, err
		}
		argument = append(argument, []*string{new(state.total.sum.FloatString(state.total.scale))}, []*string{new(strconv.FormatInt(state.total.count, 10))})
		argument = append(argument, state.tracker.pending.listColumns(len(state.tracker.unit.Table.Key))...)
	}
	return r.finalSQL, argument, nil
}
