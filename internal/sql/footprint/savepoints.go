package footprint

// A row version that is written in a savepoint has the subtransaction's ID as its xmin, while txid_current() returns
// the top-level ID. Code that compares the two, as a history trigger can, then does not recognize its own writes.

import (
	"slices"
)

// CanObserveSavepoints reports whether the file's result can depend on whether its writes run in a savepoint.
func (f *Footprint) CanObserveSavepoints() bool { return CanObserveSavepoints(f.Uses) }

// CanObserveSavepoints is [Footprint.CanObserveSavepoints] for the uses of an analysis that has not finished.
func CanObserveSavepoints(groups []UseGroup) bool {
	return slices.ContainsFunc(groups, func(group UseGroup) bool { return group.IsOpaque || group.ReadsTransactionID })
}
