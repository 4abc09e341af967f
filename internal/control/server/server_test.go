package server_test

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/config"
	"github.com/pgland/pgland/internal/control/server"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

const waitTimeout = time.Minute

type runningServer struct {
	url  string
	stop context.CancelFunc
	// stopped is closed after err is set.
	stopped chan struct{}
	err     error
}

func startServer(t *testing.T, databaseURL string) *runningServer {
	t.Helper()
	settings := config.DefaultServer()
	settings.DatabaseURL, settings.Listen = databaseURL, "127.0.0.1:0"
	instance, err := server.Listen(t.Context(), settings, slog.New(slog.NewTextHandler(t.Output(), nil)))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	running := &runningServer{url: instance.GetURL(), stop: cancel, stopped: make(chan struct{})}
	go func() {
		defer close(running.stopped)
		running.err = instance.Run(ctx)
	}()
	t.Cleanup(func() { <-running.stopped })
	return running
}

func (s *runningServer) waitForResponse(t *testing.T, path, expected string) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		response, err := http.Get(s.url + path)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if strings.Contains(string(body), expected) {
			return
		}
		require.True(t, time.Now().Before(deadline), "%s answers %s, expected %q", path, body, expected)
	}
}

func TestServerWaitsForTheDatabaseAndForInit(t *testing.T) {
	t.Parallel()
	node := pgtest.NewCluster(t, 0).Primary
	node.Stop(t)
	running := startServer(t, node.GetRoleURL(install.ServiceRole, installtest.Password))
	running.waitForResponse(t, "/healthz", "ok")
	running.waitForResponse(t, "/readyz", "the database is unavailable")

	node.Start(t)
	running.waitForResponse(t, "/readyz", "`pgland init` has created the role pgland")
	node.Exec(t, `CREATE ROLE pgland LOGIN REPLICATION PASSWORD '`+installtest.Password+`'`)
	running.waitForResponse(t, "/readyz", "pgland is not installed in this database")

	installtest.InstallInto(t, node.Database, "")
	running.waitForResponse(t, "/readyz", "ready")
	running.waitForResponse(t, "/metrics", "go_goroutines")
}

func TestServerDoesNotServeAnotherSchemaVersion(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	running := startServer(t, database.ServiceURL)
	running.waitForResponse(t, "/readyz", "ready")

	database.Exec(t, `INSERT INTO pgland.migrations (version) VALUES (1000)`)
	<-running.stopped
	var versionError *install.VersionError
	require.ErrorAs(t, running.err, &versionError)

	restarted := startServer(t, database.ServiceURL)
	restarted.waitForResponse(t, "/readyz", "has version 1000")
	restarted.stop()
	<-restarted.stopped
	assert.NoError(t, restarted.err)
}

func TestShutdownHandsOverAndClosesEveryConnection(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	admin := database.Connect(t)
	token, err := auth.CreateToken(t.Context(), admin, auth.TokenRequest{Principal: "ada", Kind: auth.KindPerson})
	require.NoError(t, err)
	running := startServer(t, database.ServiceURL)
	api, err := client.New(client.Config{URL: running.url, Token: token.Secret})
	require.NoError(t, err)
	defer api.Close()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := api.GetStatus(t.Context())
		require.NoError(collect, err)
		assert.True(collect, status.FeedStreaming)
	}, waitTimeout, 10*time.Millisecond)

	running.stop()
	<-running.stopped
	require.NoError(t, running.err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var leaderCount, sessionCount int
		require.NoError(collect, admin.QueryRow(t.Context(), `SELECT (SELECT count(*) FROM pgland.leader),
			(SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND usename = 'pgland')`).Scan(&leaderCount, &sessionCount))
		assert.Zero(collect, leaderCount)
		assert.Zero(collect, sessionCount)
	}, waitTimeout, 10*time.Millisecond)
}

func TestServerStopsOnADatabaseThatLostConfirmations(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, "")
	running := startServer(t, database.ServiceURL)
	running.waitForResponse(t, "/readyz", "ready")

	// The server may not have confirmed anything yet.
	for isStopped := false; !isStopped; {
		database.Exec(t, `SELECT setval('pgland.confirmation_numbers', first_confirmation) FROM pgland.origin`)
		select {
		case <-running.stopped:
			isStopped = true
		case <-time.After(2 * time.Second):
		}
	}
	require.ErrorIs(t, running.err, install.ErrRestored)

	restarted := startServer(t, database.ServiceURL)
	restarted.waitForResponse(t, "/readyz", "was restored")
	assert.Contains(t, database.Install(t).Adoption.Cause, "lacks commits")
	restarted.waitForResponse(t, "/readyz", "ready")
}
