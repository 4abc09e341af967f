package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	releaseStatePath = "testdata/release_state.json"
	privateValue     = "mara@private.example"
)

// releaseTables is in the order of their foreign keys.
var releaseTables = []string{
	"accounts", "pgland.proposals", "pgland.rehearsals", "pgland.attempts", "pgland.verdicts", "pgland.approvals", "pgland.effects", "pgland.audit_events",
}

// releaseState is what the previous release stored, and what its API returned, by title.
type releaseState struct {
	Tables    map[string]json.RawMessage
	Proposals map[string]*model.Proposal
}

func formatPrivateEffectSource(amount string) string {
	return fmt.Sprintf("SELECT 1;\n-- pgland:effect webhook\nSELECT '%[1]s' AS idempotency_key, jsonb_build_object('%[1]s', %[2]s) AS payload", privateValue, amount)
}

// upgrade is a cluster without pgland's schema, whose servers and branch host are stopped.
type upgrade struct {
	*harness
	servicePassword string
	tokenRows       []byte
}

func newUpgrade(t *testing.T, fenceTOML string) *upgrade {
	t.Helper()
	options := devclustertest.NewOptions(t)
	link := filepath.Join(pgtest.NewDirectory(t), "pgland")
	require.NoError(t, os.Symlink(options.Executable, link))
	options.Executable = link
	u := &upgrade{harness: startHarness(t, options, fenceTOML+"\nscheduler.max_rehearsals = 1")}
	config, err := pgx.ParseConfig(u.GetServiceURL())
	require.NoError(t, err)
	u.servicePassword = config.Password
	require.NoError(t, u.database.QueryRow(u.ctx, `SELECT json_agg(t) FROM pgland.tokens t`).Scan(&u.tokenRows))
	require.NoError(t, u.Servers[0].Stop(u.ctx))
	require.NoError(t, u.BranchHosts[0].Stop(u.ctx))
	require.NoError(t, u.BranchHosts[0].WipeDisk(u.ctx))
	require.NoError(t, install.Uninstall(u.ctx, u.GetDatabaseURL(), true))
	return u
}

func (u *upgrade) insertRows(table string, rows []byte) {
	_, err := u.database.Exec(u.ctx, fmt.Sprintf(`INSERT INTO %[1]s OVERRIDING SYSTEM VALUE SELECT * FROM json_populate_recordset(NULL::%[1]s, $1)`, table), rows)
	require.NoError(u.t, err, table)
}

func (u *upgrade) restoreToken() { u.insertRows("pgland.tokens", u.tokenRows) }

// insertApproverToken uses only the columns of the old release.
func (u *upgrade) insertApproverToken() (secret string) {
	secret = "pgland_approver"
	u.execute(`INSERT INTO pgland.tokens (id, token_hash, principal, kind, role_name, scopes)
		VALUES ('approver', sha256('` + secret + `'), 'grace', 'person', 'app', '{read, submit, land, cancel, approve, resolve}') ON CONFLICT DO NOTHING`)
	return secret
}

func (u *upgrade) setExecutable(path string) {
	require.NoError(u.t, os.Remove(u.GetOptions().Executable))
	require.NoError(u.t, os.Symlink(path, u.GetOptions().Executable))
}

func (h *harness) landByID(id string) *model.Proposal {
	h.t.Helper()
	proposal, err := h.api.Land(h.ctx, id, nil)
	require.NoError(h.t, err)
	return proposal
}

func (h *harness) runSource(source string) *model.Proposal {
	h.t.Helper()
	proposal, err := h.api.Run(h.ctx, client.Submission{Source: source}, nil)
	require.NoError(h.t, err)
	return proposal
}

// TestUpgradeOfASavedRelease needs no history of the repository. TestUpgradeOfARunningRelease wrote its data.
func TestUpgradeOfASavedRelease(t *testing.T) {
	t.Parallel()
	u := newUpgrade(t, longFenceTOML)
	content, err := os.ReadFile(releaseStatePath)
	require.NoError(t, err)
	var state releaseState
	require.NoError(t, json.Unmarshal(content, &state))
	u.execute(`CREATE ROLE pgland LOGIN REPLICATION IN ROLE pg_read_all_stats, pg_read_all_settings; ` + installtest.ReadVersion19Schema(t) + `;
		SELECT pgland.enrol_table(table_oid, true) FROM pgland.enrolment; INSERT INTO pgland.roles VALUES ('app', 'pgland_run_app');
		CREATE ROLE pgland_run_app LOGIN NOINHERIT; ALTER ROLE pgland_run_app SET deadlock_timeout = '1d';
		GRANT pgland_run_app TO pgland WITH INHERIT TRUE, SET FALSE; GRANT app TO pgland_run_app WITH INHERIT FALSE, SET TRUE;
		SELECT setval(oid, 1000) FROM pg_class WHERE relnamespace = 'pgland'::regnamespace AND relname LIKE '%_seq';
		ALTER TABLE pgland.proposals DISABLE TRIGGER USER; ALTER TABLE pgland.approvals DISABLE TRIGGER USER; DELETE FROM accounts`)
	u.restoreToken()
	for _, table := range releaseTables {
		u.insertRows(table, state.Tables[table])
	}
	// An open proposal's approval counts only while its approver has a token from before it.
	u.insertApproverToken()
	u.execute(`UPDATE pgland.tokens SET created_at = (SELECT min(approved_at) FROM pgland.approvals) WHERE principal = 'grace'`)
	// The saved times and log positions are from another day and another cluster.
	u.execute(`UPDATE pgland.proposals SET deadline = now() + interval '1 hour', min_lsn = pg_current_wal_insert_lsn();
		UPDATE pgland.effects SET next_attempt_at = now()`)
	u.installUnderTraffic()
	u.verifyUpgrade(state)
}

// installUnderTraffic requires that no write of a customer fails, is lost or waits long for a lock, and that the
// sessions from before the upgrade then wait for the gate and for the barrier.
func (u *upgrade) installUnderTraffic() {
	ctx, stop := context.WithCancel(u.ctx)
	defer stop()
	var customers sync.WaitGroup
	writeCounts := make([]int64, 2)
	var sessions []*pgx.Conn
	for index := range writeCounts {
		customer := pgtest.Connect(u.t, u.GetAppURL())
		sessions = append(sessions, customer)
		pgtest.Execute(u.t, customer, fmt.Sprintf(`SET lock_timeout = %d`, maxCustomerWait.Milliseconds()))
		customers.Go(func() {
			for ; ctx.Err() == nil; writeCounts[index]++ {
				_, err := customer.Exec(u.ctx, `INSERT INTO totals VALUES (1)`)
				if !assert.NoError(u.t, err) {
					return
				}
			}
		})
	}
	u.waitForSQL(`SELECT count(*) > 10 FROM totals`)
	err := u.Install(u.ctx)
	stop()
	customers.Wait()
	require.NoError(u.t, err)
	require.Equal(u.t, writeCounts[0]+writeCounts[1], u.queryInteger(`SELECT count(*) FROM totals`))
	fence := pgtest.Connect(u.t, u.GetDatabaseURL())
	for index, lock := range []string{"pgland.gate IN EXCLUSIVE MODE", "pgland.barrier"} {
		pgtest.Execute(u.t, fence, `BEGIN; LOCK `+lock)
		_, err := sessions[index].Exec(u.ctx, `INSERT INTO totals VALUES (1)`)
		require.ErrorContains(u.t, err, "lock timeout", lock)
		pgtest.Execute(u.t, fence, `ROLLBACK`)
	}
}

// landRehearsedConstant lands the proposal that sets the balance of account 2, which nobody has written. Only the
// age of the row proves that, so it is refused if its release stored no transaction ID with the submission.
func (u *upgrade) landRehearsedConstant(id string) {
	hasTransactionID := u.queryInteger(`SELECT count(oldest_running_xid) FROM pgland.proposals WHERE id = $1`, id) > 0
	finished := u.landByID(id)
	if hasTransactionID {
		require.Nil(u.t, finished.Verdict.Refusal)
		return
	}
	require.Equal(u.t, model.ReasonOverwrite, finished.Reason)
	require.Contains(u.t, finished.Verdict.Refusal.Message, "an earlier release of pgland rehearsed it, so submit it again")
	u.execute(`UPDATE accounts SET balance = 200 WHERE id = 2 AND balance = 100`)
}

func (u *upgrade) verifyUpgrade(state releaseState) {
	t := u.t
	assert.NotContains(t, u.dumpOwnTables(), privateValue)
	u.execute(`UPDATE accounts SET balance = 99 WHERE id = 3; INSERT INTO accounts VALUES (11, 100)`)
	u.setExecutable(devclustertest.BuildExecutable(t))
	require.NoError(t, u.BranchHosts[0].Start(u.ctx))
	u.startServer(u.Servers[0])

	for _, title := range []string{"delivered", "failed", "undelivered", "rehearsed"} {
		actual, err := u.api.GetProposal(u.ctx, state.Proposals[title].ID)
		require.NoError(t, err)
		actual.Deadline = state.Proposals[title].Deadline // The saved one has passed.
		if saved := state.Proposals[title].Approval; saved != nil && saved.Approver != "" {
			saved.Approvers = []string{saved.Approver} // The old release lacks this field.
		}
		assert.JSONEq(t, encodeJSON(t, state.Proposals[title]), encodeJSON(t, actual), title)
	}
	u.landRehearsedConstant(state.Proposals["rehearsed"].ID)
	// The overwrite rule and the drift limit still refer to what the author saw.
	for title, expected := range map[string]model.Reason{
		"queued": "", "rehearsing": "", "landing": "",
		"overwrites": model.ReasonOverwrite, "drifts": model.ReasonDrift, "drift none": model.ReasonDrift,
	} {
		assert.Equal(t, expected, u.landByID(state.Proposals[title].ID).Reason, title)
	}
	assert.Equal(t, []int{105, 200, 99, 100, 100, 106, 114, 100, 100, 100, 100},
		pgtest.QueryValue[[]int](t, pgtest.Connect(t, u.GetAppURL()), `SELECT array_agg(balance ORDER BY id) FROM accounts`))

	// Earlier idempotency keys are still known.
	assert.EqualValues(t, 1, u.runSource(formatPrivateEffectSource("1.00")).Verdict.Result.Effects[0].ReusedCount)
	assert.Equal(t, model.ReasonEffectConflict, u.runSource(formatPrivateEffectSource("2")).Reason)
	u.waitForSQL(`SELECT count(*) = 3 AND bool_and(state = 'delivered') FROM pgland.effects`)
	received, err := os.ReadFile(u.GetEffectsPath())
	require.NoError(t, err)
	assert.Equal(t, 1, strings.Count(string(received), `{"`+privateValue+`":1.0}`), "%s", received)
	assert.NotContains(t, string(received), "encrypted")
}

// dumpOwnTables returns the rows of pgland's tables that a publication can include.
func (h *harness) dumpOwnTables() (dump string) {
	require.NoError(h.t, h.database.QueryRow(h.ctx, `
		SELECT string_agg(query_to_xml(format('SELECT r::text FROM %s r', oid::regclass), false, true, '')::text, '')
		FROM pg_class, set_config('bytea_output', 'escape', true)
		WHERE relnamespace = 'pgland'::regnamespace AND relkind = 'r' AND relpersistence = 'p'`).Scan(&dump))
	return dump
}

func encodeJSON(t *testing.T, value any) string {
	t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}
