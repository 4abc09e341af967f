package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// ErrNoPrimary means that no node that answers accepts writes.
var ErrNoPrimary = errors.New("no reachable node is a primary")

// GetInstance returns the PostgreSQL server of a node.
func (p *Process) GetInstance() *postgres.Instance {
	state := &p.cluster.state
	return &postgres.Instance{
		Binaries:      state.Binaries,
		DataDirectory: p.GetDataDirectory(),
		LogPath:       p.LogPath,
		Port:          state.Ports[p.Name][mainPort],
		Password:      state.SuperuserPassword,
		Detached:      state.Options.Detached,
	}
}

// query runs sql on a node as the superuser, and scans its row into targets, if any.
func (p *Process) query(ctx context.Context, sql string, arguments []any, targets ...any) error {
	connection, err := pgx.Connect(ctx, p.GetInstance().GetURL("postgres"))
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if len(targets) == 0 {
		_, err = connection.Exec(ctx, sql, arguments...)
		return err
	}
	return connection.QueryRow(ctx, sql, arguments...).Scan(targets...)
}

type nodeStatus struct {
	node      *Process
	isPrimary bool
	// timeline is known only on a primary.
	timeline int64
	// receivedLSN is the end of a standby's WAL.
	receivedLSN int64
	isReceiving bool
}

func (p *Process) getNodeStatus(ctx context.Context) (nodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status := nodeStatus{node: p}
	err := p.query(ctx, `
		SELECT NOT pg_is_in_recovery(),
		       CASE WHEN pg_is_in_recovery() THEN 0 ELSE `+primary.TimelineSQL+` END,
		       coalesce(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0', 0)::bigint,
		       EXISTS (SELECT FROM pg_stat_wal_receiver)`,
		nil, &status.isPrimary, &status.timeline, &status.receivedLSN, &status.isReceiving)
	return status, err
}

// listNodeStatuses returns the status of each node that answers.
func (c *Cluster) listNodeStatuses(ctx context.Context) []nodeStatus {
	statuses := make([]nodeStatus, len(c.Nodes))
	var group sync.WaitGroup
	for index, node := range c.Nodes {
		group.Go(func() {
			if main, isRunning := node.GetInstance().FindPostmaster(); !isRunning || main.IsPaused() {
				return
			}
			if status, err := node.getNodeStatus(ctx); err == nil {
				statuses[index] = status
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(statuses, func(status nodeStatus) bool { return status.node == nil })
}

// FindPrimary returns the writable node with the latest timeline, or [ErrNoPrimary].
func (c *Cluster) FindPrimary(ctx context.Context) (*Process, error) {
	var latest nodeStatus
	for _, status := range c.listNodeStatuses(ctx) {
		if status.isPrimary && status.timeline > latest.timeline {
			latest = status
		}
	}
	if latest.node == nil {
		return nil, ErrNoPrimary
	}
	return latest.node, nil
}

// WaitForReplication waits until there is a primary from which every other
// running node streams, and its commits wait for a majority. It returns that primary.
func (c *Cluster) WaitForReplication(ctx context.Context) (*Process, error) {
	var primary *Process
	// A diverged standby also has the state "streaming", briefly and repeatedly, at
	// the end of its old timeline. It is never sent the WAL up to flushLSN.
	var flushLSN string
	err := waitUntil(ctx, func(ctx context.Context) (isFinal bool, err error) {
		current, err := c.FindPrimary(ctx)
		if err == nil && current != primary {
			err = current.query(ctx, `SELECT pg_current_wal_flush_lsn()::text`, nil, &flushLSN)
		}
		if err != nil {
			return false, err
		}
		primary = current
		var expectedNames []string
		for _, node := range c.Nodes {
			if node != primary && node.IsRunning() {
				expectedNames = append(expectedNames, node.Name)
			}
		}
		var streamingCount, synchronousCount int
		err = primary.query(ctx, `
			SELECT count(DISTINCT application_name),
			       count(*) FILTER (WHERE sync_state IN ('sync', 'quorum') AND current_setting('synchronous_standby_names') <> '*')
			FROM pg_stat_replication WHERE application_name = ANY ($1) AND state = 'streaming' AND sent_lsn >= $2::pg_lsn`,
			[]any{expectedNames, flushLSN}, &streamingCount, &synchronousCount)
		if err == nil && (streamingCount < len(expectedNames) || synchronousCount < len(c.Nodes)/2) {
			err = fmt.Errorf("%d of the standbys %v stream from %s, and %d are synchronous", streamingCount, expectedNames, primary.Name, synchronousCount)
		}
		return err == nil, err
	})
	if err != nil {
		return nil, fmt.Errorf("wait for replication: %w", err)
	}
	return primary, nil
}

// WaitForReplay waits until every streaming standby shows all that the primary
// had committed at the time of the call.
func (c *Cluster) WaitForReplay(ctx context.Context) error {
	primary, err := c.FindPrimary(ctx)
	if err != nil {
		return err
	}
	var flushLSN string
	if err := primary.query(ctx, `SELECT pg_current_wal_flush_lsn()::text`, nil, &flushLSN); err != nil {
		return err
	}
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		var laggingNames []string
		err := primary.query(ctx, `
			SELECT array_agg(application_name) FROM pg_stat_replication
			WHERE application_name = ANY ($1) AND coalesce(replay_lsn, '0/0') < $2::pg_lsn`,
			[]any{getNames(c.Nodes), flushLSN}, &laggingNames)
		if err == nil && len(laggingNames) > 0 {
			err = fmt.Errorf("the standbys %v have not replayed %s", laggingNames, flushLSN)
		}
		return err == nil, err
	})
}

func (p *Process) hasDatabase() bool {
	// A base backup writes this file last.
	return exists(filepath.Join(p.GetDataDirectory(), "global", "pg_control"))
}

func (p *Process) isStandbyOnDisk() bool {
	return exists(filepath.Join(p.GetDataDirectory(), "standby.signal"))
}

func (p *Process) startPlainNode(ctx context.Context) error {
	if !p.hasDatabase() {
		primary, err := p.cluster.FindPrimary(ctx)
		if err != nil {
			return fmt.Errorf("copy the primary to an empty disk: %w", err)
		}
		if err := os.RemoveAll(p.GetDataDirectory()); err != nil {
			return err
		}
		// The slot comes first, so that the primary keeps the WAL that follows the copy.
		if err := primary.createSlot(ctx, p.Name); err != nil {
			return err
		}
		if err := p.GetInstance().BaseBackup(ctx, primary.GetInstance().GetURL("postgres")); err != nil {
			return err
		}
		if err := p.configureStandby(ctx, primary); err != nil {
			return errors.Join(err, os.RemoveAll(p.GetDataDirectory()))
		}
	}
	settings := p.cluster.getNodeSettings()
	settings["cluster_name"] = p.Name
	if _, isOverridden := settings["synchronous_standby_names"]; !isOverridden {
		settings["synchronous_standby_names"] = postgres.FormatQuorum(getNames(p.cluster.Nodes), p.Name)
	}
	instance := p.GetInstance()
	options := p.cluster.state.Options
	err := errors.Join(instance.Kill(ctx), instance.Configure(settings))
	walDirectory := options.WALDirectory
	if options.StandbyWALDirectory != "" && p.Name != p.cluster.Nodes[0].Name {
		walDirectory = options.StandbyWALDirectory
	}
	if err == nil && walDirectory != "" {
		err = instance.MoveWAL(ctx, filepath.Join(walDirectory, p.Name))
	}
	if err = errors.Join(err, instance.PreallocateWAL(options.PreallocatedWALBytes)); err != nil {
		return err
	}
	return instance.Start(ctx)
}

// createSlot creates the physical slot of a standby, replacing one that lost its WAL.
func (p *Process) createSlot(ctx context.Context, name string) error {
	for _, sql := range []string{
		`SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1 AND wal_status = 'lost'`,
		`SELECT pg_create_physical_replication_slot($1, true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)`,
	} {
		if err := p.query(ctx, sql, []any{name}); err != nil {
			return fmt.Errorf("create the replication slot %s on %s: %w", name, p.Name, err)
		}
	}
	return nil
}

// configureStandby points the node's configuration files at primary.
func (p *Process) configureStandby(ctx context.Context, primary *Process) error {
	if err := primary.createSlot(ctx, p.Name); err != nil {
		return err
	}
	address := p.cluster.network.getAddress(p, primary, mainPort)
	instance := p.GetInstance()
	if err := instance.Configure(postgres.Settings{"primary_slot_name": p.Name}); err != nil {
		return err
	}
	return instance.Follow(postgres.FormatURL(postgres.Superuser, instance.Password, "postgres", address), p.Name)
}

func getNames(processes []*Process) []string {
	names := make([]string, len(processes))
	for index, p := range processes {
		names[index] = p.Name
	}
	return names
}

// getTimelineOnDisk returns the latest timeline of which the node knows, or 0
// if it has no database.
func (p *Process) getTimelineOnDisk() int {
	if !p.hasDatabase() {
		return 0
	}
	latest := 1
	entries, _ := os.ReadDir(filepath.Join(p.GetDataDirectory(), "pg_wal"))
	for _, entry := range entries {
		var timeline int
		if _, err := fmt.Sscanf(entry.Name(), "%8X.history", &timeline); err == nil {
			latest = max(latest, timeline)
		}
	}
	return latest
}
