package seal_test

import (
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

//go:embed testdata/oracle.sql
var oracleSchema string

var independentCommitCount = flag.Int("seal.commits", 500, "number of independent commits over which false conflicts are counted")

// describeOutcome is the oracle's view of an execution: its error, its effects,
// and each write with its key. A number is given by its difference, so that a relative update
// has the same description after a concurrent one.
func (f *fixture) describeOutcome(outcome execution.Outcome, err error) []string {
	if err != nil {
		return []string{err.Error()}
	}
	var lines []string
	for _, effect := range outcome.Effects {
		lines = append(lines, string(effect.Payload))
	}
	for oid, written := range outcome.Writes {
		for _, change := range written.Rows {
			lines = append(lines, fmt.Sprint(oid, describeRowChange(change, f.tables.GetTable(oid).Key)))
		}
	}
	slices.Sort(lines)
	return lines
}

// nullIncrement describes a NULL that stays one. "a = a + 1" does that too, and
// commutes with a customer's write of NULL as it does with any other.
const nullIncrement = "a+?"

func isSameOutcome(left, right []string) bool {
	return slices.EqualFunc(left, right, func(left, right string) bool {
		return slices.ContainsFunc([]string{"", " a+1"}, func(meaning string) bool {
			return strings.ReplaceAll(left, " "+nullIncrement, meaning) == strings.ReplaceAll(right, " "+nullIncrement, meaning)
		})
	})
}

func describeRowChange(change model.RowChange, key []string) (parts []string) {
	getText := func(row model.Row, name string) string {
		if row == nil {
			return "absent"
		} else if row[name] == nil {
			return "NULL"
		}
		return *row[name]
	}
	for _, name := range []string{"id", "code", "token", "a", "b", "s", "at", "n"} {
		before, after := getText(change.Before, name), getText(change.After, name)
		beforeNumber, beforeErr := strconv.ParseFloat(before, 64)
		afterNumber, afterErr := strconv.ParseFloat(after, 64)
		switch {
		case name == "code" || slices.Contains(key, name):
			parts = append(parts, before+">"+after)
		case name == "a" && before == "NULL" && after == "NULL":
			parts = append(parts, nullIncrement)
		case before == after:
		case beforeErr == nil && afterErr == nil:
			parts = append(parts, fmt.Sprint(name, "+", afterNumber-beforeNumber))
		default:
			parts = append(parts, name+":"+before+">"+after)
		}
	}
	return parts
}

// trialCounts counts customer commits by whether they changed the proposal's outcome.
type trialCounts struct {
	conflicting, independent, falseConflicts int
	lastFalseConflict                        string
}

func (c trialCounts) String() string {
	return fmt.Sprintf("%d conflicting commits, %d independent commits, %d false conflicts", c.conflicting, c.independent, c.falseConflicts)
}

// listUsedTables returns the tables that source can read or write.
func listUsedTables(source string) []string {
	var tables []string
	usesBaseTables := strings.Contains(source, "_view") || strings.Contains(source, "_b(")
	for _, table := range allTables {
		if strings.Contains(source, table) || usesBaseTables && (table == "by_integer" || table == "by_pair") {
			tables = append(append(tables, table), relatedTables[table]...)
		}
	}
	return tables
}

// trial is one proposal under a history of customer writes.
type trial struct {
	*fixture
	generator    *generator
	source       string
	maxProbeRows int
	counts       *trialCounts
	// remainingWrites is the number of customer writes still to be tried.
	remainingWrites int
}

func (f *fixture) runTrial(t require.TestingT, g *generator, source string, maxProbeRows int, counts *trialCounts) {
	f.commit(t, "CALL reset_tables()")
	current := &trial{fixture: f, generator: g, source: source, maxProbeRows: maxProbeRows, counts: counts, remainingWrites: 20}
	for current.remainingWrites > 0 && len(listUsedTables(source)) > 0 {
		current.runRehearsal(t)
	}
}

// runRehearsal rehearses, then commits customer writes until the seal finds a
// conflict. After each write, the oracle executes the proposal again.
func (r *trial) runRehearsal(t require.TestingT) {
	since := r.getBranchPoint(t)
	target, outcome, err := r.rehearse(t, r.source, r.maxProbeRows)
	if err != nil {
		var refusal *model.Refusal
		require.ErrorAs(t, err, &refusal)
		require.Contains(t, []string{"21", "23"}, refusal.SQLState[:2], "only the data may make this fail: %v\n%s", err, r.source)
		r.remainingWrites = 0
		return
	}
	expected := r.describeOutcome(outcome, nil)
	watch, preliminary := r.index.Watch(target, since), r.summaryIndex.Watch(r.preliminary, since)
	defer watch.Close()
	defer preliminary.Close()
	var history []string
	for r.remainingWrites > 0 {
		r.remainingWrites--
		sql := r.generator.generateCustomerWrite(listUsedTables(r.source))
		if tag, err := r.customer.Exec(r.t.Context(), sql); err != nil || tag.RowsAffected() == 0 {
			continue
		}
		history = append(history, sql)
		actual := r.describeOutcome(r.execute(t, r.source, nil))
		conflicts := r.seal(t, watch).Conflicts
		if !isSameOutcome(expected, actual) {
			r.counts.conflicting++
			report := fmt.Sprintf("%s\nhistory: %q\nbefore: %q\nafter: %q\n%s", r.source, history, expected, actual, formatJSON(t, target))
			require.NotEmpty(t, conflicts, "missed by a live watch:\n%s", report)
			require.NotEmpty(t, r.sealOnce(t, r.index, target, since).Conflicts, "missed by the history:\n%s", report)
			r.commit(t, "UPDATE seed SET id = id WHERE id = 1") // This moves the last change into the summary.
			require.NotEmpty(t, r.sealOnce(t, r.summaryIndex, target, since).Conflicts, "missed by the summary:\n%s", report)
			require.NotEmpty(t, r.sealAfter(t, preliminary, target, since).Conflicts, "missed after a preliminary watch:\n%s", report)
			return
		}
		if r.counts.independent++; len(conflicts) > 0 {
			r.counts.falseConflicts++
			r.counts.lastFalseConflict = fmt.Sprintf("%s\n%s\n%+v", sql, r.source, conflicts)
			return
		}
	}
	require.Empty(t, r.sealOnce(t, r.index, target, since).Conflicts, "the history disagrees with the live watch:\n%s\n%q", r.source, history)
}

func drawGenerator(t *rapid.T) (g *generator, maxProbeRows int) {
	// One seed per trial gives uniform choices, where rapid's own favor the first options.
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
	g = &generator{drawIndex: random.IntN}
	g.tables = []string{g.choose(allTables...), g.choose(allTables...)}
	if random.IntN(4) == 0 {
		return g, 3
	}
	return g, defaultProbeRows
}

func TestSealMissesNoConflict(t *testing.T) {
	runForEachMethod(t, oracleSchema, checkRehearsalSeals)
}

func (f *fixture) requireTraces(t *testing.T) {
	t.Log(f.tracedCount, "complete traces")
	if f.method == footprint.MethodObserved {
		require.Greater(t, f.tracedCount, 20, "too few traces to prove anything")
	}
}

func checkRehearsalSeals(t *testing.T, f *fixture) {
	f.commit(t, "SET synchronous_commit = off")
	var counts trialCounts
	rapid.Check(t, func(t *rapid.T) {
		g, maxProbeRows := drawGenerator(t)
		f.runTrial(t, g, g.generateProposal(f.method), maxProbeRows, &counts)
	})
	t.Log(counts)
	f.requireTraces(t)
	require.Greater(t, counts.conflicting, 10, "too few conflicts to prove anything")
}

func TestFalseConflictsAreRareForKeysAndRanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, oracleSchema)
	f.commit(t, "SET synchronous_commit = off")
	var counts trialCounts
	g := &generator{drawIndex: rand.New(rand.NewPCG(1, 2)).IntN}
	for counts.independent < *independentCommitCount {
		g.tables = []string{g.choose(keyedTables...)}
		f.runTrial(t, g, g.generateSimpleProposal(), defaultProbeRows, &counts)
	}
	t.Log(counts)
	require.Greater(t, counts.conflicting, 10, "too few conflicts to prove anything")
	require.Less(t, counts.falseConflicts*100, counts.independent, counts.lastFalseConflict)
}
