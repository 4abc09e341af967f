package undo

// This file has the SQL that compares single values. Each function returns a format for formatColumns.

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/sql/syntax"
)

const dateOutputFunction = "date_out"

var (
	numberOutputFunctions = []string{"int2out", "int4out", "int8out", "numeric_out", "float4out", "float8out", "cash_out"}
	timeOutputFunctions   = []string{"timestamptz_out", "timestamp_out", dateOutputFunction}
)

func (t *table) isNumber(column string) bool {
	return slices.Contains(numberOutputFunctions, t.outputFunctions[column])
}

func (t *table) isTime(column string) bool {
	return slices.Contains(timeOutputFunctions, t.outputFunctions[column])
}

// clockRange has two expressions of type timestamptz that enclose a transaction's readings of the clock.
type clockRange struct {
	start string
	end   string
}

// roundingMargin widens a clockRange, because timestamp(0) rounds to the nearest second.
const roundingMargin = 500 * time.Millisecond

var undoClock = clockRange{
	start: fmt.Sprintf("now() - interval '%s'", roundingMargin),
	end:   fmt.Sprintf("statement_timestamp() + interval '%s'", roundingMargin),
}

// probeClock is undoClock inside a DO block, in which statement_timestamp() does not advance.
var probeClock = clockRange{start: undoClock.start, end: fmt.Sprintf("clock_timestamp() + interval '%s'", roundingMargin)}

// extendToUndo returns the range from the start of c to the end of the undo.
func (c clockRange) extendToUndo() clockRange { return clockRange{start: c.start, end: undoClock.end} }

// formatLatestTime returns an upper bound for a time that a transaction has written to column before the undo's check.
func (t *table) formatLatestTime(column string) string {
	if t.outputFunctions[column] == "timestamp_out" {
		return fmt.Sprintf("greatest((%[1]s)::timestamp, (%[1]s) AT TIME ZONE 'UTC')", undoClock.end)
	}
	return undoClock.end
}

func newLandingClock(landing Landing) clockRange {
	formatTime := func(moment time.Time) string {
		return "timestamptz " + syntax.QuoteLiteral(moment.UTC().Format(time.RFC3339Nano))
	}
	return clockRange{start: formatTime(landing.StartedAt.Add(-roundingMargin)), end: formatTime(landing.EndedAt.Add(roundingMargin))}
}

// formatClockTest is true if value, which has the type of the time column, is a reading of clock.
func (t *table) formatClockTest(column, value string, clock clockRange) string {
	switch t.outputFunctions[column] {
	case dateOutputFunction:
		return fmt.Sprintf("%s BETWEEN (%s)::date AND (%s)::date", value, clock.start, clock.end)
	case "timestamp_out":
		return fmt.Sprintf("(%[1]s BETWEEN %[2]s AND %[3]s OR %[1]s AT TIME ZONE 'UTC' BETWEEN %[2]s AND %[3]s)", value, clock.start, clock.end)
	}
	return fmt.Sprintf("%s BETWEEN %s AND %s", value, clock.start, clock.end)
}

// formatLiteral returns value as the text of a literal, or the word NULL. Checks compare
// these texts, because some types have no equality and others equate different values.
func formatLiteral(value string) string { return "format('%L', " + value + `) COLLATE "C"` }

// formatNumber returns value, which has the type of the number column, as a numeric.
func (t *table) formatNumber(column, value string) string {
	if strings.HasPrefix(t.outputFunctions[column], "float") {
		return value + "::text::numeric" // The cast to numeric keeps only 6 or 15 digits.
	}
	return value + "::numeric"
}

// formatFiniteNumber is formatNumber with NULL for NaN and the infinities, which have no difference.
func (t *table) formatFiniteNumber(column, value string) string {
	return "nullif(nullif(nullif(" + t.formatNumber(column, value) + ", 'NaN'), 'Infinity'), '-Infinity')"
}
