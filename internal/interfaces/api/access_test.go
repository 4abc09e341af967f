package api_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// privateText is in every field that only members of a proposal's role may read.
const privateText = "4111-1111"

// storeVerdict gives a new proposal a rehearsal, an attempt and a verdict, and an
// in-doubt email if refusal is nil.
func (f *fixture) storeVerdict(t *testing.T, refusal *model.Refusal) (id string) {
	t.Helper()
	id = f.submitProposal(t, validSource+"-- "+privateText).ID
	row := model.Row{"card": new(privateText)}
	result := model.Result{
		Tables:  []model.TableResult{{Table: "public.accounts", Updated: 1, Samples: []model.RowChange{{Before: row, After: row}}}},
		Checks:  []model.CheckResult{{Name: "balanced", FailingRows: []model.Row{row}}},
		Effects: []model.EffectResult{{Destination: "email", Count: 1, Samples: []model.Effect{{IdempotencyKey: privateText, Payload: []byte(`"` + privateText + `"`)}}}},
	}
	attempt := model.Attempt{Stage: model.StageSeal, Detail: privateText, Conflicts: []model.Conflict{{Keys: []string{privateText}}}}
	state := model.StateLanded
	if refusal != nil {
		state = model.StateRefused
	}
	cipher, err := encryption.LoadCipher(t.Context(), f.Connect(t))
	require.NoError(t, err)
	content := cipher.EncryptEffects(result.Effects[0].Samples).Contents[0]
	_, err = f.Connect(t).Exec(t.Context(), `
		WITH proposal AS (UPDATE pgland.proposals SET state = $2, progress = $7 WHERE id = $1),
		rehearsal AS (INSERT INTO pgland.rehearsals (proposal_id, number, report, evidence, confirmed) VALUES ($1, 1, $3, '{}', true)),
		attempt AS (INSERT INTO pgland.attempts (proposal_id, attempt) VALUES ($1, $4)),
		verdict AS (INSERT INTO pgland.verdicts (proposal_id, state, refusal, result, confirmed) VALUES ($1, $2, $5, $6, true))
		INSERT INTO pgland.effects (destination, key_digest, content, proposal_id, state, ordinal, attempt_count, last_error)
		SELECT 'email', $7, $8, $1, 'in_doubt', 1, 1, $7 WHERE $2 = 'landed'`,
		id, state, model.Rehearsal{Result: result}, attempt, refusal, result, privateText, content)
	require.NoError(t, err)
	f.Exec(t, `SELECT pgland.add_read_access('`+id+`', NULL, NULL, false)`)
	return id
}

func (f *fixture) getOnlyDelivery(t *testing.T) *model.Delivery {
	t.Helper()
	page, err := f.client.ListDeliveries(t.Context(), client.DeliveryOptions{})
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
	return &page.Deliveries[0]
}

func TestEveryDocumentedOperationNeedsAValidToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	status, body := f.sendRequest(t, http.MethodGet, "/openapi.json", "")
	require.Equal(t, http.StatusOK, status)
	var document struct {
		Paths map[string]map[string]json.RawMessage `json:"paths"`
	}
	require.NoError(t, json.Unmarshal([]byte(body), &document))
	require.Contains(t, document.Paths, "/v1/proposals/{id}/land")

	f.Exec(t, `UPDATE pgland.tokens SET revoked_at = now()`)
	for path, operations := range document.Paths {
		for method := range operations {
			for token, expected := range map[string]string{"": "is missing", "pgland_wrong": "is unknown", f.token: "was revoked"} {
				status, body := f.sendRequest(t, strings.ToUpper(method), strings.ReplaceAll(path, "{id}", "1"), token)
				assert.Equal(t, http.StatusUnauthorized, status, path)
				assert.Contains(t, body, expected, path)
			}
		}
	}
	status, _ = f.sendRequest(t, http.MethodGet, "/docs", "")
	assert.Equal(t, http.StatusNotFound, status, "no page loads assets from another host")
}

func TestOnlyMembersOfTheRoleSeeDataAndAct(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	memberRole, outsiderRole := pgtest.NewName("member"), pgtest.NewName("outsider")
	f.Exec(t, `CREATE ROLE `+memberRole+` IN ROLE app; CREATE ROLE `+outsiderRole)
	f.Install(t, memberRole, outsiderRole)
	memberToken, outsiderToken := f.createToken(t, "grace", memberRole), f.createToken(t, "alan", outsiderRole)
	landedID := f.storeVerdict(t, nil)
	refusedID := f.storeVerdict(t, &model.Refusal{Reason: model.ReasonSQLError, Message: privateText, Hint: privateText, Keys: []string{privateText}})
	delivery := f.getOnlyDelivery(t)

	for _, path := range []string{
		"/v1/proposals", "/v1/proposals/" + landedID, "/v1/proposals/" + refusedID + "?wait_ms=1",
		"/v1/deliveries", "/v1/deliveries/" + encodeJSON(t, delivery.ID),
	} {
		_, body := f.sendRequest(t, http.MethodGet, path, memberToken)
		assert.Contains(t, body, privateText, path)
		status, body := f.sendRequest(t, http.MethodGet, path, outsiderToken)
		assert.Equal(t, http.StatusOK, status, path)
		assert.NotContains(t, body, privateText, path)
	}
	member, outsider := newClient(t, f.url, memberToken), newClient(t, f.url, outsiderToken)
	redacted, err := outsider.GetProposal(t.Context(), refusedID)
	require.NoError(t, err)
	assert.True(t, redacted.Redacted)
	assert.Equal(t, model.ReasonSQLError, redacted.Verdict.Refusal.Reason)
	assert.EqualValues(t, 1, redacted.Rehearsal.Result.Tables[0].Updated)

	open := f.submitProposal(t, validSource)
	_, err = outsider.RequestLanding(t.Context(), open.ID)
	requireProblem(t, err, model.ErrorForbidden)
	_, err = outsider.Cancel(t.Context(), open.ID)
	requireProblem(t, err, model.ErrorForbidden)
	_, err = outsider.ResolveDelivery(t.Context(), delivery, model.ResolutionResend)
	requireProblem(t, err, model.ErrorForbidden)
	unchanged, err := member.GetProposal(t.Context(), open.ID)
	require.NoError(t, err)
	assert.Equal(t, open, unchanged)
	assert.Equal(t, delivery, f.getOnlyDelivery(t))

	requested, err := member.RequestLanding(t.Context(), open.ID)
	require.NoError(t, err)
	assert.True(t, requested.LandRequested)
}

func TestRepeatedResendDoesNotSendAFurtherCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.storeVerdict(t, nil)
	seen := f.getOnlyDelivery(t)
	resolveDelivery := func(delivery *model.Delivery, resolution model.Resolution) model.DeliveryState {
		resolved, err := f.client.ResolveDelivery(t.Context(), delivery, resolution)
		require.NoError(t, err)
		return resolved.State
	}
	assert.Equal(t, model.DeliveryPending, resolveDelivery(seen, model.ResolutionResend))
	assert.Equal(t, model.DeliveryPending, resolveDelivery(seen, model.ResolutionResend))
	f.Exec(t, `UPDATE pgland.effects SET state = 'in_doubt', attempt_count = 2`)
	assert.Equal(t, model.DeliveryInDoubt, resolveDelivery(seen, model.ResolutionResend))

	assert.Equal(t, model.DeliveryDelivered, resolveDelivery(seen, model.ResolutionDelivered))
	assert.Equal(t, model.DeliveryDelivered, resolveDelivery(seen, model.ResolutionDelivered))
	_, err := f.client.ResolveDelivery(t.Context(), f.getOnlyDelivery(t), model.ResolutionResend)
	requireProblem(t, err, model.ErrorInvalidState)
}
