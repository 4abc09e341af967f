package footprint

// A Timing says when invoked code runs, relative to the rows of its statement.
//
// PostgreSQL runs the BEFORE triggers for all rows, then the AFTER triggers and referential
// actions for all rows, and then those that the actions have queued. Dividing the statement
// interleaves these passes. Within one pass, it only changes the order of the rows.

import "math"

// Timing identifies a pass over the rows of a statement. A negative value is the pass of one site alone.
type Timing int

// The passes.
const (
	// TimingUnknown is that of the statement's own expressions, of code that reads in the
	// statement's snapshot, and of code that runs in several passes.
	TimingUnknown Timing = iota
	TimingBefore
	// TimingAfter increases by one for each referential action between the statement and the code.
	TimingAfter
	TimingUnassigned Timing = math.MaxInt
)
