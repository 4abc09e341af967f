package shadow

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/rehearsal"
	"github.com/pgland/pgland/internal/shadow/keyed"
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

// feature is one aspect of a result, such as a count or the values of some columns.
type feature struct {
	description string
	// mayBeGenerated is true if a generated value can reach the feature.
	mayBeGenerated bool
}

// digests has a count, or a sum of hashes, for each feature of a result.
type digests map[feature]int64

// findings is what the batches of a comparison report, besides the tally.
type findings struct {
	mutex   sync.Mutex
	digests digests
	// totals has a row of SQL for each term of each batch.
	totals []string
}

// compareWithRehearsal returns a *model.Refusal unless staging gives the result that whole has.
// A feature is exempt if a generated value can reach it, and it differs between two stagings.
func (j *job) compareWithRehearsal(
	ctx context.Context, connect func(context.Context) (*execution.Session, error), whole *pgx.Conn, rehearsed *rehearsal.Rehearsal,
) error {
	err := j.openComparison(ctx, connect)
	if err != nil {
		return err
	}
	timeout := max(minComparisonTimeout, maxSlowdown*execution.SumDurations(rehearsed.Evidence.Durations))
	var expected digests
	var rehearsedError error
	var reading sync.WaitGroup
	reading.Go(func() { expected, rehearsedError = j.computeRehearsedDigests(ctx, whole, rehearsed) })
	staged, err := j.computeStagedDigests(ctx, timeout)
	reading.Wait()
	if err != nil || rehearsedError != nil {
		return errors.Join(err, rehearsedError)
	}
	differences := expected.listDifferences(staged)
	if slices.ContainsFunc(differences, func(differing feature) bool { return differing.mayBeGenerated }) {
		repeated, err := j.computeStagedDigests(ctx, timeout)
		if err != nil {
			return err
		}
		differences = slices.DeleteFunc(differences, func(differing feature) bool {
			return differing.mayBeGenerated && repeated[differing] != staged[differing]
		})
	}
	if len(differences) > 0 {
		return newDeclination("its staged result differs from its rehearsal in %s", differences[0].description)
	}
	return nil
}

func (d digests) listDifferences(other digests) []feature {
	features := addDistinct(slices.Collect(maps.Keys(d)), slices.Collect(maps.Keys(other))...)
	slices.SortFunc(features, func(a, b feature) int { return strings.Compare(a.description, b.description) })
	return slices.DeleteFunc(features, func(compared feature) bool { return d[compared] == other[compared] })
}

func (j *job) openComparison(ctx context.Context, connect func(context.Context) (*execution.Session, error)) error {
	j.stager.ValidateEffect = func(model.Effect) error { return nil } // The rehearsal has validated the effects.
	batch := &pgx.Batch{}
	for _, t := range j.tables {
		if len(t.dependents) > 0 {
			// Only one session can see the deleted keys.
			j.workers = j.workers[:1]
			batch.Queue(`CREATE TEMP TABLE ` + t.getDeletedKeysName(0) + ` (source text COLLATE "C" PRIMARY KEY)`)
		}
	}
	err := j.openWorkers(ctx, connect)
	if err != nil {
		return err
	}
	err = j.workers[0].GetConnection().SendBatch(ctx, batch).Close()
	if err != nil {
		return err
	}
	return j.bindScripts(ctx, j.workers[0].GetConnection())
}

func (j *job) computeStagedDigests(ctx context.Context, timeout time.Duration) (digests, error) {
	j.tally = newTally(j.plan)
	// A term without rows still needs the columns' types.
	j.findings = &findings{digests: digests{}, totals: []string{"(0, 0::numeric, 0::bigint)"}}
	stagingContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := j.stageRanges(stagingContext, fullSpeed{})
	if err != nil && ctx.Err() == nil && errors.Is(stagingContext.Err(), context.DeadlineExceeded) {
		return nil, newDeclination("that takes more than %s, which is over %d times as long as one transaction", timeout, maxSlowdown)
	}
	if err != nil {
		return nil, err
	}
	steps, err := j.bindAggregations("(VALUES " + strings.Join(j.findings.totals, ", ") + ") totals (term, value, row_count)")
	if err != nil {
		return nil, err
	}
	for _, step := range j.fenced {
		sql := cmp.Or(j.fencedSQL[step], wrapQuery(step, j.program.GetQuery(step).SQL+"\n"))
		steps = append(steps, boundStep{stagedStep: stagedStep{Step: step}, sql: sql})
	}
	batch := j.beginBatch()
	batch.queueAggregations(steps)
	err = batch.commit(ctx, j.workers[0])
	if err != nil {
		return nil, err
	}
	_, effects := j.tally.takeEffects(true)
	var result model.Result
	err = j.tally.addTo(&result, j.plan, nil)
	j.findings.digests.addOutcome(result, effects, j.GeneratesValues)
	return j.findings.digests, err
}

func (j *job) computeRehearsedDigests(ctx context.Context, whole *pgx.Conn, rehearsed *rehearsal.Rehearsal) (digests, error) {
	found := &findings{digests: digests{}}
	batch := &pgx.Batch{}
	for _, t := range j.listSwappedTables() {
		rows := t.expand(`(SELECT * FROM {table} WHERE %s)`, t.getScopeCondition())
		if t.source != nil {
			rows = j.program.FormatImage(t.Table, false, 0)
		}
		found.queueDigests(batch, t, rows)
	}
	err := whole.SendBatch(ctx, batch).Close()
	found.digests.addOutcome(rehearsed.Result, rehearsed.Effects, j.GeneratesValues)
	return found.digests, err
}

func (d digests) addOutcome(result model.Result, effects []model.Effect, generatesValues bool) {
	for _, counts := range result.Tables {
		d[feature{description: "the number of inserts into " + counts.Table}] += counts.Inserted
		d[feature{description: "the number of updates of " + counts.Table}] += counts.Updated
		d[feature{description: "the number of deletions from " + counts.Table}] += counts.Deleted
	}
	for _, effect := range effects {
		description := "the effects for " + effect.Destination
		d[feature{description: "the number of " + description}]++
		d[feature{"the keys of " + description, generatesValues}] += int64(xxhash.Sum64String(effect.IdempotencyKey))
		d[feature{"the payloads of " + description, generatesValues}] += int64(xxhash.Sum64(effect.Payload))
		d[feature{description, generatesValues}] += int64(xxhash.Sum64String(effect.IdempotencyKey + "\x00" + string(effect.Payload)))
	}
}

// mayBeGenerated reports whether a generated value can reach the column of t with the given name.
func (t *table) mayBeGenerated(name string) bool {
	if t.source == nil {
		return t.traits.GeneratesValues && !slices.Contains(t.protectedColumns, name) && (t.isAssigned(name) || len(t.triggers) > 0)
	}
	return t.source.traits.GeneratesValues || slices.ContainsFunc(t.generatedDefaults, func(generated string) bool {
		return generated == name || slices.Contains(t.facts.Columns[name].Inputs, generated)
	})
}

// isAlwaysGenerated reports whether each value that is added to the column comes from a default that generates values.
func (t *table) isAlwaysGenerated(name string) bool {
	listsColumn := func(step stagedStep) bool {
		return step.InsertTarget == t.Table && slices.Contains(step.InsertColumns, name)
	}
	return slices.Contains(t.generatedDefaults, name) && !t.isTriggerTarget && !slices.ContainsFunc(t.source.steps, listsColumn)
}

// queueDigests adds the digests of rows, a FROM item with the columns of t. The columns
// that no generated value can reach have one digest together.
func (f *findings) queueDigests(batch *pgx.Batch, t *table, rows string) {
	var features []feature
	var sums []string
	addFeature := func(added feature, columns []string) {
		features = append(features, added)
		sums = append(sums, `coalesce(pg_catalog.sum(pg_catalog.hashtext(ROW(`+keyed.JoinColumns("", columns)+`)::pg_catalog.text COLLATE "C")), 0)`)
	}
	addFeature(feature{description: "the rows of " + t.QualifiedName}, slices.DeleteFunc(t.ListColumnNames(), t.mayBeGenerated))
	for _, name := range t.ListColumnNames() {
		if t.mayBeGenerated(name) && !t.isAlwaysGenerated(name) {
			addFeature(feature{"the column " + t.QualifiedName + "." + name, true}, append(slices.DeleteFunc(slices.Clone(t.Key), t.mayBeGenerated), name))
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

// queueWorkspaceDigests adds the digests of what a batch of t has staged.
func (f *findings) queueWorkspaceDigests(batch *pgx.Batch, t *table) {
	if t.isModified() {
		f.queueDigests(batch, t, t.expand(`{work}`))
	}
	for _, target := range t.targets {
		f.queueDigests(batch, target, target.expand(`{added}`))
	}
}

func (f *findings) readTotal(rows pgx.Rows) error {
	totals, err := pgx.CollectRows(rows, pgx.RowTo[string])
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.totals = append(f.totals, totals...)
	return err
}

// fullSpeed is the pacer of a branch, which has no customers, and of the last repairs.
type fullSpeed struct{}

func (fullSpeed) wait(ctx context.Context, _ int, _ time.Duration) error { return ctx.Err() }
