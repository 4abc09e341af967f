package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	peopleSQL     = `CREATE TABLE people (email text PRIMARY KEY, plan text); INSERT INTO people VALUES ('` + privateValue + `', 'free')`
	erasureSource = `DELETE FROM people WHERE email = '` + privateValue + `';
-- pgland:effect webhook
SELECT 'erased-' || email AS idempotency_key, to_jsonb(email) AS payload FROM pgland_old.people`
)

func (h *harness) rehearseWithoutChecker(source string) (id string) {
	h.t.Helper()
	proposal, err := h.api.Rehearse(h.ctx, client.Submission{Source: source}, nil)
	require.NoError(h.t, err)
	return proposal.ID
}

func TestRowValuesReachNoPublicationAndCanBeForgotten(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(peopleSQL + `; CREATE PUBLICATION own_tables FOR TABLES IN SCHEMA pgland`)
	h.execute(`SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')`)

	overwritingID := h.rehearseWithoutChecker(`UPDATE people SET plan = 'paid'`)
	h.execute(`UPDATE people SET plan = 'trial'`)
	proposals := []*model.Proposal{
		h.landByID(overwritingID),
		h.runSource("UPDATE people SET plan = plan;\n-- pgland:check fails\nSELECT * FROM people"),
		h.runSource(`INSERT INTO people SELECT * FROM people`),
		h.runSource(erasureSource),
	}
	opened, err := h.api.CreateBranch(h.ctx, "recorded", nil)
	require.NoError(t, err)
	pgtest.Execute(t, pgtest.Connect(t, opened.URL), `INSERT INTO people VALUES ('`+privateValue+`')`)
	h.waitForSQL(`SELECT bool_and(state = 'delivered') FROM pgland.effects`)

	var stream []byte
	require.NoError(t, h.database.QueryRow(h.ctx, `SELECT string_agg(data, '')
		FROM pg_logical_slot_get_binary_changes('consumer', NULL, NULL, 'proto_version', '1', 'publication_names', 'own_tables')`).Scan(&stream))
	require.Contains(t, string(stream), "recorded_statements")
	assert.NotContains(t, string(stream), privateValue)

	for _, proposal := range proposals {
		require.Contains(t, encodeJSON(t, proposal.Verdict)+encodeJSON(t, proposal.Rehearsal), privateValue)
		forgotten, err := h.api.Forget(h.ctx, proposal.ID)
		require.NoError(t, err)
		assert.NotContains(t, encodeJSON(t, forgotten), privateValue)
		assert.Equal(t, proposal.Reason, forgotten.Reason)
	}
	_, err = h.api.DropBranch(h.ctx, "recorded")
	require.NoError(t, err)
	assert.NotContains(t, h.dumpOwnTables(), "encrypted")
	assert.Zero(t, h.queryInteger(`SELECT count(*) FROM pgland.row_chunks`))

	h.execute(`INSERT INTO people VALUES ('` + privateValue + `')`)
	assert.EqualValues(t, 1, h.runSource(erasureSource).Verdict.Result.Effects[0].ReusedCount, "a forgotten key is not released again")
}

func TestRowValuesExpireByDefault(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(peopleSQL)
	require.NoError(t, h.SetReceiverBehavior(h.ctx, receiver.DestinationWebhook, receiver.Behavior{Mode: receiver.ModeFailing}))
	erasure := h.runSource(erasureSource)
	file, err := h.api.GetUndo(h.ctx, erasure.ID)
	require.NoError(t, err)
	assert.Contains(t, file.Notes[0], "0 delivered, 1 pending")
	assert.NotContains(t, file.Source, "pending", "a repeated submission of the undo would have another file")
	undone := h.runSource(file.Source)
	_, err = h.api.Forget(h.ctx, erasure.ID)
	require.ErrorContains(t, err, "not delivered")

	h.execute(`UPDATE pgland.verdicts SET retained_since = now() - interval '15 days'; UPDATE pgland.effects SET retained_since = now() - interval '15 days'`)
	recent := h.runSource(`UPDATE people SET plan = plan || '!'`)
	h.waitForSQL(`SELECT count(retained_since) = 1 FROM pgland.verdicts`)
	for id, expectedSource := range map[string]string{erasure.ID: erasureSource, undone.ID: ""} {
		expired, err := h.api.GetProposal(h.ctx, id)
		require.NoError(t, err)
		assert.Equal(t, expectedSource, expired.Source)
		assert.NotContains(t, encodeJSON(t, expired.Verdict)+encodeJSON(t, expired.Rehearsal), privateValue)
		_, err = h.api.GetUndo(h.ctx, id)
		require.ErrorContains(t, err, "expired")
	}
	rows, err := h.api.ListRows(h.ctx, recent.ID, client.RowOptions{})
	require.NoError(t, err)
	assert.Len(t, rows.Rows, 1)

	// The effect keeps its payload until it is delivered.
	require.NoError(t, h.SetReceiverBehavior(h.ctx, receiver.DestinationWebhook, receiver.Behavior{Mode: receiver.ModeNormal}))
	h.waitForSQL(`SELECT NOT content ? 'encrypted' FROM pgland.effects`)
	assert.Contains(t, strings.Join(h.listDeliveries(), ""), privateValue)
}

func TestUndoWorksAfterACrashAndAFailoverRightAfterTheCommit(t *testing.T) {
	t.Parallel()
	h := newHarness(t, "landing_after_commit=kill")
	h.execute(`INSERT INTO accounts SELECT id, id FROM generate_series(11, 1000) id`)
	id := h.rehearseWithoutChecker(`UPDATE accounts SET balance = balance * 0 WHERE id > 10`)
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitUntil("the server has crashed", func() bool { return !h.Servers[0].IsRunning() })
	h.execute(`UPDATE accounts SET balance = 1 WHERE id = 1`) // This commit takes the landing to a standby.
	require.NoError(t, h.Nodes[0].Kill(h.ctx))
	_, err = h.Failover(h.ctx)
	require.NoError(t, err)
	h.database.Reset()
	h.startServer(h.Servers[1])

	require.Equal(t, model.StateLanded, h.landByID(id).State)
	file, err := h.api.GetUndo(h.ctx, id)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, h.runSource(file.Source).State)
	assert.EqualValues(t, 991, h.queryInteger(`SELECT count(*) FROM accounts WHERE balance = id`))
}

func TestExportHasEveryRowAndTheColumnsOfEveryTable(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.rehearseAfter("", `INSERT INTO accounts SELECT generate_series(11, 1210), 5; INSERT INTO totals VALUES (7)`).ID
	exported, err := h.api.ExportRows(h.ctx, id, client.RowFilter{})
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(exported)), "\r\n")
	require.Len(t, slices.Compact(lines), 1202)
	require.Contains(t, lines[0], `"after.balance","before.amount"`)
	exported, err = h.api.ExportRows(h.ctx, id, client.RowFilter{Key: "amount=7"})
	require.NoError(t, err)
	require.Equal(t, `"table","operation","key","before.amount","after.amount"`, strings.Split(string(exported), "\r\n")[0])
}
