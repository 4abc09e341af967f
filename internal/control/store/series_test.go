package store_test

import (
	"crypto/rand"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

type seriesFixture struct {
	*store.Store
	t        *testing.T
	database *installtest.Database
}

func newSeriesFixture(t *testing.T) *seriesFixture {
	t.Helper()
	database := installtest.NewDatabase(t, `CREATE TABLE notes (id int PRIMARY KEY)`)
	logger := slog.New(slog.DiscardHandler)
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return &seriesFixture{Store: store.New(pool, logger), t: t, database: database}
}

func (f *seriesFixture) submitProposal(submission store.Submission, expectedError error) (id string) {
	f.t.Helper()
	submission.IdempotencyKey = rand.Text()
	submission.Source = "DELETE FROM notes"
	proposal, err := f.Submit(f.t.Context(), submission)
	require.ErrorIs(f.t, err, expectedError)
	return proposal.ID
}

func (f *seriesFixture) claimRehearsalIDs(activeIDs ...string) (ids []string) {
	f.t.Helper()
	jobs, err := f.ClaimRehearsals(f.t.Context(), "server", activeIDs, 10, time.Hour)
	require.NoError(f.t, err)
	for _, job := range jobs {
		ids = append(ids, job.ProposalID)
	}
	return ids
}

func TestSuccessorOfAnotherRoleIsRehearsedOnlyAfterTheLanding(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	firstID := f.submitProposal(store.Submission{Role: "app"}, nil)
	sameRoleID := f.submitProposal(store.Submission{Role: "app", AfterID: firstID}, nil)
	otherRoleID := f.submitProposal(store.Submission{Role: "other", AfterID: firstID}, nil)
	require.Equal(t, []string{firstID}, f.claimRehearsalIDs())
	f.database.Exec(t, `UPDATE pgland.proposals SET state = 'rehearsed', rehearsal_count = 1 WHERE after_id IS NULL`)
	require.Equal(t, []string{sameRoleID}, f.claimRehearsalIDs())

	f.database.Exec(t, `UPDATE pgland.proposals SET deadline = now() WHERE role_name = 'other';
		INSERT INTO pgland.verdicts (proposal_id, state, confirmed) VALUES ('`+firstID+`', 'landed', true)`)
	expiredIDs, err := f.ExpireProposals(t.Context())
	require.NoError(t, err)
	require.Empty(t, expiredIDs)
	require.Equal(t, []string{otherRoleID}, f.claimRehearsalIDs(sameRoleID))
}

func TestChainsAndOpenSeriesAreLimited(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	f.submitProposal(store.Submission{AfterID: "no\x00such"}, store.ErrInvalidPredecessor)
	lastID := ""
	for range store.MaxPredecessorCount + 1 {
		lastID = f.submitProposal(store.Submission{AfterID: lastID}, nil)
	}
	f.submitProposal(store.Submission{AfterID: lastID}, store.ErrInvalidPredecessor)
	for range store.MaxOpenSeriesCount {
		f.submitProposal(store.Submission{IsSeries: true}, nil)
	}
	f.submitProposal(store.Submission{IsSeries: true}, store.ErrTooManyOpen)
	f.submitProposal(store.Submission{}, nil)
}

func TestPartHasOneSuccessorAndNeedsTheLease(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	id := f.submitProposal(store.Submission{IsSeries: true}, nil)
	addPart := func(token int64, keyRange string) {
		require.NoError(t, f.AddPart(t.Context(), store.Lease{ProposalID: id, Token: token}, store.Part{}, "DELETE FROM notes", keyRange))
	}
	addPart(0, "before the approval")
	f.database.Exec(t, `UPDATE pgland.proposals SET state = 'landing', lease_token = 2`)
	addPart(1, "from an earlier leader")
	addPart(2, "first")
	addPart(2, "duplicate")
	parts, err := f.ListCurrentParts(t.Context(), id)
	require.NoError(t, err)
	require.Len(t, parts, 1)
	require.Equal(t, "first", parts[0].KeyRange)
	f.submitProposal(store.Submission{AfterID: parts[0].ID}, store.ErrInvalidPredecessor)
}

// The refusal's text names the landed keys, after which its reader continues.
func TestRefusalOfASeriesIsDiscardedIfALaterPartHasCommitted(t *testing.T) {
	t.Parallel()
	f := newSeriesFixture(t)
	lease := store.Lease{ProposalID: f.submitProposal(store.Submission{Role: "app", IsSeries: true}, nil), Token: 1}
	f.database.Exec(t, `SET session_replication_role = replica; UPDATE pgland.proposals SET state = 'landing', lease_token = 1, lease_owner = 'server', land_requested_by = 'alice'`)
	require.NoError(t, f.AddPart(t.Context(), lease, store.Part{}, "DELETE FROM notes", "{}"))
	f.database.Exec(t, `SET session_replication_role = replica; UPDATE pgland.proposals SET state = 'landed' WHERE part_number = 1`)
	update := store.Update{Refusal: &model.Refusal{Reason: model.ReasonDrift}, LandedPartCount: new(0)}
	require.ErrorIs(t, f.Update(t.Context(), lease, update), store.ErrLeaseLost)
	update.LandedPartCount = new(1)
	require.NoError(t, f.Update(t.Context(), lease, update))
}
