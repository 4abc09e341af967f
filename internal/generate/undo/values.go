package undo

// This file has the SQL that compares single values. Each function returns a format for formatColumns.

import (
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	numberOutputFunctions = []string{"int2out", "int4out", "int8out", "numeric_out", "float4out", "float8out", "cash_out"}
	timeOutputFunctions   = []string{"timestamptz_out", "timestamp_out", "date_out"}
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

func newLandingClock(landing Landing) clockRange {
	formatTime := func(moment time.Time) string {
		return "timestamptz " + syntax.QuoteLiteral(moment.UTC().Format(time.RFC3339Nano))
	}
	return clockRange{start: formatTime(landing.StartedAt.Add(-roundingMargin)), end: formatTime(landing.EndedAt.Add(roundingMargin))}
}

// formatClockTest is true if value, which has the type of the time column, is a reading of clock.
func (t *table) formatClockTest(column, value string, clock clockRange) string {
	switch t.outputFunctions[column] {
	case "date_out":
		return fmt.Sprintf("%s BETWEEN (%s)::date AND (%s)::date", value, clock.start, clock.end)
	case "timestamp_out":
		return fmt.Sprintf("(%[1]s BETWEEN %[2]s AND %[3]s OR %[1]s AT TIME ZONE 'UTC' BETWEEN %[2]s AND %[3]s)", value, clock.start, clock.end)
	}
	return fmt.Sprintf("%s BETWEEN %s AND %s", value, clock.start, clock.end)
}

// formatLiteral returns value as the text of a literal, or the word NULL. Checks compare
// these texts, because some types have no equality and others equate different values.
func formatLiteral(value string) string { return "format('%L', " + value + `) COLLATE "C"` }

func formatNumber(value string) string { return "coalesce(" + value + "::numeric, 0)" }
