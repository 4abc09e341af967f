package fence

import "slices"

// WaitsForHolders reports whether a fence on rows first waits until their holders have passed the gate.
func WaitsForHolders(rows []RowLock) bool {
	return len(slices.DeleteFunc(slices.Clone(rows), RowLock.isQuiet)) >= 2
}
