package overwrite_test

import (
	"cmp"
	"flag"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/overwrite/overwritetest"
	"github.com/pgland/pgland/model"
)

var largeRowCount = flag.Int("overwrite.rows", 200_000, "the rows of TestMemoryIsBounded, which has the default limits at 10 million")

func TestRuleMissesNothingBeyondItsLimits(t *testing.T) {
	t.Parallel()
	f := overwritetest.NewFixture(t, installtest.NewDatabase(t, overwritetest.SchemaSQL))
	f.VerifyPlan(overwritetest.Plan{Forms: overwritetest.AllForms, DefaultCaseCount: 150, IsStricter: true, Land: func(current overwritetest.Case) error {
		limits := overwrite.DefaultLimits()
		limits.BaselineRows = int(current.Seed % 5)
		limits.TrackedBytes = int(current.Seed%7) * 400
		rehearsed := f.Rehearse(current.Source)
		program := f.BindLanding(rehearsed, nil, "")
		program.Overwrites.Limits = limits
		baseline, err := f.Execute(program, 0).Overwrites.BuildBaseline()
		require.NoError(t, err)
		// BuildBaseline lists no key. A unique key then counts as unknown, but a table without one needs the rehearsal's lists.
		if listed := rehearsed.Evidence.Baseline["public.keyless_items"]; listed != nil {
			baseline["public.keyless_items"] = cmp.Or(baseline["public.keyless_items"], listed)
			baseline["public.keyless_items"].Searches = listed.Searches
			baseline["public.keyless_items"].RebuiltRowCount = listed.RebuiltRowCount
		}
		current.CommitCustomerWrites()
		program = f.BindLanding(rehearsed, baseline, current.OldestRunningXID)
		program.Overwrites.Limits = limits
		return f.Execute(program, int(current.Seed%3)).CheckOverwrites()
	}})
}

func measureHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// It is not parallel, because it measures the process's heap.
func TestMemoryIsBounded(t *testing.T) {
	const fullRowCount = 10_000_000
	f := overwritetest.NewFixture(t, installtest.NewDatabase(t, `CREATE TABLE counters (id int PRIMARY KEY, total int, note text)`))
	program := f.BindLanding(f.Rehearse(`DO $$ BEGIN UPDATE counters SET total = total + 5; END $$`), nil, "")
	rule := &program.Overwrites
	for _, limit := range []*int{&rule.Limits.TrackedBytes, &rule.Limits.BaselineRows, &rule.Limits.BaselineBytes} {
		*limit = *limit * *largeRowCount / fullRowCount
	}
	recordRows := func(oldTotal, newTotal int) *overwrite.Recorder {
		initialBytes := measureHeapBytes()
		recorder := rule.NewRecorder()
		require.NoError(t, recorder.RecordBatch(overwrite.Clock{}, func(record func(overwrite.Write) error) (err error) {
			write := overwrite.Write{Table: program.Catalog.FindTable("", "counters"), IsOriginal: true}
			for id := 0; id < *largeRowCount && err == nil; id++ {
				write.Before = new(fmt.Sprintf("(%d,%d,%060[1]d)", id, oldTotal))
				write.After = new(fmt.Sprintf("(%d,%d,%060[1]d)", id, newTotal))
				err = record(write)
			}
			return err
		}))
		byteCount := measureHeapBytes() - initialBytes
		t.Logf("the recorder of %d rows has %d MiB", *largeRowCount, byteCount>>20)
		require.Less(t, byteCount, 2*(rule.Limits.TrackedBytes+rule.Limits.BaselineBytes))
		return recorder
	}
	baseline, err := recordRows(100, 105).BuildBaseline()
	require.NoError(t, err)
	require.True(t, baseline["public.counters"].IsTruncated)
	rule.Baseline = baseline
	isReadable := func(uint32) bool { return true }
	require.NoError(t, recordRows(1000, 1005).Check(isReadable))
	var refusal *model.Refusal
	require.ErrorAs(t, recordRows(1000, 105).Check(isReadable), &refusal)
	require.EqualValues(t, *largeRowCount, refusal.KeyCount)
}

func TestEvidenceOfAnEarlierReleaseProvesNoValue(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		source      string
		customerSQL string
		isRefused   bool
	}{
		{`UPDATE accounts SET balance = 105 WHERE id = 1`, `UPDATE accounts SET balance = 7 WHERE id = 2`, false},
		{`UPDATE events SET amount = amount + 5`, `UPDATE events SET amount = 7`, false},
		{`UPDATE accounts SET balance = 105`, `UPDATE accounts SET balance = 7`, true},
		{`UPDATE accounts SET balance = 105`, `UPDATE accounts SET balance = 105`, true},
		{`UPDATE documents SET title = 'final'`, `UPDATE documents SET title = NULL`, true},
	} {
		f.Commit(`CALL reset_rows()`)
		program := f.BindLanding(f.Rehearse(test.source), overwrite.NewUnknownBaseline(), f.AssignXID())
		f.Commit(test.customerSQL)
		err := f.Execute(program, 0).CheckOverwrites()
		if test.isRefused {
			require.ErrorContains(t, err, "an earlier release of pgland rehearsed it, so submit it again", test)
		} else {
			require.NoError(t, err, test)
		}
	}
}
