package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/wal"
	"github.com/pgland/pgland/model"
)

const (
	// A primary is busy if it writes more than busyBytesPerSecond of WAL in most of
	// busySampleCount samples. One sample can have the burst of a starting server.
	busyBytesPerSecond = 2 << 20
	busySampleDuration = 250 * time.Millisecond
	busySampleCount    = 5
	// maxStandbyLagBytes is the lag above which a standby is not used for a base backup.
	maxStandbyLagBytes = 1 << 30
	// maxStandbyFailureCount consecutive failures of a standby select the primary.
	maxStandbyFailureCount = 5
	standbySearchInterval  = time.Second
	// standbyTimeout is how long a standby may send nothing during a base backup.
	standbyTimeout = time.Minute
	// spreadCheckpointTimeout exceeds the largest checkpoint_timeout.
	spreadCheckpointTimeout = 25 * time.Hour
)

// backup is a base backup whose WAL is in the Log.
type backup struct {
	directory  string
	start, end wal.LSN
}

// takeBaseBackup copies a standby if it can, because that costs the primary
// nothing and needs no checkpoint.
func (r *Replica) takeBaseBackup(ctx context.Context, source *source) (*backup, error) {
	r.setStatus(model.BranchHostSeeding, "starting a base backup")
	r.metrics.baseBackups.Inc()
	if r.standbyFailureCount >= maxStandbyFailureCount {
		r.standbyFailureCount = 0
		r.options.Logger.Warn("taking the base backup from the primary, because a standby failed repeatedly")
		return r.copyPrimary(ctx, source, func() {})
	}
	config, err := r.findStandby(ctx, source)
	if err == nil {
		result, err := r.copyServer(ctx, source, backupRequest{config: config, checkpointMode: "fast", timeout: standbyTimeout, onStart: func() {}})
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil {
			r.standbyFailureCount = 0
		} else if !isLocal && ctx.Err() == nil {
			r.standbyFailureCount++
		}
		return result, err
	}

	// The primary's checkpoint can take minutes, in which a standby may return.
	r.options.Logger.Info("taking the base backup from the primary, because no standby is usable", "cause", err)
	ctx, cancel := context.WithCancelCause(ctx)
	searchContext, stopSearch := context.WithCancel(ctx)
	var searcher sync.WaitGroup
	defer func() { cancel(nil); stopSearch(); searcher.Wait() }()
	searcher.Go(func() {
		for clock.Sleep(searchContext, standbySearchInterval) == nil {
			if _, err := r.findStandby(searchContext, source); err == nil {
				cancel(errors.New("a standby has become usable for the base backup"))
			}
		}
	})
	result, err := r.copyPrimary(ctx, source, stopSearch)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return result, nil
}

// copyPrimary never makes a busy primary checkpoint faster than usual.
func (r *Replica) copyPrimary(ctx context.Context, source *source, onStart func()) (*backup, error) {
	isBusy, err := r.isPrimaryBusy(ctx)
	if err != nil {
		return nil, fmt.Errorf("measure the primary's WAL rate: %w", err)
	}
	request := backupRequest{config: source.config, checkpointMode: "fast", timeout: spreadCheckpointTimeout, onStart: onStart}
	if isBusy {
		request.checkpointMode = "spread"
		r.setStatus(model.BranchHostSeeding, "waiting for a spread checkpoint, because the primary is busy and no standby is usable")
	}
	return r.copyServer(ctx, source, request)
}

func (r *Replica) isPrimaryBusy(ctx context.Context) (bool, error) {
	const query = `SELECT pg_current_wal_insert_lsn() FROM pg_sleep($1)`
	sampleCounts := map[bool]int{}
	for {
		var before wal.LSN
		var after wal.LSN
		err := errors.Join(
			r.options.Pool.QueryRow(ctx, query, 0).Scan(&before),
			r.options.Pool.QueryRow(ctx, query, busySampleDuration.Seconds()).Scan(&after))
		isBusy := float64(after-before) > busyBytesPerSecond*busySampleDuration.Seconds()
		sampleCounts[isBusy]++
		if err != nil || sampleCounts[isBusy] > busySampleCount/2 {
			return isBusy, err
		}
	}
}

func (r *Replica) findStandby(ctx context.Context, source *source) (*pgconn.Config, error) {
	poolConfig, err := pgxpool.ParseConfig(r.options.DatabaseURL)
	if err != nil {
		return nil, err
	}
	config := &poolConfig.ConnConfig.Config
	config.RuntimeParams["application_name"] = r.options.ApplicationName
	config.ConnectTimeout = source.config.ConnectTimeout
	config.ValidateConnect = func(ctx context.Context, connection *pgconn.PgConn) error {
		if connection.ParameterStatus("in_hot_standby") != "on" {
			return errors.New("the server is not a standby")
		}
		identity, err := wal.Identify(ctx, connection)
		if err == nil && (identity.SystemID != source.history.SystemID || identity.TimelineID != source.history.GetCurrent().ID ||
			identity.FlushLSN+maxStandbyLagBytes < source.flushLSN) {
			return fmt.Errorf("the standby is at %s on timeline %d, and does not follow the primary", identity.FlushLSN, identity.TimelineID)
		}
		// The host could not continue from the end of its backup.
		if err == nil && identity.FlushLSN < source.flushLSN && wal.HasRemoved(ctx, source.config, identity.FlushLSN) {
			return fmt.Errorf("the standby is at %s, and the primary has removed the WAL that follows", identity.FlushLSN)
		}
		if err != nil {
			return err
		}
		return r.verifyStandbyHistory(ctx, connection)
	}
	connection, err := wal.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	return config, connection.Close(ctx)
}

// backupRequest says which server to copy, and how.
type backupRequest struct {
	config         *pgconn.Config
	checkpointMode string
	// timeout is how long the server may send nothing.
	timeout time.Duration
	// onStart is called when the server's checkpoint is complete.
	onStart func()
}

// copyServer runs BASE_BACKUP, while it receives the backup's WAL into a new Log.
func (r *Replica) copyServer(ctx context.Context, source *source, request backupRequest) (_ *backup, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	connection, err := wal.Connect(ctx, request.config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Conn().Close() })
	result := &backup{}
	if result.directory, err = r.launcher.newVolumePath(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.launcher.removeVolume(result.directory)
			err = fmt.Errorf("base backup from %s: %w", connection.Conn().RemoteAddr(), err)
		}
	}()
	if err := errors.Join(r.options.Storage.Create(result.directory), r.options.Storage.ExpectHeavyWrites(result.directory)); err != nil {
		return nil, err
	}
	options := fmt.Sprintf("LABEL 'pgland', CHECKPOINT '%s', WAIT false", request.checkpointMode)
	// Compression takes one core of the server, which a busy primary may not have.
	if request.checkpointMode == "fast" && supportsZstd(ctx, connection) {
		options += ", COMPRESSION 'zstd', COMPRESSION_DETAIL 'level=1'"
	}
	connection.Frontend().SendQuery(&pgproto3.Query{String: "BASE_BACKUP (" + options + ")"})
	if err := connection.Frontend().Flush(); err != nil {
		return nil, err
	}
	stream := &backupStream{connection: connection, timeout: request.timeout, reportProgress: func(byteCount int64) {
		r.setStatus(model.BranchHostSeeding, fmt.Sprintf("received %d MB of the base backup", byteCount>>20))
	}}
	if result.start, err = stream.receivePosition(); err != nil {
		return nil, err
	}
	request.onStart()
	r.discardCopy()
	if err := r.openLog(source, wal.Position{LSN: source.layout.GetSegmentStart(result.start)}); err != nil {
		return nil, err
	}

	errComplete := errors.New("the base backup is complete")
	group.Go(func() error { return wal.Receive(ctx, request.config, r.log) })
	group.Go(func() (err error) {
		if err = stream.extractArchives(result.directory); err == nil {
			result.end, err = stream.receivePosition()
		}
		if err == nil {
			_, err = r.log.WaitFor(ctx, result.end)
		}
		if err == nil {
			return errComplete
		}
		return err
	})
	if err := group.Wait(); !errors.Is(err, errComplete) {
		return nil, err
	}
	// The slash follows a symbolic link.
	return result, errors.Join(resetConfiguration(result.directory), postgres.GetAccount().TakeOwnership(result.directory+"/"))
}

// supportsZstd returns false after an error, which the next command on connection reports.
func supportsZstd(ctx context.Context, connection *pgconn.PgConn) bool {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	results, err := connection.Exec(ctx, `SELECT 1 FROM pg_catalog.pg_settings WHERE name = 'wal_compression' AND 'zstd' = ANY (enumvals)`).ReadAll()
	return err == nil && len(results) == 1 && len(results[0].Rows) == 1
}
