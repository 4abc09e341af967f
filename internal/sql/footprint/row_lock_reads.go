package footprint

// A row's xmax is not 0 once any transaction has locked it, also after that transaction's rollback.
// Code that reads xmax would therefore see the row locks that pgland adds to those of the file.

import (
	"slices"
)

// ReadsRowLocks reports whether the file's result can depend on row locks that it does not take itself.
func (f *Footprint) ReadsRowLocks() bool {
	return slices.ContainsFunc(f.Uses, func(group UseGroup) bool { return group.ReadsRowLocks })
}
