package shadow

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/clock"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/internal/landing"
	"github.com/pgland/pgland/model"
)

const (
	mirrorLockMode, swapLockMode = "SHARE ROW EXCLUSIVE", "ACCESS EXCLUSIVE"

	reserveSQL     = `SELECT pgland_shadow.reserve_tables($1, $2, $3)`
	lockSQL        = `SELECT pgland_shadow.lock_tables($1, $2, $3)`
	startMirrorSQL = `SELECT pgland_shadow.start_mirror($1, $2, $3, nullif($4, ''), $5)`
	swapSQL        = `SELECT pgland_shadow.swap_tables($1, $2, $3, $4)`
	// countReadsSQL grows when this session reads a table in $1.
	countReadsSQL = `SELECT sum(pg_stat_get_xact_numscans(o) + pg_stat_get_xact_blocks_fetched(o))
		FROM (SELECT unnest($1::oid[]) UNION ALL SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid = ANY ($1::oid[])) accessed (o)`
	// An attempt waits for snapshots and lock holders for twice as long as the wait
	// before it took, plus minAttemptWait. Overlapping proposals wait meanwhile.
	minAttemptWait, maxAttemptWait = 2 * time.Second, mirrorLifetime / 3
)

// swap is the landing.Staged of one job.
type swap struct {
	*job
	// repair is the last repair of the current attempt.
	repair *stagingBatch
	// reusedCounts is by destination.
	reusedCounts map[string]int64
	// clearSQL empties the temporary tables.
	clearSQL string
}

func (s *swap) ListFencedSteps() []execution.Step { return s.fenced }

func (s *swap) GetProgram() *execution.Program {
	program := *s.program
	program.Dependencies = &s.dependencies
	return &program
}

func (s *swap) NeedsGate() bool {
	return len(s.fenced) > 0 || slices.ContainsFunc(s.tables, func(t *table) bool { return (!t.isSwapped() && !t.isConstant()) || len(t.lookups) > 0 })
}

// PrepareSession creates a workspace. Emptying a temporary table at commit would
// truncate a file while customers wait, so it is emptied before each fence instead.
func (s *swap) PrepareSession(ctx context.Context, session *execution.Session) error {
	connection := session.GetConnection()
	if err := s.createWorkspace(ctx, connection, "PRESERVE ROWS"); err != nil {
		return err
	}
	if err := connection.QueryRow(ctx, `SELECT 'TRUNCATE ' || string_agg(oid::regclass::text, ', ')
		FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r'`).Scan(&s.clearSQL); err != nil {
		return err
	}
	if err := errors.Join(s.prepareStatements(ctx, connection), s.openLockQueue(ctx)); err != nil {
		return err
	}
	// Real keys also compile the triggers.
	return s.warmFence(ctx, session, true)
}

// warmFence runs both fences without their locks and rolls back, so that every
// plan and cache is ready.
func (s *swap) warmFence(ctx context.Context, session *execution.Session, loadsKeys bool) error {
	defer session.Rollback(ctx)
	if _, err := session.GetConnection().Exec(ctx, s.clearSQL); err != nil {
		return err
	}
	batch := s.beginBatch()
	batch.Queue(lockSQL, s.id, s.secret, "ACCESS SHARE")
	batch.mode = modeFinal
	batch.queueRepair()
	if batch.mode = s.getMode(); loadsKeys {
		batch.queueLoggedKeys(s.repairedSnapshot)
	} else {
		batch.queueLoggedKeys(futureSnapshot)
	}
	batch.queueRepair()
	for _, step := range s.aggregationSteps {
		batch.queueStep(step, nil)
	}
	batch.Queue(leaveSQL)
	batch.Queue(listOpenSnapshotsSQL, s.id, s.secret, time.Duration(0), time.Duration(0), false)
	batch.Queue(startMirrorSQL, s.id, s.secret, mirrorLifetime, "", true)
	batch.Queue(swapSQL, s.id, s.secret, nil, true)
	return session.GetConnection().SendBatch(ctx, batch.Batch).Close()
}

// PrepareTransaction starts the mirror, unless it is running, and waits until every
// snapshot is younger than that start.
func (s *swap) PrepareTransaction(ctx context.Context, session *execution.Session, runFence landing.FenceRunner) error {
	if err := s.checkMirror(ctx); err != nil {
		return err
	}
	if !s.mirror.isRunning() {
		if err := s.startMirror(ctx, session, runFence); err != nil {
			return err
		}
		if failpoint.Inject("shadow_after_mirror_start"); session.GetConnection().IsClosed() {
			return &landing.ContentionError{Kind: landing.ContentionTimeout, Detail: "the watchdog ended the session as the mirror started"}
		}
	}
	if err := s.warmFence(ctx, session, false); err != nil {
		return err
	}
	return s.waitWithinAttempt(ctx)
}

func (s *swap) waitWithinAttempt(ctx context.Context) error {
	for deadline := time.Now().Add(min(2*s.snapshotWait+minAttemptWait, maxAttemptWait)); ; {
		blocker, err := s.findSwapBlocker(ctx)
		if err != nil || blocker == "" {
			return err
		} else if time.Now().After(deadline) {
			return errors.Join(&landing.ContentionError{Kind: landing.ContentionTimeout, Detail: blocker}, s.stopMirror(ctx))
		}
		if err := clock.Sleep(ctx, snapshotPollGap); err != nil {
			return err
		}
	}
}

// startMirror blocks the tables' writers while it repairs the last keys.
func (s *swap) startMirror(ctx context.Context, session *execution.Session, runFence landing.FenceRunner) error {
	for _, step := range []func(context.Context) error{
		s.reserveValues, func(ctx context.Context) error { return s.warmFence(ctx, session, false) }, s.waitWithinAttempt,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	err := runFence(ctx, landing.EarlyFence{
		Prepare: func(ctx context.Context) error {
			if _, err := session.GetConnection().Exec(ctx, reserveSQL, s.id, s.secret, mirrorLockMode); err != nil {
				return err
			}
			return s.catchUp(ctx)
		},
		QueueLocks: func(batch *pgx.Batch) { s.queueTableLocks(batch, mirrorLockMode) },
		QueueWork: func(batch *pgx.Batch) {
			repair := &stagingBatch{Batch: batch, job: s.job, mode: modeStart}
			repair.queueEntry()
			repair.queueLoggedKeys(s.repairedSnapshot)
			repair.queueRepair()
			batch.Queue(startMirrorSQL, s.id, s.secret, mirrorLifetime, s.mirror.obstacle, false)
		},
	})
	s.mirror.startSnapshot = s.repairedSnapshot
	s.mirror.differingKeys.moveKeysTo(nil)
	if err != nil {
		// The fence may have committed all the same.
		return errors.Join(err, s.stopMirror(ctx))
	}
	s.mirror.startCount++
	s.hasPassedBarrier = false
	return nil
}

func (s *swap) GetFencedSQL(step execution.Step) string { return s.fencedSQL[step] }

// PrepareFence inserts the effects. Those that change afterwards are replaced,
// first here and then by QueueSwap.
func (s *swap) PrepareFence(ctx context.Context, transaction *execution.Transaction) error {
	s.reusedCounts = map[string]int64{}
	batch := &pgx.Batch{}
	batch.Queue(reserveSQL, s.id, s.secret, swapLockMode)
	for round := range 2 {
		isLarge := s.queueEffects(batch, transaction, round == 0) > maxRoundKeys
		transaction.QueueOwnWrites(batch)
		if err := transaction.Send(ctx, batch); err != nil {
			return err
		}
		if err := s.catchUp(ctx); err != nil || !isLarge {
			return err
		}
		batch = &pgx.Batch{}
	}
	return nil
}

// queueEffects makes the outbox match the tally, and returns how many effects it inserts.
func (s *swap) queueEffects(batch *pgx.Batch, transaction *execution.Transaction, isFirst bool) int {
	keys, effects := s.tally.takeEffects(isFirst)
	if !isFirst && len(keys) > 0 {
		var destinations, keyDigests []string
		for _, key := range keys {
			destinations = append(destinations, key.destination)
			keyDigests = append(keyDigests, transaction.GetCipher().ComputeKeyDigest(key.idempotencyKey))
		}
		batch.Queue(`SELECT pgland_shadow.delete_effects($1, $2, $3, $4)`, s.id, s.secret, destinations, keyDigests)
	}
	reusedCounts := s.reusedCounts
	if !isFirst {
		reusedCounts = map[string]int64{}
	}
	transaction.QueueEffects(batch, s.request.Lease.ProposalID, effects, reusedCounts)
	return len(effects)
}

func (s *swap) QueueLocks(batch *pgx.Batch) {
	s.queueTableLocks(batch, swapLockMode)
	batch.Queue(`SELECT pgland_shadow.require_mirror($1)`, s.id)
	// A session that waits at the gate would count as blocked. Without the gate,
	// snapshots can end during the repair.
	if s.snapshotGuard.startStandbyChecks(); s.NeedsGate() {
		s.snapshotGuard.queuePrimaryCheck(batch)
	}
}

func (s *swap) VerifyReaders() error { return s.snapshotGuard.waitForStandbyChecks() }

// QueueRepair runs the fenced steps after the repair, when the secret is gone.
// The plan expects from the rehearsal that they leave the staged tables alone.
// Only this execution can prove it.
func (s *swap) QueueRepair(batch *pgx.Batch, queueFencedSteps func()) {
	s.repair = &stagingBatch{Batch: batch, job: s.job, mode: modeFinal}
	s.repair.queueEntry()
	s.repair.queueLoggedKeys(s.repairedSnapshot)
	s.repair.queueRepair()
	s.repair.queueAggregations(s.aggregationSteps)
	if batch.Queue(leaveSQL); !s.NeedsGate() {
		s.snapshotGuard.queuePrimaryCheck(batch)
	}
	if len(s.fenced) == 0 {
		return
	}
	stagedOIDs := s.listSwappedOIDs()
	var before, after int64
	batch.Queue(countReadsSQL, stagedOIDs).QueryRow(func(row pgx.Row) error { return row.Scan(&before) })
	queueFencedSteps()
	batch.Queue(countReadsSQL, stagedOIDs).QueryRow(func(row pgx.Row) error {
		if err := row.Scan(&after); err != nil || after == before {
			return err
		}
		return &model.Refusal{
			Reason: model.ReasonUnsupported, Hint: "Move that step into a separate proposal.",
			Message: "a step that is not staged accessed a staged table, which it did not do in the rehearsal",
		}
	})
}

func (s *swap) CompleteResult(result *model.Result) error {
	if err := s.tally.record(s.repair.results); err != nil {
		return err
	}
	// A staged check that fails ends the attempt before this.
	s.addStagedChecks(result, nil)
	return s.tally.addTo(result, s.plan, s.reusedCounts)
}

// addStagedChecks completes the results of the fenced checks. failed is by the check's index.
func (p *plan) addStagedChecks(result *model.Result, failed map[int]model.CheckResult) {
	checks := []model.CheckResult{}
	for index, check := range p.program.File.Checks {
		outcome, hasFailed := failed[index]
		if fenced := slices.IndexFunc(result.Checks, func(candidate model.CheckResult) bool { return candidate.Name == check.Name }); fenced >= 0 {
			outcome = result.Checks[fenced]
		} else if !hasFailed {
			outcome = model.CheckResult{Name: check.Name, Passed: true}
		}
		checks = append(checks, outcome)
	}
	result.Checks = checks
}

func (s *swap) QueueSwap(batch *pgx.Batch, transaction *execution.Transaction) {
	failpoint.Inject("shadow_before_swap")
	s.queueEffects(batch, transaction, false)
	var stagedAt *time.Time
	if s.UsesTime {
		stagedAt = &s.now
	}
	batch.Queue(swapSQL, s.id, s.secret, stagedAt, false)
}
