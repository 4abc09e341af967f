package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestApprovalLapsesWithTheApproversTokens(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	for _, assignment := range []string{`revoked_at = now()`, `expires_at = now()`} {
		proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
		_, err := f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		require.NoError(t, err)
		f.Exec(t, `UPDATE pgland.tokens SET `+assignment+` WHERE principal = 'grace'`)
		f.reviewer = f.createClient(t, "grace", auth.KindPerson)
		proposal, err = f.client.RequestLanding(t.Context(), proposal.ID)
		require.NoError(t, err)
		require.True(t, proposal.NeedsApproval(), assignment)

		proposal, err = f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		require.NoError(t, err)
		assert.Equal(t, model.StateSealing, proposal.State, assignment)
	}
}

func TestSecondApprovalOutlivesTheFirst(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	secondReviewer := f.createClient(t, "bob", auth.KindPerson)
	proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
	for _, reviewer := range []*client.Client{f.reviewer, secondReviewer, f.reviewer, secondReviewer} {
		_, err := reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		require.NoError(t, err)
	}
	f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now() WHERE principal = 'grace'`)
	proposal, err := f.client.RequestLanding(t.Context(), proposal.ID)
	require.NoError(t, err)
	assert.Equal(t, model.StateSealing, proposal.State)
	assert.Equal(t, "bob", proposal.Approval.Approver)
	assert.Equal(t, []string{"grace", "bob"},
		pgtest.QueryValue[[]string](t, f.Connect(t), `SELECT array_agg(actor ORDER BY id) FROM pgland.audit_events WHERE action = 'approved'`))
}

func TestTokenForAnUnrelatedRoleKeepsNoApprovalValid(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	otherRole := pgtest.NewName("other")
	f.Exec(t, `CREATE ROLE `+otherRole+`; INSERT INTO pgland.roles VALUES ('`+otherRole+`', 'unused')`)
	_, err := auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: "grace", Kind: auth.KindPerson, Role: otherRole})
	require.NoError(t, err)
	proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
	_, err = f.reviewer.Approve(t.Context(), proposal.ID, proposal.ReviewHash)
	require.NoError(t, err)

	f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now() WHERE principal = 'grace' AND role_name = 'app'`)
	proposal, err = f.client.RequestLanding(t.Context(), proposal.ID)
	require.NoError(t, err)
	assert.True(t, proposal.NeedsApproval())
}

func TestNamesThatDifferInUnicodeCaseCannotApproveEachOther(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.client = f.createClient(t, "\u00c9lodie", auth.KindPerson)
	proposal := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
	for _, name := range []string{"\u00e9lodie", "e\u0301lodie"} {
		_, err := f.createClient(t, name, auth.KindPerson).Approve(t.Context(), proposal.ID, proposal.ReviewHash)
		assert.Contains(t, requireProblem(t, err, model.ErrorForbidden).Detail, "other than its submitter")
	}
}

func TestPolicyStartsLandingsWithASynchronousCommit(t *testing.T) {
	t.Parallel()
	f := newReviewFixture(t)
	f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	admin := f.Connect(t)
	pgtest.Execute(t, admin, `INSERT INTO pgland.approval_policy (is_required) VALUES (false); SET synchronous_commit = on;
		CREATE FUNCTION require_synchronous() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT current_setting('synchronous_commit') = 'on'; RETURN NULL; END $$;
		CREATE TRIGGER require_synchronous AFTER UPDATE ON pgland.proposals EXECUTE FUNCTION require_synchronous()`)
	require.NoError(t, store.ApplyPolicy(t.Context(), admin))
}

func TestKeysAndValuesOfRefusalsFollowCurrentPrivileges(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const value = "hidden-value"
	id := f.storeVerdict(t, &model.Refusal{Reason: model.ReasonOverwrite, Table: "public.accounts", Keys: []string{value}, Message: "the row has " + value})
	f.Exec(t, `UPDATE pgland.attempts SET attempt = jsonb_set(attempt, '{conflicts}', '[{"table": "public.accounts", "keys": ["`+value+`"]}]')`)
	f.Exec(t, `UPDATE pgland.attempts SET attempt = jsonb_set(attempt, '{detail}', '"strategy shadow: two of its rows conflict: `+value+`"')`)
	f.Exec(t, `UPDATE pgland.rehearsals SET report = jsonb_set(report, '{plan}', '{"risk": {"table": "public.accounts", "keys": ["`+value+`"]}}')`)
	proposal, err := f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	assert.Contains(t, proposal.Verdict.Refusal.Message, value)
	assert.Contains(t, encodeJSON(t, proposal.Attempts), value)

	f.Exec(t, `ALTER TABLE accounts OWNER TO CURRENT_USER`)
	proposal, err = f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, proposal), value)
}

func TestTableWithTheSameNameRevealsNoEarlierRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.storeVerdict(t, nil)
	countSamples := func() int {
		proposal, err := f.client.GetProposal(t.Context(), id)
		require.NoError(t, err)
		return len(proposal.Rehearsal.Result.Tables[0].Samples) + len(proposal.Verdict.Result.Tables[0].Samples)
	}
	f.Exec(t, `ALTER TABLE accounts ADD note text; TRUNCATE accounts CASCADE`)
	require.Equal(t, 2, countSamples())
	f.Exec(t, `ALTER TABLE accounts OWNER TO CURRENT_USER; ALTER TABLE accounts RENAME TO old_accounts; SET ROLE app; CREATE TABLE accounts (id int)`)
	require.Zero(t, countSamples())

	// The OIDs from a branch take precedence, and the landing follows the last rehearsal.
	for number, expectedCount := range []int{0, 1} {
		f.Exec(t, fmt.Sprintf(`INSERT INTO pgland.rehearsals (proposal_id, number, report, evidence)
			SELECT proposal_id, %d, report - '%s' - 'database_identity', '{}' FROM pgland.rehearsals WHERE number = 1`, number+2, []string{"", "table_oids"}[number]))
		require.Equal(t, expectedCount, countSamples())
	}

	// The OIDs of a database that was loaded from a dump mean nothing.
	f.Exec(t, `UPDATE pgland.rehearsals SET report = jsonb_set(report, '{database_identity}', '"other"')`)
	assert.Equal(t, 2, countSamples())
}

func TestReaderOfAWholeTableSeesNoValueOfADroppedColumn(t *testing.T) {
	t.Parallel()
	const restoreSQL = `; UPDATE pgland.rehearsals SET report = jsonb_set(report, '{database_identity}', '"other"')`
	for name, test := range map[string]struct {
		sql       string
		isVisible bool
	}{
		"renamed":               {`ALTER TABLE cards RENAME card TO number`, true},
		"restored":              {`SELECT` + restoreSQL, true},
		"dropped":               {`ALTER TABLE cards DROP card`, false},
		"replaced":              {`ALTER TABLE cards DROP card, ADD card text`, false},
		"replaced and restored": {`ALTER TABLE cards RENAME card TO old_card; ALTER TABLE cards ADD card text, DROP old_card` + restoreSQL, false},
		"dropped and restored":  {`DROP TABLE cards; SET ROLE app; CREATE TABLE cards (id int, note text); RESET ROLE` + restoreSQL, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.Exec(t, `SET ROLE app; CREATE TABLE cards (id int, card text)`)
			id := f.storeVerdict(t, &model.Refusal{Reason: model.ReasonOverwrite, Table: "public.cards", Keys: []string{"id=1"}, Message: "card is 4242"})
			f.Exec(t, `UPDATE pgland.rehearsals SET report = jsonb_set(report - 'database_identity', '{result,tables,0}',
				report #> '{result,tables,0}' || '{"table": "public.cards", "columns": ["id", "card"], "column_numbers": [1, 2]}');`+test.sql)
			proposal, err := f.client.GetProposal(t.Context(), id)
			require.NoError(t, err)
			samples := proposal.Rehearsal.Result.Tables[0].Samples
			assert.Equal(t, test.isVisible, len(samples) > 0 && samples[0].Before["card"] != nil)
			assert.Equal(t, test.isVisible, proposal.Verdict.Refusal.Message == "card is 4242", proposal.Verdict.Refusal.Message)
		})
	}
}

func TestRefusalRevealsNoValueOfATableThatAnEarlierRehearsalRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const value = "hidden-value"
	id := f.storeVerdict(t, &model.Refusal{Reason: model.ReasonOverwrite, Table: "public.accounts", Keys: []string{"1"}, Message: "the rehearsal saw " + value})
	f.Exec(t, `ALTER TABLE accounts OWNER TO CURRENT_USER; ALTER TABLE accounts RENAME TO old_accounts; SET ROLE app; CREATE TABLE accounts (id int)`)
	f.Exec(t, `INSERT INTO pgland.rehearsals (proposal_id, number, report, evidence)
		SELECT proposal_id, 2, report - 'table_oids' - 'database_identity', '{}' FROM pgland.rehearsals`)
	proposal, err := f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, proposal), value)
}

func TestRevokeHidesTheErrorThatRuledOutShadow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `CREATE TABLE cards (number text); ALTER TABLE cards OWNER TO CURRENT_USER; GRANT SELECT ON cards TO app`)
	const reason = "the change cannot be staged key by key, because that fails: invalid input syntax for type integer: hidden-value"
	id := f.storeVerdict(t, &model.Refusal{Reason: model.ReasonContention, Message: "Shadow tables do not help: " + reason})
	f.Exec(t, `UPDATE pgland.attempts SET attempt = jsonb_set(attempt, '{detail}', '"strategy shadow: `+reason+`"')`)
	f.Exec(t, `UPDATE pgland.rehearsals SET report = report || '{"read_tables": ["public.cards"], "plan": {"risk": {"message": "`+reason+`"}}}'`)
	proposal, err := f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	assert.Contains(t, proposal.Verdict.Refusal.Message, "hidden-value")
	assert.Contains(t, proposal.Rehearsal.Plan.Risk.Message, "hidden-value")

	f.Exec(t, `REVOKE ALL ON cards FROM app`)
	proposal, err = f.client.GetProposal(t.Context(), id)
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, proposal), "hidden-value")
}
