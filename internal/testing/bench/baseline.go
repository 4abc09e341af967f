package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	// maxBareAttempts covers deadlocks with customers.
	maxBareAttempts = 5
	// maxSealAttempts is the number of rehearsals that pgland allows itself.
	maxSealAttempts         = 3
	maxSerializableAttempts = 100
	// baselineDurationFactor times Scenario.QuietDuration limits each baseline.
	baselineDurationFactor = 3
	pingCount              = 100
)

var errSealConflict = errors.New("the hot row changed since the rehearsal")

// Baseline is the result of executing the valid proposals one at a time, under
// the load, without pgland.
type Baseline struct {
	Name        string `json:"name"`
	MaxAttempts int    `json:"max_attempts"`
	// Count is the number of proposals that were tried before the time limit.
	Count          int `json:"count"`
	CommittedCount int `json:"committed_count"`
	// PromptCount counts those that committed within three attempts.
	PromptCount int `json:"committed_within_three_attempts_count"`
	// Latency runs from the first attempt to the commit.
	Latency workload.Histogram `json:"latency"`
	// CustomerErrorCounts counts the customers' errors meanwhile, by SQLSTATE.
	CustomerErrorCounts map[string]int64 `json:"customer_error_counts"`
}

// baselineMethod is one way to execute a proposal without pgland.
type baselineMethod struct {
	name        string
	maxAttempts int
	attempt     func(context.Context, *pgx.Conn, workload.Proposal) error
	// onCommit may be nil.
	onCommit func(workload.Proposal, time.Duration)
}

func (r *runner) measureBaselines(ctx context.Context, report *Report) error {
	methods := []baselineMethod{{"bare", maxBareAttempts, attemptBare, report.addBareLatency}}
	if r.scenario.ComparesRetries {
		methods = append(methods,
			baselineMethod{"seal-and-retry", maxSealAttempts, attemptSealed, nil},
			baselineMethod{"serializable", maxSerializableAttempts, attemptSerializable, nil})
	}
	if r.scenario.SkipsBaselines {
		methods = nil
	}
	conn, err := workload.Connect(ctx, r.target.AppURL)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	load, err := workload.StartLoad(ctx, r.getLoadOptions())
	if err != nil {
		return err
	}
	defer load.Stop()
	_ = clock.Sleep(ctx, r.scenario.getWarmupDuration())
	for range pingCount {
		startTime := time.Now()
		if err := conn.Ping(ctx); err != nil {
			return err
		}
		report.RoundTrip.Record(time.Since(startTime))
	}

	for _, method := range methods {
		r.Logger.InfoContext(ctx, "measuring a baseline", "name", method.name)
		batches, err := r.scenario.generateBatches(r.layout, r.runID+"-"+method.name)
		if err != nil {
			return err
		}
		load.TakeResult()
		baseline, err := method.runProposals(ctx, conn, listValidProposals(batches), baselineDurationFactor*r.scenario.QuietDuration)
		if err != nil {
			return err
		}
		baseline.CustomerErrorCounts = load.TakeResult().ErrorCounts
		report.Baselines = append(report.Baselines, baseline)
	}
	return nil
}

func (m baselineMethod) runProposals(ctx context.Context, conn *pgx.Conn, proposals []workload.Proposal, timeLimit time.Duration) (Baseline, error) {
	baseline := Baseline{Name: m.name, MaxAttempts: m.maxAttempts}
	deadline := time.Now().Add(timeLimit)
	for _, proposal := range proposals {
		startTime := time.Now()
		if startTime.After(deadline) {
			break
		}
		baseline.Count++
		for attempt := 1; attempt <= m.maxAttempts; attempt++ {
			err := m.attempt(ctx, conn, proposal)
			if isRetryable(err) {
				continue
			}
			if err != nil {
				return Baseline{}, fmt.Errorf("%s baseline of %s: %w", m.name, proposal.Name, err)
			}
			duration := time.Since(startTime)
			baseline.CommittedCount++
			baseline.Latency.Record(duration)
			if attempt <= maxSealAttempts {
				baseline.PromptCount++
			}
			if m.onCommit != nil {
				m.onCommit(proposal, duration)
			}
			break
		}
	}
	return baseline, nil
}

func isRetryable(err error) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return errors.Is(err, errSealConflict) || ok && slices.Contains([]string{"40001", "40P01"}, serverError.Code)
}

// executeStatements sends the change, and the checks that plain PostgreSQL can
// run, one statement at a time as psql does.
func executeStatements(ctx context.Context, transaction pgx.Tx, proposal workload.Proposal) error {
	statements := slices.Clone(proposal.Statements)
	for _, check := range proposal.Checks {
		if check.IsStandalone {
			statements = append(statements, check.SQL)
		}
	}
	for _, statement := range statements {
		if _, err := transaction.Exec(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

func attemptBare(ctx context.Context, conn *pgx.Conn, proposal workload.Proposal) error {
	return pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error { return executeStatements(ctx, transaction, proposal) })
}

func attemptSerializable(ctx context.Context, conn *pgx.Conn, proposal workload.Proposal) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.Serializable}, func(transaction pgx.Tx) error {
		return executeStatements(ctx, transaction, proposal)
	})
}

// attemptSealed rehearses, and commits only if the hot row has not changed since.
// It is the best case of that design: the rehearsal is a transaction on the
// primary that is rolled back, so it needs no branch, and no other row is sealed.
func attemptSealed(ctx context.Context, conn *pgx.Conn, proposal workload.Proposal) error {
	const versionSQL = "SELECT xmin::text FROM accounts WHERE id = $1"
	var rehearsedVersion, currentVersion string
	if err := conn.QueryRow(ctx, versionSQL, workload.HotAccountID).Scan(&rehearsedVersion); err != nil {
		return err
	}
	rehearsal, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(executeStatements(ctx, rehearsal, proposal), rehearsal.Rollback(ctx)); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, conn, func(landing pgx.Tx) error {
		if err := landing.QueryRow(ctx, versionSQL+" FOR NO KEY UPDATE", workload.HotAccountID).Scan(&currentVersion); err != nil {
			return err
		}
		if currentVersion != rehearsedVersion {
			return errSealConflict
		}
		return executeStatements(ctx, landing, proposal)
	})
}
