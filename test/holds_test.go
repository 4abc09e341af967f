package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// setWindow gives table a daily window of two hours, which opens at offset from now.
func (h *harness) setWindow(table string, offset time.Duration) {
	h.t.Helper()
	opensAt := time.Now().Add(offset).UTC()
	h.runAs("", 0, "policy", "set", "--windows", h.writeFile(fmt.Sprintf(`[[window]]
		name = "nightly"
		tables = [%q]
		days = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
		start = %q
		end = %q
		time_zone = "UTC"`, table, opensAt.Format("15:04"), opensAt.Add(2*time.Hour).Format("15:04"))))
}

func (h *harness) waitUntilAllAreHeld() {
	h.t.Helper()
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pgland.proposals WHERE state NOT IN ('landed', 'refused') AND (state <> 'rehearsed' OR held_since IS NULL))`)
}

func TestNothingCommitsAfterAFreezeAmidLandingsAndAcrossAFailover(t *testing.T) {
	t.Parallel()
	const (
		roundCount    = 3
		proposalCount = 6
		creditedSQL   = "SELECT sum(balance) - 1000 FROM accounts"
	)
	h := newHarness(t)
	for round := range roundCount {
		var ids []string
		for index := range proposalCount {
			ids = append(ids, h.submitAs(h.GetToken(), client.Submission{Source: fmt.Sprintf("UPDATE accounts SET balance = balance + 1 WHERE id = %d", 1+index%2)}))
		}
		var requests errgroup.Group
		for _, id := range ids {
			requests.Go(func() error {
				_, err := h.api.RequestLanding(h.ctx, id)
				return err
			})
		}
		h.waitForSQL(`SELECT count(*) >= $2 FROM pgland.proposals WHERE id = ANY ($1) AND state = 'landed'`, ids, round)
		_, err := h.api.Freeze(h.ctx, "incident")
		require.NoError(t, err)
		credited := h.queryInteger(creditedSQL)
		require.NoError(t, requests.Wait())
		h.waitUntilAllAreHeld()
		require.Equal(t, credited, h.queryInteger(creditedSQL))
		require.Contains(t, h.runAs(h.GetToken(), 0, "unfreeze", "--reason", "resolved"), "Ended the freeze")
		for _, id := range ids {
			h.landWithReason(id, "")
		}
		require.EqualValues(t, (round+1)*proposalCount, h.queryInteger(creditedSQL))
	}

	held := h.submitAs(h.GetToken(), client.Submission{Source: creditSource})
	holder := h.lockRows("accounts WHERE id = 1")
	_, err := h.api.RequestLanding(h.ctx, held)
	require.NoError(t, err)
	h.waitForSQL("SELECT lease_owner IS NOT NULL FROM pgland.proposals WHERE id = $1", held)
	h.runAs(h.GetToken(), 0, "freeze", "--reason", "quarter end")
	require.NoError(t, holder.Rollback(h.ctx))
	h.killPrimaryAndFailOver()

	require.Regexp(t, "FROZEN by .*: quarter end", h.runAs(h.GetToken(), 0, "status"))
	urgent := h.submitAs(h.GetToken(), client.Submission{Source: "UPDATE accounts SET balance = balance + 100 WHERE id = 1", Land: true})
	h.waitUntilAllAreHeld()
	require.Contains(t, h.runAs(h.createToken("ada"), 1, "override", urgent, "--reason", "urgent"), `needs the scope "override"`)
	h.runAs(h.GetToken(), 0, "override", urgent, "--reason", "urgent")
	h.landWithReason(urgent, "")
	require.Regexp(t, "^waiting for the end of the freeze by .*: quarter end$", h.getProgress(held))
	require.EqualValues(t, roundCount*proposalCount+100, h.queryInteger(creditedSQL))
	require.Empty(t, h.listDeliveries())
	h.runAs(h.GetToken(), 0, "unfreeze", "--reason", "closed")
	h.landWithReason(held, "")
}

func TestLandingKeepsItsRequestedTimesAcrossAFailover(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	late := h.submitAs(h.GetToken(), client.Submission{Source: creditSource, Land: true, LandingTimes: model.LandingTimes{At: time.Now().Add(time.Hour)}})
	h.killPrimaryAndFailOver()
	h.waitForProgress(late, "^waiting for its requested time")
	require.Contains(t, h.runAs(h.GetToken(), 2, "land", late, "--at", "2027-01-31 22:00"), "expected a time with its offset")
	require.Contains(t, h.runAs(h.GetToken(), 0, "land", late, "--at", "2s"), "LANDED")
	landed := h.landWithReason(late, "")
	require.False(t, landed.Verdict.ExecutedAt.Before(landed.LandingTimes.At))

	h.setWindow("accounts", time.Hour)
	require.Contains(t, h.runAs(h.GetToken(), 3, "run", h.writeFile(creditSource), "--before", "2s"), "had not landed by the time")
	require.EqualValues(t, 1005, h.queryInteger("SELECT sum(balance) FROM accounts"))
}

func TestSeriesStopsAtTheEndOfItsWindowAndContinuesInTheNext(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	id := h.submitAs(h.GetToken(), client.Submission{Source: pointSource})
	holder := h.lockRows("wallets WHERE id = 1999")
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForProgress(id, "^the parts for")
	h.setWindow("wallets", time.Hour)
	require.NoError(t, holder.Rollback(h.ctx))
	h.waitForSQL(`SELECT count(held_since) = 2 FROM pgland.proposals WHERE $1 IN (id, series_id)`, id)
	h.waitForProgress(id, `^waiting for a landing window \(nightly\), until .*; the parts for`)
	require.Zero(t, h.queryInteger("SELECT points FROM wallets WHERE id = 1999"))

	h.setWindow("wallets", -time.Hour)
	h.landWithReason(id, "")
	require.EqualValues(t, seriesRowCount, h.queryInteger("SELECT count(*) FROM wallets WHERE points = 1"))
}

func TestShadowSwapWaitsForTheNextWindowAndUsesItsTime(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.execute(walletsSQL + "; ALTER TABLE wallets ADD credited_at timestamptz")
	require.NoError(t, h.Install(h.ctx))
	id := h.submitAs(h.GetToken(), client.Submission{Source: "UPDATE wallets SET points = points + 1, credited_at = now()"})
	h.restartServer("shadow_after_staging=stop")
	_, _ = h.api.RequestLanding(h.ctx, id) // The server can stop before it answers.
	h.waitForFailpoint()
	h.setWindow("wallets", time.Hour)
	require.NoError(t, h.Servers[0].Resume())
	h.waitUntilAllAreHeld()
	h.waitForShadowCleanup()
	require.Zero(t, h.queryInteger("SELECT sum(points) FROM wallets"))

	h.restartServer()
	openedAt := time.Now()
	h.setWindow("wallets", -time.Hour)
	require.Equal(t, model.StrategyShadow, h.landWithReason(id, "").Strategy)
	require.EqualValues(t, walletCount, h.queryInteger("SELECT count(*) FROM wallets WHERE points = 1 AND credited_at >= $1", openedAt))
}

func TestShadowLandingCopiesDuringItsHoldAndUsesTheHoldsEnd(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.execute(walletsSQL + "; ALTER TABLE wallets ADD credited_at timestamptz")
	require.NoError(t, h.Install(h.ctx))
	id := h.submitAs(h.GetToken(), client.Submission{Source: "-- pgland:drift 1%\nUPDATE wallets SET points = points + 1, credited_at = now()"})
	h.execute(`UPDATE pgland.rehearsals SET report = jsonb_set(report, '{plan, expected_ms}', '3600000')`)
	_, err := h.api.RequestLandingAt(h.ctx, id, model.LandingTimes{At: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	h.waitForProgress(id, "^waiting for its requested time.*; staged; keeping the copy current")
	h.execute("INSERT INTO wallets VALUES (0, 0, 0)")
	require.Zero(t, h.queryInteger("SELECT sum(points) FROM wallets"))

	// The staged rows have a time that is an hour away, so they must not land now.
	_, err = h.api.RequestLandingAt(h.ctx, id, model.LandingTimes{At: time.Now().Add(8 * time.Second)})
	require.NoError(t, err)
	landed := h.landWithReason(id, "")
	require.Equal(t, model.StrategyShadow, landed.Strategy)
	require.WithinRange(t, landed.Verdict.ExecutedAt, landed.LandingTimes.At, landed.Verdict.DecidedAt)
	require.EqualValues(t, walletCount+1, h.queryInteger("SELECT count(*) FROM wallets WHERE points = 1 AND credited_at = $1", landed.Verdict.ExecutedAt))
	t.Log("now() follows the requested time by", landed.Verdict.ExecutedAt.Sub(landed.LandingTimes.At), "and the commit by", landed.Verdict.DecidedAt.Sub(landed.LandingTimes.At))
}

func TestApprovalLapsesWhileAShadowLandingCopiesDuringItsHold(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, alwaysShadow)
	h.execute(walletsSQL + "; UPDATE pgland.approval_policy SET is_required = true")
	require.NoError(t, h.Install(h.ctx))
	id := h.submitAs(h.GetToken(), client.Submission{Source: "UPDATE wallets SET points = points + 1"})
	h.execute(`UPDATE pgland.rehearsals SET report = jsonb_set(report, '{plan, expected_ms}', '3600000');
		INSERT INTO pgland.tokens (id, token_hash, principal, kind, role_name, scopes) VALUES ('grace', 'grace', 'grace', 'person', 'app', '{approve}');
		INSERT INTO pgland.approvals (proposal_id, review_hash, approver) SELECT id, pgland.get_review_hash(id), 'grace' FROM pgland.proposals`)
	_, err := h.api.RequestLandingAt(h.ctx, id, model.LandingTimes{At: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	h.waitForProgress(id, "; staged; keeping the copy current")
	// The requested time arrives in the transaction that revokes the token.
	h.execute(`UPDATE pgland.tokens SET revoked_at = now() WHERE principal = 'grace'; UPDATE pgland.proposals SET land_at = now(), staged_for = now(), recheck_at = now()`)
	h.waitForSQL(`SELECT state NOT IN ('sealing', 'landing') FROM pgland.proposals`)
	require.Contains(t, h.getProgress(id), "waiting for approval")
	require.Zero(t, h.queryInteger("SELECT sum(points) FROM wallets"))
}

func TestSchemaStepCommitsNothingAfterAFreeze(t *testing.T) {
	t.Parallel()
	const (
		constraintCountSQL = "SELECT count(*) FROM pg_constraint WHERE conrelid = 'wallets'::regclass AND contype = 'c'"
		columnCountSQL     = "SELECT count(*) FROM pg_attribute WHERE attrelid = 'wallets'::regclass AND attname = 'tier'"
	)
	h := newHarness(t)
	h.createOwnedWallets()
	for statement, countSQL := range map[string]string{"ADD CHECK (points >= 0)": constraintCountSQL, "ADD COLUMN tier text": columnCountSQL} {
		id := h.submitAs(h.GetToken(), client.Submission{Source: "-- pgland:migration\nALTER TABLE wallets " + statement})
		holder, err := h.database.Begin(h.ctx)
		require.NoError(t, err)
		defer func() { _ = holder.Rollback(h.ctx) }()
		_, err = holder.Exec(h.ctx, "LOCK wallets IN SHARE UPDATE EXCLUSIVE MODE")
		require.NoError(t, err)
		_, err = h.api.RequestLanding(h.ctx, id)
		require.NoError(t, err)
		h.waitForSQL("SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'wallets'::regclass AND NOT granted)")
		frozen, err := h.api.Freeze(h.ctx, "incident")
		require.NoError(t, err)
		require.NoError(t, holder.Rollback(h.ctx))
		h.waitForSQL(`SELECT count(held_since) = 2 FROM pgland.proposals WHERE $1 IN (id, series_id)`, id)
		require.Zero(t, h.queryInteger(countSQL), statement)

		_, err = h.api.Unfreeze(h.ctx, frozen.Freeze.ID, "resolved")
		require.NoError(t, err)
		h.landWithReason(id, "")
		require.EqualValues(t, 1, h.queryInteger(countSQL), statement)
	}
}

func TestFreezeEndsAConcurrentIndexBuildBeforeItReturns(t *testing.T) {
	t.Parallel()
	const validIndexCountSQL = "SELECT count(*) FROM pg_index WHERE indrelid = 'wallets'::regclass AND indisvalid AND NOT indisprimary"
	h := newHarness(t)
	h.createOwnedWallets()
	id := h.submitAs(h.GetToken(), client.Submission{Source: "-- pgland:migration\nCREATE INDEX ON wallets (points)"})
	writer := h.lockRows("wallets WHERE id = 1")
	_, err := writer.Exec(h.ctx, "UPDATE wallets SET points = 1 WHERE id = 1")
	require.NoError(t, err)
	_, err = h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForSQL("SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE phase LIKE 'waiting for writers%')")
	frozen, err := h.api.Freeze(h.ctx, "incident")
	require.NoError(t, err)
	require.Zero(t, h.queryInteger("SELECT count(*) FROM pg_stat_progress_create_index"))
	require.NoError(t, writer.Commit(h.ctx))
	h.waitForSQL(`SELECT count(held_since) = 2 FROM pgland.proposals WHERE $1 IN (id, series_id)`, id)
	require.Zero(t, h.queryInteger(validIndexCountSQL))

	_, err = h.api.Unfreeze(h.ctx, frozen.Freeze.ID, "resolved")
	require.NoError(t, err)
	h.landWithReason(id, "")
	require.EqualValues(t, 1, h.queryInteger(validIndexCountSQL))
	require.Zero(t, h.queryInteger("SELECT "+leftoverCountSQL))
}
