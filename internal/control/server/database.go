package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/interfaces/api"
)

const (
	connectRetryDelay = 500 * time.Millisecond
	// waitLogInterval is the time after which an unchanged cause is logged again.
	waitLogInterval      = 30 * time.Second
	versionCheckInterval = 2 * time.Second
)

// waitForDatabase returns a pool once the database is up and has this program's
// schema, or nil if ctx ends first.
func (s *Server) waitForDatabase(ctx context.Context) *primary.Pool {
	var loggedCause string
	var loggedAt time.Time
	for {
		pool, err := s.connectToDatabase(ctx)
		if err == nil || ctx.Err() != nil {
			return pool
		}
		s.api.SetUnavailable(err)
		if err.Error() != loggedCause || time.Since(loggedAt) > waitLogInterval {
			loggedCause, loggedAt = err.Error(), time.Now()
			s.logger.Warn("waiting for the database", "error", err)
		}
		if clock.Sleep(ctx, connectRetryDelay) != nil {
			return nil
		}
	}
}

func (s *Server) connectToDatabase(ctx context.Context) (*primary.Pool, error) {
	pool, err := primary.Connect(ctx, s.config.DatabaseURL, s.logger, primary.WithHistory(s.config.StateDirectory, s.config.Name))
	if err != nil && !errors.Is(err, primary.ErrNoPrimary) && !errors.Is(err, primary.ErrPooler) && !errors.Is(err, postgres.ErrUnsupportedVersion) {
		err = fmt.Errorf("%w: %w", api.ErrLoginRejected, err)
	}
	if err != nil {
		return nil, err
	}
	if err := install.CheckReady(ctx, pool); err != nil {
		pool.Close()
		return nil, err
	}
	return pool, nil
}

// watchSchemaVersion returns an error once the schema was upgraded, restored or removed,
// because this program must not land proposals on another version's schema. It
// returns nil when ctx ends.
func watchSchemaVersion(ctx context.Context, pool *primary.Pool) error {
	ticker := time.NewTicker(versionCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		// The pool reports a restore itself, and distinguishes it from a former primary.
		err := install.CheckVersion(ctx, pool)
		if _, isOtherVersion := errors.AsType[*install.VersionError](err); isOtherVersion || errors.Is(err, install.ErrOtherFunctions) ||
			errors.Is(err, install.ErrNotInstalled) || errors.Is(err, install.ErrRestored) {
			return err
		}
	}
}
