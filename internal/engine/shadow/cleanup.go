package shadow

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/cluster/install"
)

// The conditions on the job j under which each step of the cleanup applies.
const (
	// isAttachedSQL is true if it has or can get objects on live tables.
	isAttachedSQL    = `(secret_hash <> '' AND transaction_id IS NULL OR EXISTS (SELECT FROM pgland_shadow.attachments WHERE job_id = j.id))`
	needsAnalysisSQL = `(transaction_id IS NOT NULL AND EXISTS (SELECT FROM pgland_shadow.relations WHERE job_id = j.id AND kind = 'table' AND NOT is_analyzed))`
	canDropSQL       = `NOT ` + isAttachedSQL + ` AND NOT ` + needsAnalysisSQL
)

// cleanupStep does what it can for an ended job.
type cleanupStep func(ctx context.Context, control *pgx.Conn, jobID int64) error

// repeatCleanup calls cleanUp periodically and for each message on wake, until ctx ends.
func (s *Stager) repeatCleanup(ctx context.Context, wake <-chan struct{}, condition string, step cleanupStep) {
	for lastMessage := ""; ctx.Err() == nil; {
		err := s.cleanUp(ctx, condition, step)
		if err != nil && ctx.Err() == nil && err.Error() != lastMessage {
			lastMessage = err.Error()
			s.Logger.Warn("shadow tables are not removed yet", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-wake:
		case <-time.After(cleanupInterval):
		}
	}
}

// cleanUp applies step to the jobs that have swapped, were abandoned, have a role that lost its read access, or have lost their
// lease and cannot be resumed, and that meet condition.
func (s *Stager) cleanUp(ctx context.Context, condition string, step cleanupStep) error {
	rows, _ := s.Pool.Query(ctx, `
		SELECT id FROM pgland_shadow.jobs j
		WHERE (secret_hash = '' OR pgland_shadow.has_lost_read_access(j) OR NOT EXISTS (
		    SELECT FROM pgland.proposals p WHERE p.id = j.proposal_id AND p.state = 'landing' AND (p.lease_token = j.lease_token OR pgland_shadow.can_resume(j))))
		  AND `+condition+` ORDER BY id`)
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
		err = errors.Join(err, step(ctx, control, jobID))
	}
	return err
}

func (s *Stager) detachJob(ctx context.Context, control *pgx.Conn, jobID int64) error {
	var isAbandoned bool
	err := control.QueryRow(ctx, `SELECT pgland_shadow.abandon_job($1)`, jobID).Scan(&isAbandoned)
	if err != nil {
		return err
	}
	if !isAbandoned {
		err = s.startDelayedRewrites(ctx, control, jobID)
		if err != nil {
			return err
		}
		isPassed, err := s.isSwapVisible(ctx, control, jobID)
		if err != nil || !isPassed {
			return err
		}
	}
	_, err = control.Exec(ctx, `SELECT pgland_shadow.detach_job($1)`, jobID)
	if isConflict(err) {
		return nil // A dump or a schema change is running.
	}
	if err != nil {
		return err
	}
	failpoint.Inject("shadow_during_cleanup")
	sendSignal(s.detached)
	return nil
}

// isSwapVisible reports whether every snapshot sees the swap of jobID, which has added a row to the barrier.
func (s *Stager) isSwapVisible(ctx context.Context, control *pgx.Conn, jobID int64) (bool, error) {
	// No job may be sampling, as after a change of leader.
	var position *string
	err := s.sampleCommits(ctx, &position)
	if err != nil {
		return false, err
	}
	if s.remoteApply.isCurrent() {
		var transactionID string
		err = control.QueryRow(ctx, `SELECT transaction_id::text FROM pgland_shadow.jobs WHERE id = $1`, jobID).Scan(&transactionID)
		if err != nil {
			return false, err
		}
		nodes := s.listNodes()
		defer nodes.close()
		if nodes.findReplayDelay(ctx, transactionID) != "" {
			return false, nil
		}
	}
	return install.IsBarrierPassed(ctx, control, jobID)
}

// analyzeTables follows a swap, which changes neither the planner's statistics nor the counters by which autovacuum would update them.
func (s *Stager) analyzeTables(ctx context.Context, control *pgx.Conn, jobID int64) error {
	s.waitForCustomers(ctx)
	for hasAnalyzed := true; hasAnalyzed; {
		err := control.QueryRow(ctx, `SELECT pgland_shadow.analyze_swapped_table($1)`, jobID).Scan(&hasAnalyzed)
		if isConflict(err) {
			return nil // A vacuum or a schema change is running.
		}
		if err != nil {
			return err
		}
	}
	sendSignal(s.detached)
	return nil
}

// dropJob first waits for the writers that can still call the job's triggers, and for uncommitted copies of its guards. A job with rewrites
// loses its other objects at the first call, and remains until a call after their end.
func (s *Stager) dropJob(ctx context.Context, control *pgx.Conn, jobID int64) error {
	isRewriting, err := s.startRewrites(ctx, control, jobID, false)
	if err != nil || isRewriting {
		return err
	}
	writers := earlierWriters{includesCreators: true}
	err = control.QueryRow(ctx, `SELECT ARRAY(SELECT live_oid FROM pgland_shadow.relations WHERE job_id = $1 AND kind = 'log')`, jobID).Scan(&writers.tableOIDs)
	for hasWriter := true; hasWriter && err == nil; {
		var writer string
		writer, err = writers.describeWriter(ctx, control)
		hasWriter = writer != ""
		err = errors.Join(err, clock.Sleep(ctx, longHolderAge))
	}
	if err != nil {
		return err
	}
	isShrunk, err := s.shrinkTables(ctx, control, jobID)
	if !isShrunk {
		return err
	}
	if s.hasStartingDump(ctx) {
		return s.startDelayedRewrites(ctx, control, jobID)
	}
	_, err = control.Exec(ctx, `SELECT pgland_shadow.drop_job($1)`, jobID)
	if err == nil {
		_, err = s.startRewrites(ctx, control, jobID, false)
	}
	return err
}

// hasStartingDump is true if a pg_dump on any node may have listed a job's tables, and has yet to lock them.
func (s *Stager) hasStartingDump(ctx context.Context) bool {
	nodes := s.listNodes()
	defer nodes.close()
	nodes.surveyNodes(ctx)
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.state != nil && n.state.StartingDump != "" })
}
