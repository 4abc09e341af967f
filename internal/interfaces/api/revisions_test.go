package api_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/model"
)

func TestRepeatedOrRejectedSubmissionReplacesNoRevision(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	original := client.Submission{Source: validSource, ChangeKey: "credit", IdempotencyKey: "first"}
	first, err := f.client.Submit(t.Context(), original)
	require.NoError(t, err)
	second, err := f.client.Submit(t.Context(), client.Submission{Source: strings.Replace(validSource, "+ 1", "+ 2", 1), ChangeKey: "credit"})
	require.NoError(t, err)
	require.Equal(t, &model.Revision{ChangeKey: "credit", Number: 2, PreviousID: first.ID}, second.Revision)

	repeated, err := f.client.Submit(t.Context(), original)
	require.NoError(t, err)
	require.Equal(t, model.ReasonSuperseded, repeated.Reason)
	require.Equal(t, second.ID, repeated.Revision.NextID)

	original.ChangeKey = "other"
	_, err = f.client.Submit(t.Context(), original)
	requireProblem(t, err, model.ErrorIdempotencyConflict)
	for _, invalid := range []client.Submission{{ChangeKey: "credit", TicketURL: "javascript:alert(1)"}, {ChangeKey: "credit "}, {ChangeKey: strings.Repeat("k", 201)}} {
		invalid.Source = validSource
		_, err = f.client.Submit(t.Context(), invalid)
		requireProblem(t, err, model.ErrorInvalidRequest)
	}
	token, err := auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: "bot", Kind: auth.KindAgent, Role: installtest.AppRole, Scopes: []string{string(auth.ScopeSubmit)}})
	require.NoError(t, err)
	_, err = newClient(t, f.url, token.Secret).Submit(t.Context(), client.Submission{Source: validSource, ChangeKey: "credit"})
	require.Contains(t, requireProblem(t, err, model.ErrorForbidden).Detail, `scope "cancel"`)

	second, err = f.client.GetProposal(t.Context(), second.ID)
	require.NoError(t, err)
	require.Equal(t, model.StateQueued, second.State)
	require.Equal(t, 2, f.countProposals(t))
	_, err = f.client.GetRevisionDiff(t.Context(), first.ID)
	requireProblem(t, err, model.ErrorInvalidState)
}
