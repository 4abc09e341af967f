// Package host implements `pgland branch-host`: a process that keeps a copy of
// the database, registers on the primary, and opens branches over HTTP.
//
// Everything on a host can be recomputed. Its branches end with its process, and
// after a restart it resumes from its last ready snapshot or takes a base backup.
package host

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/httpserver"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/replica"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/cluster/primary"
)

const (
	lockName          = "pgland-branch-host.lock"
	connectRetryDelay = 500 * time.Millisecond
	// shutdownGracePeriod is how long open branches may finish at shutdown.
	shutdownGracePeriod = 5 * time.Second
)

// host is the state of one call of Run.
type host struct {
	catalogs  catalogPrefetcher
	config    Config
	logger    *slog.Logger
	url       string
	tokenSeed string
	token     atomic.Pointer[string] // nil before the first heartbeat
	storage   storage.Driver
	pool      *primary.Pool
	client    *hostapi.Client
	replica   *replica.Replica
	servers   *serverPool
	branches  *branchSet
	metrics   *metrics
	// tasks is nil if the host runs none.
	tasks hostapi.TaskRunner

	// The results of the last heartbeat.
	isRegistered, isDraining atomic.Bool
	peer                     atomic.Pointer[replica.Peer]
	isStopping               atomic.Bool
}

// Run serves branches until ctx ends. It then gives open branches a few seconds
// to finish, and returns when all of its PostgreSQL servers have stopped.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	if err := config.Validate(); err != nil {
		return err
	}
	binaries, err := findBinaries(config.PostgresBinDirectory)
	if err != nil {
		return err
	}
	h := &host{config: config, logger: logger, tokenSeed: rand.Text()}
	if h.client, err = hostapi.NewClient(config.TLSCAFile); err != nil {
		return err
	}
	defer h.client.Close()
	if h.config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return err
	}
	lock, err := lockDataDirectory(h.config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := h.openStorage(ctx); err != nil {
		return err
	}
	defer h.storage.Close()
	listener, err := httpserver.Listen(ctx, config.Config)
	if err != nil {
		return err
	}
	defer listener.Close()
	h.url = cmp.Or(config.AdvertiseURL, listener.URL)
	if h.pool, err = connectToPrimary(ctx, config.DatabaseURL, logger); h.pool == nil {
		return err
	}
	defer h.pool.Close()

	registry := prometheus.NewRegistry()
	settings := postgres.Settings{
		"temp_file_limit": fmt.Sprintf("%dMB", config.MaxBranchDiskMegabytes),
	}
	maps.Copy(settings, config.PostgresSettings)
	h.servers = newServerPool(h.startServer, h.storage.GetKind() != storage.Copy)
	h.replica, err = replica.New(ctx, replica.Options{
		Directory: h.config.DataDirectory, Storage: h.storage, Binaries: binaries,
		Pool: h.pool, DatabaseURL: config.DatabaseURL, ApplicationName: "pgland_branch_" + config.Name, GetPeer: h.peer.Load,
		SpareCount: config.SpareCount, SnapshotInterval: config.SnapshotInterval.Duration(), Settings: settings,
		MaxMemoryBytes:    config.MaxBranchMemoryMegabytes << 20,
		BranchBufferBytes: config.SharedBuffersMegabytes << 20, ReplayBufferBytes: config.ReplayBuffersMegabytes << 20,
		OnSupply: h.servers.notify, Logger: logger, Registerer: registry,
	})
	if err != nil {
		return fmt.Errorf("open data_directory: %w", err)
	}
	h.servers.replica = h.replica
	if config.NewTaskRunner != nil {
		h.tasks = config.NewTaskRunner(h.pool, logger)
	}
	h.metrics = newMetrics(registry, h)
	h.branches = newBranchSet(config, h.servers, h.metrics, logger)
	logger.Info("branch host started", "name", config.Name, "url", h.url, "storage", h.storage.GetKind())
	return h.serve(ctx, listener, registry)
}

func (h *host) openStorage(ctx context.Context) (err error) {
	var skipped error
	if h.storage, skipped, err = storage.Open(ctx, h.config.Storage, h.config.DataDirectory); err != nil {
		return err
	}
	if skipped != nil {
		h.logger.Warn("the page store is not available, so this host cannot follow heavy writes to a large database", "storage", h.storage.GetKind(), "error", skipped)
	}
	if h.storage.GetKind() == storage.Copy {
		h.logger.Warn("each branch will be a full copy of the database; provide /dev/fuse, btrfs or XFS to avoid that", "data_directory", h.config.DataDirectory)
	}
	return nil
}

func (h *host) serve(ctx context.Context, listener *httpserver.Listener, registry *prometheus.Registry) error {
	// The API and replication outlive ctx, so that open branches can finish.
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	var goroutines sync.WaitGroup
	var serveErr, storageErr error
	goroutines.Go(func() {
		serveErr = listener.Serve(lifetime, h.newHandler(lifetime, registry), h.logger)
		stop()
	})
	goroutines.Go(func() { h.replica.Run(lifetime) })
	goroutines.Go(func() { h.servers.run(lifetime) })
	goroutines.Go(func() { h.enforceLimits(lifetime) })
	goroutines.Go(func() { h.sendHeartbeats(lifetime) })
	if h.tasks != nil {
		goroutines.Go(func() { h.tasks.Run(lifetime) })
	}
	select {
	case <-ctx.Done():
	case <-lifetime.Done():
	case <-h.storage.Failed():
		storageErr = errors.New("the page store's process has exited; start the host again")
		stop()
	}

	h.isStopping.Store(true)
	graceContext, cancel := context.WithTimeout(lifetime, shutdownGracePeriod)
	defer cancel()
	h.branches.waitUntilEmpty(graceContext)
	h.branches.close()
	stop()
	goroutines.Wait()
	h.branches.runningTasks.Wait()
	h.replica.Wait()
	h.logger.Info("branch host stopped")
	return errors.Join(serveErr, storageErr)
}

func findBinaries(directory string) (postgres.Binaries, error) {
	if directory == "" {
		return postgres.FindBinaries()
	}
	binaries, err := postgres.InspectBinaries(directory)
	if err != nil {
		return binaries, fmt.Errorf("postgres_bin_directory %s: %w", directory, err)
	}
	return binaries, nil
}

// lockDataDirectory creates directory if necessary, and claims it for this
// process. It refuses a directory in which the host would delete foreign files.
func lockDataDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create data_directory: %w", err)
	}
	path := filepath.Join(directory, lockName)
	if _, err := os.Stat(path); err != nil {
		for _, name := range append([]string{"PG_VERSION", storage.PagesName}, replica.DirectoryNames...) {
			if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
				return nil, fmt.Errorf("data_directory %s contains %q, which no branch host created", directory, name)
			}
		}
	}
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("lock data_directory: %w", err)
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another branch host uses data_directory %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// connectToPrimary waits for a primary. It returns nil and no error if ctx ends.
func connectToPrimary(ctx context.Context, url string, logger *slog.Logger) (*primary.Pool, error) {
	for ctx.Err() == nil {
		pool, err := primary.Connect(ctx, url, logger, primary.WithStoredEvidence(), primary.WithTrustedStandbyNames())
		if err == nil || (!errors.Is(err, primary.ErrNoPrimary) && ctx.Err() == nil) {
			return pool, err
		}
		logger.Warn("waiting for the primary", "error", err)
		_ = clock.Sleep(ctx, connectRetryDelay)
	}
	return nil, nil
}
