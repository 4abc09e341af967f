package execution

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// Options selects what a Transaction observes beyond its result.
type Options struct {
	// IsRehearsal means that the transaction runs on a branch, and that the caller calls QueuePermissions.
	IsRehearsal bool
	// CommitsWithoutVerdict means that the transaction runs none of the file's steps, and commits although it writes no verdict.
	CommitsWithoutVerdict bool
	// MinTypedRowCount, unless it is 0, is the number of writes from which a statement as
	// written keeps its rows in temporary tables. It must be 0 on a primary.
	MinTypedRowCount int
	// RecordsAccesses fills Outcome.AccessedTables. It costs time for each
	// table of the database.
	RecordsAccesses bool
	// RecordsRows fills Outcome.RowLocks and the rows of Outcome.Writes.
	RecordsRows bool
	// RecordsKeys fills Outcome.UpdatedKeys.
	RecordsKeys bool
	// KeptWriteLimit is the size up to which Outcome.RowWrites is filled.
	KeptWriteLimit WriteLimit
	// RehearsedRows is optional. It has the stored rows of the first rehearsal, which QueueRowLog does not repeat.
	RehearsedRows rowlog.Dictionary
	// IsolatedSequences are locked, and restored by a rollback, if they still have these positions.
	IsolatedSequences SequencePositions
	// WatchKey, unless it is 0, is an advisory lock to hold until the transaction ends.
	WatchKey int64
	// ValidateEffect returns an error for an effect that cannot be delivered.
	ValidateEffect func(model.Effect) error
	// Cipher encrypts what a landing stores. A rehearsal needs none.
	Cipher *encryption.Cipher
}

// NewWatchKey returns a value for Options.WatchKey.
func NewWatchKey() int64 {
	return 1 + mathrand.Int64N(math.MaxInt64)
}

// Transaction is one execution of a Program.
type Transaction struct {
	// Secret authorizes calls of pgland's privileged SQL functions.
	Secret string
	// StartedAt is the value of now().
	StartedAt time.Time

	session *Session
	program *Program
	options Options
	// tracer is startedTracer while the transaction is recording.
	tracer        *analyzer.Tracer
	startedTracer *analyzer.Tracer

	observations
	// hasTypedCapture is true once any statement has been queued with typed capture.
	hasTypedCapture bool
	// smallStatementIndexes is the result of FindSmallStatements.
	smallStatementIndexes []int
	// isRestored is true from Restore to the next QueueParts.
	isRestored bool
	audit      audit
	// objectChanges is read after each batch of parts, if canChangeObjects.
	objectChanges    []model.ObjectChange
	canChangeObjects bool
	// countsCreatedRows makes a landing scan its created tables, as a rehearsal does.
	countsCreatedRows bool
	// hasDeferrableTriggers is true if a table of the user's had one when the execution began.
	hasDeferrableTriggers bool
	// markTime and markWriteCount are the database's clock and the number of
	// captured writes at the most recent mark.
	markTime       time.Time
	markWriteCount int64
	// logsStatements is true if PostgreSQL's own statement log can miss the file's statements, although it is on.
	logsStatements bool
	// lockStateSources is nil until QueuePermissions has run for opaque code.
	lockStateSources *lockStateSources
}

// Begin starts an execution, and a transaction unless the caller has. It returns
// ErrSchemaChanged if program's catalog or dependencies are outdated. The caller
// ends the transaction in any case.
func (s *Session) Begin(ctx context.Context, program *Program, options Options) (*Transaction, error) {
	transaction, err := s.BeginWithoutSetup(ctx, program, options)
	if err != nil {
		return transaction, err
	}
	batch := &pgx.Batch{}
	transaction.QueueInitialSetup(batch)
	return transaction, transaction.Send(ctx, batch)
}

// BeginWithoutSetup is the part of Begin that acquires options.WatchKey. The caller
// continues with QueueInitialSetup once its watchdog is running.
func (s *Session) BeginWithoutSetup(ctx context.Context, program *Program, options Options) (*Transaction, error) {
	options.WatchKey = cmp.Or(options.WatchKey, NewWatchKey())
	transaction := &Transaction{
		Secret: rand.Text(), session: s, program: program, options: options, observations: newObservations(program),
	}
	if err := s.VerifyWritable(); err != nil {
		return transaction, err
	}
	if (s.hasSerializableDefault || s.isSerializableByTrigger) && !program.File.SelectsIsolationLevel {
		return transaction, &model.Refusal{
			Reason: model.ReasonUnsupported,
			Message: fmt.Sprintf("default_transaction_isolation is serializable for role %q, but a landing cannot make an open transaction fail with 40001",
				s.role),
			Hint: "Start the change with SET TRANSACTION ISOLATION LEVEL READ COMMITTED, and use LOCK TABLE or FOR UPDATE to exclude open transactions.",
		}
	}
	batch := &pgx.Batch{}
	if s.connection.PgConn().TxStatus() == 'I' {
		batch.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	}
	s.queuePlanDiscard(batch)
	s.recordUse(program.Dependencies)
	replacesFunctions := program.Queue != nil && len(program.Queue.Functions) > 0
	if program.isOpaque() || replacesFunctions || program.SetvalMode != analyzer.SetvalForbidden {
		batch.Queue(`SELECT pgland.lock_function_catalog()`)
	}
	if replacesFunctions {
		batch.Queue(`SELECT pgland.lock_user_functions()`)
	}
	batch.Queue(`SELECT pg_catalog.pg_advisory_xact_lock($1::pg_catalog.int8), pg_catalog.current_setting('log_statement'), pg_catalog.current_setting('log_min_duration_statement')`,
		options.WatchKey).QueryRow(func(row pgx.Row) error {
		var loggedClass, minDuration string
		err := row.Scan(nil, &loggedClass, &minDuration)
		// pgland.set_plan_dumps suppresses the log while opaque code runs.
		transaction.logsStatements = loggedClass == "mod" || program.isOpaque() && (loggedClass == "all" || minDuration == "0")
		return err
	})
	return transaction, transaction.Send(ctx, batch)
}

// VerifyWritable returns a *model.Refusal if an event trigger on login has made the session read-only.
func (s *Session) VerifyWritable() error {
	if !s.isReadOnlyByTrigger {
		return nil
	}
	return &model.Refusal{
		Reason:  model.ReasonUnsupported,
		Message: fmt.Sprintf("sessions of role %q are read-only, because an event trigger on login sets default_transaction_read_only", s.role),
	}
}

// QueueInitialSetup completes BeginWithoutSetup. Its statements keep locks on system
// catalogs and on users' tables until the transaction ends.
func (t *Transaction) QueueInitialSetup(batch *pgx.Batch) {
	if len(t.options.IsolatedSequences) > 0 {
		positions, _ := json.Marshal(t.options.IsolatedSequences) // A map of integers has no error.
		batch.Queue(`SELECT pgland.isolate_sequences($1)`, string(positions))
	}
	batch.Queue(`SELECT pgland.begin_execution($1, $2), pg_catalog.to_json(pg_catalog.now())`, t.Secret, t.options.WatchKey).
		QueryRow(func(row pgx.Row) error { return row.Scan(nil, &t.StartedAt) })
	t.queueDeferredTriggerSetup(batch)
	if !t.options.IsRehearsal && !t.options.CommitsWithoutVerdict {
		t.queueStatementLog(batch)
		t.QueuePermissions(batch, t.program.isOpaque())
	}
	t.queueDependencyCheck(batch)
	t.queueSetup(batch)
}

func (t *Transaction) queueStatementLog(batch *pgx.Batch) {
	if !t.logsStatements {
		return
	}
	statements := []string{}
	for _, statement := range t.program.File.Statements {
		statements = append(statements, statement.SQL)
	}
	batch.Queue(`SELECT pgland.log_statements($1)`, statements)
}

// queueSetup starts the audit, and creates the program's temporary objects.
func (t *Transaction) queueSetup(batch *pgx.Batch) {
	if t.program.Queue != nil {
		t.queueInternalDDL(batch, boundStep{sql: t.program.Queue.SetupSQL, description: "the update queue"})
	}
	t.queueOmissions(batch)
	t.queueAuditBaseline(batch)
	for _, step := range t.program.ListSteps() {
		t.queueImageTableCreation(batch, t.program.steps[step])
	}
}

// queueFunctionDisabling makes calls that no rollback undoes fail until the verdict.
func (t *Transaction) queueFunctionDisabling(batch *pgx.Batch) {
	batch.Queue(`SELECT pgland.disable_functions($1, $2)`, t.Secret, proposal.ListIrreversiblePatterns())
	t.QueueOwnWrites(batch)
}

// QueueTableLoading loads the catalog entries of tables and their indexes, and runs none of the proposal's code.
func (*Transaction) QueueTableLoading(batch *pgx.Batch, tableOIDs []uint32) {
	if len(tableOIDs) > 0 {
		batch.Queue(`SELECT pg_catalog.pg_total_relation_size(oid), pg_catalog.pg_relation_is_updatable(oid, true) FROM pg_catalog.unnest($1::pg_catalog.oid[]) oid`, tableOIDs)
	}
}

// GetCaptureNumber returns the number of the last write that was sent.
func (t *Transaction) GetCaptureNumber() int64 { return t.capture.lastNumber }

// Send executes batch in one round trip, up to its first error.
func (t *Transaction) Send(ctx context.Context, batch *pgx.Batch) error {
	return translateError(t.translateEffectConflict(t.session.connection.SendBatch(ctx, batch).Close()))
}

// SetRecording sets RecordsAccesses, RecordsRows and the trace for later steps, and turns off RecordsKeys.
func (t *Transaction) SetRecording(isRecording bool) {
	t.options.RecordsAccesses = isRecording
	t.options.RecordsRows = isRecording
	t.options.RecordsKeys = false
	t.tracer = nil
	if isRecording {
		t.tracer = t.startedTracer
	}
}

// SequencePositions has the last value of each sequence by its quoted name, or nil for one that has returned none.
type SequencePositions map[string]*int64
