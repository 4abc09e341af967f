package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/model"
)

const (
	// Setting statement_index to text makes the capture trigger of any live table fail.
	enterSQL = `SELECT set_config('pgland.shadow_secret', $1, true), set_config('pgland.statement_index', 'staging', true),
		set_config('plan_cache_mode', 'force_generic_plan', true), set_config('random_page_cost', '0.25', true),
		set_config('max_parallel_workers_per_gather', '0', true), set_config('work_mem', '64MB', true)`
	verifyJobSQL = `SELECT CASE WHEN $1::bigint > 0 THEN pgland_shadow.verify_job($1, $2) END`
	leaveSQL     = `SELECT set_config(name, NULL, true)
		FROM unnest('{pgland.shadow_secret, pgland.statement_index, plan_cache_mode, random_page_cost, max_parallel_workers_per_gather, work_mem}'::text[]) name`
	// With 'off', pgland's own statements use indexes whatever the estimates are.
	allowScansSQL = `SELECT set_config('enable_seqscan', $1, true), set_config('enable_bitmapscan', $1, true),
		set_config('enable_hashjoin', $1, true), set_config('enable_mergejoin', $1, true)`
	labelRowsSQL    = `SELECT set_config('pgland.staged_statement', $1, true)`
	beginStagingSQL = `BEGIN ISOLATION LEVEL REPEATABLE READ`
	// futureSnapshot sees every transaction.
	futureSnapshot = "9000000000000000000:9000000000000000000:"
)

// repairMode says what a repair does with the rows that the mirror maintains.
type repairMode int

const (
	// modeStage replaces them. The mirror is off.
	modeStage repairMode = iota
	// modeStart is like modeStage, inside the fence that starts the mirror. The keys
	// stay in the log, so their checks, effects and counts are left to the next round.
	modeStart
	// modeCompare leaves them to the running mirror, and notes the keys that differ.
	modeCompare
	// modeFinal overwrites them, inside the landing's fence.
	modeFinal
	// modeRehearse stores nothing.
	modeRehearse
)

func (m repairMode) replacesRows() bool { return m == modeStage || m == modeStart }

func (j *job) getMode() repairMode {
	if j.mirror.isRunning() {
		return modeCompare
	} else if j.findings != nil {
		return modeRehearse
	}
	return modeStage
}

// stagingBatch queues the statements of one transaction for one round trip.
type stagingBatch struct {
	*pgx.Batch
	job  *job
	mode repairMode
	// isRange is true if the rows are staged for the first time.
	isRange bool
	// results are complete once the batch has been sent.
	results []*batchResult
	// loadedKeyCount is the number of keys that were read from the logs.
	loadedKeyCount int64
}

// prepareStatements prepares every statement that batches repeat. Checks are left
// out, because their rows must arrive as text.
func (j *job) prepareStatements(ctx context.Context, connection *pgx.Conn) error {
	statements := []string{verifyJobSQL, enterSQL, leaveSQL, allowScansSQL, labelRowsSQL}
	for _, s := range j.scripts {
		statements = slices.Concat(statements, s.findNextKey[:], s.fillRange[:], s.removeOwn, s.removeDerived, s.removeTerms, s.storeOwn, s.overwriteOwn, s.storeAdded,
			[]string{s.loadLoggedKeys, s.loadKeys, s.listKeys, s.fillKeys, s.listWrites, s.compare},
			s.deletions.listChildren, []string{s.deletions.removeKeys, s.deletions.storeKeys})
		for _, step := range s.steps {
			if !step.isCheck() || step.violation != nil {
				statements = append(statements, step.sql)
			}
		}
	}
	for _, sql := range slices.DeleteFunc(statements, func(sql string) bool { return sql == "" }) {
		if _, err := connection.Prepare(ctx, sql, sql); err != nil {
			return fmt.Errorf("prepare %.80q: %w", sql, err)
		}
	}
	return nil
}

// beginBatch starts a transaction with one snapshot, so that a refusal from it is
// true of a state that existed.
func (j *job) beginBatch() *stagingBatch {
	batch := &stagingBatch{Batch: &pgx.Batch{}, job: j, mode: j.getMode()}
	batch.Queue(beginStagingSQL)
	batch.Queue(verifyJobSQL, j.id, j.secret)
	batch.queueEntry()
	return batch
}

func (b *stagingBatch) queueEntry() {
	b.Queue(enterSQL, b.job.secret)
	b.Queue(allowScansSQL, "off")
}

// listScripts returns the scripts whose keys b repairs. The mirror copies a target's
// own rows unchanged, so nothing about them can differ.
func (b *stagingBatch) listScripts() []*script {
	return slices.DeleteFunc(slices.Clone(b.job.scripts), func(s *script) bool { return s.isConstant() || (s.source != nil && !b.mode.replacesRows()) })
}

// queueLoggedKeys loads the keys whose changes snapshot does not see.
func (b *stagingBatch) queueLoggedKeys(snapshot string) {
	for _, s := range b.listScripts() {
		furtherKeys := b.job.roundKeys.listKeys(s.OID)
		if b.mode == modeFinal {
			furtherKeys = b.job.mirror.differingKeys.listKeys(s.OID)
		}
		b.Queue(s.loadLoggedKeys, snapshot, furtherKeys).Query(func(rows pgx.Rows) error {
			rows.Close()
			if b.loadedKeyCount += rows.CommandTag().RowsAffected(); b.loadedKeyCount > maxLoggedKeys {
				return &restartError{fmt.Sprintf("more than %d staged rows changed at once", maxLoggedKeys)}
			}
			return rows.Err()
		})
	}
	for _, s := range b.job.scripts {
		for lookup, sql := range s.findUnlinkedChanges {
			b.Queue(sql, snapshot).QueryRow(func(row pgx.Row) error {
				var hasChanged bool
				if err := row.Scan(&hasChanged); err != nil || !hasChanged {
					return err
				}
				return &restartError{fmt.Sprintf("%s changed, and no equality with an indexed column of %s says which rows depend on it", lookup.QualifiedName, s.QualifiedName)}
			})
		}
	}
}

func (b *stagingBatch) queueAll(statements []string) {
	for _, sql := range statements {
		b.Queue(sql)
	}
}

// queueRepair stages the loaded keys again.
func (b *stagingBatch) queueRepair() {
	b.Queue(allowScansSQL, "off")
	b.queueRemoval(b.listScripts()...)
	b.queueKeys(b.listScripts()...)
}

// overwrites is true if b updates the staged rows of its keys instead of deleting and
// inserting them. That usually touches no index, but cannot resolve a unique conflict.
func (b *stagingBatch) overwrites() bool {
	return b.mode == modeFinal || (b.mode.replacesRows() && !b.isRange && !b.job.canConflict())
}

// compares is true if the mirror has written the results of s.
func (b *stagingBatch) compares(s *script) bool { return b.mode == modeCompare && s.isSwapped() }

func (b *stagingBatch) queueRemoval(scripts ...*script) {
	for _, s := range scripts {
		if b.mode != modeStart {
			b.queueAll(s.removeTerms)
		}
		if b.mode.replacesRows() && !b.overwrites() {
			b.queueAll(s.removeOwn)
		}
		if !b.compares(s) {
			b.queueAll(s.removeDerived)
		}
	}
}

// queueKeys stages the loaded keys, which have been removed.
func (b *stagingBatch) queueKeys(scripts ...*script) {
	for _, s := range scripts {
		b.queueFill(s, s.fillKeys)
	}
	b.Queue(allowScansSQL, "on")
	for _, s := range scripts {
		if result := b.queueWorkspace(s); s.source == nil && b.mode != modeStart {
			b.Queue(s.listKeys).QueryRow(func(row pgx.Row) error { return row.Scan(&result.keys, &result.hashes) })
		}
	}
}

// queueWorkspace runs the steps on the rows in the workspace, and stores the result.
func (b *stagingBatch) queueWorkspace(s *script) *batchResult {
	result := &batchResult{source: s.table, writes: map[counterName][]int64{}, effects: map[string][]model.Effect{}}
	b.results = append(b.results, result)
	b.queueStatements(s)
	b.queueDeletedKeys(s)
	if b.mode != modeStart {
		b.queueQueries(s, result)
	}
	b.queueStores(s)
	return result
}

// queueQueries applies the rules to the workspace, and fills result.
func (b *stagingBatch) queueQueries(s *script, result *batchResult) {
	if b.job.hasBlindWrites(s.table) && b.mode != modeRehearse {
		b.queueOverwriteRule(s)
	}
	if b.compares(s) {
		b.Queue(allowScansSQL, "off")
		b.Queue(s.compare).QueryRow(func(row pgx.Row) error {
			var keys []string
			return errors.Join(row.Scan(&keys), b.job.mirror.addDifferingKeys(s.OID, keys))
		})
		b.Queue(allowScansSQL, "on")
	}
	for _, step := range s.steps {
		b.queueQuery(step, result)
	}
	if s.listWrites != "" {
		b.Queue(s.listWrites).Query(func(rows pgx.Rows) error {
			var name counterName
			var hashes []int64
			_, err := pgx.ForEachRow(rows, []any{&name.tableOID, &name.operation, &hashes}, func() error {
				result.writes[name], hashes = hashes, nil
				return nil
			})
			return err
		})
	}
}

// queueQuery queues step, unless queueStatements does.
func (b *stagingBatch) queueQuery(step boundStep, result *batchResult) {
	switch {
	case step.dependency != nil || (step.isForRepairs && b.isRange):
	case step.term > 0 && b.mode == modeRehearse:
		b.queueStep(step, b.job.findings.readTotal)
	case step.term > 0:
		b.queueStep(step, nil)
	case step.isForRepairs:
		b.Queue(allowScansSQL, "off")
		b.queueCheck(step)
		b.Queue(allowScansSQL, "on")
	case step.isCheck():
		b.queueCheck(step)
	case step.Kind == execution.StepEffect:
		b.queueStep(step, func(rows pgx.Rows) error { return b.readEffects(step, rows, result) })
	}
}

func (b *stagingBatch) queueStores(s *script) {
	switch {
	case b.overwrites():
		b.Queue(allowScansSQL, "off")
		b.queueAll(s.overwriteOwn)
		b.Queue(allowScansSQL, "on")
	case b.mode.replacesRows():
		b.queueAll(s.storeOwn)
	case b.mode == modeRehearse:
		b.job.findings.queueWorkspaceDigests(b.Batch, s.table)
		return
	}
	if !b.compares(s) {
		b.queueAll(s.storeAdded)
	}
}

func (b *stagingBatch) queueStatements(s *script) {
	for _, step := range s.steps {
		if step.isStatement() {
			b.Queue(labelRowsSQL, strconv.Itoa(step.Index))
			b.queueStep(step, nil)
		} else if step.dependency != nil {
			b.queueCheck(step)
		}
	}
}
