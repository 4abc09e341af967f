package rehearsal

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/sql/relational"
)

const (
	// prescanDelay is the time after which a file that is still running has its views scanned beside it.
	prescanDelay = time.Second
	// maxPrescannedSteps excludes a file that is slow because of its length.
	maxPrescannedSteps = 40
	// maxPrescannedRows ends the scan of a step that is slow because of its writes.
	maxPrescannedRows = 100_000
)

// prescan is the scan of one step's view in a second session, while the file runs as written.
type prescan struct {
	// The other fields are final once done is closed. view is nil after any failure.
	done     chan struct{}
	view     *incremental.View
	duration time.Duration
}

// AnalyzeStep binds one step of program in the session of connection.
func AnalyzeStep(ctx context.Context, connection *pgx.Conn, program *execution.Program, step execution.Step) (*relational.Analysis, error) {
	analysis, err := analyzeText(ctx, connection, program, step)
	if err != nil || !program.ChangesMeaning {
		return analysis, err
	}
	const query = `SELECT pg_catalog.jsonb_object_agg(name, pg_catalog.current_setting(name)) FROM pg_catalog.unnest($1::pg_catalog.text[]) name`
	return analysis, connection.QueryRow(ctx, query, relational.CarriedSettings).Scan(&analysis.Settings)
}

func analyzeText(ctx context.Context, connection *pgx.Conn, program *execution.Program, step execution.Step) (*relational.Analysis, error) {
	session := relational.Session{Connection: connection, IsCreated: func(oid uint32) bool { return program.Catalog.GetTable(oid) == nil }}
	if step.Kind == execution.StepStatement {
		return session.Analyze(ctx, program.File.Statements[step.Index].SQL, false)
	}
	return session.Analyze(ctx, program.GetQuery(step).SQL, step.Kind == execution.StepCheck)
}

// startPrescans precedes the first step. connect may be nil.
func (r *Replay) startPrescans(ctx context.Context, program *execution.Program, connect func(context.Context) (*execution.Session, error)) (stop func()) {
	steps := program.ListSteps()
	if connect == nil || len(steps) > maxPrescannedSteps {
		return func() {}
	}
	prescans := map[int]*prescan{}
	for index := range steps {
		prescans[index] = &prescan{done: make(chan struct{})}
	}
	r.prescans = prescans
	now := r.Transaction.StartedAt
	ctx, cancel := context.WithCancel(ctx)
	var scanning sync.WaitGroup
	scanning.Go(func() {
		var session *execution.Session
		err := clock.Sleep(ctx, prescanDelay)
		if err == nil {
			session, err = connect(ctx)
		}
		if err == nil {
			defer session.Close()
		}
		for index, step := range steps {
			if err == nil {
				err = panics.Call(func() error {
					prescans[index].scanStep(ctx, session.GetConnection(), program, step, now)
					return nil
				})
			}
			close(prescans[index].done)
		}
	})
	return func() {
		cancel()
		scanning.Wait()
	}
}

// scanStep ignores errors, because the rehearsal's own session then repeats the scan and reports them.
func (p *prescan) scanStep(ctx context.Context, connection *pgx.Conn, program *execution.Program, step execution.Step, now time.Time) {
	analysis, err := AnalyzeStep(ctx, connection, program, step)
	if err != nil {
		return
	}
	tree, err := relational.Lower(analysis)
	if err != nil || slices.ContainsFunc(tree.ListInputs(), func(input *relational.Input) bool { return input.Kind != relational.InputTable }) {
		return
	}
	view := incremental.NewView(tree, now)
	startedAt := time.Now()
	if view.Scan(ctx, limitedReader{incremental.NewSessionReader(connection)}) == nil {
		p.view = view
		p.duration = time.Since(startedAt)
	}
}

// limitedReader fails for a result of more than maxPrescannedRows rows.
type limitedReader struct{ incremental.Reader }

func (r limitedReader) Queue(batch *pgx.Batch, query relational.Query, destination *[]relational.Row) {
	// A materialized query keeps its plan, whereas a limit on it would favour nested loops.
	query.SQL = fmt.Sprintf("WITH pgland_result AS MATERIALIZED (%s) TABLE pgland_result LIMIT %d", query.SQL, maxPrescannedRows+1)
	batch.Queue(query.SQL).Query(func(rows pgx.Rows) (err error) {
		*destination, err = incremental.CollectRows(rows)
		if len(*destination) > maxPrescannedRows {
			return relational.ErrTooManyRows
		}
		return err
	})
}

// WaitForPrescan returns the view of the step at index and the time of its scan, if a second
// session has scanned it for the same analysis or does so within timeout. Otherwise the view is nil.
func (r *Replay) WaitForPrescan(ctx context.Context, index int, analysis *relational.Analysis, timeout time.Duration) (*incremental.View, time.Duration) {
	scan := r.prescans[index]
	if scan == nil {
		return nil, 0
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case <-ctx.Done():
	case <-scan.done:
		if scan.view != nil && scan.view.GetTree().GetAnalysis().IsEquivalent(analysis) {
			return scan.view, scan.duration
		}
	}
	return nil, 0
}
