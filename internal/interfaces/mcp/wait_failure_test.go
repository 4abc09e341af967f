package mcp_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/generate/recording/recordingtest"
	"github.com/pgland/pgland/internal/interfaces/mcp"
	"github.com/pgland/pgland/model"
)

// startWaitFailureProxy returns the URL of a proxy for serverURL that answers each read of a proposal's record with 503.
func startWaitFailureProxy(t *testing.T, serverURL string) string {
	t.Helper()
	target, err := url.Parse(serverURL)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && !strings.HasSuffix(request.URL.Path, "/undo") {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		forwarder.ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestFailedWaitAfterAnAcceptedRequestHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	installation := recordingtest.NewInstallation(t, `CREATE TABLE refunds (id int PRIMARY KEY)`)
	serverURL, _ := installation.StartServer(t, nil)
	observer := installation.NewClient(t, client.Config{URL: serverURL}, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	agent := installation.NewClient(t, client.Config{URL: startWaitFailureProxy(t, serverURL), RetryTimeout: time.Second, ResponseTimeout: time.Minute},
		auth.TokenRequest{Principal: "robot", Kind: auth.KindAgent})
	serverTransport, clientTransport := sdk.NewInMemoryTransports()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = mcp.Run(t.Context(), serverTransport, agent, "") // It ends with the test's context.
	}()
	t.Cleanup(func() { <-stopped })
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), clientTransport, nil)
	require.NoError(t, err)
	callFailingTool := func(name string, input arguments, expectsUnknownOutcome bool) client.Error {
		response, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: name, Arguments: input})
		require.NoError(t, err)
		encoded, err := json.Marshal(response.StructuredContent)
		require.NoError(t, err)
		var result map[string]client.Error
		require.NoError(t, json.Unmarshal(encoded, &result))
		require.Equal(t, model.ErrorUnavailable, result["error"].Code, "%s", encoded)
		require.Equal(t, expectsUnknownOutcome, result["error"].OutcomeUnknown, "%s", encoded)
		return result["error"]
	}

	const source = "INSERT INTO refunds VALUES (1)"
	submitted := callFailingTool("submit_proposal", arguments{"source": source}, true)
	repeated := callFailingTool("submit_proposal", arguments{"source": source, "idempotency_key": submitted.IdempotencyKey}, true)
	require.Equal(t, submitted.ProposalID, repeated.ProposalID)
	callFailingTool("wait_for_proposal", arguments{"id": submitted.ProposalID}, false)
	callFailingTool("land_proposal", arguments{"id": submitted.ProposalID}, true)
	landed, err := observer.WaitForVerdict(t.Context(), submitted.ProposalID, nil)
	require.NoError(t, err)
	require.Equal(t, model.StateLanded, landed.State)
	require.NotEmpty(t, callFailingTool("undo_proposal", arguments{"id": landed.ID}, true).IdempotencyKey)
}
