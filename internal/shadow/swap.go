package shadow

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/failpoint"
	"github.com/pgland/pgland/model"
)

const (
	lockSQL = `SELECT pgland_shadow.lock_for_swap($1, $2, $3)`
	swapSQL = `SELECT pgland_shadow.swap_tables($1, $2, $3, $4, $5)`
	// countAccessesSQL grows when this session writes a table in $1, or reads one in $2.
	countAccessesSQL = `SELECT (
		SELECT sum(pg_stat_get_xact_tuples_inserted(o) + pg_stat_get_xact_tuples_updated(o) + pg_stat_get_xact_tuples_deleted(o)) FROM unnest($1::oid[]) o) + (
		SELECT sum(pg_stat_get_xact_numscans(o) + pg_stat_get_xact_blocks_fetched(o))
		FROM (SELECT unnest($2::oid[]) UNION ALL SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid = ANY ($2::oid[])) accessed (o))`
)

// swap is the landing.Staged of one job.
type swap struct {
	*job
	// repair is the last repair of the current attempt.
	repair *stagingBatch
	// reusedCounts is by destination.
	reusedCounts map[string]int64
	// hiddenOIDs are the temporary tables that hide a real one by name.
	hiddenOIDs []uint32
}

func (s *swap) ListFencedSteps() []execution.Step { return s.fenced }

func (s *swap) NeedsGate() bool {
	return len(s.fenced) > 0 || slices.ContainsFunc(s.tables, func(t *table) bool { return !t.isSwapped() || len(t.lookups) > 0 })
}

// PrepareSession creates a workspace, and rehearses the fence without its locks so
// that every plan and cache is ready. Emptying a temporary table at commit would
// truncate a file while customers wait, so the workspace is used only once.
func (s *swap) PrepareSession(ctx context.Context, session *execution.Session) error {
	connection := session.GetConnection()
	if err := s.createWorkspace(ctx, connection, "PRESERVE ROWS"); err != nil {
		return err
	}
	if err := s.prepareStatements(ctx, connection); err != nil {
		return err
	}
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	defer session.Rollback(ctx)
	batch := s.beginBatch()
	batch.Queue(`SELECT ARRAY(SELECT oid FROM pg_class WHERE relnamespace = pg_my_temp_schema() AND relkind = 'r')`).
		QueryRow(func(row pgx.Row) error { return row.Scan(&s.hiddenOIDs) })
	batch.Queue(lockSQL, s.id, s.secret, true)
	batch.queueRepair()
	batch.Queue(swapSQL, s.id, s.secret, nil, s.stager.Config.MaxSnapshotAge.Duration(), true)
	return connection.SendBatch(ctx, batch.Batch).Close()
}

func (b *stagingBatch) queueRepair() {
	b.queueLoggedKeys(b.job.repairedSnapshot)
	b.queueRemoval(b.job.scripts...)
	b.queueKeys(b.job.scripts...)
	for _, check := range b.job.sumChecks {
		b.queueCheck(check)
	}
	b.Queue(leaveSQL)
}

// PrepareFence inserts the effects. Those that change afterwards are replaced,
// first here and then by QueueSwap.
func (s *swap) PrepareFence(ctx context.Context, transaction *execution.Transaction) error {
	s.reusedCounts = map[string]int64{}
	batch := &pgx.Batch{}
	batch.Queue(`SELECT pgland_shadow.reserve_tables($1, $2)`, s.id, s.secret)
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
		var destinations, idempotencyKeys []string
		for _, key := range keys {
			destinations, idempotencyKeys = append(destinations, key.destination), append(idempotencyKeys, key.idempotencyKey)
		}
		batch.Queue(`SELECT pgland_shadow.delete_effects($1, $2, $3, $4)`, s.id, s.secret, destinations, idempotencyKeys)
	}
	reusedCounts := s.reusedCounts
	if !isFirst {
		reusedCounts = map[string]int64{}
	}
	transaction.QueueEffects(batch, s.request.Lease.ProposalID, effects, reusedCounts)
	return len(effects)
}

func (s *swap) QueueLocks(batch *pgx.Batch) { batch.Queue(lockSQL, s.id, s.secret, false) }

// QueueRepair runs the fenced steps after the repair, when the secret is gone.
// The plan expects from the rehearsal that they leave the staged tables alone.
// Only this execution can prove it.
func (s *swap) QueueRepair(batch *pgx.Batch, queueFencedSteps func()) {
	s.repair = &stagingBatch{Batch: batch, job: s.job}
	s.repair.queueEntry()
	s.repair.queueRepair()
	if len(s.fenced) == 0 {
		return
	}
	var loggedOIDs []uint32
	for oid := range s.listLogs() {
		loggedOIDs = append(loggedOIDs, oid)
	}
	arguments := []any{append(loggedOIDs, s.hiddenOIDs...), append(s.listSwappedOIDs(), s.hiddenOIDs...)}
	var before, after int64
	batch.Queue(countAccessesSQL, arguments...).QueryRow(func(row pgx.Row) error { return row.Scan(&before) })
	queueFencedSteps()
	batch.Queue(countAccessesSQL, arguments...).QueryRow(func(row pgx.Row) error {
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
	var checks []model.CheckResult
	for _, check := range s.program.File.Checks {
		checks = append(checks, model.CheckResult{Name: check.Name, Passed: true})
		if index := slices.IndexFunc(result.Checks, func(fenced model.CheckResult) bool { return fenced.Name == check.Name }); index >= 0 {
			checks[len(checks)-1] = result.Checks[index]
		}
	}
	result.Checks = append(result.Checks[:0], checks...)
	return s.tally.addTo(result, s.plan, s.reusedCounts)
}

func (s *swap) QueueSwap(batch *pgx.Batch, transaction *execution.Transaction) {
	failpoint.Inject("shadow_before_swap")
	s.queueEffects(batch, transaction, false)
	var stagedAt *time.Time
	if s.UsesTime {
		stagedAt = &s.now
	}
	batch.Queue(swapSQL, s.id, s.secret, stagedAt, s.stager.Config.MaxSnapshotAge.Duration(), false)
}
