package api_test

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const (
	schemaSQL   = `CREATE TABLE accounts (id int PRIMARY KEY, balance int)`
	validSource = "-- pgland:title Credit\nUPDATE accounts SET balance = balance + 1 WHERE id = 1;\n"
	// slowTimeout is long enough never to expire on a busy machine.
	slowTimeout = 30 * time.Second
)

// fixture is an API on a real database, without a scheduler: proposals stay
// queued unless the test changes them.
type fixture struct {
	store *store.Store
	*installtest.Database
	api    *api.API
	url    string
	token  string
	client *client.Client
}

func newFixture(t *testing.T, adjustments ...func(*api.Config)) *fixture {
	t.Helper()
	return serveDatabase(t, installtest.NewDatabase(t, schemaSQL), adjustments...)
}

func serveDatabase(t *testing.T, database *installtest.Database, adjustments ...func(*api.Config)) *fixture {
	t.Helper()
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	pool, err := primary.Connect(t.Context(), database.ServiceURL, logger)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	effects, err := outbox.New(pool, outbox.DefaultConfig(), logger, nil)
	require.NoError(t, err)
	fleet, err := branch.NewFleet(pool, branch.DefaultConfig())
	require.NoError(t, err)

	config := api.DefaultConfig()
	config.DatabaseTimeout = duration.Duration(slowTimeout)
	for _, adjust := range adjustments {
		adjust(&config)
	}
	f := &fixture{Database: database}
	f.api = api.New(api.Options{Config: config, Destinations: []string{"email", "webhook"}, Logger: logger, Registry: prometheus.NewRegistry()})
	f.store = store.New(pool, logger)
	f.api.SetBackend(&api.Backend{Pool: pool, Store: f.store, Outbox: effects, Fleet: fleet})
	server := httptest.NewServer(f.api)
	t.Cleanup(server.Close)
	f.url = server.URL
	f.token = f.createToken(t, "ada", installtest.AppRole)
	f.client = newClient(t, f.url, f.token)
	return f
}

func (f *fixture) createToken(t *testing.T, principal, role string) string {
	t.Helper()
	token, err := auth.CreateToken(t.Context(), f.Connect(t), auth.TokenRequest{Principal: principal, Kind: auth.KindPerson, Role: role})
	require.NoError(t, err)
	return token.Secret
}

func newClient(t *testing.T, url, token string) *client.Client {
	t.Helper()
	created, err := client.New(client.Config{URL: url, Token: token, ResponseTimeout: slowTimeout, RetryTimeout: slowTimeout})
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

func (f *fixture) submitProposal(t *testing.T, source string) *model.Proposal {
	t.Helper()
	proposal, err := f.client.Submit(t.Context(), client.Submission{Source: source})
	require.NoError(t, err)
	return proposal
}

func (f *fixture) countProposals(t *testing.T) (count int) {
	t.Helper()
	require.NoError(t, f.Connect(t).QueryRow(t.Context(), `SELECT count(*) FROM pgland.proposals`).Scan(&count))
	return count
}

// sendRequest sends one request without retries. An empty token omits the header.
func (f *fixture) sendRequest(t *testing.T, method, path, token string) (status int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, f.url+path, strings.NewReader(validSource))
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func requireProblem(t *testing.T, err error, expected model.ErrorCode) model.Problem {
	t.Helper()
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.Code, failure.Detail)
	require.False(t, failure.OutcomeUnknown)
	return failure.Problem
}

func encodeJSON(t *testing.T, value any) string {
	t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}
