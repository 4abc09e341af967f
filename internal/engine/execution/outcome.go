package execution

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

const maxFailingRows = 10

// Outcome is what the steps that were sent so far have done.
type Outcome struct {
	Result model.Result
	// Effects has every distinct effect.
	Effects    []model.Effect
	Overwrites *overwrite.Recorder
	// Durations has each step's time on the database's clock.
	Durations map[Step]time.Duration
	// TextCaptureDurations has the time that each step would take longer without typed capture.
	TextCaptureDurations map[Step]time.Duration
	// AccessedTables has the OID of every table that was read or written.
	AccessedTables []uint32
	// RowLocks has the locks of each statement's first rows in each table. A row can repeat.
	RowLocks []RowLock
	// UpdatedKeys has the keys of each table's first updated or deleted rows, except
	// keys without a UTF-8 form. The counts in Result tell whether it is complete.
	UpdatedKeys []UpdatedKeys
	WidestWrite WidestWrite
	// CapturedBytes estimates the length of all old and new rows in pgland.captured_rows.
	CapturedBytes int64
	// RowWrites has every write, in the order of capture, if HasAllRowWrites. That
	// is false beyond Options.KeptWriteLimit.
	RowWrites       []RowWrite
	HasAllRowWrites bool
	// IsReadable says, by the OID of a written root table, whether the role can read all of it.
	IsReadable map[uint32]bool
	// Writes has an entry for the OID of each root table that was written.
	Writes map[uint32]analyzer.WrittenRows
}

// GetOutcome returns the outcome so far. Later steps can change its maps.
func (t *Transaction) GetOutcome() Outcome {
	result := model.Result{Tables: []model.TableResult{}, Checks: []model.CheckResult{}, Effects: t.effects.summarize(), Notes: t.program.File.Notes}
	result.Objects = t.objectChanges
	writes := map[uint32]analyzer.WrittenRows{}
	for oid, table := range t.capture.tables {
		result.Tables = append(result.Tables, *table)
		result.Tables[len(result.Tables)-1].Updated += t.summedCounts[oid]
		result.SummedUpdateCount += t.summedCounts[oid]
		rows := t.capture.rowChanges[oid]
		writes[oid] = analyzer.WrittenRows{Rows: rows, IsComplete: int64(len(rows)) == table.Inserted+table.Updated+table.Deleted}
	}
	slices.SortFunc(result.Tables, func(a, b model.TableResult) int { return strings.Compare(a.Table, b.Table) })
	for _, index := range slices.Sorted(maps.Keys(t.checks)) {
		result.Checks = append(result.Checks, t.checks[index])
	}
	for _, duration := range t.durations {
		result.DurationMilliseconds += model.ToMilliseconds(duration)
	}
	outcome := Outcome{
		Result: result, Effects: t.effects.effects, Overwrites: t.overwrites, Durations: t.durations, TextCaptureDurations: t.estimateTextCapture(),
		AccessedTables: t.audit.accessedTables, RowLocks: t.capture.rowLocks, UpdatedKeys: t.capture.updatedKeys, Writes: writes,
		HasAllRowWrites: t.keepsWrites(), IsReadable: t.capture.isReadable, WidestWrite: t.capture.widestWrite, CapturedBytes: t.capture.estimateBytes(),
	}
	if outcome.HasAllRowWrites {
		outcome.RowWrites = t.capture.keptWrites
		outcome.Result.HasAllRows = t.options.KeptWriteLimit == RowLogLimit
	}
	outcome.Result.HasWideRow = t.capture.widestWrite.ByteCount > maxLockedWriteBytes
	return outcome
}

func (t *Transaction) readCheck(index int, rows pgx.Rows) error {
	if result := ReadCheck(t.program.File.Checks[index], rows); rows.Err() == nil && len(t.checks[index].FailingRows) == 0 {
		t.checks[index] = result
	}
	return nil
}

// ReadCheck reads the rows, in text format, of a query from WrapCheck.
func ReadCheck(check proposal.Check, rows pgx.Rows) model.CheckResult {
	result := model.CheckResult{Name: check.Name, Passed: true}
	for rows.Next() {
		if result.Passed {
			result.Passed, result.Columns = false, listDistinctNames(rows)
		}
		row := model.Row{}
		for position, value := range rows.RawValues() {
			row[result.Columns[position]] = copyValue(value)
		}
		result.FailingRows = append(result.FailingRows, rowlog.TruncateValues(row))
	}
	return result
}

// WrapCheck limits a check's query to the rows that a report shows. A check
// usually returns none, so MATERIALIZED keeps the planner from optimizing for the first rows.
func WrapCheck(sql string) string {
	return fmt.Sprintf("WITH failing AS MATERIALIZED (SELECT * FROM (%s\n) failing) SELECT * FROM failing LIMIT %d", sql, maxFailingRows)
}

// listDistinctNames returns the names of the columns, numbering repeated ones.
func listDistinctNames(rows pgx.Rows) []string {
	var names []string
	for _, field := range rows.FieldDescriptions() {
		name := field.Name
		for number := 2; slices.Contains(names, name); number++ {
			name = fmt.Sprintf("%s_%d", field.Name, number)
		}
		names = append(names, name)
	}
	return names
}

// VerifyChecks returns a *model.Refusal if a check has failed, or COPY has fired a rule.
func (t *Transaction) VerifyChecks() error {
	if err := t.program.checkCopyTargets(); err != nil {
		return err
	}
	for index, check := range t.program.File.Checks {
		if result, hasRun := t.checks[index]; hasRun && !result.Passed {
			return NewCheckRefusal(check, result)
		}
	}
	return nil
}

// HasCheckFailed reports whether a part of the check step has returned a row. [Transaction.VerifyChecks] then fails.
func (t *Transaction) HasCheckFailed(step Step) bool {
	result, hasRun := t.checks[step.Index]
	return hasRun && !result.Passed
}

// NewCheckRefusal returns the refusal for a check that has failed.
func NewCheckRefusal(check proposal.Check, result model.CheckResult) *model.Refusal {
	count := fmt.Sprintf("%d rows", len(result.FailingRows))
	switch len(result.FailingRows) {
	case 1:
		count = "1 row"
	case maxFailingRows:
		count = "at least " + count
	}
	return &model.Refusal{
		Reason: model.ReasonCheckFailed, Line: check.Line,
		Message: fmt.Sprintf("check %s returned %s", check.Name, count),
		Hint:    "A check passes only if it returns no row. Correct the change or the check, and submit it again.",
	}
}

// CheckOverwrites returns a *model.Refusal if the writes so far break the overwrite rule.
func (o Outcome) CheckOverwrites() error {
	err := o.Overwrites.Check(func(rootOID uint32) bool { return o.IsReadable[rootOID] })
	if err != nil {
		return err
	}
	return o.Overwrites.CheckRebuiltTables(o.Result)
}

// ListDurations returns the time of each step in a landing, in the order of ListSteps.
func (o Outcome) ListDurations(program *Program) []time.Duration {
	var durations []time.Duration
	for _, step := range program.ListSteps() {
		durations = append(durations, o.Durations[step]+o.TextCaptureDurations[step])
	}
	return durations
}

// SumDurations returns the total of durations.
func SumDurations(durations []time.Duration) (total time.Duration) {
	for _, duration := range durations {
		total += duration
	}
	return total
}
