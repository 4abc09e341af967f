package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/model"
)

func TestInvalidFilesGetAnErrorWithTheirLineAndChangeNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	const effectQuery = "SELECT 'k' AS idempotency_key, '{}'::jsonb AS payload;"
	for name, test := range map[string]struct {
		source         string
		expectedCode   model.ErrorCode
		expectedLine   int
		expectedDetail string
	}{
		"syntax":              {validSource + "UPDATE accounts SET;", model.ErrorInvalidFile, 3, "syntax error"},
		"unknown directive":   {validSource + "-- pgland:chek a\nSELECT 1;", model.ErrorInvalidFile, 3, "chek"},
		"unknown destination": {validSource + "-- pgland:effect sms\n" + effectQuery, model.ErrorInvalidFile, 4, `destination "sms"`},
		"schema change":       {validSource + "DROP TABLE accounts;", model.ErrorInvalidFile, 3, "cannot remove data"},
		"Latin-1":             {validSource + "UPDATE accounts SET note = 'caf\xe9';", model.ErrorInvalidFile, 3, "UTF-8"},
		"empty":               {"", model.ErrorInvalidFile, 0, "statement"},
		"one byte too large":  {validSource + strings.Repeat(" ", api.DefaultMaxFileBytes+1-len(validSource)), model.ErrorFileTooLarge, 0, "67108864 bytes"},
		"far too large":       {strings.Repeat(validSource, 300_000), model.ErrorFileTooLarge, 0, "1048576 bytes"},
	} {
		_, err := f.client.Submit(t.Context(), client.Submission{Source: test.source, Land: true})
		failure := requireProblem(t, err, test.expectedCode)
		assert.Equal(t, test.expectedLine, failure.Line, name)
		assert.Contains(t, failure.Detail, test.expectedDetail, name)
	}
	assert.Zero(t, f.countProposals(t))
	f.submitProposal(t, validSource+strings.Repeat(" ", 1<<20-len(validSource)))
}

func TestMalformedRequestsAreClientErrors(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for request, expected := range map[string]struct {
		status int
		text   string
	}{
		"POST /v1/proposals":                                            {http.StatusBadRequest, "Idempotency-Key"},
		"POST /v1/proposals?lnad=true":                                  {http.StatusBadRequest, "lnad"},
		"POST /v1/proposals?change=credit-10%":                          {http.StatusBadRequest, "percent-encode"},
		"POST /v1/proposals?land=true;change=credit":                    {http.StatusBadRequest, "percent-encode"},
		"POST /v1/proposals?change=first&change=second":                 {http.StatusBadRequest, "change is given 2 times"},
		"GET /v1/proposals?state=done":                                  {http.StatusBadRequest, `"state is \"done\": expected value to be one of`},
		"GET /v1/v1/proposals":                                          {http.StatusNotFound, `"invalid_request","detail":"the API has no operation GET`},
		"DELETE /v1/proposals/aaaaaaaaaaaa":                             {http.StatusNotFound, `"invalid_request","detail":"the API has no operation DELETE`},
		"GET /v1/proposals?limit=1001":                                  {http.StatusBadRequest, "limit"},
		"GET /v1/proposals?cursor=x":                                    {http.StatusBadRequest, "cursor"},
		"GET /v1/proposals/x?wait_ms=30001":                             {http.StatusBadRequest, "wait_ms"},
		"GET /v1/proposals/aaaaaaaaaaaa":                                {http.StatusNotFound, "not_found"},
		"POST /v1/proposals/%00%FF/land":                                {http.StatusNotFound, "not_found"},
		"POST /v1/proposals/aaaaaaaaaaaa/cancel":                        {http.StatusNotFound, "not_found"},
		"GET /v1/deliveries?proposal_id=%00":                            {http.StatusBadRequest, "proposal_id"},
		"GET /v1/deliveries/1":                                          {http.StatusNotFound, "not_found"},
		"POST /v1/deliveries/1/resolve?resolution=drop&attempt_count=1": {http.StatusBadRequest, "resend"},
	} {
		method, path, _ := strings.Cut(request, " ")
		status, body := f.sendRequest(t, method, path, f.token)
		assert.Equal(t, expected.status, status, request)
		assert.Contains(t, body, expected.text, request)
	}
	assert.Zero(t, f.countProposals(t))
}

func TestFileInAJSONOrMultipartBodyIsRejectedByItsMediaType(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for contentType, expectedStatus := range map[string]int{
		"application/json; charset=utf-8":   http.StatusUnsupportedMediaType,
		"multipart/form-data; boundary=x":   http.StatusUnsupportedMediaType,
		"application/x-www-form-urlencoded": http.StatusOK, // The default of curl --data-binary.
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/proposals", strings.NewReader(validSource))
		request.Header = http.Header{"Authorization": {"Bearer " + f.token}, "Idempotency-Key": {"key"}, "Content-Type": {contentType}}
		response := httptest.NewRecorder()
		f.api.ServeHTTP(response, request)
		assert.Equal(t, expectedStatus, response.Code, contentType)
	}
}

func TestOneIdempotencyKeyMakesOneProposalOnAnyServer(t *testing.T) {
	t.Parallel()
	first := newFixture(t)
	second := serveDatabase(t, first.Database)
	submission := client.Submission{Source: validSource, IdempotencyKey: "key 1"}
	ids := make([]string, 8)
	var submitters sync.WaitGroup
	for index := range ids {
		submitters.Go(func() {
			proposal, err := []*fixture{first, second}[index%2].client.Submit(t.Context(), submission)
			if assert.NoError(t, err) {
				ids[index] = proposal.ID
			}
		})
	}
	submitters.Wait()
	for _, id := range ids {
		assert.Equal(t, ids[0], id)
	}

	_, err := first.client.Submit(t.Context(), client.Submission{Source: validSource + validSource[23:], IdempotencyKey: submission.IdempotencyKey})
	requireProblem(t, err, model.ErrorIdempotencyConflict)
	assert.Equal(t, 1, first.countProposals(t))

	other, err := newClient(t, first.url, first.createToken(t, "grace", installtest.AppRole)).Submit(t.Context(), submission)
	require.NoError(t, err)
	assert.NotEqual(t, ids[0], other.ID, "keys are separate for each principal")
}

func TestOpenProposalsOfOnePrincipalAreLimited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *api.Config) { config.MaxOpenProposalsPerPrincipal = 1 })
	_, err := f.client.Submit(t.Context(), client.Submission{Source: validSource})
	require.NoError(t, err)
	_, err = f.client.Submit(t.Context(), client.Submission{Source: validSource})
	assert.Contains(t, requireProblem(t, err, model.ErrorLimitExceeded).Detail, "max_open_proposals_per_principal is 1")
}

func TestOpenProposalsAreLimited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(config *api.Config) { config.MaxOpenProposals = 1 })
	submission := client.Submission{Source: validSource, IdempotencyKey: "first"}
	first, err := f.client.Submit(t.Context(), submission)
	require.NoError(t, err)
	_, err = f.client.Submit(t.Context(), client.Submission{Source: validSource})
	assert.Contains(t, requireProblem(t, err, model.ErrorLimitExceeded).Detail, "max_open_proposals is 1")
	_, err = f.client.Submit(t.Context(), submission)
	require.NoError(t, err, "a retry is not a new proposal")

	_, err = f.client.Cancel(t.Context(), first.ID)
	require.NoError(t, err)
	f.submitProposal(t, validSource)
}

func TestListIsPagedAndFilteredByState(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var ids []string
	for range 5 {
		ids = append(ids, f.submitProposal(t, validSource).ID)
	}
	_, err := f.client.Cancel(t.Context(), ids[2])
	require.NoError(t, err)
	listIDs := func(states ...model.State) (listed []string) {
		for options := (client.ListOptions{States: states, Limit: 2}); ; {
			page, err := f.client.ListProposals(t.Context(), options)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Proposals), options.Limit)
			for _, proposal := range page.Proposals {
				listed = append(listed, proposal.ID)
			}
			if options.Cursor = page.NextCursor; options.Cursor == "" {
				return listed
			}
		}
	}
	assert.Equal(t, []string{ids[4], ids[3], ids[2], ids[1], ids[0]}, listIDs())
	assert.Equal(t, []string{ids[4], ids[3], ids[1], ids[0]}, listIDs(model.StateQueued))
	assert.Equal(t, []string{ids[2]}, listIDs(model.StateLanded, model.StateRefused))
}

func TestLandMovesToAnotherServerAndReportsTheVerdict(t *testing.T) {
	t.Parallel()
	first := newFixture(t)
	second := serveDatabase(t, first.Database)
	id := first.submitProposal(t, validSource).ID

	var canceller sync.WaitGroup
	defer canceller.Wait()
	interrupt := sync.OnceFunc(func() {
		canceller.Go(func() {
			first.api.StartDraining()
			_, err := second.client.Cancel(t.Context(), id)
			assert.NoError(t, err)
		})
	})
	both := newClient(t, first.url+","+second.url, first.token)
	proposal, err := both.Land(t.Context(), id, func(*model.Proposal) { interrupt() })
	require.NoError(t, err)
	assert.Equal(t, model.ReasonCancelled, proposal.Reason)

	again, err := both.Land(t.Context(), id, nil)
	require.NoError(t, err)
	assert.Equal(t, proposal, again)
}

func TestRepeatedSubmissionCanRequestTheLanding(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	submission := client.Submission{Source: validSource, IdempotencyKey: "credit"}
	first, err := f.client.Submit(t.Context(), submission)
	require.NoError(t, err)

	_, err = f.client.Submit(t.Context(), client.Submission{Source: validSource + "-- Another file", IdempotencyKey: "credit", Land: true})
	requireProblem(t, err, model.ErrorIdempotencyConflict)
	repeated, err := f.client.Submit(t.Context(), submission)
	require.NoError(t, err)
	assert.False(t, repeated.LandRequested)

	submission.Land = true
	repeated, err = f.client.Submit(t.Context(), submission)
	require.NoError(t, err)
	assert.Equal(t, first.ID, repeated.ID)
	assert.True(t, repeated.LandRequested)
}
