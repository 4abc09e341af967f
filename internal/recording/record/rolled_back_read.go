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

// KeepRolledBackResult saves the result of the read e, which followed writes, if one of them can have computed a value from stored data.
func (e *Entry) KeepRolledBackResult(writes []*Entry, hasComputingWrite bool) {
	if e.RolledBackRead == nil {
		if !hasComputingWrite {
			return
		}
		e.RolledBackRead = &RolledBackRead{Result: *e.Result, RowCount: e.RowCount}
	}
	if len(writes)+len(e.RolledBackRead.PrecedingWrites) > maxRepeatedWriteCount {
		e.RolledBackRead = nil
		e.Problem = fmt.Sprintf("its result cannot be asserted, because it followed more than %d writes that were rolled back", maxRepeatedWriteCount)
		return
	}
	e.RolledBackRead.PrecedingWrites = slices.Concat(writes, e.RolledBackRead.PrecedingWrites)
}

// CanComputeFromData reports whether the write e has scanned a table, and is neither COPY nor INSERT ... VALUES without a subquery or ON CONFLICT.
func (e *Entry) CanComputeFromData() bool {
	if e.ScansNoTable {
		return false
	}
	statement := Analyze(e.SQL)
	if insert := statement.Insert; insert != nil {
		return insertsQuery(insert) || insert.OnConflictClause != nil || len(statement.Relations) > 1
	}
	return statement.CopyFrom == nil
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
