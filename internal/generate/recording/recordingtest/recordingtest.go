// Package recordingtest runs a database, a branch host and a server inside a
// test's process. A package that uses it calls pgtest.Main from its TestMain.
package recordingtest

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/control/config"
	"github.com/pgland/pgland/internal/control/server"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// Installation is a database with a branch host.
type Installation struct{ *installtest.Database }

// NewInstallation executes schemaSQL as the role app on a new PostgreSQL server,
// installs pgland and starts a branch host.
func NewInstallation(t *testing.T, schemaSQL string) *Installation {
	t.Helper()
	database := installtest.InstallInto(t, pgtest.NewCluster(t, 0).Primary.Database, schemaSQL)
	branchtest.StartHost(t, database.ServiceURL)
	return &Installation{database}
}

// StartServer runs a server until the test ends or stop is called. configure may be nil.
func (i *Installation) StartServer(t *testing.T, configure func(*config.Server)) (url string, stop func()) {
	t.Helper()
	settings := config.DefaultServer()
	settings.DatabaseURL, settings.Listen = i.ServiceURL, "127.0.0.1:0"
	if configure != nil {
		configure(&settings)
	}
	instance, err := server.Listen(t.Context(), settings, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var runner sync.WaitGroup
	runner.Go(func() { assert.NoError(t, instance.Run(ctx)) })
	stop = func() { cancel(); runner.Wait() }
	t.Cleanup(stop)
	return instance.GetURL(), stop
}

// NewClient returns a client with a new token. Its Role defaults to app.
func (i *Installation) NewClient(t *testing.T, settings client.Config, request auth.TokenRequest) *client.Client {
	t.Helper()
	if request.Role == "" {
		request.Role = installtest.AppRole
	}
	connection := i.Connect(t)
	defer connection.Close(t.Context())
	token, err := auth.CreateToken(t.Context(), connection, request)
	require.NoError(t, err)
	settings.Token = token.Secret
	api, err := client.New(settings)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return api
}
