package shadow

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/fence"
	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/internal/load"
	"github.com/pgland/pgland/internal/primary"
	"github.com/pgland/pgland/model"
)

const (
	// lockRetryDelay keeps failed lock requests to a small share of customers' time.
	lockRetryDelay  = 200 * time.Millisecond
	cleanupInterval = 500 * time.Millisecond
	closeTimeout    = 2 * time.Second
	// maxCopyingJobs limits the jobs that do bulk work at once.
	maxCopyingJobs = 3

	startLogSQL  = `SELECT pgland_shadow.start_log($1, $2::oid)`
	detachJobSQL = `SELECT pgland_shadow.detach_job($1, $2::oid)`
)

// Options has a Stager's configuration and dependencies.
type Options struct {
	Config         Config
	Pool           *primary.Pool
	Lander         *landing.Lander
	Load           *load.Monitor
	ValidateEffect func(model.Effect) error
	Logger         *slog.Logger
	// Compare rehearses a request on a new branch, with an Assessor that must compare. It
	// returns the obstacle, or the rehearsal's own refusal or error.
	Compare func(context.Context, landing.Request) error
}

// Stager runs the shadow landings on one primary, and removes the
// objects of every job that has ended, whichever server started it.
type Stager struct {
	Options
	tasks sync.WaitGroup
	// lifetime ends the tasks that outlast a landing.
	lifetime  context.Context
	claims    tableClaims
	copySlots *semaphore.Weighted
	wake      chan struct{}
}

// Start returns a Stager that works until ctx ends. The caller then calls Wait.
func Start(ctx context.Context, options Options) *Stager {
	s := &Stager{Options: options, lifetime: ctx, copySlots: semaphore.NewWeighted(maxCopyingJobs), wake: make(chan struct{}, 1)}
	s.tasks.Go(func() {
		for lastMessage := ""; ctx.Err() == nil; {
			if err := s.cleanUp(ctx); err != nil && ctx.Err() == nil && err.Error() != lastMessage {
				lastMessage = err.Error()
				s.Logger.Warn("shadow tables are not removed yet", "error", err)
			}
			select {
			case <-ctx.Done():
			case <-s.wake:
			case <-time.After(cleanupInterval):
			}
		}
	})
	return s
}

// Wait returns when the background tasks have ended. No landing may be open.
func (s *Stager) Wait() { s.tasks.Wait() }

func (s *Stager) wakeCleanup() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// openControl opens a service session, which counts as a landing's because customers
// can wait for it. A synchronous commit would hold its locks for a standby's delay.
func (s *Stager) openControl(ctx context.Context) (*pgx.Conn, error) {
	control, err := s.Pool.OpenSession(ctx, landing.ApplicationName)
	if err != nil {
		return nil, err
	}
	if _, err := control.Exec(ctx, `SET synchronous_commit = off; SET statement_timeout = 0`); err != nil {
		return nil, errors.Join(err, control.Close(ctx))
	}
	return control, nil
}

// tableOperation is a statement that briefly locks a live table. sql takes jobID and tableOID.
type tableOperation struct {
	sql      string
	jobID    int64
	tableOID uint32
	// blocksReaders is false if the lock conflicts only with writers.
	blocksReaders bool
}

// tryLocking executes operation in a fence, unless that would be in vain. It returns
// what was in the way. The fence's deadline ends the session, which is then replaced.
func (s *Stager) tryLocking(ctx context.Context, control **pgx.Conn, operation tableOperation) (blocker string, err error) {
	blocker, err = findLongHolder(ctx, *control, operation.blocksReaders, operation.tableOID)
	if err != nil || blocker != "" {
		return blocker, err
	}
	_, err = (*control).Exec(ctx, `SELECT pgland_shadow.interrupt_vacuum($1::oid)`, operation.tableOID)
	if err == nil {
		err = s.Lander.Fences.RunStatement(ctx, *control, "changing a table's trigger", operation.sql, operation.jobID, operation.tableOID)
	}
	_, isInterrupted := errors.AsType[*fence.Error](err)
	if err != nil && !isInterrupted && !isConflict(err) {
		return "", err
	}
	if err != nil {
		blocker = "a table's lock was not granted in time"
	}
	if (*control).IsClosed() {
		replacement, err := s.openControl(ctx)
		if err != nil {
			return "", err
		}
		*control = replacement
	}
	return blocker, nil
}

// cleanUp removes what it can of the jobs that have swapped, were abandoned or
// have lost their lease.
func (s *Stager) cleanUp(ctx context.Context) error {
	rows, _ := s.Pool.Query(ctx, `
		SELECT id FROM pgland_shadow.jobs j
		WHERE secret_hash = '' OR NOT EXISTS (SELECT FROM pgland.proposals p WHERE p.id = j.proposal_id AND p.state = 'landing' AND p.lease_token = j.lease_token)
		ORDER BY id`)
	jobIDs, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err != nil || len(jobIDs) == 0 {
		return err
	}
	control, err := s.openControl(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = control.Close(ctx) }() // The socket is closed even if this fails.
	for _, jobID := range jobIDs {
		err = errors.Join(err, s.removeJob(ctx, &control, jobID))
	}
	return err
}

func (s *Stager) removeJob(ctx context.Context, control **pgx.Conn, jobID int64) error {
	var isAbandoned bool
	if err := (*control).QueryRow(ctx, `SELECT pgland_shadow.abandon_job($1)`, jobID).Scan(&isAbandoned); err != nil {
		return err
	}
	if !isAbandoned {
		// The swap has added a row to the barrier.
		isPassed, err := isBarrierPassed(ctx, *control, jobID)
		if err != nil {
			return err
		}
		if !isPassed {
			// A node may have restarted since the swap.
			nodes := s.listNodes()
			defer nodes.close()
			nodes.surveyNodes(ctx, jobID)
			nodes.startWatchers(ctx, jobID)
			return nil
		}
	}
	var operations []tableOperation
	next := tableOperation{sql: detachJobSQL, jobID: jobID}
	rows, _ := (*control).Query(ctx, `SELECT table_oid, has_guard FROM pgland_shadow.attachments WHERE job_id = $1`, jobID)
	_, err := pgx.ForEachRow(rows, []any{&next.tableOID, &next.blocksReaders}, func() error {
		operations = append(operations, next)
		return nil
	})
	if err != nil {
		return err
	}
	isDetached := true
	for _, operation := range operations {
		blocker, err := s.tryLocking(ctx, control, operation)
		if err != nil {
			return err
		}
		isDetached = isDetached && blocker == ""
		failpoint.Inject("shadow_during_cleanup")
	}
	if !isDetached {
		return nil
	}
	_, err = (*control).Exec(ctx, `SELECT pgland_shadow.drop_job($1)`, jobID)
	return err
}
