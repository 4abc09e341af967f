package shadow

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/resultdigest"
	"github.com/pgland/pgland/model"
)

// A comparison stages every row on a branch, stores nothing, and requires the same rows,
// counts, check outcomes and effects as the rehearsal, which ran the file as written.

const (
	// maxBranchWorkers stays below a branch's max_connections.
	maxBranchWorkers = 6
	// maxSlowdown is how many times slower than the rehearsal a comparison may be.
	maxSlowdown          = 10
	minComparisonTimeout = time.Minute
)

// findings is what the batches of a comparison report, besides the tally.
type findings struct {
	mutex   sync.Mutex
	digests resultdigest.Digest
}

// compareWithRehearsal returns a *model.Refusal unless staging gives the result that whole has.
// A feature is exempt if a generated value can reach it, and it differs between two stagings.
func (j *job) compareWithRehearsal(
	ctx context.Context, connect func(context.Context) (*execution.Session, error), whole *pgx.Conn, rehearsed *rehearsal.Rehearsal, early *earlyStaging,
) (err error) {
	timeout := max(minComparisonTimeout, maxSlowdown*execution.SumDurations(rehearsed.Evidence.Durations))
	open := sync.OnceValue(func() error { return j.openComparison(ctx, connect) })
	stage := func() (resultdigest.Digest, error) {
		err := open()
		if err != nil {
			return nil, err
		}
		return j.computeStagedDigests(ctx, timeout)
	}
	var expected resultdigest.Digest
	var rehearsedError error
	var reading panics.WaitGroup
	reading.Go(func() { expected, rehearsedError = j.computeRehearsedDigests(ctx, whole, rehearsed) })
	staged := early.waitForDigests(j, timeout)
	if staged == nil {
		staged, err = stage()
	}
	reading.Wait()
	if err != nil || rehearsedError != nil {
		return errors.Join(err, rehearsedError)
	}
	differences, err := resultdigest.ExemptGenerated(expected.ListDifferences(staged), staged, stage)
	if err != nil {
		return err
	}
	if len(differences) > 0 {
		return newDeclination("its staged result differs from its rehearsal in %s", differences[0].Description)
	}
	return nil
}

func (j *job) openComparison(ctx context.Context, connect func(context.Context) (*execution.Session, error)) error {
	j.stager.ValidateEffect = func(model.Effect) error { return nil } // The rehearsal has validated the effects.
	return j.openWorkers(ctx, connect)
}

// resetDerivedTables gives each worker of a comparison empty derived tables of its own.
func (j *job) resetDerivedTables(ctx context.Context) error {
	for _, worker := range j.workers {
		batch := j.beginDDLBatch()
		w := workspace{schema: temporarySchema, isRange: true, onCommit: "PRESERVE ROWS"}
		for _, created := range j.listJobTables(w) {
			name := w.getJobName(created.kind, created.number)
			batch.Queue(`DROP TABLE IF EXISTS ` + name)
			batch.Queue(w.formatCreation(name, created.query))
			for _, columns := range created.indexes {
				batch.Queue(`CREATE INDEX ON ` + name + ` (` + joinColumns("", columns) + `)`)
			}
		}
		err := batch.commit(ctx, worker)
		if err != nil {
			return err
		}
	}
	return nil
}

// gatherDerivedRows copies the rows that the other workers of a comparison have derived for u to the first.
func gatherDerivedRows(ctx context.Context, u *unit, workers []*execution.Session) error {
	for _, worker := range workers[1:] {
		err := copyDerivedRows(ctx, u, worker, workers[0])
		if err != nil {
			return err
		}
	}
	return nil
}

func copyDerivedRows(ctx context.Context, u *unit, source, destination *execution.Session) error {
	for _, derived := range u.listDerivedTables() {
		name := derived.getReadName(workspace{schema: temporarySchema})
		var rows bytes.Buffer
		_, err := source.GetConnection().PgConn().CopyTo(ctx, &rows, `COPY `+name+` TO STDOUT`)
		if err == nil {
			_, err = destination.GetConnection().PgConn().CopyFrom(ctx, &rows, `COPY `+name+` FROM STDIN`)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// distributeDerivedRows gives every worker of a comparison the first one's derived tables of u, if a unit with key ranges reads them.
func (j *job) distributeDerivedRows(ctx context.Context, u *unit) error {
	if !slices.ContainsFunc(j.scripts, func(reader *script) bool { return reader.table != nil && reader.unit != u && reader.dependsOn(u) }) {
		return nil
	}
	for _, derived := range u.listDerivedTables() {
		name := derived.getReadName(workspace{schema: temporarySchema})
		var rows bytes.Buffer
		_, err := j.workers[0].GetConnection().PgConn().CopyTo(ctx, &rows, `COPY `+name+` TO STDOUT`)
		if err != nil {
			return err
		}
		failures := make([]error, len(j.workers))
		var copying panics.WaitGroup
		for index, worker := range j.workers[1:] {
			copying.Go(func() {
				_, failures[index] = worker.GetConnection().PgConn().CopyFrom(ctx, bytes.NewReader(rows.Bytes()), fmt.Sprintf(`DELETE FROM %s; COPY %[1]s FROM STDIN; ANALYZE %[1]s`, name))
			})
		}
		copying.Wait()
		if err := errors.Join(failures...); err != nil {
			return err
		}
	}
	return nil
}

func (j *job) computeStagedDigests(ctx context.Context, timeout time.Duration) (resultdigest.Digest, error) {
	j.tally = newTally(j.plan)
	j.findings = &findings{digests: resultdigest.Digest{}}
	err := j.resetDerivedTables(ctx)
	if err != nil {
		return nil, err
	}
	stagingContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = j.stageRanges(stagingContext, fullSpeed{})
	if err != nil && ctx.Err() == nil && errors.Is(stagingContext.Err(), context.DeadlineExceeded) {
		return nil, newDeclination("that takes more than %s, which is over %d times as long as one transaction", timeout, maxSlowdown)
	}
	if err != nil {
		return nil, err
	}
	batch := j.beginBatch()
	batch.Queue(allowScansSQL, "on")
	fenced := batch.addResult(&unit{})
	for _, step := range j.fenced {
		kind := map[execution.StepKind]stepKind{execution.StepCheck: kindCheck, execution.StepEffect: kindEffect}[step.Kind]
		sql := cmp.Or(j.fencedSQL[step], wrapQuery(step, j.program.GetQuery(step).SQL+"\n"))
		batch.queueBoundStep(boundStep{stagedStep: &stagedStep{Step: step, kind: kind}, sql: sql}, fenced)
	}
	err = batch.commit(ctx, j.workers[0])
	if err != nil {
		return nil, err
	}
	_, effects := j.tally.takeEffects(true)
	var result model.Result
	err = j.tally.addTo(&result, j.plan, nil)
	j.findings.digests.AddCounts(result.Tables, effects)
	j.findings.digests.AddEffects(effects, j.GeneratesValues)
	return j.findings.digests, err
}

// comparesOwnRows is also true if reading all of t, which may be nil, is faster than parsing the rows that the rehearsal has captured.
func (p *plan) comparesOwnRows(t *table) bool {
	const captureCostRatio = 8
	return t != nil && (t.isModified() || (t.isSwapped() && p.expected.getWrites(t.Table).Inserted*captureCostRatio > t.countRows()))
}

func (j *job) computeRehearsedDigests(ctx context.Context, whole *pgx.Conn, rehearsed *rehearsal.Rehearsal) (resultdigest.Digest, error) {
	found := &findings{digests: resultdigest.Digest{}}
	_, err := whole.Exec(ctx, `SAVEPOINT pgland_digests; SET LOCAL max_parallel_workers_per_gather = 3`)
	if err != nil {
		return nil, err
	}
	batch := &pgx.Batch{}
	for _, t := range j.tables {
		if j.comparesOwnRows(t) {
			found.queueDigests(batch, t, t.expand(`(SELECT * FROM {table} WHERE %s)`, t.getScopeCondition()))
		} else if t.isWritten() {
			found.queueDigests(batch, t, j.program.FormatImage(t.Table, false, 0))
		}
	}
	err = whole.SendBatch(ctx, batch).Close()
	_, rollbackError := whole.Exec(ctx, `ROLLBACK TO pgland_digests; RELEASE pgland_digests`)
	found.digests.AddCounts(rehearsed.Result.Tables, rehearsed.Effects)
	found.digests.AddEffects(rehearsed.Effects, j.GeneratesValues)
	return found.digests, errors.Join(err, rollbackError)
}

// queueDigests adds the digests of rows, a FROM item with the columns of t. The columns
// that no generated value can reach have one digest together.
func (f *findings) queueDigests(batch *pgx.Batch, t *table, rows string) {
	var features []resultdigest.Feature
	var sums []string
	addFeature := func(added resultdigest.Feature, columns []string) {
		features = append(features, added)
		sums = append(sums, `coalesce(pg_catalog.sum(pg_catalog.hashtext(ROW(`+joinColumns("", columns)+`)::pg_catalog.text COLLATE "C")), 0)`)
	}
	addFeature(resultdigest.Feature{Description: "the rows of " + t.QualifiedName}, slices.DeleteFunc(t.ListColumnNames(), t.mayBeGenerated))
	for _, name := range t.ListColumnNames() {
		if t.mayBeGenerated(name) && !t.isAlwaysGenerated(name) {
			addFeature(resultdigest.Feature{Description: "the column " + t.QualifiedName + "." + name, MayBeGenerated: true}, append(slices.DeleteFunc(slices.Clone(t.Key), t.mayBeGenerated), name))
		}
	}
	batch.Queue(`SELECT ARRAY[` + strings.Join(sums, ", ") + `] FROM ` + rows + ` compared`).QueryRow(func(row pgx.Row) error {
		var values []int64
		err := row.Scan(&values)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for index, value := range values {
			f.digests[features[index]] += value
		}
		return err
	})
}

// queueWorkspaceDigests adds the digests of what a batch of u has staged.
func (b *stagingBatch) queueWorkspaceDigests(u *unit) {
	if b.job.comparesOwnRows(u.table) {
		b.job.findings.queueDigests(b.Batch, u.table, u.table.expand(`{work}`))
	}
	for _, added := range u.fragments {
		if !added.table.isLocal {
			b.job.findings.queueDigests(b.Batch, added.table, added.getName(workspace{schema: temporarySchema}))
		}
	}
}

// fullSpeed is the pacer of a branch, which has no customers, and of the last repairs.
type fullSpeed struct{}

func (fullSpeed) wait(ctx context.Context, _ int, _ time.Duration) error { return ctx.Err() }
