// Package store reads and writes proposals in the schema pgland.
//
// Invariants:
//
//  1. Every write is one round trip and commits asynchronously. A paused server
//     or a silent standby therefore never holds a lock on these tables.
//  2. Durability is a separate step. A verdict or a rehearsal is marked
//     confirmed only after the connection that saw it has proven it durable on a
//     majority, and no read returns one that is not marked.
//  3. Work on a proposal needs a [Lease]. Each claim increases the fencing token
//     and each write under a lease checks it, so a worker that was presumed dead
//     changes nothing.
package store

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"github.com/pgland/pgland/internal/cluster/primary"
)

var (
	// ErrNotFound means that no proposal has the ID.
	ErrNotFound = errors.New("no such proposal")
	// ErrIdempotencyConflict means that the submitter used the key for another submission.
	ErrIdempotencyConflict = errors.New("the idempotency key belongs to another submission")
	// ErrTooManyOpen means that a submission would exceed MaxOpenProposals.
	ErrTooManyOpen = errors.New("too many proposals are open")
	// ErrSubmitterLimit means that a submission would exceed MaxOpenPerSubmitter.
	ErrSubmitterLimit = errors.New("the principal has too many open proposals")
	// ErrUnconfirmed means that the proposal has a verdict that is not yet known
	// to be durable on a majority. A retry is safe.
	ErrUnconfirmed = errors.New("the proposal's outcome is not yet confirmed by a majority of the database nodes")
	// ErrLeaseLost means that the proposal has a verdict or another worker.
	ErrLeaseLost = errors.New("the lease on the proposal is lost")
)

// openStates is the SQL list of the states that have no verdict.
const openStates = `('queued', 'rehearsing', 'rehearsed', 'sealing', 'landing')`

// Store is safe for concurrent use.
type Store struct {
	// OnVerdict, if set before the first use, is called for each verdict that this Store
	// confirms, with "landed" or the reason of the refusal.
	OnVerdict func(outcome string)

	heartbeats heartbeatHistory
	pool       *primary.Pool
	logger     *slog.Logger
	signals    signalHub
	// senderID follows the name in each notification, so that this Store delivers its own signals only once.
	senderID string
	// confirmationSlots admits maxConcurrentConfirmations calls of confirmRecords.
	confirmationSlots *semaphore.Weighted
}

// New returns a Store. Until Run is called, waits fall back on polling.
func New(pool *primary.Pool, logger *slog.Logger) *Store {
	return &Store{pool: pool, logger: logger, senderID: rand.Text(), confirmationSlots: semaphore.NewWeighted(maxConcurrentConfirmations)}
}

type batchSender interface {
	SendBatch(ctx context.Context, batch *pgx.Batch) pgx.BatchResults
}

// newWrite starts a batch that is one asynchronously committed transaction.
func newWrite() *pgx.Batch {
	batch := &pgx.Batch{}
	batch.Queue(`SELECT set_config('synchronous_commit', 'off', true)`)
	return batch
}

// genericPlansSQL precedes statements that find their rows by key. Planning those takes longer than executing them.
const genericPlansSQL = `SELECT set_config('plan_cache_mode', 'force_generic_plan', true)`

// newKeyedWrite is newWrite with genericPlansSQL.
func newKeyedWrite() *pgx.Batch {
	batch := newWrite()
	batch.Queue(genericPlansSQL)
	return batch
}

func (s *Store) queueSignals(batch *pgx.Batch, signals ...string) {
	if len(signals) > 0 {
		batch.Queue(`SELECT pg_notify($1, signal || ' ' || $3) FROM unnest($2::text[]) signal`, notificationChannel, signals, s.senderID)
	}
}

// sendWrite commits batch and sends the named signals to every server.
func (s *Store) sendWrite(ctx context.Context, sender batchSender, batch *pgx.Batch, signals ...string) error {
	s.queueSignals(batch, signals...)
	if err := sender.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	for _, signal := range signals {
		s.signals.send(signal)
	}
	return nil
}

// collectInto returns a batch callback that stores a query's rows in destination.
func collectInto[T any](destination *[]T, scan pgx.RowToFunc[T]) func(pgx.Rows) error {
	return func(rows pgx.Rows) (err error) {
		*destination, err = pgx.CollectRows(rows, scan)
		return err
	}
}
