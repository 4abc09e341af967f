package client_test

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// These tests script the faults of a network and a server. The tests of
// internal/interfaces/api run this client against real servers.

func startServer(t *testing.T, handler http.HandlerFunc) string {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// startScriptedServer answers each request with the next handler, and repeats the last.
func startScriptedServer(t *testing.T, handlers ...http.HandlerFunc) string {
	t.Helper()
	var requestCount atomic.Int64
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		handlers[min(int(requestCount.Add(1)), len(handlers))-1](writer, request)
	})
}

// getClosedURL returns an address that refuses connections. Its port stays bound,
// without listening, so that no other process can take it during the test.
func getClosedURL(t *testing.T) string {
	t.Helper()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	bound, _ := address.(*syscall.SockaddrInet4)
	return "http://127.0.0.1:" + strconv.Itoa(bound.Port)
}

func newClient(t *testing.T, config client.Config, urls ...string) *client.Client {
	t.Helper()
	config.URL, config.Token = strings.Join(urls, ", "), "token"
	api, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return api
}

func replyWithProposal(state model.State, isLandRequested bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(model.Proposal{ID: "p1", State: state, LandRequested: isLandRequested})
	}
}

func replyWithProblem(status int, code model.ErrorCode) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_ = json.NewEncoder(writer).Encode(model.Problem{Code: code, Detail: "scripted"})
	}
}

func stallResponse(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func dropConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func truncateResponse(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Length", "100")
	_, _ = io.WriteString(writer, `{"id": "p1"`)
}

func TestSubmitKeepsOneKeyAcrossEveryKindOfFailure(t *testing.T) {
	t.Parallel()
	keys := make(chan string, 100)
	urls := []string{getClosedURL(t)}
	for _, handler := range []http.HandlerFunc{
		stallResponse, dropConnection, truncateResponse,
		replyWithProblem(http.StatusServiceUnavailable, model.ErrorUnavailable),
		func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, "proxy", http.StatusBadGateway) },
		replyWithProposal(model.StateQueued, false),
	} {
		urls = append(urls, startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			keys <- request.Header.Get("Idempotency-Key")
			handler(writer, request)
		}))
	}
	api := newClient(t, client.Config{}, urls...)
	proposal, err := api.Submit(t.Context(), client.Submission{Source: "SELECT 1"})
	require.NoError(t, err)
	assert.Equal(t, "p1", proposal.ID)
	require.GreaterOrEqual(t, len(keys), 6)
	firstKey := <-keys
	for len(keys) > 0 {
		assert.Equal(t, firstKey, <-keys)
	}

	_, err = api.Submit(t.Context(), client.Submission{Source: "SELECT 1"})
	require.NoError(t, err)
	assert.Len(t, keys, 1, "the next request starts at the server that answered")
	assert.NotEqual(t, firstKey, <-keys)
}

func TestErrorsSayWhetherTheOutcomeIsKnown(t *testing.T) {
	t.Parallel()
	rejectToken := replyWithProblem(http.StatusUnauthorized, model.ErrorUnauthenticated)
	for name, test := range map[string]struct {
		urls         []string
		expectedCode model.ErrorCode
		isUnknown    bool
	}{
		"no connection":                 {[]string{getClosedURL(t)}, model.ErrorUnavailable, false},
		"rejected":                      {[]string{getClosedURL(t), startServer(t, rejectToken)}, model.ErrorUnauthenticated, false},
		"no response":                   {[]string{startServer(t, dropConnection)}, model.ErrorUnavailable, true},
		"rejected after a lost attempt": {[]string{startServer(t, dropConnection), startServer(t, rejectToken)}, model.ErrorUnauthenticated, true},
		"server defect":                 {[]string{startServer(t, replyWithProblem(http.StatusInternalServerError, model.ErrorInternal))}, model.ErrorInternal, true},
	} {
		api := newClient(t, client.Config{RetryTimeout: time.Millisecond, ResponseTimeout: time.Minute}, test.urls...)
		_, err := api.Submit(t.Context(), client.Submission{IdempotencyKey: "key"})
		var failure *client.Error
		require.ErrorAs(t, err, &failure, name)
		assert.Equal(t, test.expectedCode, client.GetErrorCode(err), name)
		assert.Equal(t, test.isUnknown, client.IsOutcomeUnknown(err), name)
		assert.Equal(t, test.isUnknown, failure.IdempotencyKey == "key", name)
	}
}

func TestLandSurvivesServerLossAndALostLandingRequest(t *testing.T) {
	t.Parallel()
	first := startScriptedServer(t, replyWithProposal(model.StateSealing, true), dropConnection)
	var isRequestedAgain atomic.Bool
	second := startScriptedServer(t,
		replyWithProblem(http.StatusServiceUnavailable, model.ErrorUnavailable),
		func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case strings.HasSuffix(request.URL.Path, "/land"):
				isRequestedAgain.Store(true)
				replyWithProposal(model.StateLanding, true)(writer, request)
			case isRequestedAgain.Load():
				replyWithProposal(model.StateLanded, true)(writer, request)
			default:
				replyWithProposal(model.StateRehearsed, false)(writer, request)
			}
		})
	var states []model.State
	proposal, err := newClient(t, client.Config{ResponseTimeout: time.Minute}, first, second).Land(t.Context(), "p1", func(proposal *model.Proposal) {
		states = append(states, proposal.State)
	})
	require.NoError(t, err)
	assert.Equal(t, model.StateLanded, proposal.State)
	assert.Equal(t, []model.State{model.StateSealing, model.StateRehearsed, model.StateLanding, model.StateLanded}, states)
}

func TestInterruptedWaitReportsTheProposalAndAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	url := startScriptedServer(t, replyWithProposal(model.StateQueued, true), stallResponse)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := newClient(t, client.Config{ResponseTimeout: time.Minute}, url).Run(ctx, client.Submission{}, func(*model.Proposal) { cancel() })
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.ErrorIs(t, err, context.Canceled)
	assert.True(t, failure.OutcomeUnknown)
	assert.Equal(t, "p1", failure.ProposalID)
}

func TestResponseTimeoutGrowsForASlowServer(t *testing.T) {
	t.Parallel()
	const responseTimeout = 50 * time.Millisecond
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(3 * responseTimeout):
			replyWithProposal(model.StateQueued, false)(writer, request)
		case <-request.Context().Done():
		}
	})
	_, err := newClient(t, client.Config{ResponseTimeout: responseTimeout}, url).GetProposal(t.Context(), "p1")
	require.NoError(t, err)
}

func TestCAFileSelectsTheTrustedAuthority(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(replyWithProposal(model.StateQueued, false))
	t.Cleanup(server.Close)
	_, err := newClient(t, client.Config{RetryTimeout: time.Millisecond, ResponseTimeout: time.Minute}, server.URL).GetProposal(t.Context(), "p1")
	require.ErrorContains(t, err, "certificate")

	path := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	_, err = newClient(t, client.Config{CAFile: path}, server.URL).GetProposal(t.Context(), "p1")
	require.NoError(t, err)
}

func TestNewRejectsAnInvalidConfig(t *testing.T) {
	t.Parallel()
	for expected, config := range map[string]client.Config{
		"no server URL":       {URL: " , ", Token: "token"},
		"number 2 is invalid": {URL: "http://127.0.0.1:1,localhost:2", Token: "token"},
		"no token":            {URL: "http://127.0.0.1:1"},
		"control character":   {URL: "http://127.0.0.1:1", Token: "a\nb"},
		"no PEM certificate":  {URL: "http://127.0.0.1:1", Token: "token", CAFile: "client.go"},
	} {
		_, err := client.New(config)
		assert.ErrorContains(t, err, expected)
	}
}

func TestLargeUploadLeavesAPausedServerAfterTheResponseTimeout(t *testing.T) {
	t.Parallel()
	// The kernel accepts connections and data for a listener that nobody serves.
	paused, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		replyWithProposal(model.StateQueued, false)(writer, request)
	})
	api := newClient(t, client.Config{ResponseTimeout: 200 * time.Millisecond}, "http://"+paused.Addr().String(), url)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	_, err = api.Submit(ctx, client.Submission{Source: strings.Repeat("x", 2<<20)})
	require.NoError(t, err)
}

func TestSlowTransferExtendsTheResponseTimeout(t *testing.T) {
	t.Parallel()
	const responseTimeout = 20 * time.Millisecond
	url := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = request.Body.Read(make([]byte, 1))
		// That is longer than the timeout can grow, and 1 MiB may take 16 s.
		time.Sleep(25 * responseTimeout)
		_, _ = io.Copy(io.Discard, request.Body)
		replyWithProposal(model.StateQueued, false)(writer, request)
	})
	api := newClient(t, client.Config{ResponseTimeout: responseTimeout, RetryTimeout: 10 * time.Second}, url)
	_, err := api.Submit(t.Context(), client.Submission{Source: strings.Repeat("x", 1<<20)})
	require.NoError(t, err)
}
