package test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const addPointSQL = `UPDATE wallets SET points = points + 1`

// interruptedLanding is a file whose server the upgrade finds paused at failpoint.
type interruptedLanding struct {
	source    string
	failpoint string
	// isLarge makes the file land by shadow tables.
	isLarge bool
}

func TestUpgradeDuringALanding(t *testing.T) {
	t.Parallel()
	for _, releaseCommit := range releaseCommits {
		t.Run(releaseCommit, func(t *testing.T) {
			t.Parallel()
			landings := map[string]interruptedLanding{
				"staged":  {addPointSQL, "shadow_after_staging", true},
				"swapped": {addPointSQL, "landing_after_commit", true},
			}
			if releaseCommit == lastReleaseCommit {
				landings["series"] = interruptedLanding{batchWallets + addPointSQL, "landing_after_commit", false}
				landings["migration"] = interruptedLanding{
					"-- pgland:migration\nALTER TABLE wallets ADD note text; " + addPointSQL, "schema_step_after_commit", false,
				}
				landings["index build"] = interruptedLanding{"-- pgland:migration\n" + addPointSQL + "; CREATE INDEX ON wallets (points)", "schema_step_after_builds", false}
			}
			release := buildRelease(t, releaseCommit)
			for name, landing := range landings {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					upgradeDuringLanding(t, releaseCommit, release, landing)
				})
			}
		})
	}
}

func upgradeDuringLanding(t *testing.T, releaseCommit, release string, landing interruptedLanding) {
	fenceTOML := longFenceTOML
	if landing.isLarge {
		fenceTOML = alwaysShadow // The change would fit in a long fence.
	}
	u := newUpgrade(t, fenceTOML)
	u.execute(walletsSQL + `; ALTER TABLE wallets OWNER TO app`)
	u.startRelease(release)
	id := u.rehearseAndApprove("interrupted", landing.source)
	u.restartServer(landing.failpoint + "=stop")
	requestContext, cancelRequest := context.WithCancel(u.ctx)
	var request sync.WaitGroup
	request.Go(func() { _, _ = u.api.RequestLanding(requestContext, id) }) // The server can pause before it answers.
	u.waitForFailpoint()
	cancelRequest()
	request.Wait()
	require.Equal(t, landing.isLarge, u.queryInteger(`SELECT count(*) FROM pgland_shadow.attachments`) > 0)

	stopDeposits := u.startDeposits()
	require.NoError(t, u.Install(u.ctx))
	depositCount := stopDeposits()
	if releaseCommit != lastReleaseCommit {
		require.Zero(t, u.queryInteger(`SELECT count(*) FROM pgland_shadow.attachments`))
	}
	require.NoError(t, u.Servers[0].Kill(u.ctx))
	require.NoError(t, u.BranchHosts[0].Stop(u.ctx))
	u.setExecutable(devclustertest.BuildExecutable(t))
	require.NoError(t, u.BranchHosts[0].Start(u.ctx))
	u.startServer(u.Servers[0])

	proposal := u.landByID(id)
	if landing.failpoint == "schema_step_after_builds" { // The release did not record the objects of its steps.
		require.Equal(t, model.ReasonDrift, proposal.Reason, "%+v", proposal.Verdict)
		u.waitForSQL(`SELECT count(*) = 1 FROM pg_index WHERE indrelid = 'wallets'::regclass`)
	} else {
		require.Equal(t, model.StateLanded, proposal.State, "%+v", proposal.Verdict)
	}
	assert.EqualValues(t, walletCount, u.queryInteger(`SELECT count(*) FROM wallets WHERE points = 1`))
	assert.Equal(t, depositCount, u.queryInteger(`SELECT sum(balance) FROM wallets`))
	u.waitForShadowCleanup()
}

// startDeposits runs a customer whose updates must neither fail nor wait longer than maxCustomerWait.
func (u *upgrade) startDeposits() (stopDeposits func() (depositCount int64)) {
	customer := pgtest.Connect(u.t, u.GetAppURL())
	pgtest.Execute(u.t, customer, fmt.Sprintf(`SET lock_timeout = %d`, maxCustomerWait.Milliseconds()))
	ctx, cancel := context.WithCancel(u.ctx)
	var depositCount int64
	var deposits sync.WaitGroup
	deposits.Go(func() {
		for ; ctx.Err() == nil; depositCount++ {
			// Each text is planned, which evaluates a swap's guard.
			_, err := customer.Exec(u.ctx, fmt.Sprintf(`UPDATE wallets SET balance = balance + 1 WHERE id = %d`, 1+depositCount%walletCount))
			if !assert.NoError(u.t, err) {
				return
			}
		}
	})
	stopDeposits = func() int64 {
		cancel()
		deposits.Wait()
		return depositCount
	}
	u.t.Cleanup(func() { stopDeposits() })
	u.waitForSQL(`SELECT sum(balance) > 10 FROM wallets`)
	return stopDeposits
}

// The release of schema version 48 lacks the trigger pgland_update, which only raises a hot row's rate.
func TestUpgradeAdmitsServersBesideAnOpenWrite(t *testing.T) {
	t.Parallel()
	release := buildRelease(t, "154f3cf")
	u := newUpgrade(t, longFenceTOML)
	u.startRelease(release)
	writer := pgtest.Connect(t, u.GetAppURL())
	pgtest.Execute(t, writer, `BEGIN; INSERT INTO totals VALUES (1)`)
	installed := make(chan error, 1)
	go func() { installed <- u.Install(u.ctx) }()
	u.waitUntil("the old server has exited", func() bool { return !u.Servers[0].IsRunning() })
	u.setExecutable(devclustertest.BuildExecutable(t))
	u.startServer(u.Servers[0])
	require.NoError(t, u.Servers[0].WaitUntilReady(u.ctx))
	require.Empty(t, installed)
	pgtest.Execute(t, writer, `COMMIT`)
	require.NoError(t, <-installed)
	assert.Zero(t, u.queryInteger(`SELECT count(*) FROM pgland.enrolment WHERE NOT 'pgland_update' = ANY (pgland.list_current_triggers(table_oid))`))
}
