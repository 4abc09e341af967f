package record

import (
	"fmt"
	"slices"
	"strings"
)

// maxRepeatedWriteCount limits RolledBackRead.PrecedingWrites, of which each read stores a copy.
const maxRepeatedWriteCount = 50

// RolledBackRead is the result that a client saw after writes that were then rolled back.
type RolledBackRead struct {
	Result          Result   `json:"result"`
	RowCount        int64    `json:"row_count"`
	PrecedingWrites []*Entry `json:"preceding_writes"`
}

// ReplaceRolledBackResult sets the result of the read e to rows, which it returns without the preceding writes. It saves the original result
// if one of the writes can have computed a value from stored data, or if e can have joined their rows with stored data.
func (e *Entry) ReplaceRolledBackResult(rows [][]*string, writes []*Entry, hasComputingWrite bool, code *ReadingCode) {
	original := &RolledBackRead{Result: *e.Result, RowCount: e.RowCount}
	e.SetRows(rows)
	if e.RolledBackRead == nil {
		isEqual := e.Result.Digest == original.Result.Digest &&
			slices.EqualFunc(e.Result.Rows, original.Result.Rows, func(left, right []*string) bool { return formatRow(left) == formatRow(right) })
		if len(writes) == 0 || !hasComputingWrite && (isEqual || !code.CanReadSeveralTables(e)) {
			return
		}
		e.RolledBackRead = original
	}
	if len(writes)+len(e.RolledBackRead.PrecedingWrites) > maxRepeatedWriteCount {
		e.RolledBackRead = nil
		e.Problem = fmt.Sprintf("its result cannot be asserted, because it followed more than %d writes that were rolled back", maxRepeatedWriteCount)
		return
	}
	e.RolledBackRead.PrecedingWrites = slices.Concat(writes, e.RolledBackRead.PrecedingWrites)
}

// formatRolledBackAssertion returns a DO block that repeats the writes of entry.RolledBackRead in a
// subtransaction, asserts the result that the client saw, and rolls the subtransaction back.
func (b *builder) formatRolledBackAssertion(entry *Entry) (string, error) {
	var body strings.Builder
	for _, write := range entry.RolledBackRead.PrecedingWrites {
		sql, err := b.formatRepeatedStatement(write)
		if err != nil {
			return "", fmt.Errorf("it followed a write that was rolled back and cannot be repeated: %w", err)
		}
		fmt.Fprintf(&body, "  EXECUTE %s;\n", quoteWithDollars("sql", sql))
	}
	original := *entry
	original.Result, original.RowCount = &entry.RolledBackRead.Result, entry.RolledBackRead.RowCount
	assertion, err := b.wrapInAssertion(&original, parseEntry(entry), entry.SQL)
	return "DO " + quoteWithDollars("block", fmt.Sprintf(" BEGIN\n%s  EXECUTE %s;\n  RAISE SQLSTATE 'PLRBK';\nEXCEPTION WHEN SQLSTATE 'PLRBK' THEN NULL;\nEND ",
		body.String(), quoteWithDollars("sql", assertion))), err
}
