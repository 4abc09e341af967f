package differential

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var (
	firstSeed        = flag.Uint64("differential.seed", 1, "the first seed")
	caseCount        = flag.Int("differential.cases", 360, "the number of cases after which no further seed starts")
	workerCount      = flag.Int("differential.workers", max(min(runtime.NumCPU(), 4), runtime.NumCPU()/3), "the number of clusters")
	selectedStrategy = flag.String("differential.plan", "", "the only plan to force: direct, optimistic or shadow")
	reductionTimeout = flag.Duration("differential.reduction", 2*time.Minute, "the time for the reduction of one failure")
	executablePath   = flag.String("differential.executable", "", "a pgland program with failpoints, for a machine that cannot build one")
	maxReproductions = flag.Int("differential.reproductions", 1, "the number of failures of one kind and plan that are reduced and printed")
)

var allStrategies = []model.Strategy{model.StrategyDirect, model.StrategyOptimistic, model.StrategyShadow}

// A run of at least minSampleSize cases proves too little outside these shares of its cases.
const (
	minSampleSize         = 300
	minLandedPercent      = 3
	minInterleavedPercent = 1
	maxAmbiguousPercent   = 1
)

// The names of counters.
const (
	casesCounter       = "cases"
	ambiguousCounter   = "ambiguous cases"
	landedCounter      = "%s: landed"
	interleavedCounter = "%s: landed after a commit during the landing"
	barrierCounter     = "%s: landed behind the barrier after a commit during the landing"
	reachedCounter     = "shadow: landed after %s"
)

// largeTablePoints are failpoints that only large tables reach in production.
// A run with that many landings under "shadow" requires one after each.
var largeTablePoints = map[string]int{"shadow_after_chunk": 30, "shadow_after_deferral": 300, "shadow_after_pass": 30}

func TestMain(m *testing.M) { pgtest.Main(m) }

// testRun hands out scenarios to the workers, and counts their outcomes.
type testRun struct {
	t          *testing.T
	caseCount  int
	strategies []model.Strategy
	// reportedFailures keeps a failure that all plans share from being reduced for each.
	reportedFailures sync.Map

	mutex sync.Mutex
	// startedCount counts pairs of a seed and a strategy.
	startedCount int
	counts       map[string]int
}

// newTestRun replaces strategies by -differential.plan if that is set.
func newTestRun(t *testing.T, caseCount int, strategies []model.Strategy) *testRun {
	if *selectedStrategy != "" {
		strategies = []model.Strategy{model.Strategy(*selectedStrategy)}
		require.Subset(t, allStrategies, strategies, "-differential.plan")
	}
	return &testRun{t: t, caseCount: caseCount, strategies: strategies, counts: map[string]int{}}
}

func TestLandingsEqualPlainSQL(t *testing.T) {
	t.Parallel()
	run := newTestRun(t, *caseCount, allStrategies)
	var workers sync.WaitGroup
	for index := range *workerCount {
		workers.Go(func() { t.Run(fmt.Sprint("worker", index+1), func(t *testing.T) { run.runWorker(t, startRunner(t)) }) })
	}
	workers.Wait()

	t.Log(run.formatCounts())
	total := run.counts[casesCounter]
	require.GreaterOrEqual(t, total, *caseCount, casesCounter)
	if total < minSampleSize {
		return
	}
	assert.LessOrEqual(t, run.counts[ambiguousCounter], total*maxAmbiguousPercent/100, ambiguousCounter)
	for _, strategy := range run.strategies {
		for format, percent := range map[string]int{landedCounter: minLandedPercent, interleavedCounter: minInterleavedPercent} {
			name := fmt.Sprintf(format, strategy)
			assert.GreaterOrEqual(t, run.counts[name], total*percent/100, name)
		}
	}
	for point, landingCount := range largeTablePoints {
		name := fmt.Sprintf(reachedCounter, point)
		assert.True(t, run.counts[name] > 0 || run.counts[fmt.Sprintf(landedCounter, model.StrategyShadow)] < landingCount, name)
	}
}

func TestMissingFenceIsDetected(t *testing.T) {
	t.Parallel()
	if *selectedStrategy != "" {
		t.Skip("-differential.plan selects cases of TestLandingsEqualPlainSQL")
	}
	const maxSeedCount = 100
	worker := startRunner(t, "defect_no_fence=on")
	for seed := range uint64(maxSeedCount) {
		result := worker.runScenario(grammartest.GenerateScenario(seed), model.StrategyDirect)
		record := result.getFailedRecord()
		if record != nil && !worker.reference.isAmbiguous(result) {
			t.Logf("seed %d: %s", seed, result.difference.kind)
			require.True(t, slices.ContainsFunc(record.transactions, func(transaction *transactionRecord) bool {
				return transaction.failpoint == insideFencePoint || transaction.StaysOpen
			}), "no transaction committed inside the fence:\n%s", result.formatReproduction())
			return
		}
	}
	t.Errorf("%d seeds found no difference in a build without the fence", maxSeedCount)
}

// generateScenario gives every third seed a staging scenario under the plan "shadow".
func generateScenario(seed uint64, strategy model.Strategy) grammartest.Scenario {
	if strategy == model.StrategyShadow && seed%3 == 0 {
		return grammartest.GenerateStagingScenario(seed)
	}
	return grammartest.GenerateScenario(seed)
}

func (run *testRun) runWorker(t *testing.T, worker *runner) {
	for {
		seed, strategy, isAvailable := run.takeScenario()
		if !isAvailable {
			return
		}
		result := worker.runScenario(generateScenario(seed, strategy), strategy)
		run.countHistory(result)
		switch {
		case result.difference == nil:
		case worker.reference.isAmbiguous(result):
			run.incrementCount(ambiguousCounter)
			t.Logf("seed %d, plan %s: %s is ambiguous", seed, strategy, result.getFailedRecord().name)
		default:
			run.reportFailure(worker, seed, strategy, result)
		}
	}
}

// takeScenario returns the next seed and strategy. A seed that has started gets all strategies.
func (run *testRun) takeScenario() (uint64, model.Strategy, bool) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	strategyIndex := run.startedCount % len(run.strategies)
	// startedCount ends a run in which no scenario gets as far as a case.
	if strategyIndex == 0 && max(run.counts[casesCounter], run.startedCount) >= run.caseCount {
		return 0, "", false
	}
	seed := *firstSeed + uint64(run.startedCount/len(run.strategies))
	run.startedCount++
	return seed, run.strategies[strategyIndex], true
}

// incrementCount returns the new value of the counter called name.
func (run *testRun) incrementCount(name string) int {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.counts[name]++
	return run.counts[name]
}

// countHistory counts each case under the plan that it actually got.
func (run *testRun) countHistory(result history) {
	for _, err := range result.removalErrors {
		run.incrementCount("SQL removed by calibration: " + classifyError(err))
	}
	for _, current := range result.steps {
		record := current.record
		if record == nil {
			continue
		}
		run.incrementCount(casesCounter)
		switch {
		case record.err != nil:
			run.incrementCount("rejected as a file, or without a verdict")
		case !record.wasRehearsed:
			run.incrementCount("rehearsal: refused with " + string(record.proposal.Reason))
		case record.proposal.State == model.StateRefused:
			run.incrementCount(fmt.Sprintf("%s: refused with %s", record.proposal.Strategy, record.proposal.Reason))
		case len(record.proposal.Verdict.Result.Tables) == 0:
			run.incrementCount(fmt.Sprintf("%s: wrote no row", record.proposal.Strategy))
		default:
			run.countLanding(record)
		}
	}
}

func (run *testRun) countLanding(record *caseRecord) {
	run.incrementCount(fmt.Sprintf(landedCounter, record.proposal.Strategy))
	for point := range largeTablePoints {
		if record.proposal.Strategy == model.StrategyShadow && slices.Contains(record.pointNames, point) {
			run.incrementCount(fmt.Sprintf(reachedCounter, point))
		}
	}
	if record.proposal.Strategy == model.StrategyShadow && slices.ContainsFunc(record.transactions, func(other *transactionRecord) bool { return other.IsMaintenance }) {
		run.incrementCount(fmt.Sprintf(reachedCounter, "maintenance"))
	}
	if slices.ContainsFunc(record.proposal.Attempts, func(attempt model.Attempt) bool { return strings.Contains(attempt.Detail, ", try ") }) {
		run.incrementCount(fmt.Sprintf("%s: landed after a rollback to a savepoint", record.proposal.Strategy))
	}
	if slices.ContainsFunc(record.transactions, func(other *transactionRecord) bool { return other.IsMaintenance && len(other.commandTags) > 0 }) {
		run.incrementCount(fmt.Sprintf("%s: landed after an interrupted DETACH", record.proposal.Strategy))
	}
	if record.hasCommitBehindBarrier() {
		run.incrementCount(fmt.Sprintf(barrierCounter, record.proposal.Strategy))
	}
	if record.countCommits(record.landingIndex) > 0 {
		run.incrementCount(fmt.Sprintf(interleavedCounter, record.proposal.Strategy))
	}
}

func (run *testRun) reportFailure(worker *runner, seed uint64, strategy model.Strategy, failed history) {
	failureCount := run.incrementCount(fmt.Sprintf("failure under %s: %s", strategy, failed.difference.kind))
	message := fmt.Sprintf("%s, with -differential.seed=%d -differential.plan=%s -differential.cases=1", failed.difference.kind, seed, strategy)
	_, isReported := run.reportedFailures.LoadOrStore(fmt.Sprint(seed, failed.difference.kind, len(failed.steps)), true)
	if failureCount <= *maxReproductions && !isReported {
		message += "\n" + worker.reduceFailure(seed, strategy, failed, *reductionTimeout).formatReproduction()
	}
	run.t.Error(message)
}

func (run *testRun) formatCounts() string {
	lines := []string{fmt.Sprintf("%d seeds from %d", run.startedCount/len(run.strategies), *firstSeed)}
	for _, name := range slices.Sorted(maps.Keys(run.counts)) {
		lines = append(lines, fmt.Sprintf("%7d  %s", run.counts[name], name))
	}
	return strings.Join(lines, "\n")
}
