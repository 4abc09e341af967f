package seal

import (
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/model"
)

const (
	maxSampleKeys = 10
	// maxCountedChanges is the number of conflicts after which a read is no
	// longer tested. The outcome is settled, and the rate is known well enough.
	maxCountedChanges = 1000
)

// cause is a bit set of the kinds of conflict.
type cause uint8

const (
	causeChanged cause = 1 << iota
	causeAdded
	causeRemoved
	causeUnknownUpdate
	causeUnknownRows
	causeSummary
	causeUncovered
)

// causeDescriptions is in the order of the bits.
var causeDescriptions = []string{
	"a value that the proposal uses changed",
	"a new row matches the proposal's conditions",
	"a row that the proposal uses was deleted or no longer matches",
	"a row that the proposal may use changed",
	"the table was truncated, or rows without a key changed",
	"the table changed too long before the rehearsal ended to tell how",
	"the change feed does not cover the table",
}

// tally accumulates the conflicts of one read.
type tally struct {
	causes           cause
	changeCount      int64
	transactionCount int64
	lastID           uint64
	firstAt, lastAt  time.Time
	keys, columns    []string
	fallbackReason   string
}

func (t *tally) isSaturated() bool { return t.changeCount >= maxCountedChanges }

func (t *tally) countChange(found cause, commit transaction) {
	if t.changeCount == 0 {
		t.firstAt = commit.receivedAt
	}
	if t.changeCount == 0 || t.lastID != commit.id {
		t.transactionCount++
	}
	t.causes |= found
	t.changeCount++
	t.lastID, t.lastAt = commit.id, commit.receivedAt
}

func addSamples(samples []string, limit int, values ...string) []string {
	for _, value := range values {
		if len(samples) < limit && !slices.Contains(samples, value) {
			samples = append(samples, value)
		}
	}
	return samples
}

func (t *tally) merge(other *tally) {
	if other.changeCount > 0 && (t.changeCount == 0 || other.firstAt.Before(t.firstAt)) {
		t.firstAt = other.firstAt
	}
	if other.lastAt.After(t.lastAt) {
		t.lastAt = other.lastAt
	}
	t.causes |= other.causes
	t.changeCount += other.changeCount
	t.transactionCount += other.transactionCount
	t.keys = addSamples(t.keys, maxSampleKeys, other.keys...)
	t.columns = addSamples(t.columns, len(t.columns)+len(other.columns), other.columns...)
}

// getRate does not count the first transaction: that it happened is why the rate is asked for.
func (t *tally) getRate(start, now time.Time) float64 {
	if t.transactionCount < 2 {
		return 0
	}
	if t.firstAt.Before(start) {
		start = t.firstAt
	}
	if t.isSaturated() {
		now = t.lastAt
	}
	return float64(t.transactionCount-1) / max(now.Sub(start), time.Millisecond).Seconds()
}

func (t *tally) describe(table string) model.Conflict {
	var descriptions []string
	for bit, description := range causeDescriptions {
		if t.causes&(1<<bit) != 0 {
			descriptions = append(descriptions, description)
		}
	}
	description := strings.Join(descriptions, "; ")
	if t.fallbackReason != "" {
		description += " (the comparison is coarse: " + t.fallbackReason + ")"
	}
	return model.Conflict{Table: table, Columns: t.columns, Keys: t.keys, ChangeCount: t.changeCount, Cause: description}
}
