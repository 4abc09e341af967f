// Package unsupported defines the error with which the shadow strategy declines a
// proposal. The proposal then lands by a plan that runs its SQL unchanged.
package unsupported

import "fmt"

// The remedies that several restrictions suggest.
const (
	UseRanges    = "If it need not be atomic, add -- pgland:batch TABLE to land it as a series."
	UseBuiltIns  = "Write the expression with built-in functions, or read the tables with a join."
	UsePlainForm = "Write it as a plain UPDATE, DELETE, MERGE or INSERT ... SELECT."
)

// Error says why SQL cannot be staged.
type Error struct {
	// Construct is a clause that completes "it cannot be staged, because".
	Construct string
	// Remedy is a sentence that says what would fit.
	Remedy string
}

func (e *Error) Error() string { return e.Construct }

// New returns an *Error whose Construct is formatted from format and arguments.
func New(remedy, format string, arguments ...any) error {
	return &Error{Construct: fmt.Sprintf(format, arguments...), Remedy: remedy}
}
