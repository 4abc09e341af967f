package differential

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/model"
)

// A fence must outlast the transactions that run at its failpoint, on a busy machine too.
const serverTOML = `
log_level = "warn"
scheduler.fence_timeout = "2s"
scheduler.fence_share = 1.0
scheduler.contention_timeout = "15s"
scheduler.shadow.workers = 2
scheduler.shadow.min_free_gigabytes = 0.1
`

const branchHostTOML = `
spare_count = 0
shared_buffers_mb = 16
replay_buffers_mb = 16
`

// batchRowCounts are the values of failpoint.ForcedPlan.BatchRowCount.
var batchRowCounts = []int{0, 1, 2, 2, 3, 3, 5, 8}

// subject is a cluster with pgland.
type subject struct {
	database
	cluster           *devcluster.Cluster
	api               *client.Client
	controller        controller
	serverEnvironment []string
	// usesBarrier is set by startBarrierRunner.
	usesBarrier bool
}

// caseRecord is everything that the subject showed for one case.
type caseRecord struct {
	grammartest.Case
	name string
	// transactions is in commit order. The first landingIndex precede the request to land.
	transactions []*transactionRecord
	landingIndex int
	wasRehearsed bool
	pointNames   []string
	// proposal has a verdict, unless err is set.
	proposal   *model.Proposal
	err        error
	effects    []string
	snapshot   []string
	indexError error
	// inconsistency is a disagreement between the subject's rows and what it gives to consumers.
	inconsistency *difference
}

// startSubject adds failpoints to the server's PGLAND_FAILPOINTS.
func startSubject(t *testing.T, nodeCount int, failpoints ...string) *subject {
	started := &subject{}
	controllerServer := httptest.NewServer(&started.controller)
	t.Cleanup(controllerServer.Close)
	started.serverEnvironment = []string{
		"GOMAXPROCS=2", "GOGC=400",
		"PGLAND_FAILPOINTS=" + strings.Join(append(failpoints, "long_fence=on"), ","),
		failpoint.ControllerVariable + "=" + controllerServer.URL,
	}
	executable := *executablePath
	if executable == "" {
		executable = devclustertest.BuildExecutable(t)
	}
	options := devcluster.DefaultOptions(executable)
	options.NodeCount = nodeCount
	options.NoLoopFile = true
	options.NoNodeAgents = true
	options.ServerCount = 1
	options.ServerTOML = serverTOML
	options.BranchHostTOML = branchHostTOML
	options.Environment = map[string][]string{
		// Idle threads of the Go scheduler and frequent collections would waste CPU time.
		string(devcluster.KindBranchHost): {"GOMAXPROCS=1", "GOGC=400", failpoint.ControllerVariable + "=" + controllerServer.URL},
		string(devcluster.KindServer):     started.serverEnvironment,
	}
	options.Settings = commonSettings
	started.cluster = devclustertest.Up(t, options)
	api, err := started.cluster.NewClient()
	require.NoError(t, err)
	t.Cleanup(api.Close)
	started.api = api
	started.database = database{t: t, superuserURL: started.cluster.GetDatabaseURL(), roleURL: started.cluster.GetAppURL()}
	started.queryRows(started.getSession(true), grammartest.BootstrapSQL)
	// The start of every branch would visit the files of these databases.
	for _, name := range []string{"template0", "template1"} {
		started.queryRows(started.getSession(true), "ALTER DATABASE "+name+" IS_TEMPLATE false")
		started.queryRows(started.getSession(true), "DROP DATABASE "+name)
	}
	return started
}

// resetScenario also restarts the server, so that no cache or pooled session links two seeds.
func (s *subject) resetScenario() *transactionRecord {
	record := s.database.resetScenario()
	server := s.cluster.Servers[0]
	require.NoError(s.t, server.Stop(s.t.Context()))
	require.NoError(s.t, server.Start(s.t.Context(), s.serverEnvironment...))
	_, err := s.cluster.WaitForLeader(s.t.Context())
	require.NoError(s.t, err)
	return record
}

// runCase rehearses and lands a calibrated case.
func (s *subject) runCase(current grammartest.Case, name string, strategy model.Strategy) *caseRecord {
	ctx, cancel := context.WithTimeout(s.t.Context(), operationTimeout)
	defer cancel()
	s.controller.plan.Store(&failpoint.ForcedPlan{
		Strategy: string(strategy), Seed: current.PlanSeed + uint64(slices.Index(allStrategies, strategy)),
		BatchRowCount: batchRowCounts[current.PlanSeed%uint64(len(batchRowCounts))], PrefersBarrier: s.usesBarrier, MaxProbeRows: current.MaxProbeRows,
	})
	schedule := &interleaving{
		database: &s.database, strategy: strategy, caseName: name, pending: slices.Clone(current.Transactions), retryCause: current.RetryCause,
		reachedPoints: make(chan string), resumed: make(chan struct{}), ended: make(chan struct{}), hidesCommit: s.usesBarrier, failsSwap: current.FailsFirstSwap,
		hasPollingConsumer: current.UpdatedTable != "",
	}
	record := &caseRecord{Case: current, name: name}
	keyPrefix := rand.Text()
	source := strings.ReplaceAll(current.FormatFile(), grammartest.KeyPlaceholder, keyPrefix)
	recordProgress := func(proposal *model.Proposal) { record.proposal = proposal }
	_, record.err = s.api.Rehearse(ctx, client.Submission{Source: source}, recordProgress)
	record.wasRehearsed = record.err == nil && record.proposal.State == model.StateRehearsed
	compareSubscriber := func() *difference { return nil }
	if current.PublishedTable != "" {
		compareSubscriber = s.startDecoding(current.PublishedTable)
	}
	if record.wasRehearsed {
		schedule.runPhase(grammartest.PhaseBeforeLanding)
		record.landingIndex = len(schedule.records)
		s.controller.interleaving.Store(schedule)
		go func() {
			defer close(schedule.ended)
			_, record.err = s.api.Land(ctx, record.proposal.ID, recordProgress)
		}()
		schedule.runUntilEnd()
		s.controller.interleaving.Store(nil)
	}
	record.transactions = schedule.records
	record.pointNames = schedule.pointNames
	if record.err != nil && record.proposal != nil {
		_, err := s.api.Cancel(s.t.Context(), record.proposal.ID)
		require.NoError(s.t, err, "cancel the proposal after %v:\n%s", record.err, source)
	}
	if record.err == nil && len(current.Effects) > 0 {
		record.effects = s.listEffects(record.proposal.ID, keyPrefix)
	}
	record.inconsistency = compareSubscriber()
	if record.err == nil && len(current.Effects) > 0 && current.LandedEffects != "" {
		record.inconsistency = cmp.Or(record.inconsistency, s.compareLandedEffects(record))
	}
	if record.err == nil && record.proposal.Strategy == model.StrategyShadow {
		record.inconsistency = cmp.Or(record.inconsistency, s.waitForRewrite(record.proposal.ID))
		if record.proposal.State == model.StateLanded && schedule.swapCursor != "" {
			record.inconsistency = cmp.Or(record.inconsistency, s.findUnpolledRows(current.UpdatedTable, schedule.swapCursor))
		}
		_, record.indexError = s.execute(s.getSession(true), verifyIndexesSQL)
	}
	if record.err == nil {
		executedAt := record.proposal.Verdict.ExecutedAt
		s.transactionNames[fmt.Sprintf("%d.%06d", executedAt.Unix(), executedAt.Nanosecond()/1000)] = name
	}
	record.snapshot = s.takeSnapshot()
	return record
}

// waitForRewrite lets the comparison cover the rewrite after a swap, which could also fail the next case's transactions with 40001.
func (s *subject) waitForRewrite(proposalID string) *difference {
	sql := `SELECT job_id FROM pgland_shadow.rewrites JOIN pgland_shadow.jobs ON id = job_id WHERE transaction_id IS NOT NULL AND proposal_id = '` + proposalID + `'`
	for startedAt := time.Now(); len(s.queryRows(s.getSession(true), sql)) > 0; time.Sleep(20 * time.Millisecond) {
		if time.Since(startedAt) > operationTimeout {
			return &difference{kind: "the rewrite does not end", description: fmt.Sprintf("proposal %s, after %s", proposalID, operationTimeout)}
		}
	}
	return nil
}

func (s *subject) listEffects(proposalID, keyPrefix string) []string {
	var effects []string
	options := client.DeliveryOptions{ProposalID: proposalID}
	for {
		page, err := s.api.ListDeliveries(s.t.Context(), options)
		require.NoError(s.t, err)
		for _, delivery := range page.Deliveries {
			effects = append(effects, formatEffect(s.t, strings.ReplaceAll(delivery.IdempotencyKey, keyPrefix, grammartest.KeyPlaceholder), delivery.Payload))
		}
		if page.NextAfterID == 0 {
			return effects
		}
		options.AfterID = page.NextAfterID
	}
}
