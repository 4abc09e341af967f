package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/testing/checker/commitlog"
)

const (
	// maxExecutionCount bounds the search for generated columns. A column that
	// takes one of two random values is missed with probability 2^-11.
	maxExecutionCount = 12
	undefinedTable    = "42P01"
)

// Landing is a transaction that inserted a verdict in the state "landed".
type Landing struct {
	Source string
	Role   string
	// ExecutedAt is the value of now() in the landing, as text.
	ExecutedAt string
	// Changes holds the transaction's writes to user tables.
	Changes []commitlog.Change
}

// Effect is a message that a landing must release.
type Effect struct {
	Destination, IdempotencyKey string
	// Payload is JSON text.
	Payload string
}

// Outcome is the model's judgement of one landing.
type Outcome struct {
	// Mismatch is empty if the landing equals its re-execution and passes its checks.
	Mismatch string
	Effects  []Effect
	// HasGeneratedValues is true if some columns were left out of the comparison.
	HasGeneratedValues bool
	// SwappedCounts has the row writes that a swap amounts to.
	SwappedCounts map[WriteKind]int64
}

// WriteKind is an operation on a root table.
type WriteKind struct {
	Operation commitlog.Operation
	Root      string
}

// execution is what one run of a change, or of the landed rows, produced.
type execution struct {
	images images
	// failure describes a SQL error or a failed check.
	failure string
	effects []Effect
	// needsTemporaryTables means that a check or an effect read a table that the
	// change created, which applying the landed rows does not.
	needsTemporaryTables bool
}

// CheckLanding compares a landing with its re-execution on the current state.
// It applies only a swap, so call Apply next, with landing.Changes, which it completes.
//
// Checks and effect queries run on the rows that landed, so that they see the
// generated values that landed.
func (d *Database) CheckLanding(ctx context.Context, landing Landing) (Outcome, error) {
	sections, err := splitFile(landing.Source)
	if err != nil {
		return Outcome{}, fmt.Errorf("read the proposal file: %w", err)
	}
	if err := d.flush(ctx); err != nil {
		return Outcome{}, err
	}
	if _, err := d.session.Exec(ctx, "CALL checker.truncate_capture_tables()"); err != nil {
		return Outcome{}, err
	}
	if d.swappedJobID != "" {
		return d.checkSwap(ctx, landing, sections)
	}
	changeSections := slices.DeleteFunc(slices.Clone(sections), func(s section) bool { return s.kind != "change" })
	querySections := slices.DeleteFunc(sections, func(s section) bool { return s.kind == "change" })
	if err := d.inferDeletedRows(ctx, landing, changeSections); err != nil {
		return Outcome{}, err
	}
	landed, err := d.execute(ctx, landing, landing.Changes, nil, querySections)
	if err != nil {
		return Outcome{}, err
	}
	if !landed.needsTemporaryTables {
		querySections = nil
	}
	first, err := d.execute(ctx, landing, nil, changeSections, querySections)
	if err != nil {
		return Outcome{}, err
	}
	if landed.needsTemporaryTables {
		landed.failure, landed.effects = "", first.effects
	}
	outcome := Outcome{Mismatch: first.failure, Effects: landed.effects}
	if outcome.Mismatch != "" {
		return outcome, nil
	}
	generated := generatedColumns{}
	for executionCount := 1; ; executionCount++ {
		if outcome.Mismatch = describeDifference(landed.images, first.images, generated); outcome.Mismatch == "" {
			outcome.Mismatch, outcome.HasGeneratedValues = landed.failure, executionCount > 1
			return outcome, nil
		} else if executionCount == maxExecutionCount {
			return outcome, nil
		}
		next, err := d.execute(ctx, landing, nil, changeSections, nil)
		if err != nil {
			return Outcome{}, err
		}
		generated.addDifferences(first.images, next.images)
	}
}

// execute applies rows, runs changes and then queries, and rolls back.
func (d *Database) execute(ctx context.Context, landing Landing, rows []commitlog.Change, changes, queries []section) (result execution, err error) {
	transaction, err := d.session.Begin(ctx)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, transaction.Rollback(ctx)) }()
	// A value in checker.now also turns on the capture triggers.
	if _, err := transaction.Exec(ctx, "SELECT set_config('checker.now', $1, true)", landing.ExecutedAt); err != nil {
		return result, err
	}
	if err := d.applyInTransaction(ctx, transaction, rows); err != nil {
		return result, err
	}
	setRole := "SET LOCAL SESSION AUTHORIZATION " + pgx.Identifier{landing.Role}.Sanitize()
	for _, change := range changes {
		if err := executeChange(ctx, transaction, landing.Role, change); err != nil {
			return result, result.recordFailure("the change", err)
		}
	}
	if _, err := transaction.Exec(ctx, "SET CONSTRAINTS ALL IMMEDIATE; RESET SESSION AUTHORIZATION"); err != nil {
		return result, result.recordFailure("a deferred constraint", err)
	}
	if result.images, err = readImages(ctx, transaction); err != nil || len(queries) == 0 {
		return result, err
	}
	if _, err := transaction.Exec(ctx, "CALL checker.fill_transition_tables();"+setRole); err != nil {
		return result, err
	}
	for _, query := range queries {
		if err := result.runQuery(ctx, transaction, query); err != nil {
			return result, result.recordFailure(query.kind+" "+query.argument, err)
		}
	}
	return result, nil
}

func (d *Database) applyInTransaction(ctx context.Context, transaction pgx.Tx, changes []commitlog.Change) error {
	if len(changes) == 0 {
		return nil
	}
	landed := newBatch()
	for _, change := range changes {
		if err := d.addChange(landed, change); err != nil {
			return err
		}
	}
	if _, err := transaction.Exec(ctx, "SET LOCAL session_replication_role = replica; SET LOCAL enable_seqscan = off"); err != nil {
		return err
	}
	for _, tableChanges := range landed.tables {
		if err := tableChanges.write(ctx, transaction); err != nil {
			return err
		}
	}
	_, err := transaction.Exec(ctx, "SET LOCAL enable_seqscan = on")
	return err
}

func (e *execution) runQuery(ctx context.Context, transaction pgx.Tx, query section) error {
	if query.kind == "check" {
		results, err := transaction.Conn().PgConn().Exec(ctx, query.sql).ReadAll()
		if err == nil && len(results[0].Rows) > 0 && e.failure == "" {
			e.failure = fmt.Sprintf("check %s returns %d rows at the commit point, first %.200q", query.argument, len(results[0].Rows), results[0].Rows[0])
		}
		return err
	}
	rows, _ := transaction.Query(ctx, "SELECT idempotency_key::text, payload::jsonb::text FROM ("+query.sql+"\n) effect", pgx.QueryExecModeExec)
	effect := Effect{Destination: query.argument}
	_, err := pgx.ForEachRow(rows, []any{&effect.IdempotencyKey, &effect.Payload}, func() error {
		e.effects = append(e.effects, effect)
		return nil
	})
	return err
}

// recordFailure keeps an error of the proposal's SQL and returns any other.
func (e *execution) recordFailure(part string, err error) error {
	failure, isSQLError := errors.AsType[*pgconn.PgError](err)
	if !isSQLError {
		return err
	}
	e.failure = fmt.Sprintf("%s fails at the commit point: %v", part, failure)
	e.needsTemporaryTables = failure.Code == undefinedTable
	return nil
}
