package shadow

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
)

// An interruption can lose two things that the rows of a long copy depend on: the clock transaction, without which the
// staged rows need a new time, and the rowLog. Both concern only the keys that the change writes. So the server that adopts the
// job stages those keys again, and keeps the rest of the copy:
//
//  1. Each batch records the keys that have a write, as a progressWrittenKeys row.
//  2. The adopting server records its time as a progressTime row, which makes the earlier records outdated.
//  3. After the last range, it moves the keys of the outdated records to the deferred keys, a portion before each round.
//
// Invariants:
//
//  1. If canChangeTime is true, the time cannot decide whether a key has a write, nor affect a key without one except through a derived table.
//  2. Each key whose staged rows have an earlier time is in an outdated record, or in a log. Step 3 moves it in one transaction.

const (
	// A new time is worth its repairs only if the change writes at most one in minCopiedRowsPerWrite rows.
	minCopiedRowsPerWrite = 3
	// One transaction moves maxMovedRecords records, and one round follows minRestagedKeys keys.
	maxMovedRecords = 4
	minRestagedKeys = 200_000
)

// canChangeTime is true if only triggers and defaults read the time, and no trigger or conflict can suppress a write.
func (p *plan) canChangeTime() bool {
	if p.stepTraits.UsesTime || p.ReadsClock || p.resolvesConflicts {
		return false
	}
	var triggers []*routine.Trigger
	for _, u := range p.units {
		if u.table != nil {
			triggers = append(triggers, u.table.triggers...)
		}
		for _, added := range u.fragments {
			// No repair covers the constant unit.
			if u.isConstant && (added.table.defaultTraits.UsesTime || len(added.triggers) > 0) {
				return false
			}
			triggers = append(triggers, added.triggers...)
		}
	}
	return !slices.ContainsFunc(triggers, func(trigger *routine.Trigger) bool { return trigger.CanSkipRow })
}

// survivesLostClock decides that for a new job.
func (j *job) survivesLostClock() bool {
	return j.progress.isLongCopy && j.needsClock && j.canChangeTime() && j.request.AuthorResult.CountWrites()*minCopiedRowsPerWrite <= j.countCopiedRows()
}

// needsNewTime precedes the planning.
func (j *job) needsNewTime(ctx context.Context) bool {
	return !j.progress.isAdopted() || (j.progress.survivesLostClock && !j.clock.isOpenSince(ctx, j.progress.now))
}

// queueRowKeys is step 1. It follows the steps of s.
func (b *stagingBatch) queueRowKeys(s *script) {
	state := &b.job.progress
	if b.mode != modeStage || !state.isLongCopy || (!state.survivesLostClock && s.listRows == "") {
		return
	}
	if s.isConstant {
		b.queueConstantRows(s)
		return
	}
	var queries []string
	if s.isMirrored() {
		queries = append(queries, s.table.expand(`SELECT {t.origin} FROM {replaced} t`))
	}
	for _, added := range s.fragments {
		queries = append(queries, `SELECT `+originColumn+` FROM `+added.getName(workspace{schema: temporarySchema}))
	}
	if len(queries) > 0 {
		b.Queue(fmt.Sprintf(`INSERT INTO %s (kind, unit, texts) SELECT '%s', %d, array_agg(origin) FROM (%s) q (origin) HAVING count(*) > 0`,
			b.job.getProgressName(), progressWrittenKeys, s.number, strings.Join(queries, " UNION ALL ")))
	}
}

// queueNewTime is step 2. It precedes the first batch of an adopted job.
func (b *stagingBatch) queueNewTime() {
	if b.job.progress.hasNewTime || b.job.expected.storesRows {
		b.queueProgress(progressTime, 0, new(b.job.now.Format(time.RFC3339Nano)))
	}
}

// restageWrittenKeys is step 3.
func (j *job) restageWrittenKeys(ctx context.Context, limiter *throttle) error {
	var endID *string
	batch := j.beginBatch()
	batch.Queue(`SELECT max(pgland_transaction_id)::text FROM `+j.getProgressName()+` WHERE kind = $1`, progressTime).
		QueryRow(func(row pgx.Row) error { return row.Scan(&endID) })
	err := batch.commit(ctx, j.workers[0])
	if err != nil || endID == nil {
		return err
	}
	limiter.setPhase("staging the changed rows again")
	for pendingCount := int64(0); ; {
		movedCount, err := j.deferOutdatedKeys(ctx, *endID)
		pendingCount += movedCount
		if err == nil && pendingCount > 0 && (movedCount == 0 || pendingCount >= minRestagedKeys) {
			pendingCount = 0
			j.hasStagedRange.Store(true)
			err = j.repairStagedKeys(ctx)
		}
		if err != nil || movedCount == 0 {
			return err
		}
	}
}

// deferOutdatedKeys moves some records of the transactions before endID, and returns the number of their keys.
func (j *job) deferOutdatedKeys(ctx context.Context, endID string) (keyCount int64, err error) {
	batch := j.beginBatch()
	batch.Queue(fmt.Sprintf(`WITH moved AS (DELETE FROM %s WHERE ctid = ANY (ARRAY(
		  SELECT ctid FROM %[1]s WHERE kind = $1 AND pgland_transaction_id < $2::text::xid8 LIMIT $3)) RETURNING unit, texts)
		INSERT INTO pgland_shadow.deferred_%d SELECT pg_current_xact_id(), unit, unnest(texts) FROM moved`, j.getProgressName(), j.id),
		progressWrittenKeys, endID, maxMovedRecords).Exec(func(tag pgconn.CommandTag) error {
		keyCount = tag.RowsAffected()
		return nil
	})
	err = batch.commit(ctx, j.workers[0])
	return keyCount, err
}
