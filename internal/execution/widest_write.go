package execution

import (
	"fmt"

	"github.com/pgland/pgland/model"
)

// maxLockedWriteBytes takes PostgreSQL about 15 ms to print, during which it cannot be interrupted.
const maxLockedWriteBytes = 4 << 20

// WidestWrite describes the listed update or delete whose old and new row have the longest text.
type WidestWrite struct {
	Table     string `json:"table"`
	ByteCount int    `json:"bytes"`
}

// CheckInPlace returns a *model.Refusal if capturing the write would hold its row's lock for too long.
func (w WidestWrite) CheckInPlace() error {
	if w.ByteCount <= maxLockedWriteBytes {
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Table: w.Table,
		Message: fmt.Sprintf("the old and new version of a written row of %s have %d bytes as text, and the limit is %d: "+
			"pgland records them while it holds the row's lock, and could not release that in time for a customer", w.Table, w.ByteCount, maxLockedWriteBytes),
		Hint: "Exclude that row from the change.",
	}
}
