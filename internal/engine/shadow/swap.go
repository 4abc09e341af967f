package shadow

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/model"
)

const (
	startMirrorSQL = `SELECT pgland_shadow.start_mirror($1, $2, $3, nullif($4, ''), $5)`
	swapSQL        = `SELECT pgland_shadow.swap_tables($1, $2, $3, $4)`
	finishSwapSQL  = `SELECT pgland_shadow.finish_swap($1)`
	// countReadsSQL grows when this session reads a table in $1.
	countReadsSQL = `SELECT sum(pg_stat_get_xact_numscans(o) + pg_stat_get_xact_blocks_fetched(o))
		FROM (SELECT unnest($1::oid[]) UNION ALL SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid = ANY ($1::oid[])) accessed (o)`
	// An attempt waits for snapshots and lock holders for twice as long as the wait
	// before it took, plus minAttemptWait. Overlapping proposals wait meanwhile.
	minAttemptWait, maxAttemptWait = 2 * time.Second, mirrorLifetime / 3
	// swap.writeEarly ends after a pass of at most maxEarlyWriteDuration, or after maxEarlyWritePasses.
	maxEarlyWriteDuration = 30 * time.Millisecond
	maxEarlyWritePasses   = 5
	// maxNewHolderWait is short, because the landing's open transaction slows frequently written rows.
	maxNewHolderWait = 1500 * time.Millisecond
)

// swap is the landing.Staged of one job.
type swap struct {
	*job
	// repair is the last repair of the current transaction, or nil before that.
	repair *stagingBatch
	// reusedCounts is by destination.
	reusedCounts map[string]int64
	// rowDifferences is rowCounts.differences after that repair.
	rowDifferences map[uint32]int64
	// backendPID is that of the landing's session.
	backendPID uint32
	// clearSQL empties the temporary tables.
	clearSQL string
	// hasLockingRound is true if the current fence begins with one.
	hasLockingRound bool
	// reservedLockOrder is the job's lockOrder at the start of the current transaction.
	reservedLockOrder lockOrder
	// hasExchangedEarly is true if the current fence follows the exchange of the files.
	hasExchangedEarly bool
	// earlyExchangeCount is the number of such fences since the last ordinary one.
	earlyExchangeCount int
	// hotVersions is nil unless that round has completed.
	hotVersions map[*script]*string
}

func (s *swap) ListFencedSteps() []execution.Step { return s.fenced }

func (s *swap) GetProgram() *execution.Program {
	program := *s.program
	program.Dependencies = &s.dependencies
	return &program
}

func (s *swap) NeedsGate() bool {
	isPolled := func(rootOID uint32) bool { return slices.Contains(s.polledTables, s.findTable(rootOID)) }
	isUnlocked := func(t *table) bool { return (t.isInPlace || t.unit != nil) && !t.isSwapped() && !isPolled(t.OID) }
	return len(s.fenced) > 0 || slices.ContainsFunc(s.tables, isUnlocked) ||
		slices.ContainsFunc(s.listLiveLookups(), func(read lookup) bool { return !s.isWhollySwapped(read.root.OID) && !isPolled(read.root.OID) })
}

// PrepareSession creates a workspace. Emptying a temporary table at commit would
// truncate a file while customers wait, so it is emptied before each fence instead.
func (s *swap) PrepareSession(ctx context.Context, session *execution.Session) error {
	connection := session.GetConnection()
	s.backendPID = connection.PgConn().PID()
	if err := s.verifyLoginSettings(ctx, session); err != nil {
		return err
	}
	if err := s.createWorkspace(ctx, connection, "PRESERVE ROWS"); err != nil {
		return err
	}
	if err := s.savePolledTables(ctx); err != nil {
		return err
	}
	if err := s.prepareInPlaceWrites(ctx, connection); err != nil {
		return err
	}
	if err := connection.QueryRow(ctx, `SELECT 'TRUNCATE ' || string_agg(oid::regclass::text, ', ')
		FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r'`).Scan(&s.clearSQL); err != nil {
		return err
	}
	if err := s.prepareStatements(ctx, connection, false); err != nil {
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
	batch.Queue(lockSQL, s.id, s.secret, warmingLockMode, nil, false)
	if s.mirror.isNeeded {
		batch.mode = modeFinal
		batch.queueRepair()
		batch.queueMirrorCoverageCheck(futureSnapshot)
	}
	if batch.mode = s.getMode(); loadsKeys {
		batch.queueLoggedKeys(s.repairedSnapshot)
	} else {
		batch.queueLoggedKeys(futureSnapshot)
	}
	batch.queueRepair()
	if s.canExchangeEarly() {
		s.queueCompletenessCheck(batch, futureSnapshot)
	}
	batch.queueRowCounts(new(map[uint32]int64))
	s.queueMarkerRemoval(batch.Batch, true)
	batch.Queue(startMirrorSQL, s.id, s.secret, mirrorLifetime, "", true)
	batch.Queue(swapSQL, s.id, s.secret, nil, true)
	batch.Queue(finishSwapSQL, nil)
	if len(s.rangedSequenceOIDs) > 0 {
		batch.Queue(verifyRangesSQL, s.id, s.secret, s.rangedSequenceOIDs, false)
	}
	return session.GetConnection().SendBatch(ctx, batch.Batch).Close()
}

// PrepareTransaction starts the mirror if that is needed, and waits until a fence has a chance.
func (s *swap) PrepareTransaction(ctx context.Context, session *execution.Session, runFence landing.FenceRunner) error {
	if s.needsMirror() {
		return &landing.ContentionError{Kind: landing.ContentionTimeout, Detail: "commands that keep their snapshot wait at each fence"}
	}
	if err := cmp.Or(s.verifyClock(ctx), s.checkMirror(ctx), s.findRangeConflict(ctx)); err != nil {
		return err
	}
	if s.mirror.isNeeded && !s.mirror.isRunning() {
		if err := s.startMirror(ctx, session, runFence); err != nil {
			return err
		}
		if session.GetConnection().IsClosed() {
			return &landing.ContentionError{Kind: landing.ContentionTimeout, Detail: "the watchdog ended the session as the mirror started"}
		}
	}
	failpoint.Inject("shadow_before_last_round")
	if err := s.warmFence(ctx, session, false); err != nil {
		return err
	}
	if err := s.prepareDividedRounds(ctx); err != nil {
		return err
	}
	return s.waitWithinAttempt(ctx)
}

func (s *swap) waitWithinAttempt(ctx context.Context) error {
	for deadline := time.Now().Add(min(2*s.snapshotWait+minAttemptWait, maxAttemptWait)); ; {
		blocker, err := s.findSwapBlocker(ctx, s.catchUp)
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
			batch := &pgx.Batch{}
			err := s.prepareTableLocks(ctx, batch, mirrorLockMode)
			if err == nil {
				err = session.GetConnection().SendBatch(ctx, batch).Close()
			}
			if err != nil {
				return err
			}
			return s.catchUp(ctx)
		},
		QueueLocks: func(batch *pgx.Batch) { s.queueTableLocks(batch, mirrorLockMode, false) },
		QueueWork: func(batch *pgx.Batch) {
			repair := &stagingBatch{Batch: batch, job: s.job, mode: modeStart}
			repair.queueEntry()
			repair.queueLoggedKeys(s.repairedSnapshot)
			repair.queueRepair()
			batch.Queue(startMirrorSQL, s.id, s.secret, mirrorLifetime, s.mirror.restriction, false)
		},
	})
	s.mirror.startSnapshot = s.repairedSnapshot
	s.mirror.differingKeys.removeAll()
	if err != nil {
		// The fence may have committed all the same.
		return errors.Join(err, s.stopMirror(ctx))
	}
	s.mirror.startCount++
	err = s.replacePlaceholders(ctx)
	if err != nil {
		return err
	}
	return s.control.QueryRow(ctx, `SELECT now()`).Scan(&s.mirror.readyAt)
}

func (s *swap) GetFencedSQL(step execution.Step) string { return s.fencedSQL[step] }

// PrepareFence inserts the effects. Those that change afterwards are replaced,
// first here and then by QueueSwap.
func (s *swap) PrepareFence(ctx context.Context, transaction *execution.Transaction) error {
	s.reusedCounts = map[string]int64{}
	s.hotVersions = nil
	s.repair = nil
	batch := &pgx.Batch{}
	err := s.prepareTableLocks(ctx, batch, swapLockMode)
	if err != nil {
		return err
	}
	s.reservedLockOrder = s.lockOrder
	batch.Queue(`SELECT pgland_shadow.begin_swap($1, $2)`, s.id, s.secret)
	s.extendClock(ctx, batch)
	err = s.writeEarly(ctx, batch, transaction, true)
	if err == nil && s.roundTimes.isTooSlowUndivided && !s.mirror.isNeeded {
		err = s.repairUntilShortRound(ctx, transaction)
	}
	if err != nil {
		return err
	}
	s.chooseExchange()
	s.hasLockingRound = !s.hasExchangedEarly && s.needsLockingRound()
	if s.mirror.isNeeded || s.hasLockingRound {
		return nil
	}
	if s.hasExchangedEarly {
		return s.exchangeEarly(ctx, transaction)
	}
	// This locks the marked rows, so it follows the last round.
	batch = &pgx.Batch{}
	s.queueMarkerRemoval(batch, false)
	return transaction.Send(ctx, batch)
}

// CanRepeatFence requires that the transaction has locked no marker, and has not begun its last repair, which changes the tally.
func (s *swap) CanRepeatFence() bool { return s.hasLockingRound && s.repair == nil }

// RenewFence keeps the way to lock the tables, for which the transaction has reserved them.
func (s *swap) RenewFence(ctx context.Context, transaction *execution.Transaction) error {
	s.hotVersions = nil
	s.lockOrder = s.reservedLockOrder
	batch := &pgx.Batch{}
	err := s.prepareTableLocks(ctx, batch, swapLockMode)
	if err == nil {
		err = s.waitForNewHolders(ctx)
	}
	if err == nil {
		err = s.catchUp(ctx)
	}
	if err == nil {
		err = s.writeEarly(ctx, batch, transaction, false)
	}
	if err != nil {
		return err
	}
	return s.repairUntilShortRound(ctx, transaction)
}

// writeEarly sends batch with the effects and the inserts in place, and catches up. While that takes
// long, it applies the changes that have accumulated meanwhile, which would otherwise be left to the fence.
// Unless isFirst, the transaction has the rows already.
func (s *swap) writeEarly(ctx context.Context, batch *pgx.Batch, transaction *execution.Transaction, isFirst bool) error {
	for pass := 1; ; pass++ {
		startedAt := time.Now()
		s.queueEarlyInserts(batch, isFirst && pass == 1)
		hasWrites := s.queueEffects(batch, transaction, isFirst && pass == 1) > 0 || s.writesInPlace
		transaction.QueueOwnWrites(batch)
		err := transaction.Send(ctx, batch)
		if err != nil {
			return err
		}
		isSlow := hasWrites && time.Since(startedAt) > maxEarlyWriteDuration
		if isSlow {
			err = s.waitForNewHolders(ctx)
		}
		if err == nil {
			err = s.catchUp(ctx)
		}
		if err != nil || !isSlow || pass == maxEarlyWritePasses {
			return err
		}
		batch = &pgx.Batch{}
	}
}

// waitForNewHolders waits for the long transactions that have begun during the early writes, which a failed fence would lose.
func (s *swap) waitForNewHolders(ctx context.Context) error {
	for deadline := time.Now().Add(maxNewHolderWait); ; {
		holder, err := s.findLongHolder(ctx, s.backendPID)
		if err != nil || holder == "" {
			return err
		}
		if time.Now().After(deadline) {
			return newLockContention(holder)
		}
		err = cmp.Or(s.limitBacklog(ctx), clock.Sleep(ctx, snapshotPollGap))
		if err != nil {
			return err
		}
	}
}

// queueEffects makes the outbox and the stored rows match the tally, and returns how many of both it inserts.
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
	writes := s.tally.takeWrites(isFirst)
	transaction.QueueRows(batch, s.request.Lease.ProposalID, writes)
	return len(effects) + len(writes)
}

func (s *swap) LockTables(ctx context.Context, batch *pgx.Batch, sendBatch func() error) error {
	// The start of a fence can wait, and other sessions must lock at the same time as this one.
	if s.hasLockingRound || s.hasExchangedEarly || s.getAwaitedRoot() != nil {
		err := sendBatch()
		if err != nil {
			return err
		}
	}
	if s.hasExchangedEarly {
		return s.lockAfterExchange(ctx, batch, sendBatch)
	}
	if s.hasLockingRound {
		err := s.lockDuringRound(ctx, batch, sendBatch)
		s.queueMarkerRemoval(batch, false)
		return err
	}
	s.queueTableLocks(batch, swapLockMode, false)
	if s.mirror.isNeeded {
		batch.Queue(`SELECT pgland_shadow.require_mirror($1)`, s.id)
		s.queueMarkerRemoval(batch, false)
	} else {
		s.queueEmptyLeafCheck(batch)
	}
	return nil
}

// QueueRepair runs the fenced steps after the repair, when the secret is gone.
// The plan expects from the rehearsal that they leave the staged tables alone.
// Only this execution can prove it.
func (s *swap) QueueRepair(batch *pgx.Batch, sendBatch func() error, queueFencedSteps func()) error {
	s.repair = &stagingBatch{Batch: batch, job: s.job, mode: modeSwap, hotVersions: s.hotVersions}
	if s.mirror.isNeeded {
		s.repair.mode = modeFinal
	}
	s.repair.queueEntry()
	if s.hasExchangedEarly {
		s.queueCompletenessCheck(s.repair, s.repairedSnapshot)
		s.repair.queueRowCounts(&s.rowDifferences)
		s.repair.queueExit()
		return nil
	}
	s.repair.queueLoggedKeys(s.repairedSnapshot)
	// A round trip takes less time than the steps of one unit without keys.
	if len(s.listRepairedScripts()) == 1 && s.hotVersions == nil {
		s.repair.queueRepair()
	} else {
		err := sendBatch()
		if err != nil {
			return err
		}
		s.repair.queueRepairOf(s.repair.loadedScripts)
	}
	s.repair.queueRowCounts(&s.rowDifferences)
	if s.mirror.isNeeded {
		s.repair.queueMirrorCoverageCheck(s.mirror.startSnapshot)
	}
	s.repair.queueFencedInserts()
	s.repair.queueExit()
	if len(s.fenced) == 0 {
		return nil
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
	return nil
}

func (s *swap) CompleteResult(result *model.Result) error {
	if err := s.tally.recordFence(s.repair.results); err != nil {
		return err
	}
	if err := s.verifyRowCounts(s.rowDifferences); err != nil {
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
	transaction.QueueLateWriteCheck(batch)
	if s.needsClock {
		batch.Queue(requireClockSQL)
	}
	batch.Queue(finishSwapSQL, s.listYieldKeywords()).QueryRow(func(row pgx.Row) error {
		return s.countYield(row.Scan(nil))
	})
}
