package shadow

// The staging half of a comparison reads only the branch point, so it can run beside the file. Its plan
// assumes that every possible write is large. Its digests count only if the final plan has the same SQL.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/resultdigest"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

const (
	// A file that writes minBulkWriteBytes of WAL in one bulkWriteInterval is a bulk write, and not a slow search.
	bulkWriteInterval = 500 * time.Millisecond
	minBulkWriteBytes = 1 << 20
)

// earlyStaging is the result of [Assessor.StartStaging].
type earlyStaging struct {
	cancel context.CancelFunc
	// isStarted is closed when the planning begins.
	isStarted chan struct{}
	// statements is final once isPlanned is closed, and digests once isDone is. Each is nil after a failure.
	isPlanned  chan struct{}
	statements []string
	isDone     chan struct{}
	digests    resultdigest.Digest
}

// StartStaging implements [rehearsal.Hooks.StartBesideFile]. Unless a.MustCompare is set, it stages only
// if the file still writes after Config.MinDuration. It ignores errors, because Assess then stages again.
func (a *Assessor) StartStaging(ctx context.Context, start rehearsal.Start) (stop func()) {
	// Another session's work could block such a file, or change its result.
	isSensitive := start.HasLoginTrigger || start.Program.SetvalMode != analyzer.SetvalForbidden ||
		slices.ContainsFunc(start.Footprint.Uses, func(group footprint.UseGroup) bool { return group.IsOpaque || group.TakesExplicitLock })
	if !a.Config.IsEnabled || isSensitive {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	early := &earlyStaging{cancel: cancel, isStarted: make(chan struct{}), isPlanned: make(chan struct{}), isDone: make(chan struct{})}
	a.early = early
	assessor := *a
	rule := start.Program.Overwrites
	go func() {
		defer close(early.isDone)
		_ = panics.Call(func() error { return assessor.stageEarly(ctx, start, rule) })
	}()
	return early.stop
}

func (e *earlyStaging) stop() {
	if e != nil {
		e.cancel()
		<-e.isDone
	}
}

func (a Assessor) stageEarly(ctx context.Context, start rehearsal.Start, rule overwrite.Rule) (err error) {
	if !a.MustCompare {
		err = clock.Sleep(ctx, a.Config.MinDuration.Duration())
	}
	if err != nil {
		return err
	}
	// The rehearsal modifies its own program.
	program, err := execution.NewProgram(start.Program.File, start.Program.Catalog)
	if err != nil {
		return err
	}
	program.Overwrites = rule
	connect := func(ctx context.Context) (*execution.Session, error) {
		return a.connectWithTimeout(ctx, minBatchTimeout)
	}
	trial := a.newTrial()
	defer trial.closeWorkers()
	trial.workers[0], err = connect(ctx)
	if err == nil && !a.MustCompare {
		err = waitForBulkWrite(ctx, trial.workers[0].GetConnection())
	}
	if err != nil {
		return err
	}
	close(a.early.isStarted)
	trial.plan, err = newPlan(ctx, trial.workers[0].GetConnection(), program, assumeLargeWrites(program, start.Footprint), start.Now, a.Config)
	// The file could see the gaps that staging leaves in a sequence.
	if err != nil || trial.UsesSequences && !start.HasPrivateSequences {
		return err
	}
	trial.bindScripts()
	a.early.statements = trial.listComparedStatements()
	close(a.early.isPlanned)
	err = trial.openComparison(ctx, connect)
	if err != nil {
		return err
	}
	staged, err := trial.computeStagedDigests(ctx, math.MaxInt64)
	if err == nil {
		a.early.digests = staged
	}
	return err
}

// waitForBulkWrite polls the WAL position of a branch, on which only the file writes.
func waitForBulkWrite(ctx context.Context, connection *pgx.Conn) error {
	previousPosition := int64(math.MaxInt64)
	for {
		var position int64
		err := connection.QueryRow(ctx, `SELECT pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_current_wal_insert_lsn(), '0/0')::pg_catalog.int8`).Scan(&position)
		if err != nil || position-previousPosition >= minBulkWriteBytes {
			return err
		}
		previousPosition = position
		err = clock.Sleep(ctx, bulkWriteInterval)
		if err != nil {
			return err
		}
	}
}

// assumeLargeWrites returns the expectation of a file whose steps are all slow, and whose possible writes are all large.
func assumeLargeWrites(program *execution.Program, preliminary *footprint.Footprint) expectation {
	const rowCount = maxInPlaceInserts + 1
	evidence := &rehearsal.Evidence{Footprint: preliminary, Durations: slices.Repeat([]time.Duration{time.Hour}, len(program.ListSteps()))}
	expected := expectation{Evidence: evidence}
	counts := map[uint32]map[footprint.UseKind]int64{}
	for _, group := range preliminary.Uses {
		for _, use := range group.Tables {
			if counts[use.RootOID] == nil {
				counts[use.RootOID] = map[footprint.UseKind]int64{}
			}
			counts[use.RootOID][use.Kind] = rowCount
		}
	}
	for _, oid := range preliminary.ListWrittenTables() {
		expected.writes = append(expected.writes, model.TableResult{
			Table:    program.Catalog.GetRoot(oid).QualifiedName,
			Inserted: counts[oid][footprint.UseInsert], Updated: counts[oid][footprint.UseUpdate], Deleted: counts[oid][footprint.UseDelete],
		})
	}
	return expected
}

// listComparedStatements returns the SQL that determines the result of computeStagedDigests.
func (j *job) listComparedStatements() []string {
	statements := []string{fmt.Sprint(j.fenced, j.fencedSQL, j.settings)}
	for _, s := range j.scripts {
		statements = slices.Concat(statements, s.fillRange[:], s.completions, []string{s.listWrites, strconv.FormatBool(j.comparesOwnRows(s.table))})
		for _, step := range s.rangeSteps {
			statements = append(statements, step.sql)
		}
	}
	return statements
}

// waitForDigests returns nil unless e, which may be nil, stages with the SQL of final within timeout.
func (e *earlyStaging) waitForDigests(final *job, timeout time.Duration) resultdigest.Digest {
	if e == nil {
		return nil
	}
	defer e.stop()
	select {
	case <-e.isStarted:
	default:
		return nil
	}
	defer time.AfterFunc(timeout, e.cancel).Stop()
	select {
	case <-e.isPlanned:
	case <-e.isDone:
	}
	if !slices.Equal(e.statements, final.listComparedStatements()) {
		return nil
	}
	<-e.isDone
	return e.digests
}
