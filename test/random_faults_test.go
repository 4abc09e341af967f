package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var (
	faultSeed       = flag.Uint64("faults.seed", 1, "the seed of TestServerFaultsAtRandomMomentsBlockNoCustomer")
	faultRoundCount = flag.Int("faults.rounds", 2, "its number of landings for each strategy and kind of fault")
)

const (
	// faultsPerLanding is an upper bound, because a landing can end first.
	faultsPerLanding = 3
	pauseDuration    = 400 * time.Millisecond
	// On a busy machine, no fence may succeed while customers wait. They stop trafficDuration after a landing's last fault.
	trafficDuration = 3 * time.Second
	// busyMemberCount rows get half of the customers' writes, and every proposal updates them.
	busyMemberCount = 5

	membersSQL = `
		CREATE TABLE members (id integer PRIMARY KEY, balance bigint NOT NULL DEFAULT 0, points bigint NOT NULL DEFAULT 0);
		CREATE TABLE visits (id bigserial PRIMARY KEY, member_id integer NOT NULL REFERENCES members);
		INSERT INTO members SELECT generate_series(1, 4000)`
	memberCount = 4000
)

// faultTraffic is customers' writes and migrations, whose only allowed error is 40001.
type faultTraffic struct {
	h              *harness
	isPaused       atomic.Bool
	statementCount atomic.Int64
}

// startSession executes the results of generateSQL with gaps of up to maxGap, until the test ends.
func (f *faultTraffic) startSession(url string, stream uint64, maxGap time.Duration, generateSQL func(*rand.Rand) string) {
	t := f.h.t
	connection := pgtest.Connect(t, url)
	random := rand.New(rand.NewPCG(*faultSeed, stream))
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(maxGap)))) {
			if f.isPaused.Load() {
				continue
			}
			sql := generateSQL(random)
			_, err := connection.Exec(context.Background(), sql)
			if sqlstate.GetCode(err) != pgerrcode.SerializationFailure && !assert.NoError(t, err, sql) {
				return
			}
			f.statementCount.Add(1)
		}
	})
}

func generateWrite(random *rand.Rand) string {
	id := 1 + random.IntN([]int{busyMemberCount, memberCount}[random.IntN(2)])
	isolationLevel := []string{"READ COMMITTED", "REPEATABLE READ"}[random.IntN(2)]
	return fmt.Sprintf(`SET TRANSACTION ISOLATION LEVEL %s; UPDATE members SET balance = balance + 1 WHERE id = %d; INSERT INTO visits (member_id) VALUES (%[2]d)`, isolationLevel, id)
}

// generateMigration mostly rolls back, because each change of members makes a shadow landing start again.
// It locks the tables in the order of generateWrite, so customers cannot deadlock with each other.
func generateMigration(random *rand.Rand) string {
	return []string{
		`BEGIN; ALTER TABLE members ADD note text; ROLLBACK`,
		`BEGIN; LOCK members; ALTER TABLE visits ADD note text; ROLLBACK`,
		`BEGIN; CREATE INDEX ON members (points); ROLLBACK`,
		`ALTER TABLE totals ADD note text; ALTER TABLE totals DROP note`,
	}[random.IntN(4)]
}

// serveForcedPlan returns the URL of a failpoint controller that forces strategy.
func serveForcedPlan(t *testing.T, strategy model.Strategy) string {
	controller := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(failpoint.ForcedPlan{Strategy: string(strategy)}) // The server may have been killed.
	}))
	t.Cleanup(controller.Close)
	return controller.URL
}

func TestServerFaultsAtRandomMomentsBlockNoCustomer(t *testing.T) {
	for strategy, lastID := range map[model.Strategy]int{model.StrategyDirect: busyMemberCount, model.StrategyOptimistic: 300, model.StrategyShadow: memberCount} {
		t.Run(string(strategy), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, strategy, lastID)
		})
	}
}

func runRandomFaults(t *testing.T, strategy model.Strategy, lastID int) {
	source := fmt.Sprintf(`UPDATE members SET points = points + 1 WHERE id <= %d;`, lastID)
	if strategy != model.StrategyShadow {
		source += `SELECT pg_sleep(0.008)` // Customers then wait for most attempts.
	}
	options := devclustertest.NewOptions(t)
	options.NodeCount = 1
	// The default fence_timeout applies on any machine.
	h := startHarness(t, options, "")
	server := h.Servers[0]
	environment := failpoint.ControllerVariable + "=" + serveForcedPlan(t, strategy)
	h.execute(membersSQL)
	require.NoError(t, h.Install(h.ctx))
	require.NoError(t, server.Restart(h.ctx, environment))
	require.NoError(t, h.BranchHosts[0].Restart(h.ctx, environment))

	sampler := startLockWaitSampler(t, pgtest.Connect(t, h.GetDatabaseURL()))
	traffic := &faultTraffic{h: h}
	for stream := range uint64(3) {
		traffic.startSession(h.GetAppURL(), stream, 15*time.Millisecond, generateWrite)
	}
	var isMigrating atomic.Bool
	traffic.startSession(h.GetDatabaseURL(), 3, 600*time.Millisecond, func(random *rand.Rand) string {
		if !isMigrating.Load() {
			return ""
		}
		return generateMigration(random)
	})

	faults := []func(){
		func() {
			require.NoError(t, server.SignalMainProcess(syscall.SIGSTOP))
			time.Sleep(pauseDuration)
			require.NoError(t, server.SignalMainProcess(syscall.SIGCONT))
		},
		func() {
			require.NoError(t, server.SignalMainProcess(syscall.SIGKILL))
			require.NoError(t, server.Kill(h.ctx))
			require.NoError(t, server.Start(h.ctx, environment))
		},
		func() { h.ResetConnections(server.Name) },
	}
	waitUntil := func(isTrue func() bool) {
		for ; !isTrue(); time.Sleep(waitSampleInterval / 4) {
			longest, description, _ := sampler.findLongestWait()
			require.LessOrEqual(t, longest, checker.DefaultMaxCustomerWait, description)
		}
	}
	random := rand.New(rand.NewPCG(*faultSeed, uint64(lastID)))
	landingCount, faultCount := 0, 0
	// strategyCounts has the number of landings that used strategy, by whether migrations ran beside them.
	strategyCounts := map[bool]int{}
	migratingCount := *faultRoundCount * len(faults)
	// One more landing has no migrations, so that only the faults interrupt it.
	for index := range migratingCount + 1 {
		isMigrating.Store(index < migratingCount)
		rehearsed, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		landing := &pendingLanding{done: make(chan struct{})}
		go func() {
			defer close(landing.done)
			landing.proposal, landing.err = h.api.Land(h.ctx, rehearsed.ID, nil)
		}()
		for range faultsPerLanding {
			// Counting samples puts the fault into a transaction that has locks, whatever the machine's speed.
			lockingCount := sampler.lockingSampleCount.Load() + 1 + random.Int64N(int64(20+lastID/50))
			blockingCount := sampler.blockingSampleCount.Load() + 1 + random.Int64N(2)
			waitUntil(func() bool {
				return sampler.lockingSampleCount.Load() >= lockingCount || sampler.blockingSampleCount.Load() >= blockingCount || landing.isDone()
			})
			if !landing.isDone() {
				faults[index%len(faults)]()
				faultCount++
			}
		}
		timer := time.AfterFunc(trafficDuration, func() { traffic.isPaused.Store(true) })
		waitUntil(landing.isDone)
		timer.Stop()
		traffic.isPaused.Store(false)
		require.NoError(t, landing.err)
		if landing.proposal.Reason != model.ReasonContention {
			landing.requireOutcome(t, "")
			landingCount++
			if landing.proposal.Strategy == strategy {
				strategyCounts[isMigrating.Load()]++
			}
		}
		t.Log(landing.proposal.Strategy, landing.proposal.State, "after", len(landing.proposal.Attempts), "recorded attempts")
	}

	longest, description, waitCount := sampler.findLongestWait()
	t.Logf("seed %d: %d faults, %d landings, %d statements, %d waits; the longest took %s: %s",
		*faultSeed, faultCount, landingCount, traffic.statementCount.Load(), waitCount, longest, description)
	assert.LessOrEqual(t, longest, checker.DefaultMaxCustomerWait, description)
	assert.Zero(t, h.queryInteger(`SELECT count(*) FROM members WHERE points <> CASE WHEN id <= $1 THEN $2 ELSE 0 END`, lastID, landingCount))
	assert.Zero(t, h.queryInteger(`SELECT (SELECT sum(balance) FROM members)::bigint - (SELECT count(*) FROM visits)`))
	assert.Positive(t, faultCount)
	assert.Positive(t, strategyCounts[false], "landings by %s without migrations", strategy)
	assert.Positive(t, strategyCounts[true], "landings by %s beside migrations", strategy)
}
