package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/landing"
)

// A swap publishes row versions of transactions that committed long before it, so a consumer that
// polls by xmin has already passed them. After the swap, each changed row is therefore updated once
// more, with the same values and without the user's triggers.
//
// Invariants:
//
//  1. The transaction that stages a changed row also adds its key to a logged queue.
//  2. A key leaves the queue only in a transaction after which its row is gone or newer than the swap.
//  3. A rewrite holds the claim of its table, because another job would repair each rewritten row.

const (
	// rewriteChunkKeys is the number of keys in one row of the queue, and so the smallest batch.
	rewriteChunkKeys     = 32
	maxRewriteChunks     = 256
	rewriteBatchDuration = 15 * time.Millisecond
	maxRewritingTables   = 2
	// rewriteClaimInterval is shorter than the interval at which a waiting landing tries to claim the table.
	rewriteClaimInterval = 5 * time.Millisecond
	rewriteRetryDelay    = 2 * time.Second
	queueStart           = "(0,0)"
	// After maxRewriteDelay, a rewrite no longer waits for the replaced files to be dropped. An absent standby can keep those for days.
	maxRewriteDelay = 20 * time.Second

	listRewritesSQL = `SELECT job_id, table_oid, coalesce((pg_identify_object('pg_class'::regclass, table_oid, 0)).identity, ''), role_name::text,
		  pgland.derive_secret('rewrite of shadow job ' || job_id)
		FROM pgland_shadow.rewrites JOIN pgland_shadow.jobs ON id = job_id
		WHERE id = $1 AND transaction_id IS NOT NULL AND ($2 OR NOT EXISTS (SELECT FROM pgland_shadow.relations r WHERE r.job_id = id))`
	rewriteRowsSQL = `SELECT last_position::pg_catalog.text, is_done FROM pgland_shadow.rewrite_rows($1, $2, $3, $4, $5, $6)`
)

// getsRowVersions is true if the change can update or insert rows of the permanent table t.
func (t *table) getsRowVersions() bool {
	return !t.isLocal && (len(t.writes.AssignedColumns) > 0 || len(t.fragments) > 0)
}

func (t *table) needsRewrite() bool { return t.isSwapped() && t.getsRowVersions() }

// formatQueuedKey returns the fields of a key in the queue. Unlike its JSON value, a column's text identifies it.
func (t *table) formatQueuedKey() string {
	var fields []string
	for index, column := range t.listKeyColumns("") {
		fields = append(fields, fmt.Sprintf(`'t%d', pg_catalog.concat(%s)`, index+1, column))
	}
	return strings.Join(fields, ", ")
}

// listKeyEnqueues returns the common table expressions that add the keys of a batch's changed rows to the queues.
func (u *unit) listKeyEnqueues(w workspace) []string {
	var enqueues []string
	addEnqueue := func(t *table, rows string) {
		if t.needsRewrite() {
			enqueues = append(enqueues, t.expand(`pgland_enqueued_%d AS (INSERT INTO %s SELECT pg_catalog.json_agg(pg_catalog.json_build_object(%s))
				FROM (SELECT {key}, pg_catalog.row_number() OVER () / %d AS pgland_chunk FROM %s) t GROUP BY pgland_chunk ORDER BY pgland_chunk)`,
				len(enqueues), getObjectName("written", w.jobID, t.OID), t.formatQueuedKey(), rewriteChunkKeys, rows))
		}
	}
	if u.isMirrored() {
		addEnqueue(u.table, u.table.expand(`{replaced} WHERE NOT pgland_is_deleted`))
	}
	for _, added := range u.fragments {
		addEnqueue(added.table, added.getName(w))
	}
	return enqueues
}

// rewrite is a row of listRewritesSQL.
type rewrite struct {
	JobID     int64
	TableOID  uint32
	TableName string
	Role      string
	Secret    string
}

// startRewrites starts those of a job, unless they are running, and reports whether the job has any. A rewrite can double
// its table, so the replaced files must be dropped first, unless hasFreeSpace says that the disk has room for both.
func (s *Stager) startRewrites(ctx context.Context, control *pgx.Conn, jobID int64, hasFreeSpace bool) (bool, error) {
	rows, _ := control.Query(ctx, listRewritesSQL, jobID, hasFreeSpace)
	rewrites, err := pgx.CollectRows(rows, pgx.RowToStructByPos[rewrite])
	for _, pending := range rewrites {
		_, isRunning := s.runningRewrites.LoadOrStore(pending, true)
		if isRunning {
			continue
		}
		s.tasks.Go(func() {
			defer sendSignal(s.detached)
			defer s.runningRewrites.Delete(pending)
			isDone, err := s.rewriteTable(ctx, pending)
			if err != nil && ctx.Err() == nil {
				s.Logger.Warn("the rows that a swap changed are not rewritten yet", "table", pending.TableName, "error", sqlstate.RemoveMessage(err))
			}
			if !isDone {
				_ = clock.Sleep(ctx, rewriteRetryDelay) // The task ends in either case.
			}
		})
	}
	return len(rewrites) > 0, err
}

// startDelayedRewrites is for a swapped job that old snapshots keep attached, or whose tables a dump keeps. Each rewrite stops at Config.MinFreeGigabytes.
func (s *Stager) startDelayedRewrites(ctx context.Context, control *pgx.Conn, jobID int64) error {
	var isDelayed bool
	err := control.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland_shadow.jobs JOIN pgland.verdicts USING (proposal_id) WHERE id = $1 AND decided_at < now() - $2::interval)`,
		jobID, maxRewriteDelay).Scan(&isDelayed)
	if isDelayed {
		_, err = s.startRewrites(ctx, control, jobID, true)
	}
	return err
}

// rewriteTable makes one pass over the queue. isDone is false if chunks remain, as those with a locked row do.
func (s *Stager) rewriteTable(ctx context.Context, pending rewrite) (isDone bool, err error) {
	tableNames := []string{pending.TableName}
	for !s.claims.tryClaim(tableNames) {
		err = clock.Sleep(ctx, rewriteClaimInterval)
		if err != nil {
			return false, err
		}
	}
	defer s.claims.releaseClaim(tableNames)
	err = s.rewriteSlots.Acquire(ctx, 1)
	if err != nil {
		return false, err
	}
	defer s.rewriteSlots.Release(1)
	config, err := s.Pool.GetConnConfig()
	if err != nil {
		return false, err
	}
	config.User = install.RunnerPrefix + pending.Role
	session, err := execution.Connect(ctx, config, pending.Role, landing.ApplicationName)
	if err != nil {
		return false, err
	}
	defer session.Close()
	pass := &rewritePass{rewrite: pending, stager: s, connection: session.GetConnection(), position: queueStart, chunkCount: 1}
	return pass.run(ctx)
}

// rewritePass is the state of one pass over a queue.
type rewritePass struct {
	rewrite
	stager     *Stager
	connection *pgx.Conn
	// The next batch has chunkCount chunks. It begins after position and skippedCount chunks that have failed.
	position     string
	skippedCount int
	chunkCount   int
	// leastDuration approximates the part of a batch's time that does not depend on chunkCount.
	leastDuration time.Duration
}

// rewriteResult is the result of one batch.
type rewriteResult struct {
	// lastPosition is nil at the end of the queue.
	lastPosition *string
	isDone       bool
	elapsed      time.Duration
}

func (p *rewritePass) run(ctx context.Context) (isDone bool, err error) {
	limiter := p.stager.startPacer(ctx, 1, true)
	defer limiter.Stop()
	space := p.stager.Load.WatchSpace(ctx, primaryload.SpaceRequest{TableOIDs: []uint32{p.TableOID}, MinFreeBytes: p.stager.Config.getMinFreeBytes()}, p.stager.Logger)
	defer space.Stop()
	var result rewriteResult
	var lastChunkError error
	for {
		err = cmp.Or(limiter.Wait(ctx, result.elapsed), space.GetRefusal())
		if err != nil {
			return false, err
		}
		result, err = p.commitBatch(ctx)
		_, isFenceError := errors.AsType[*fence.Error](err)
		switch {
		case err != nil && (p.connection.IsClosed() || p.skippedCount == maxBatchFailures):
			return false, err
		case err != nil && p.chunkCount > 1:
			p.chunkCount /= 2
		case err != nil:
			p.skippedCount++
			if !isFenceError {
				lastChunkError = err
			}
		case result.lastPosition != nil:
			p.advance(result)
		default:
			// Only a batch at the start of the queue can find it empty.
			p.position = queueStart
			p.skippedCount = 0
			result, err = p.commitBatch(ctx)
			return result.isDone, cmp.Or(lastChunkError, err)
		}
	}
}

// advance follows a committed batch. With many partitions the fixed cost exceeds rewriteBatchDuration, and a batch takes twice that.
func (p *rewritePass) advance(result rewriteResult) {
	p.position = *result.lastPosition
	p.skippedCount = 0
	p.leastDuration = min(cmp.Or(p.leastDuration, result.elapsed), result.elapsed)
	ratio := float64(max(rewriteBatchDuration, 2*p.leastDuration)) / float64(result.elapsed)
	p.chunkCount = min(1+int(float64(p.chunkCount)*min(ratio, 2)), maxRewriteChunks)
}

func (p *rewritePass) commitBatch(ctx context.Context) (result rewriteResult, err error) {
	err = p.stager.Lander.Fences.Run(ctx, fence.Transaction{Connection: p.connection}, func(ctx context.Context, guard *fence.Guard) error {
		guard.SetActivity("rewriting swapped rows")
		batch := &pgx.Batch{}
		err := guard.StartFence(ctx, batch, fence.Fence{IsRelaxed: true})
		if err != nil {
			return err
		}
		batch.Queue(rewriteRowsSQL, p.JobID, p.Secret, p.TableOID, p.position, p.skippedCount, p.chunkCount).
			QueryRow(func(row pgx.Row) error { return row.Scan(&result.lastPosition, &result.isDone) })
		guard.QueueCommit(batch)
		startedAt := time.Now()
		err = p.connection.SendBatch(ctx, batch).Close()
		result.elapsed = time.Since(startedAt)
		return err
	})
	return result, err
}
