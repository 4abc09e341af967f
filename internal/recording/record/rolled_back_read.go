package record

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// maxRepeatedWriteCount limits RolledBackRead.PrecedingWrites, of which each read stores a copy.
const maxRepeatedWriteCount = 50

// RolledBackRead is the result that a client saw after writes that were then rolled back.
type RolledBackRead struct {
	Result          Result   `json:"result"`
	RowCount        int64    `json:"row_count"`
	PrecedingWrites []*Entry `json:"preceding_writes"`
	// NewValues has, by column index, the values that the result without those writes lacks. If it has any, Result has rows.
	NewValues map[int][]string `json:"new_values,omitempty"`
}

// ReplaceRolledBackResult sets the result of the read e to rows, which it returns without the preceding writes. It saves the original result
// if one of the writes can have computed a value from stored data, or if e can have joined their rows with stored data.
func (e *Entry) ReplaceRolledBackResult(rows [][]*string, writes []*Entry, hasComputingWrite bool, code *ReadingCode) {
	original := &RolledBackRead{Result: *e.Result, RowCount: e.RowCount}
	originalRows := slices.Concat(e.Result.Rows, e.DigestedRows)
	e.SetRows(rows)
	if e.RolledBackRead == nil {
		isEqual := e.Result.Digest == original.Result.Digest &&
			slices.EqualFunc(e.Result.Rows, original.Result.Rows, func(left, right []*string) bool { return formatRow(left) == formatRow(right) })
		if len(writes) == 0 || !hasComputingWrite && (isEqual || !code.CanReadSeveralTables(e)) {
			return
		}
		original.NewValues = listNewValues(originalRows, rows)
		if len(original.NewValues) > 0 {
			original.Result.Rows = originalRows
			original.Result.Digest = ""
		}
		e.RolledBackRead = original
	} else if read := e.RolledBackRead; len(read.Result.Rows) > 0 { // An outer rollback has removed more writes.
		read.NewValues = listNewValues(read.Result.Rows, rows)
	}
	if len(writes)+len(e.RolledBackRead.PrecedingWrites) > maxRepeatedWriteCount {
		e.RolledBackRead = nil
		e.Problem = fmt.Sprintf("its result cannot be asserted, because it followed more than %d writes that were rolled back", maxRepeatedWriteCount)
		return
	}
	e.RolledBackRead.PrecedingWrites = slices.Concat(writes, e.RolledBackRead.PrecedingWrites)
}

// listRepeatedWrites returns copies of writes as a read's assertion executes them: without EXPLAIN ANALYZE, and without changes to indexes.
func (s *Schema) listRepeatedWrites(writes []*Entry) (repeatedWrites []*Entry) {
	// ON CONFLICT can depend on a unique index.
	hasUpsert := slices.ContainsFunc(writes, func(write *Entry) bool {
		return s.listReachedCode(write, parseEntry(write), write.SQL).has(codeKey{"conflict", eventRead})
	})
	for _, write := range writes {
		root := parseEntry(write)
		changesIndex := root.GetIndexStmt() != nil || root.GetDropStmt().GetRemoveType() == pg.ObjectType_OBJECT_INDEX
		mayBeUnique := root.GetIndexStmt() == nil || root.GetIndexStmt().Unique
		if root.GetReindexStmt() != nil || changesIndex && (!hasUpsert || !mayBeUnique) {
			continue
		}
		repeated := *write
		explain := root.GetExplainStmt()
		if explain != nil {
			root = explain.Query
			repeated.Problem = ""
			repeated.Result = nil
		}
		if s.pinDependentTimes(write, root) || explain != nil {
			var err error
			if repeated.SQL, err = formatStatement(root); err != nil {
				repeated.Problem = err.Error()
			}
		}
		repeatedWrites = append(repeatedWrites, &repeated)
	}
	return repeatedWrites
}

// formatRolledBackAssertion returns a DO block that repeats the writes of entry.RolledBackRead in a
// subtransaction, asserts the result that the client saw, and rolls the subtransaction back.
func (b *builder) formatRolledBackAssertion(entry *Entry) (string, error) {
	var body strings.Builder
	writes := b.generated.schema.listRepeatedWrites(entry.RolledBackRead.PrecedingWrites)
	settings := entry.Settings
	for _, write := range writes {
		sql, err := b.formatRepeatedStatement(write)
		if err != nil {
			return "", fmt.Errorf("it followed a write that was rolled back and cannot be repeated: %w", err)
		}
		body.WriteString(formatSettingChanges("  PERFORM", settings, write.Settings))
		settings = write.FinalSettings
		fmt.Fprintf(&body, "  EXECUTE %s;\n", quoteWithDollars("sql", sql))
	}
	body.WriteString(formatSettingChanges("  PERFORM", settings, entry.Settings))
	original, previousValuesSQL := b.maskGeneratedValues(entry, writes)
	assertion, err := b.wrapInAssertion(original, parseEntry(entry), original.SQL)
	const rollback = "  RAISE SQLSTATE 'PLRBK';\nEXCEPTION WHEN SQLSTATE 'PLRBK' THEN NULL;\nEND"
	if previousValuesSQL == "" {
		return "DO " + quoteWithDollars("block", fmt.Sprintf(" BEGIN\n%s  EXECUTE %s;\n%s ", body.String(), quoteWithDollars("sql", assertion), rollback)), err
	}
	return "DO " + quoteWithDollars("block", fmt.Sprintf(" DECLARE pgland_values text[]; BEGIN FOR pgland_execution IN 1..2 LOOP BEGIN\n%s"+
		"  IF pgland_execution = 1 THEN EXECUTE %s INTO pgland_values;\n  ELSE EXECUTE %s USING pgland_values;\n  END IF;\n%s; END LOOP; END ",
		body.String(), quoteWithDollars("sql", previousValuesSQL), quoteWithDollars("sql", assertion), rollback)), err
}
