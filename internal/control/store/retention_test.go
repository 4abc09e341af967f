package store_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestForgetRemovesTheCapturedRowsOfTheLanding(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	id := f.submitProposal(store.Submission{Submitter: "ana", Role: "app"}, nil)
	// No leader runs, which would delete these rows within a second.
	f.database.Exec(t, `UPDATE pgland.proposals SET state = 'landed';
		INSERT INTO pgland.verdicts (proposal_id, state, transaction_id, confirmed) SELECT id, 'landed', '1000', true FROM pgland.proposals;
		INSERT INTO pgland.captured_rows (transaction_id, old_row) VALUES ('1000', '(forgotten)'), ('1001', '(other)')`)
	_, err := f.Forget(t.Context(), id, "ana")
	require.NoError(t, err)
	assert.Equal(t, []string{"(other)"}, pgtest.QueryValue[[]string](t, f.database.Connect(t), `SELECT array_agg(old_row) FROM pgland.captured_rows`))
}
