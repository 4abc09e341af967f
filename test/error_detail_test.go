package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestRevokeHidesTheRowInAnSQLError(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE "Cards" (id int PRIMARY KEY, number text, balance int CHECK (balance >= 0)) PARTITION BY RANGE (id);
		CREATE TABLE "Cards.all" PARTITION OF "Cards" DEFAULT; INSERT INTO "Cards" VALUES (1, 'card-4111', 5);
		ALTER TABLE "Cards" OWNER TO postgres; ALTER TABLE "Cards.all" OWNER TO postgres; REVOKE ALL ON "Cards.all" FROM app; GRANT SELECT, UPDATE ON "Cards" TO app`)
	refused := h.runSource(`UPDATE "Cards" SET balance = balance - 10`)
	require.Contains(t, refused.Verdict.Refusal.Message, "card-4111")
	temporary := h.runSource(`CREATE TEMP TABLE amounts (amount int CHECK (amount > 0)); INSERT INTO amounts VALUES (-77)`)
	assert.Contains(t, temporary.Verdict.Refusal.Message, "(-77)")

	h.execute(`REVOKE ALL ON "Cards" FROM app`)
	refused, err := h.api.GetProposal(h.ctx, refused.ID)
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, refused), "card-4111")
	assert.Equal(t, "23514", refused.Verdict.Refusal.SQLState)
}

// getProposalJSON returns the proposal id as the API now shows it.
func (h *harness) getProposalJSON(id string) string {
	h.t.Helper()
	proposal, err := h.api.GetProposal(h.ctx, id)
	require.NoError(h.t, err)
	return encodeJSON(h.t, proposal)
}

func TestRevokeHidesTheRowOfARenamedOrDroppedTable(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text, balance int CHECK (balance >= 0)); INSERT INTO cards VALUES (1, 'card-4111', 15);
		ALTER TABLE cards OWNER TO postgres; GRANT SELECT, UPDATE ON cards TO app`)
	const source = `UPDATE cards SET balance = balance - 10`
	landingID := h.rehearseAfter("", source).ID
	h.execute(`UPDATE cards SET balance = 5`)
	h.landWithReason(landingID, model.ReasonSQLError)
	ids := []string{landingID, h.runSource(source).ID}
	for _, step := range []struct {
		sql       string
		isVisible bool
	}{
		{`REVOKE ALL ON cards FROM app`, false},
		{`ALTER TABLE cards RENAME TO old_cards`, false},
		{`CREATE TABLE cards (id int PRIMARY KEY); GRANT SELECT ON cards TO app`, false},
		{`GRANT SELECT ON old_cards TO app`, true},
		{`DROP TABLE old_cards`, false},
	} {
		h.execute(step.sql)
		for _, id := range ids {
			assert.Equal(t, step.isVisible, strings.Contains(h.getProposalJSON(id), "card-4111"), step.sql)
		}
	}
}

func TestErrorDetailWithoutValidOIDsFollowsTheTableName(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text, balance int CHECK (balance >= 0)); INSERT INTO cards VALUES (1, 'card-4111', 5)`)
	id := h.runSource(`UPDATE cards SET balance = balance - 10`).ID
	h.execute(`UPDATE pgland.read_access SET database_identity = 'other'`)
	assert.Contains(t, h.getProposalJSON(id), "card-4111")
	h.execute(`ALTER TABLE cards RENAME TO old_cards`)
	assert.NotContains(t, h.getProposalJSON(id), "card-4111")
}

// stopCardSeries creates the table cards, executes setupSQL, and returns the ID of a series that stopped at its last key.
func (h *harness) stopCardSeries(setupSQL string) string {
	h.t.Helper()
	h.execute(createCardsSQL + setupSQL)
	id := h.rehearseAfter("", strings.ReplaceAll(pointSource, "wallets", "cards")).ID
	h.execute(`UPDATE cards SET status = 'frozen' WHERE id = 'card-2000'`)
	h.landWithReason(id, model.ReasonCheckFailed)
	return id
}

const createCardsSQL = `CREATE TABLE cards (id text PRIMARY KEY, points int NOT NULL DEFAULT 0, status text NOT NULL DEFAULT 'open');
	INSERT INTO cards SELECT 'card-' || generate_series(1001, 2000); ALTER TABLE cards OWNER TO postgres; GRANT SELECT, UPDATE ON cards TO app;`

func TestRevokeHidesTheLandedKeysOfASeries(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	ids := []string{h.stopCardSeries("")}
	parts, err := h.api.ListProposals(h.ctx, client.ListOptions{SeriesID: ids[0]})
	require.NoError(t, err)
	for _, part := range parts.Proposals {
		ids = append(ids, part.ID)
	}
	for _, step := range []struct {
		sql       string
		isVisible bool
	}{
		{`SELECT`, true},
		{`REVOKE ALL ON cards FROM app`, false},
		{`GRANT SELECT (points) ON cards TO app`, false},
		{`ALTER TABLE cards RENAME TO old_cards; CREATE TABLE cards (id text PRIMARY KEY); GRANT SELECT ON cards TO app`, false},
		{`GRANT SELECT ON old_cards TO app`, true},
		{`ALTER TABLE old_cards ENABLE ROW LEVEL SECURITY`, false},
		{`DROP TABLE old_cards`, false},
		// After the restore of a dump, the name decides.
		{`UPDATE pgland.read_access SET database_identity = 'other'`, true},
	} {
		h.execute(step.sql)
		for _, id := range ids {
			report := h.getProposalJSON(id)
			// The row card-2000 is a result of the check, and stays visible.
			assert.Equal(t, step.isVisible, strings.Contains(report, "card-1"), "%s: %s", step.sql, report)
		}
	}
}

func TestSeriesUnderRowSecurityShowsItsLandedKeysUntilARevoke(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	id := h.stopCardSeries(`ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON cards USING (id <> 'card-1001')`)
	assert.Contains(t, h.getProposalJSON(id), `"landed_keys"`)
	h.execute(`REVOKE ALL ON cards FROM app`)
	assert.NotContains(t, h.getProposalJSON(id), "card-1")
}

func TestRevokeHidesTheKeysInTheProgressOfASeries(t *testing.T) {
	t.Parallel()
	h := newConfiguredHarness(t, longFenceTOML)
	h.execute(createCardsSQL)
	id := h.rehearseAfter("", strings.ReplaceAll(pointSource, "wallets", "cards")).ID
	h.lockRows(`cards WHERE id = 'card-2000'`)
	_, err := h.api.RequestLanding(h.ctx, id)
	require.NoError(t, err)
	h.waitForProgress(id, "card-1")
	_, err = h.api.Pause(h.ctx, id)
	require.NoError(t, err)

	h.execute(`REVOKE ALL ON cards FROM app`)
	page, err := h.api.ListProposals(h.ctx, client.ListOptions{})
	require.NoError(t, err)
	assert.NotContains(t, encodeJSON(t, page)+h.getProposalJSON(id), "card-1")
}

func TestRevokeHidesAnErrorThatNamesNoTable(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text); INSERT INTO cards VALUES (1, '1'); CREATE VIEW card_view AS TABLE cards;
		ALTER TABLE cards OWNER TO postgres; ALTER VIEW card_view OWNER TO postgres; GRANT SELECT ON cards, card_view TO app`)
	const source = `UPDATE accounts SET balance = balance + (SELECT number::int FROM cards) WHERE id = 1`
	viewSource := strings.ReplaceAll(source, "cards", "card_view")
	ids := map[string]string{"landing": h.rehearseAfter("", source).ID, "landing with a view": h.rehearseAfter("", viewSource).ID}
	h.execute(`UPDATE cards SET number = 'card-4111'`)
	for _, id := range ids {
		h.landWithReason(id, model.ReasonSQLError)
	}
	ids["rehearsal"] = h.runSource(source).ID
	ids["view"] = h.runSource(viewSource).ID
	ids["RAISE"] = h.runSource(`DO $$ DECLARE value text := (SELECT number FROM cards); BEGIN RAISE '% failed: x', value USING HINT = value; END $$`).ID
	ids["dynamic SQL"] = h.runSource(`DO $$ BEGIN EXECUTE 'SELECT number::int FROM ' || reverse('sdrac'); END $$`).ID
	assertVisibility := func(sql string, isVisible bool) {
		h.execute(sql)
		for name, id := range ids {
			assert.Equal(t, isVisible, strings.Contains(h.getProposalJSON(id), "card-4111"), "%s after %s", name, sql)
		}
	}
	assertVisibility(`CREATE TABLE new_cards (); GRANT SELECT ON new_cards TO app`, true)
	assertVisibility(`REVOKE ALL ON cards, card_view FROM app`, false)
	assertVisibility(`GRANT SELECT (id) ON cards, card_view TO app`, false)
	h.execute(`GRANT SELECT ON cards TO app`)
	assert.NotContains(t, h.getProposalJSON(ids["view"])+h.getProposalJSON(ids["landing with a view"]), "card-4111")
	assertVisibility(`GRANT SELECT ON card_view TO app`, true)
	// After the restore of a dump, the names decide.
	assertVisibility(`UPDATE pgland.read_access SET database_identity = 'other'`, true)
	assertVisibility(`ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON cards USING (id = 1)`, false)

	t.Log("A role that never could read the whole table gets its error.")
	h.execute(`REVOKE ALL ON cards FROM app; GRANT SELECT (number) ON cards TO app`)
	ids = map[string]string{"column": h.runSource(source).ID}
	assertVisibility(`GRANT SELECT (id) ON cards TO app`, true)
	assertVisibility(`REVOKE SELECT (number) ON cards FROM app`, false)
}

func TestChangedPolicyHidesTheLandedKeysOfASeries(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	id := h.stopCardSeries(`ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON cards USING (id <> 'card-1001')`)
	h.execute(`ALTER POLICY visible ON cards USING (false)`)
	assert.NotContains(t, h.getProposalJSON(id), "card-1")
}

func TestLostAccessHidesEveryErrorThatNamesNoTable(t *testing.T) {
	t.Parallel()
	const (
		castSource = `UPDATE accounts SET balance = balance + (SELECT number::int FROM cards) WHERE id = 1`
		revokeSQL  = `REVOKE ALL ON cards FROM app`
	)
	for name, test := range map[string]struct {
		setupSQL, source, beforeLandingSQL, hidingSQL string
	}{
		"a changed policy": {
			setupSQL: `ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY visible ON cards USING (id = 1)`,
			source:   castSource, hidingSQL: `ALTER POLICY visible ON cards USING (false)`,
		},
		"a replaced view": {
			setupSQL: `CREATE VIEW card_view AS TABLE cards; GRANT SELECT ON card_view TO app;` + revokeSQL,
			source:   `SELECT number::int FROM card_view`, hidingSQL: `CREATE OR REPLACE VIEW card_view AS SELECT * FROM cards WHERE id > 1`,
		},
		"a revoked function": {
			setupSQL: `CREATE FUNCTION get_number() RETURNS text SECURITY DEFINER RETURN (SELECT number FROM cards); ALTER FUNCTION get_number OWNER TO postgres;` + revokeSQL,
			source:   `SELECT get_number()::int`, hidingSQL: `REVOKE ALL ON FUNCTION get_number FROM app, PUBLIC`,
		},
		"a table that only the landing's dynamic SQL read": {
			source: `UPDATE accounts SET balance = balance + 1 WHERE id = 1; DO $$ BEGIN
				IF (SELECT balance > 900000 FROM accounts WHERE id = 1) THEN EXECUTE 'SELECT number::int FROM ' || reverse('sdrac'); END IF; END $$`,
			beforeLandingSQL: `UPDATE accounts SET balance = 900000 WHERE id = 1`, hidingSQL: revokeSQL,
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newConfiguredHarness(t, longFenceTOML)
			h.execute(`CREATE TABLE cards (id int PRIMARY KEY, number text); INSERT INTO cards VALUES (1, 'card-4111');
				ALTER TABLE cards OWNER TO postgres; GRANT SELECT ON cards TO app;` + test.setupSQL)
			var id string
			if test.beforeLandingSQL == "" {
				id = h.runSource(test.source).ID
			} else {
				id = h.rehearseAfter("", test.source).ID
				h.execute(test.beforeLandingSQL)
				h.landWithReason(id, model.ReasonSQLError)
			}
			require.Contains(t, h.getProposalJSON(id), "card-4111")
			h.execute(test.hidingSQL)
			assert.NotContains(t, h.getProposalJSON(id), "card-4111")
		})
	}
}

func TestErrorThatARevokeCausesIsVisible(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(createCardsSQL)
	id := h.rehearseAfter("", `UPDATE cards SET points = points + 1 WHERE id = 'card-1001'`).ID
	h.execute(`REVOKE ALL ON cards FROM app`)
	h.landWithReason(id, model.ReasonSQLError)
	assert.Contains(t, h.getProposalJSON(id), "permission denied for table cards")
}
