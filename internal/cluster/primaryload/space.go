package primaryload

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/model"
)

const (
	spaceApplicationName = "pgland_space"
	spaceCheckInterval   = 250 * time.Millisecond
	spaceCheckTimeout    = 2 * time.Second
	// walFactor is the WAL that staging writes for each byte of a copy.
	walFactor = 2
)

// SpaceRequest describes copies of tables.
type SpaceRequest struct {
	// TableOIDs are the tables beside which the copies are stored.
	TableOIDs []uint32
	CopyBytes int64
	// MinFreeBytes must stay free on each volume.
	MinFreeBytes int64
}

// volume is a file system that holds data or WAL of a node.
type volume struct {
	// Identity is equal for nodes that share it.
	Identity       string
	AvailableBytes int64
	HoldsData      bool
	// WALGrowthBytes is what pg_wal can still grow by, unless a slot retains more.
	WALGrowthBytes int64
}

// SpaceWatcher watches the free space on every node that answers.
type SpaceWatcher struct {
	request SpaceRequest
	cancel  context.CancelFunc
	tasks   sync.WaitGroup

	mutex sync.Mutex
	// requiredBytes sums the nodes' needs by volume.Identity.
	requiredBytes map[string]int64
	refusal       error
}

// WatchSpace returns after its first check of every node. The caller calls Stop.
func (m *Monitor) WatchSpace(ctx context.Context, request SpaceRequest, logger *slog.Logger) *SpaceWatcher {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	w := &SpaceWatcher{request: request, cancel: cancel, requiredBytes: map[string]int64{}}
	var firstChecks sync.WaitGroup
	for _, config := range m.pool.ListNodeConfigs(spaceApplicationName) {
		firstChecks.Add(1)
		w.tasks.Go(func() {
			// Neither call can fail, because the pool connects at its first query.
			poolConfig, _ := pgxpool.ParseConfig(config.ConnString())
			poolConfig.ConnConfig = config
			node, _ := pgxpool.NewWithConfig(ctx, poolConfig)
			defer node.Close()
			err := w.checkNode(ctx, node, request.CopyBytes)
			if err != nil {
				logger.Warn("the free disk space of a node is unknown", "host", config.Host, "port", config.Port, "error", err)
			}
			firstChecks.Done()
			for clock.Sleep(ctx, spaceCheckInterval) == nil {
				_ = w.checkNode(ctx, node, 0) // A node that does not answer has no say.
			}
		})
	}
	firstChecks.Wait()
	return w
}

// Stop ends the checks.
func (w *SpaceWatcher) Stop() {
	w.cancel()
	w.tasks.Wait()
}

// GetRefusal returns nil until a node is short of space. w may be nil.
func (w *SpaceWatcher) GetRefusal() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.refusal
}

// checkNode sets the refusal if node has no room for newBytes and their WAL.
func (w *SpaceWatcher) checkNode(ctx context.Context, node *pgxpool.Pool, newBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, spaceCheckTimeout)
	defer cancel()
	rows, _ := node.Query(ctx, `SELECT * FROM pgland_shadow.list_volumes($1)`, w.request.TableOIDs)
	volumes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[volume])
	config := node.Config().ConnConfig
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, current := range volumes {
		var requiredBytes int64
		cause := "staging was stopped, because"
		if newBytes > 0 {
			w.requiredBytes[current.Identity] += current.getGrowth(newBytes)
			requiredBytes = w.requiredBytes[current.Identity]
			cause = fmt.Sprintf("the shadow tables and their WAL need %.3g GB, but", float64(requiredBytes)/1e9)
		}
		if w.refusal != nil || current.AvailableBytes >= requiredBytes+w.request.MinFreeBytes {
			continue
		}
		w.refusal = &model.Refusal{
			Reason: model.ReasonUnsupported,
			Message: fmt.Sprintf("%s %s:%d has %.3g GB free on %s, and %.3g GB must stay free", cause, config.Host, config.Port,
				float64(current.AvailableBytes)/1e9, current.Identity, float64(w.request.MinFreeBytes)/1e9),
			Hint: "Free disk space, look for a replication slot or an archiver that retains WAL, or change fewer partitions at once.",
		}
	}
	return err
}

// getGrowth returns the space that copies of copyBytes take on v.
func (v volume) getGrowth(copyBytes int64) int64 {
	walBytes := min(v.WALGrowthBytes, walFactor*copyBytes)
	if v.HoldsData {
		return walBytes + copyBytes
	}
	return walBytes
}
