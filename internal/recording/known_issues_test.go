package recording_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestSessionsWithAReturnedTimeLand(t *testing.T) {
	f := newOrderFixture(t)
	f.runAfterReset("an updated_at trigger", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + pinningInsert + `UPDATE profiles SET name = 'new'; COMMIT;`)
		b.requireProblem("can read the landing's time")
		t.Skip("expected failure: propose needs --literal, because a trigger cannot get the branch's time")
	})
	f.runAfterReset("a read that compares with now()", func(t *testing.T, b *testBranch) {
		b.runPsql(`BEGIN;` + pinningInsert + `SELECT name FROM prices WHERE valid_from = now();` + laterWrite + `COMMIT;`)
		proposal, err := f.api.Run(t.Context(), client.Submission{Source: b.propose(model.DraftOptions{})}, nil)
		require.NoError(t, err)
		require.Equal(t, model.ReasonStaleRead, proposal.Reason)
		t.Skip("expected failure: the read has the landing's time, and the row the branch's")
	})
}
