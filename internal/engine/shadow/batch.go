package shadow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/engine/execution"
)

const (
	// Setting statement_index to text makes the capture trigger of any live table fail.
	enterSQL = `SELECT set_config('pgland.shadow_secret', $1, true), set_config('pgland.statement_index', 'staging', true),
		set_config('plan_cache_mode', 'force_generic_plan', true), set_config('random_page_cost', '0.25', true),
		set_config('max_parallel_workers_per_gather', '0', true), set_config('work_mem', '64MB', true), set_config('jit', 'off', true),
		set_config('enable_hashagg', 'off', true), set_config('enable_memoize', 'off', true)`
	// allowHashingSQL is for ranges. A repair would spend longer on allocating such hash tables than on its keys.
	allowHashingSQL = `SELECT set_config('enable_hashagg', 'on', true), set_config('enable_memoize', 'on', true)`
	verifyJobSQL    = `SELECT pgland_shadow.verify_job($1, $2)`
	leaveSQL        = `SELECT set_config(name, NULL, true)
		FROM unnest('{pgland.shadow_secret, pgland.statement_index, plan_cache_mode, random_page_cost, max_parallel_workers_per_gather, work_mem, jit,
		  enable_seqscan, enable_bitmapscan, enable_hashjoin, enable_mergejoin, enable_hashagg, enable_memoize}' || $1::text[]) name`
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
	// modeSwap is like modeStage, inside the landing's fence of a job that has no mirror.
	modeSwap
	// modeRehearse stores nothing.
	modeRehearse
)

func (m repairMode) replacesRows() bool { return m == modeStage || m == modeStart || m == modeSwap }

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
	// isPartial is true if the batch leaves logged keys unrepaired. The derived tables and the copies
	// can then be older than its snapshot, so a failure that depends on them may be true of no state.
	isPartial bool
	// areMarksLocked is true if the landing's transaction has locked the marked rows, so that the batch cannot delete one.
	areMarksLocked bool
	// unverified is for verifyInserts.
	unverified []unverifiedWrites
	// results are complete once the batch has been sent.
	results []*batchResult
	// loadedKeyCount is the number of keys that were read from the logs.
	loadedKeyCount int64
	// snapshot is the one from which on they were read.
	snapshot string
	// loadedScripts are those for which keys were read from the logs.
	loadedScripts []*script
	// hotVersions, which may be nil, has the hot rows that need no repair.
	hotVersions map[*script]*string
}

// prepareStatements prepares every statement that the batches of a worker, or else those of the landing's session, repeat.
func (j *job) prepareStatements(ctx context.Context, connection *pgx.Conn, isWorker bool) error {
	statements := []string{verifyJobSQL, enterSQL, leaveSQL, allowScansSQL, labelRowsSQL, j.formatUnseenDifferences()}
	statements = slices.Concat(statements, []string{allowHashingSQL, selectSnapshotsSQL, selectClockSQL, j.formatProgressInsert()}, j.listMarkerStatements())
	for _, s := range j.listRepairedScripts() {
		statements = append(statements, s.listRepairStatements(isWorker)...)
		if isWorker {
			statements = append(statements, s.listOtherStatements()...)
		}
	}
	if isWorker {
		statements = append(statements, j.keptWorkspaces.deleteSQL, j.keptWorkspaces.requireEmptySQL)
	}
	for index := 0; !isWorker && index < len(j.inPlaceScripts); index++ {
		statements = append(statements, j.inPlaceScripts[index].loadChanges, j.inPlaceScripts[index].write)
	}
	return pgx.BeginFunc(ctx, connection, func(pgx.Tx) error {
		settings := &pgx.Batch{}
		j.queueSettings(settings)
		err := connection.SendBatch(ctx, settings).Close()
		if err != nil {
			return err
		}
		for _, sql := range slices.DeleteFunc(statements, func(sql string) bool { return sql == "" }) {
			_, err = connection.Prepare(ctx, sql, sql)
			if err != nil {
				return fmt.Errorf("prepare %.80q: %w", sql, err)
			}
		}
		return j.prepareChecks(ctx, connection)
	})
}

// prepareChecks prepares those of the repairs. A report shows their rows, so it makes pgx request each column as text.
func (j *job) prepareChecks(ctx context.Context, connection *pgx.Conn) error {
	for _, s := range j.listRepairedScripts() {
		for _, step := range s.repairSteps {
			if step.kind != kindCheck {
				continue
			}
			description, err := connection.Prepare(ctx, step.sql, step.sql)
			if err != nil {
				return fmt.Errorf("prepare %.80q: %w", step.sql, err)
			}
			for index := range description.Fields {
				description.Fields[index].DataTypeOID = pgtype.TextOID
			}
		}
	}
	return nil
}

func (j *job) listRepairedScripts() []*script {
	return slices.DeleteFunc(slices.Clone(j.scripts), func(s *script) bool { return s.isConstant })
}

// beginBatch starts a transaction with one snapshot.
func (j *job) beginBatch() *stagingBatch {
	batch := j.beginUnverifiedBatch()
	if j.id != 0 {
		batch.Queue(verifyJobSQL, j.id, j.secret)
	}
	batch.queueEntry()
	return batch
}

// beginUnverifiedBatch returns the start of a transaction, up to the statement that takes its snapshot. The caller omits
// verify_job only directly after another call of it. Each write still requires the job's secret, and the swap verifies the schema.
func (j *job) beginUnverifiedBatch() *stagingBatch {
	batch := &stagingBatch{Batch: &pgx.Batch{}, job: j, mode: j.getMode()}
	batch.Queue(beginStagingSQL)
	if j.id != 0 {
		// The lock precedes the snapshot, so no batch of a previous server commits after adopt_job.
		batch.Queue(`LOCK TABLE ` + j.getProgressName() + ` IN ROW EXCLUSIVE MODE`)
	}
	return batch
}

// beginDDLBatch is beginBatch for the creation of temporary objects, which must fire no event trigger.
func (j *job) beginDDLBatch() *stagingBatch {
	batch := j.beginBatch()
	batch.Queue(execution.DisableEventTriggersSQL)
	return batch
}

func (b *stagingBatch) queueEntry() {
	b.queueAddedSettingCheck()
	b.Queue(enterSQL, b.job.secret)
	b.queueRangeSettings()
	b.Queue(allowScansSQL, "off")
	b.job.queueSettings(b.Batch)
}

// queueExit undoes queueEntry, in a transaction that continues.
func (b *stagingBatch) queueExit() {
	b.Queue(leaveSQL, slices.Collect(maps.Keys(b.job.settings)))
}

// queueLoggedKeys loads the keys whose changes snapshot does not see.
func (b *stagingBatch) queueLoggedKeys(snapshot string) {
	b.snapshot = snapshot
	for _, s := range b.job.listRepairedScripts() {
		var furtherKeys []string
		if b.mode == modeFinal && s.table != nil {
			furtherKeys = b.job.mirror.differingKeys.listKeys(s.table.OID)
		}
		b.Queue(s.loadLoggedKeys, snapshot, furtherKeys, b.hotVersions[s]).Exec(func(tag pgconn.CommandTag) error {
			if tag.RowsAffected() > 0 {
				b.loadedScripts = append(b.loadedScripts, s)
			}
			return b.countLoadedKeys(tag)
		})
	}
}

func (b *stagingBatch) countLoadedKeys(tag pgconn.CommandTag) error {
	b.loadedKeyCount += tag.RowsAffected()
	if b.loadedKeyCount > maxLoggedKeys {
		return &restartError{cause: fmt.Sprintf("more than %d staged rows changed at once", maxLoggedKeys)}
	}
	return nil
}

// queueTotalChanges ends the job if a change that b.snapshot does not see can affect any key of s.
func (b *stagingBatch) queueTotalChanges(s *script) {
	for _, change := range s.findTotalChanges {
		b.Queue(change.sql, cmp.Or(b.snapshot, futureSnapshot)).QueryRow(func(row pgx.Row) error {
			var hasChanged bool
			err := row.Scan(&hasChanged)
			if err != nil || !hasChanged {
				return err
			}
			return &restartError{cause: fmt.Sprintf("%s changed, and no equality says which rows of %s depend on it", change.tableName, s.description)}
		})
	}
}

func (b *stagingBatch) queueAll(statements []string) {
	for _, sql := range statements {
		b.Queue(sql)
	}
}

// queueRepair stages the loaded keys of all units again, and the keys that this affects in turn.
func (b *stagingBatch) queueRepair() { b.queueRepairOf(b.job.listRepairedScripts()) }

// queueRepairOf is queueRepair if only loaded have keys. It omits the steps of a unit that none of them can affect.
func (b *stagingBatch) queueRepairOf(loaded []*script) {
	var repaired []*script
	for _, s := range b.job.scripts {
		b.Queue(allowScansSQL, "off")
		b.queueTotalChanges(s)
		readsRepairedUnit := slices.ContainsFunc(repaired, func(input *script) bool { return s.dependsOn(input.unit) })
		if readsRepairedUnit && s.loadDerivedKeys != "" {
			b.Queue(s.loadDerivedKeys).Exec(b.countLoadedKeys)
		}
		if !s.isConstant && (readsRepairedUnit || slices.Contains(loaded, s)) {
			b.queueKeys(s)
			repaired = append(repaired, s)
		}
	}
	b.queueRemoval(repaired...)
	b.queueStores(repaired...)
}

// overwrites is true if b updates the staged rows of its keys instead of deleting and
// inserting them. That usually touches no index, but cannot resolve a unique conflict.
func (b *stagingBatch) overwrites(s *script) bool {
	return s.isMirrored() && (b.mode == modeFinal || (b.mode.replacesRows() && !b.isRange && !s.table.canConflict()))
}

// compares is true if the mirror has written the results of s.
func (b *stagingBatch) compares(s *script) bool { return b.mode == modeCompare && s.isMirrored() }

func (b *stagingBatch) queueRemoval(scripts ...*script) {
	b.Queue(allowScansSQL, "off")
	for _, s := range scripts {
		if b.mode.replacesRows() && !b.overwrites(s) {
			b.queueAll(s.removeOwn)
		}
		if !b.compares(s) {
			b.queueAll(s.removeAdded)
		}
	}
}

// queueKeys runs the steps for the loaded keys.
func (b *stagingBatch) queueKeys(s *script) {
	b.queueFill(s, s.fillKeys)
	result := b.queueSteps(s, s.repairSteps)
	b.Queue(s.listKeys).QueryRow(func(row pgx.Row) error { return row.Scan(&result.keys, &result.hashes) })
}

// queueFill queues a result of formatFill, if s has a table.
func (b *stagingBatch) queueFill(s *script, sql string, arguments ...any) {
	if s.projected != nil {
		b.queueStep(boundStep{stagedStep: s.projected, sql: sql}, nil, arguments...)
	} else if s.table != nil {
		b.Queue(sql, arguments...)
	}
}

// queueSteps runs steps on the rows in the workspace.
func (b *stagingBatch) queueSteps(s *script, steps []boundStep) *batchResult {
	result := b.addResult(s.unit)
	b.Queue(allowScansSQL, "on")
	for ; len(steps) > 0 && !steps[0].isQuery(); steps = steps[1:] {
		b.queueBoundStep(steps[0], result)
	}
	if s.listUpdates != "" && b.mode != modeRehearse {
		b.queueOverwriteRule(s)
	}
	if b.compares(s) {
		b.Queue(allowScansSQL, "off")
		b.Queue(s.compare).QueryRow(func(row pgx.Row) error {
			var keys []string
			return errors.Join(row.Scan(&keys), b.job.mirror.addDifferingKeys(s.table.OID, keys))
		})
		b.Queue(allowScansSQL, "on")
	}
	for _, step := range steps {
		b.queueBoundStep(step, result)
	}
	if s.listRows != "" && b.job.tally.hasAllRows() {
		b.queueRowWrites(s, result)
	}
	b.queueRowKeys(s)
	if s.listWrites != "" {
		b.Queue(s.listWrites).Query(result.readWrites)
	}
	return result
}

func (b *stagingBatch) addResult(source *unit) *batchResult {
	result := newBatchResult(source)
	b.results = append(b.results, result)
	return result
}

// queueStores writes the workspaces of scripts to the copies, from which their keys have been removed.
func (b *stagingBatch) queueStores(scripts ...*script) {
	b.Queue(allowScansSQL, "off")
	for _, s := range scripts {
		for index := 0; !b.isRange && index < len(s.checkCopy); index++ {
			b.queueBoundStep(s.checkCopy[index], nil)
		}
		switch {
		case b.overwrites(s):
			b.queueAll(s.overwriteOwn)
		case b.mode.replacesRows():
			b.queueAll(s.storeOwn)
		case b.mode == modeRehearse:
			b.queueWorkspaceDigests(s.unit)
			continue
		}
		if !b.compares(s) {
			b.queueAll(s.storeAdded)
		}
	}
}
