package store_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// Verdicts are in another order than submissions, and one old proposal is still open.
const searchedHistorySQL = `
	SET session_replication_role = replica;
	UPDATE pgland.proposals SET title = 'Fix ' || sequence_number % 300, submitted_at = now() - interval '1 day',
	  state = CASE sequence_number WHEN 201 THEN 'rehearsed' ELSE state END;
	DELETE FROM pgland.verdicts USING pgland.proposals p WHERE proposal_id = id AND p.state = 'rehearsed';
	UPDATE pgland.verdicts SET decided_at = now() + (sequence_number * 5000 + hashint8(sequence_number) % 1000000) * interval '1 microsecond'
	FROM pgland.proposals WHERE proposal_id = id;
	UPDATE pgland.rehearsals SET report = format('{"result": {"tables": [{"table": "public.t%s"}]}}', sequence_number / 10 % 40)::jsonb
	FROM pgland.proposals WHERE proposal_id = id`

const expectedMatchesSQL = `SELECT ARRAY(
	SELECT id FROM pgland.proposals p LEFT JOIN pgland.verdicts v ON proposal_id = id
	WHERE title ILIKE '%' || $1 || '%' AND $2 IN ('', submitter) AND $3 IN ('', 't' || sequence_number / 10 % 40)
	  AND $4 IN ('', p.state) AND (NOT $5 OR v.confirmed)
	ORDER BY CASE WHEN $5 THEN decided_at END DESC, sequence_number DESC)`

func TestPagesOfASearchEqualAScanOfAllProposals(t *testing.T) {
	t.Parallel()
	h := createHistory(t, 1500)
	pgtest.Execute(t, h.admin, searchedHistorySQL)
	random := rand.New(rand.NewPCG(1, 2))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	matchCount := 0
	for index := range 120 {
		if index == 20 {
			require.NoError(t, h.SummarizeSearchBlocks(t.Context()))
			require.Equal(t, 22, pgtest.QueryValue[int](t, h.admin, `SELECT count(*) FROM pgland.search_blocks`))
		}
		state := choose("", "", "refused", "rehearsed")
		filter := store.ProposalFilter{
			Title:       choose("", "", "fix 20", fmt.Sprint("X ", random.IntN(300))),
			Submitter:   choose("", "", fmt.Sprint("author", random.IntN(200))),
			Table:       choose("", fmt.Sprint("t", random.IntN(40))),
			IsByVerdict: random.IntN(2) == 0,
			Limit:       5 + random.IntN(60),
		}
		if state != "" {
			filter.States = []model.State{model.State(state)}
		}
		var expectedIDs []string
		require.NoError(t, h.admin.QueryRow(t.Context(), expectedMatchesSQL, filter.Title, filter.Submitter, filter.Table, state, filter.IsByVerdict).Scan(&expectedIDs))
		ids := []string{}
		for isLastPage := false; !isLastPage; isLastPage = filter.Cursor == "" {
			page, err := h.ListProposals(t.Context(), filter)
			require.NoError(t, err)
			for _, proposal := range page.Proposals {
				ids = append(ids, proposal.ID)
			}
			filter.Cursor = page.NextCursor
		}
		require.Equal(t, expectedIDs, ids, "%+v", filter)
		matchCount += len(ids)
	}
	require.Greater(t, matchCount, 1000)
}
