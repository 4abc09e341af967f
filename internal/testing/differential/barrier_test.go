package differential

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/differential/grammartest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var barrierCaseCount = flag.Int("differential.barrier-cases", 80, "the same as -differential.cases for landings behind the commit barrier")

// hiddenCommitsSQL selects the sessions of startHiddenCommit.
const hiddenCommitsSQL = ` FROM pg_catalog.pg_stat_activity
	WHERE wait_event OPERATOR(pg_catalog.=) 'SyncRep' AND query OPERATOR(pg_catalog.^@) 'SET synchronous_commit = remote_apply'`

// startBarrierRunner returns a runner whose standby does not replay, so that a commit under remote_apply stays invisible.
func startBarrierRunner(t *testing.T, failpoints ...string) *runner {
	started := startSubject(t, 2, failpoints...)
	started.usesBarrier = true
	pgtest.Execute(t, pgtest.Connect(t, started.cluster.Nodes[1].GetURL()), `SELECT pg_wal_replay_pause()`)
	return &runner{subject: started, reference: startReference(t)}
}

// startHiddenCommit returns when the commit of i.open waits for the standby, or has ended.
func (i *interleaving) startHiddenCommit() {
	record := i.open
	if record.err != nil {
		return
	}
	session := i.database.getSession(record.IsSuperuser)
	finished := make(chan struct{})
	i.hiddenCommit = finished
	go func() {
		defer close(finished)
		_, record.err = i.database.execute(session, "SET synchronous_commit = remote_apply; COMMIT; RESET synchronous_commit")
	}()
	i.pollHiddenCommit(`SELECT` + hiddenCommitsSQL)
}

// finishHiddenCommit cancels the wait for the standby, which makes the commit visible.
func (i *interleaving) finishHiddenCommit() {
	i.pollHiddenCommit(`SELECT pg_catalog.pg_cancel_backend(pid)` + hiddenCommitsSQL)
	<-i.hiddenCommit
	i.hiddenCommit = nil
}

// pollHiddenCommit repeats sql until it returns a row, or the commit has ended.
func (i *interleaving) pollHiddenCommit(sql string) {
	observer := i.database.connect(i.database.superuserURL)
	defer closeConnection(observer)
	for len(i.database.queryRows(observer, sql)) == 0 {
		select {
		case <-i.hiddenCommit:
			return
		case <-time.After(time.Millisecond):
		}
	}
}

// hasCommitBehindBarrier reports whether the last attempt closed the barrier, after a commit during the landing.
func (r *caseRecord) hasCommitBehindBarrier() bool {
	attempts := r.proposal.Attempts
	return strings.Contains(attempts[len(attempts)-1].Detail, "barrier") && r.countCommits(r.landingIndex) > 0
}

func TestLandingsBehindTheBarrierEqualPlainSQL(t *testing.T) {
	t.Parallel()
	run := newTestRun(t, *barrierCaseCount, []model.Strategy{model.StrategyDirect, model.StrategyOptimistic})
	run.runWorker(t, startBarrierRunner(t))
	t.Log(run.formatCounts())
	for _, strategy := range run.strategies {
		name := fmt.Sprintf(barrierCounter, strategy)
		assert.True(t, run.counts[name] > 0 || *selectedStrategy != "", name)
	}
}

func TestUnvalidatedBarrierIsDetected(t *testing.T) {
	t.Parallel()
	if *selectedStrategy != "" {
		t.Skip("-differential.plan selects cases of TestLandingsEqualPlainSQL")
	}
	const maxSeedCount = 100
	worker := startBarrierRunner(t, "defect_unvalidated_barrier=on")
	for seed := range uint64(maxSeedCount) {
		result := worker.runScenario(grammartest.GenerateScenario(seed), model.StrategyDirect)
		record := result.getFailedRecord()
		if record != nil && !worker.reference.isAmbiguous(result) {
			t.Logf("seed %d: %s", seed, result.difference.kind)
			require.True(t, slices.ContainsFunc(record.transactions, func(transaction *transactionRecord) bool { return transaction.failpoint == beforeFencePoint }),
				"no commit was invisible:\n%s", result.formatReproduction())
			return
		}
	}
	t.Errorf("%d seeds found no difference in a build without the barrier's validation", maxSeedCount)
}
