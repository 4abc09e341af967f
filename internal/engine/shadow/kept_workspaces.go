package shadow

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
)

// A worker's workspace is truncated at each commit. That takes about 2 ms, sends invalidations to every backend, and
// discards the plans that read an indexed relation. The short rounds before a fence therefore use workspaces that
// keep their rows, and delete those. Their files only grow, so they are truncated before each fence's rounds.

const (
	// maxDeletedKeys is the number of keys for each worker after which kept workspaces are truncated in any case.
	maxDeletedKeys = 50_000
	// clearingPosition is the position of no statement. The workspace does not capture its deletions.
	clearingPosition = "0"

	formatClearingSQL = `SELECT 'TRUNCATE ' || string_agg(oid::regclass::text, ', '),
		  'WITH ' || string_agg(format('%I AS (DELETE FROM %s)', 'deleted_' || oid, oid::regclass), ', ') || ' SELECT',
		  format('SELECT pgland_shadow.decline_change(%L, %L) WHERE ', 'a staging session has rows of an earlier repair', 'Submit the proposal again.')
		    || string_agg(format('EXISTS (SELECT FROM %s)', oid::regclass), ' OR ')
		FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r'`
)

// keptWorkspaces is the zero value while commits truncate the workers' workspaces.
type keptWorkspaces struct {
	truncateSQL string
	deleteSQL   string
	// requireEmptySQL fails if a relation of the workspace has a row.
	requireEmptySQL string
	// hasRows is true from a locking round, which leaves its rows so that it ends sooner, until clearWorkspaces.
	hasRows bool
	// keyCount is the number of keys that were repaired since the last truncation.
	keyCount int64
}

// resetWorkspaces gives the workers empty workspaces that keep their rows, unless a deletion would fire a trigger of the user's.
func (j *job) resetWorkspaces(ctx context.Context) error {
	if slices.ContainsFunc(j.tables, func(t *table) bool { return t.writes.Deletes && len(t.triggers) > 0 }) {
		return nil
	}
	var group panics.Group
	group.SetLimit(maxStartingWorkers)
	for _, worker := range j.workers {
		group.Go(func() error {
			connection := worker.GetConnection()
			if j.keptWorkspaces.truncateSQL != "" {
				_, err := connection.Exec(ctx, j.keptWorkspaces.truncateSQL)
				return err
			}
			// A plan that only names the row type of a relation does not depend on that.
			_, err := connection.Exec(ctx, `DISCARD TEMP; DISCARD PLANS`)
			if err != nil {
				return err
			}
			return j.createWorkspace(ctx, connection, "PRESERVE ROWS")
		})
	}
	err := group.Wait()
	j.keptWorkspaces.keyCount = 0
	if err == nil && j.keptWorkspaces.truncateSQL == "" {
		err = j.workers[0].GetConnection().QueryRow(ctx, formatClearingSQL).Scan(&j.keptWorkspaces.truncateSQL, &j.keptWorkspaces.deleteSQL, &j.keptWorkspaces.requireEmptySQL)
	}
	for index := 0; err == nil && index < len(j.workers); index++ {
		connection := j.workers[index].GetConnection()
		_, err = connection.Prepare(ctx, j.keptWorkspaces.deleteSQL, j.keptWorkspaces.deleteSQL)
		if err == nil {
			_, err = connection.Prepare(ctx, j.keptWorkspaces.requireEmptySQL, j.keptWorkspaces.requireEmptySQL)
		}
	}
	if err != nil {
		// Only some workers may have a workspace.
		return &restartError{cause: j.describeFailure(err), isInterruption: j.hasLostSession(ctx)}
	}
	return nil
}

// limitWorkspaces follows a round of keyCount keys.
func (j *job) limitWorkspaces(ctx context.Context, keyCount int64) error {
	j.keptWorkspaces.keyCount += keyCount
	if j.keptWorkspaces.truncateSQL == "" || j.keptWorkspaces.keyCount < maxDeletedKeys*int64(len(j.workers)) {
		return nil
	}
	return j.resetWorkspaces(ctx)
}

// queueWorkerRepair calls queueWrites, which loads and repairs keys in a worker's workspace. That is empty before and after.
func (b *stagingBatch) queueWorkerRepair(queueWrites func()) {
	if b.job.keptWorkspaces.requireEmptySQL != "" {
		b.Queue(b.job.keptWorkspaces.requireEmptySQL)
	}
	b.queueKeepingMarks(queueWrites)
	if !b.job.keptWorkspaces.hasRows {
		b.job.keptWorkspaces.queueClearing(b.Batch)
	}
}

func (k *keptWorkspaces) queueClearing(batch *pgx.Batch) {
	if k.deleteSQL != "" {
		batch.Queue(labelRowsSQL, clearingPosition)
		batch.Queue(k.deleteSQL)
	}
}

// clearWorkspaces precedes a worker's next use after a locking round.
func (j *job) clearWorkspaces(ctx context.Context) error {
	if !j.keptWorkspaces.hasRows {
		return nil
	}
	for _, worker := range j.workers {
		batch := &pgx.Batch{}
		j.keptWorkspaces.queueClearing(batch)
		err := worker.GetConnection().SendBatch(ctx, batch).Close()
		if err != nil {
			return err
		}
	}
	j.keptWorkspaces.hasRows = false
	return nil
}
