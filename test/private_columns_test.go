package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	// Every value that the role agent cannot read contains secretText.
	secretText = "s3cret"
	usersSQL   = `
		CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, plan text CHECK (plan <> 'invalid'), nickname text);
		INSERT INTO users SELECT id, 's3cret-' || id, 'free', 'user' || id FROM generate_series(1, 5) id;
		CREATE TABLE cards (number text PRIMARY KEY, user_id int REFERENCES users ON DELETE CASCADE);
		INSERT INTO cards SELECT 's3cret-card-' || id, id FROM users;
		CREATE FUNCTION raise_email() RETURNS void LANGUAGE plpgsql AS $$
		BEGIN RAISE '%', (SELECT fields FROM pgland.list_granted_fields('users'::regclass, '{2}', true, 0) fields); END $$;
		CREATE SCHEMA private; CREATE TABLE private.keys (value text);
		CREATE PROCEDURE add_key() SECURITY DEFINER LANGUAGE sql AS $$ INSERT INTO private.keys VALUES ('s3cret-key') $$;
		CREATE ROLE agent ROLE app;
		GRANT SELECT ON private.keys TO agent;
		GRANT SELECT (id, plan, nickname), UPDATE (plan), DELETE ON users TO agent`
)

// newAgentClient creates the tables of usersSQL, and returns a client of the role agent, of which app is a member.
func (h *harness) newAgentClient() *client.Client {
	h.t.Helper()
	h.execute(usersSQL)
	_, err := install.Install(h.ctx, h.GetDatabaseURL(), install.Options{Roles: []string{"agent"}})
	require.NoError(h.t, err)
	token, err := auth.CreateToken(h.ctx, pgtest.Connect(h.t, h.GetDatabaseURL()), auth.TokenRequest{Principal: "bot", Kind: auth.KindAgent, Role: "agent"})
	require.NoError(h.t, err)
	agent, err := client.New(client.Config{URL: h.GetAPIURL(), Token: token.Secret, RetryTimeout: waitTimeout})
	require.NoError(h.t, err)
	h.t.Cleanup(agent.Close)
	return agent
}

// readAllResponses returns what api can learn of the proposal with id, including errors.
func (h *harness) readAllResponses(api *client.Client, id string) string {
	var text strings.Builder
	addResponse := func(response any, err error) {
		text.WriteString(encodeJSON(h.t, response))
		if err != nil {
			text.WriteString(err.Error())
		}
	}
	addResponse(api.GetProposal(h.ctx, id))
	addResponse(api.ListProposals(h.ctx, client.ListOptions{}))
	addResponse(api.ListRows(h.ctx, id, client.RowOptions{}))
	addResponse(api.GetUndo(h.ctx, id))
	exported, err := api.ExportRows(h.ctx, id, client.RowFilter{})
	addResponse(string(exported), err)
	return text.String()
}

func TestEachViewerSeesOnlyTheColumnsThatItsRoleCanRead(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	agent := h.newAgentClient()
	landed, err := agent.Run(h.ctx, client.Submission{Source: `UPDATE users SET plan = 'pro' WHERE id = 1; DELETE FROM users WHERE id = 2;
-- pgland:check is_upgraded
SELECT id FROM pgland_new.users n FULL JOIN pgland_old.users o USING (id)
WHERE (id, o.plan, n.plan) IS DISTINCT FROM (1, 'free', 'pro') AND (id, o.nickname, n.plan) IS DISTINCT FROM (2, 'user2', NULL);
-- pgland:effect webhook
SELECT 'user-' || id AS idempotency_key, to_jsonb(o) AS payload FROM pgland_old.users o`}, func(progress *model.Proposal) {
		assert.NotContains(t, encodeJSON(t, progress), secretText)
	})
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State, "%+v", landed.Verdict.Refusal)
	assert.NotContains(t, h.readAllResponses(agent, landed.ID), secretText)
	assert.EqualValues(t, 2, landed.Verdict.Result.Effects[0].Count)
	cards, users := landed.Verdict.Result.Tables[0], landed.Verdict.Result.Tables[1]
	assert.Empty(t, cards.Samples)
	assert.Equal(t, []string{"email"}, users.HiddenColumns)
	assert.Equal(t, "pro", *users.Samples[0].After["plan"])

	_, err = agent.ListRows(h.ctx, landed.ID, client.RowOptions{RowFilter: client.RowFilter{Table: "users", Key: "email=s3cret-1"}})
	require.ErrorContains(t, err, "that you can read")
	_, err = agent.GetUndo(h.ctx, landed.ID)
	require.ErrorContains(t, err, "your role cannot read every row and column")

	assert.Contains(t, h.getProposalJSON(landed.ID), "s3cret-card-2")
	undo, err := h.api.GetUndo(h.ctx, landed.ID)
	require.NoError(t, err)
	undoID := h.requireLanded(undo.Source).ID
	assert.EqualValues(t, 5, h.queryInteger(`SELECT count(*) FROM users JOIN cards ON user_id = id WHERE plan = 'free' AND email = 's3cret-' || id`))
	assert.NotContains(t, h.readAllResponses(agent, undoID), secretText)

	h.execute(`ALTER TABLE users RENAME email TO address; ALTER TABLE users RENAME nickname TO email`)
	assert.NotContains(t, h.readAllResponses(agent, landed.ID), secretText)
	h.execute(`ALTER TABLE users ENABLE ROW LEVEL SECURITY, OWNER TO app`)
	assert.NotContains(t, h.readAllResponses(agent, landed.ID), `"plan":`+`"pro"`)
	assert.Contains(t, h.getProposalJSON(landed.ID), "s3cret-1")
}

func TestNoRefusalShowsADeniedValue(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	agent := h.newAgentClient()
	_, err := agent.Run(h.ctx, client.Submission{Source: "-- pgland:erasure\nDELETE FROM users"}, nil)
	require.ErrorContains(t, err, `needs the scope "forget"`)
	for source, expectedReason := range map[string]model.Reason{
		"UPDATE users SET plan = 'invalid' WHERE id = 1":                                                         model.ReasonSQLError,
		"UPDATE users SET plan = 'pro' WHERE id = 1;\n-- pgland:check c\nSELECT email FROM pgland_new.users":     model.ReasonSQLError,
		"UPDATE users SET plan = 'pro' WHERE id = 1;\n-- pgland:check c\nSELECT email FROM pgland_old.users":     model.ReasonSQLError,
		"UPDATE users SET plan = 'pro' WHERE id = 1;\n-- pgland:check c\nSELECT u::text FROM pgland_new.users u": model.ReasonCheckFailed,
		"UPDATE users SET plan = 'pro' WHERE id = 1; SELECT raise_email()":                                       model.ReasonSQLError,
		"-- pgland:target users\nDELETE FROM users WHERE id = 1":                                                 model.ReasonCheckFailed,
		"CALL add_key();\n-- pgland:check c\nSELECT 1":                                                           model.ReasonCheckFailed,
		"DELETE FROM users WHERE id = 3":                                                                         model.ReasonOverwrite,
		"-- pgland:drift none\nDELETE FROM users WHERE id = 3":                                                   model.ReasonDrift,
	} {
		proposal, err := agent.Rehearse(h.ctx, client.Submission{Source: source}, nil)
		require.NoError(t, err)
		if !proposal.State.IsFinal() {
			h.execute(`UPDATE users SET email = email || 'x' WHERE id = 3; UPDATE cards SET number = number || 'x' WHERE user_id = 3`)
			proposal, err = agent.Land(h.ctx, proposal.ID, nil)
			require.NoError(t, err)
		}
		assert.Equal(t, expectedReason, proposal.Reason, source)
		assert.NotContains(t, h.readAllResponses(agent, proposal.ID), secretText, source)
	}
}

func TestErasureIsForgottenOnceItsEffectsAreDelivered(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(usersSQL)
	require.NoError(t, h.Install(h.ctx))
	const source = `-- pgland:erasure
DELETE FROM users WHERE email = 's3cret-1';
-- pgland:effect webhook
SELECT 'erased-' || id AS idempotency_key, to_jsonb(email) AS payload FROM pgland_old.users`
	refused := h.runSource(source + ";\n-- pgland:check fails\nSELECT 1")
	kept := h.requireLanded(`DELETE FROM users WHERE id = 2`)
	erasure := h.requireLanded(source)
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pgland.erasures WHERE proposal_id = $1)`, erasure.ID)
	assert.Equal(t, []string{"webhook erased-1"}, h.listDeliveries())
	assert.NotContains(t, h.readAllResponses(h.api, erasure.ID), secretText)
	assert.Zero(t, h.queryInteger(`SELECT (SELECT count(*) FROM pgland.row_chunks WHERE proposal_id = $1)
		+ (SELECT count(*) FROM pgland.effects WHERE proposal_id = $1 AND content ? 'encrypted')`, erasure.ID))
	assert.Contains(t, h.readAllResponses(h.api, kept.ID), "s3cret-2")

	assert.Contains(t, h.getProposalJSON(refused.ID), "s3cret-1")
	h.execute(`UPDATE pgland.verdicts SET decided_at = decided_at - interval '1 hour' WHERE state = 'refused'`)
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pgland.erasures)`)
	assert.NotContains(t, h.readAllResponses(h.api, refused.ID), secretText)
}
