package test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// savedReleaseCommit has the schema of TestUpgradeOfASavedRelease.
const savedReleaseCommit = "c0a533a"

const lastReleaseCommit = "a89314e0"

var releaseCommits = []string{savedReleaseCommit, "3f4b5f6", "154f3cf", lastReleaseCommit}

var shouldSaveRelease = flag.Bool("save-release", false, "rewrite "+releaseStatePath+" in TestUpgradeOfARunningRelease")

// buildRelease builds a release from the repository's history, or skips the test.
func buildRelease(t *testing.T, releaseCommit string) (executable string) {
	t.Helper()
	directory := pgtest.NewDirectory(t)
	archive := filepath.Join(directory, "source.tar")
	output, err := exec.Command("git", "-C", "..", "archive", "--output", archive, releaseCommit).CombinedOutput()
	if err != nil {
		t.Skipf("this checkout lacks commit %s, so only TestUpgradeOfASavedRelease runs: %v: %s", releaseCommit, err, output)
	}
	for _, arguments := range [][]string{{"tar", "-xf", archive}, {"go", "build", "-trimpath", "-tags", "failpoints", "./cmd/pgland"}} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return filepath.Join(directory, "pgland")
}

func TestUpgradeOfARunningRelease(t *testing.T) {
	t.Parallel()
	for _, releaseCommit := range releaseCommits {
		t.Run(releaseCommit, func(t *testing.T) {
			t.Parallel()
			upgradeRunningRelease(t, releaseCommit)
		})
	}
}

// startRelease installs the program at the path release, and starts its branch host and its server.
func (u *upgrade) startRelease(release string) {
	initialization := exec.Command(release, "init", "--role", "app")
	initialization.Env = append(os.Environ(), "DATABASE_URL="+u.GetDatabaseURL(), "PGLAND_DATABASE_PASSWORD="+u.servicePassword)
	output, err := initialization.CombinedOutput()
	require.NoError(u.t, err, "%s", output)
	u.restoreToken()
	u.setExecutable(release)
	require.NoError(u.t, u.BranchHosts[0].Start(u.ctx))
	u.startServer(u.Servers[0])
}

func upgradeRunningRelease(t *testing.T, releaseCommit string) {
	release := buildRelease(t, releaseCommit)
	u := newUpgrade(t, longFenceTOML)
	u.startRelease(release)
	u.createHistory()
	lockHolder := pgtest.Connect(t, u.GetAppURL())
	u.createOpenProposals(func() { pgtest.Execute(t, lockHolder, `BEGIN; SELECT FROM accounts WHERE id = 6 FOR UPDATE`) })
	state := u.readReleaseState()
	if *shouldSaveRelease && releaseCommit == savedReleaseCommit {
		content, err := json.Marshal(state)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(releaseStatePath, content, 0o600))
	}

	var expectedRows string
	if releaseCommit != savedReleaseCommit { // That one stored no rows.
		expectedRows = u.readStoredRows(state)
	}
	u.installUnderTraffic()
	pgtest.Execute(t, lockHolder, `COMMIT`)
	// The old server must not send the encrypted effect before it exits.
	require.NoError(t, u.SetReceiverBehavior(u.ctx, receiver.DestinationWebhook, receiver.Behavior{Mode: receiver.ModeNormal}))
	u.waitUntil("the old server has exited", func() bool { return !u.Servers[0].IsRunning() })
	u.verifyUpgrade(state)
	if expectedRows != "" {
		require.Equal(t, expectedRows, u.readStoredRows(state))
		_, err := u.api.GetUndo(u.ctx, state.Proposals["delivered"].ID)
		if releaseCommit != "3f4b5f6" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "an earlier release stored its rows of table public.accounts")
		}
	}
}

// readStoredRows returns the stored rows of a landed and of an open proposal, which the upgrade's checks refuse.
func (u *upgrade) readStoredRows(state releaseState) (rows string) {
	for _, title := range []string{"delivered", "overwrites"} {
		exported, err := u.api.ExportRows(u.ctx, state.Proposals[title].ID, client.RowFilter{})
		require.NoError(u.t, err)
		require.Contains(u.t, string(exported), "100", title)
		rows += string(exported)
	}
	return rows
}

// rehearseAndApprove returns the ID of an approved proposal, or of one that its rehearsal refused.
func (u *upgrade) rehearseAndApprove(title, source string) string {
	reviewer, err := client.New(client.Config{URL: u.GetAPIURL(), Token: u.insertApproverToken()})
	require.NoError(u.t, err)
	defer reviewer.Close()
	proposal, err := u.api.Rehearse(u.ctx, client.Submission{Source: "-- pgland:title " + title + "\n" + source}, nil)
	require.NoError(u.t, err)
	if proposal.State == model.StateRehearsed {
		_, err = reviewer.Approve(u.ctx, proposal.ID, proposal.ReviewHash)
		require.NoError(u.t, err)
	}
	return proposal.ID
}

func (u *upgrade) createHistory() {
	require.Equal(u.t, model.StateLanded, u.landByID(u.rehearseAndApprove("delivered", creditSource)).State)
	u.waitForSQL(`SELECT count(*) = 2 FROM pgland.effects WHERE state = 'delivered'`)
	u.rehearseAndApprove("failed", "SELECT 1;\n-- pgland:check fails\nSELECT '"+privateValue+"' AS email;")
	require.NoError(u.t, u.SetReceiverBehavior(u.ctx, receiver.DestinationWebhook, receiver.Behavior{Mode: receiver.ModeFailing}))
	require.Equal(u.t, model.StateLanded, u.landByID(u.rehearseAndApprove("undelivered", formatPrivateEffectSource("1.0"))).State)
	u.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.effects WHERE last_error <> '')`)
}

func (u *upgrade) createOpenProposals(lockAccount func()) {
	u.rehearseAndApprove("rehearsed", `UPDATE accounts SET balance = 200 WHERE id = 2`)
	u.rehearseAndApprove("overwrites", `UPDATE accounts SET balance = 300 WHERE id = 3`)
	u.rehearseAndApprove("drifts", `UPDATE accounts SET balance = balance + 1 WHERE id >= 10`)
	u.rehearseAndApprove("drift none", "-- pgland:drift none\nUPDATE accounts SET balance = balance + 1 WHERE id = 3")
	blockedID := u.rehearseAndApprove("landing", `UPDATE accounts SET balance = balance + 6 WHERE id = 6`)
	lockAccount()
	_, err := u.api.RequestLanding(u.ctx, blockedID)
	require.NoError(u.t, err)
	require.NoError(u.t, u.BranchHosts[0].Stop(u.ctx))
	for _, title := range []string{"rehearsing", "queued"} {
		_, err := u.api.Submit(u.ctx, client.Submission{Source: "-- pgland:title " + title + "\nUPDATE accounts SET balance = balance + 7 WHERE id = 7"})
		require.NoError(u.t, err)
	}
	u.waitForSQL(`SELECT array_agg(state) @> '{queued, rehearsing, rehearsed, landing, landed, refused}' FROM pgland.proposals`)
}

func (u *upgrade) readReleaseState() releaseState {
	state := releaseState{Tables: map[string]json.RawMessage{}, Proposals: map[string]*model.Proposal{}}
	for _, table := range releaseTables {
		var rows json.RawMessage
		require.NoError(u.t, u.database.QueryRow(u.ctx, `SELECT json_agg(r) FROM `+table+` r`).Scan(&rows))
		state.Tables[table] = rows
	}
	rows, _ := u.database.Query(u.ctx, `SELECT id FROM pgland.proposals`)
	ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(u.t, err)
	for _, id := range ids {
		proposal, err := u.api.GetProposal(u.ctx, id)
		require.NoError(u.t, err)
		state.Proposals[proposal.Title] = proposal
	}
	return state
}
