package rowlog

import (
	"cmp"
	"slices"
)

// A shadow landing stores its writes before its fence, and in no particular order. For
// a row that it repairs afterwards, it stores the earlier writes again as retractions.

// Staging describes a write of a shadow landing. It is zero for any other write.
type Staging struct {
	// Position orders the writes. It starts at 1.
	Position       int
	StatementIndex int
	IsRetraction   bool
}

// appendStaging adds a header without records, which applies to the chunk's following writes.
func (e *Encoder) appendStaging(staging Staging) {
	e.staging = staging
	if staging.IsRetraction {
		e.appendNumber(stagingHeader | flagRetraction)
	} else {
		e.appendNumber(stagingHeader)
	}
	e.appendNumber(staging.Position)
	e.appendNumber(max(staging.StatementIndex, 0))
}

// ResolveStaging applies the retractions among all writes of a log, and sorts the remaining ones.
func ResolveStaging(writes []Write) []Write {
	if len(writes) == 0 || writes[0].Position == 0 {
		return writes
	}
	type identity struct {
		table    string
		position int
		before   string
		after    string
	}
	retractedCounts := map[identity]int{}
	var remaining []Write
	for _, write := range slices.Backward(writes) {
		key := identity{write.Table.Name, write.Position, write.getStoredText(write.Before), write.getStoredText(write.After)}
		switch {
		case write.IsRetraction:
			retractedCounts[key]++
		case retractedCounts[key] > 0:
			retractedCounts[key]--
		default:
			remaining = append(remaining, write)
		}
	}
	slices.Reverse(remaining)
	slices.SortStableFunc(remaining, func(a, b Write) int { return cmp.Compare(a.Position, b.Position) })
	statementIndex := -1
	for index, write := range remaining {
		if !write.IsFromTrigger {
			remaining[index].StartsStatement = write.StatementIndex != statementIndex
			statementIndex = write.StatementIndex
		}
	}
	return remaining
}
