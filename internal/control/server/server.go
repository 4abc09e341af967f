// Package server assembles the process `pgland server`.
//
// The HTTP listener starts first, so /healthz answers and clients get a clear 503
// while the database is down or pgland is not installed in it. The store, the
// scheduler and the outbox start once the schema has this program's version.
//
// At shutdown the API ends its long polls, which moves clients to another server,
// the scheduler hands over its leases, and the pool closes last.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/httpserver"
	"github.com/pgland/pgland/internal/base/version"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/control/config"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/scheduler"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/generate/recording"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/interfaces/web"
)

// Server is a server whose socket is open.
type Server struct {
	config   config.Server
	logger   *slog.Logger
	listener *httpserver.Listener
	registry *prometheus.Registry
	api      *api.API
	// branchListener accepts the PostgreSQL clients of recorded branches.
	branchListener *recording.Listener
}

// Listen validates settings and opens the API's socket. The caller must call Run.
func Listen(ctx context.Context, settings config.Server, logger *slog.Logger) (*Server, error) {
	if err := settings.Validate(); err != nil {
		return nil, err
	}
	if settings.StateDirectory != "" {
		if err := os.MkdirAll(settings.StateDirectory, 0o700); err != nil {
			return nil, fmt.Errorf("create state_directory: %w", err)
		}
	}
	listener, err := httpserver.Listen(ctx, settings.Config)
	if err != nil {
		return nil, err
	}
	if settings.Name == "" {
		machineName, _ := os.Hostname()
		_, port, _ := net.SplitHostPort(listener.Addr().String())
		settings.Name = machineName + ":" + port
	}
	server := &Server{config: settings, logger: logger.With("server", settings.Name), listener: listener, registry: prometheus.NewRegistry()}
	if server.branchListener, err = recording.Listen(ctx, settings.Recording, settings.Config); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	server.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	server.api = api.New(api.Options{
		Config: settings.API, Destinations: settings.Effects.ListDestinations(), Logger: server.logger, Registry: server.registry,
	})
	return server, nil
}

// GetURL returns the base URL of the API.
func (s *Server) GetURL() string { return s.listener.URL }

// Run serves until ctx ends and then returns nil. A database outage never ends
// it, but an upgrade or removal of the schema does, with an error.
func (s *Server) Run(ctx context.Context) error {
	defer s.branchListener.Close()
	s.logger.Info("listening", "url", s.GetURL(), "version", version.GetVersion())
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.api.StartDraining)
	group.Go(func() error { return s.listener.Serve(ctx, web.NewHandler(s.config.Web, s.api, s.logger), s.logger) })
	if pool := s.waitForDatabase(ctx); pool != nil {
		defer pool.Close()
		group.Go(func() error { return s.runServices(ctx, pool) })
	}
	err := group.Wait()
	if err != nil {
		s.logger.Error("stopped", "error", err)
	} else {
		s.logger.Info("stopped")
	}
	return err
}

func (s *Server) runServices(ctx context.Context, pool *primary.Pool) error {
	registerMajorityGauge(ctx, s.registry, pool)
	proposals := store.New(pool, s.logger)
	registerApprovalGauge(ctx, s.registry, proposals)
	outboxConfig := s.config.Effects
	outboxConfig.PublicURL = s.config.Web.PublicURL
	outboxConfig.StateDirectory = s.config.StateDirectory
	effects, err := outbox.New(pool, outboxConfig, s.logger, s.registry)
	if err != nil {
		return fmt.Errorf("start the outbox: %w", err)
	}
	fleet, err := branch.NewFleet(pool, s.config.Branches)
	if err != nil {
		return fmt.Errorf("start the branch client: %w", err)
	}
	defer fleet.Close()
	worker := scheduler.New(scheduler.Options{
		Config: s.config.Scheduler, ServerName: s.config.Name, Pool: pool, Store: proposals, Fleet: fleet,
		Effects: s.config.Effects, WakeOutbox: effects.Wake, Logger: s.logger, Registerer: s.registry,
	})
	recordings := recording.New(recording.Options{
		Config: s.config.Recording, ServerName: s.config.Name, Listener: s.branchListener, Pool: pool, Fleet: fleet, Logger: s.logger,
	})

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return recordings.Run(ctx) })
	group.Go(func() error { return proposals.Run(ctx) })
	group.Go(func() error { return effects.Run(ctx) })
	group.Go(func() error { return worker.Run(ctx) })
	group.Go(func() error { return watchSchemaVersion(ctx, pool) })
	s.api.SetBackend(&api.Backend{Pool: pool, Store: proposals, Outbox: effects, Fleet: fleet, Recordings: recordings})
	s.logger.Info("ready")
	return group.Wait()
}
