package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// confirmationDelay leaves a new record to the worker that wrote it.
const confirmationDelay = 100 * time.Millisecond

// maxConcurrentConfirmations limits the pooled connections that workers occupy while they wait for standbys.
const maxConcurrentConfirmations = 3

// restoredFlagsKey is the key of restoreConfirmedFlags in a connection's custom data.
const restoredFlagsKey = "pgland.restored_flags"

// sendDurableWrite is sendWrite that also proves the write durable. Workers may
// act on the signals before that, because whatever they write comes later in
// the log. Later reads are as current as after [Store.ConfirmMajority].
func (s *Store) sendDurableWrite(ctx context.Context, batch *pgx.Batch, signals ...string) error {
	connection, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer connection.Release()
	if err := s.sendWrite(ctx, connection, batch, signals...); err != nil {
		return err
	}
	if err := s.pool.Confirm(ctx, connection.Conn()); err != nil {
		return err
	}
	return s.restoreConfirmedFlags(ctx, connection.Conn())
}

// sendAwaitedWrite is sendDurableWrite for a write that a later request can replace. See [primary.Pool.ConfirmAwaitedWrite].
func (s *Store) sendAwaitedWrite(ctx context.Context, batch *pgx.Batch, signals ...string) error {
	s.queueSignals(batch, signals...)
	err := s.pool.ConfirmAwaitedWrite(ctx, batch)
	if err != nil {
		return err
	}
	for _, signal := range signals {
		s.signals.send(signal)
	}
	return s.ConfirmMajority(ctx)
}

// Confirm proves a proposal's verdict and rehearsals durable, and makes them
// visible to readers. It reports whether it confirmed a verdict.
func (s *Store) Confirm(ctx context.Context, id string) (hasVerdict bool, err error) {
	return s.confirmRecords(ctx, true, `proposal_id = $1`, `proposal_id = $1`, id)
}

// ConfirmAbandoned is Confirm for the records whose worker failed to do so.
func (s *Store) ConfirmAbandoned(ctx context.Context) (hasVerdict bool, err error) {
	// The comparison holds for a record from the future, after a clock change.
	return s.confirmRecords(ctx, false, `decided_at NOT BETWEEN now() - $1::interval AND now() + $1::interval`, `true`, confirmationDelay)
}

// ConfirmMajority is [primary.Pool.ConfirmMajority]. After it, reads also show every verdict
// and rehearsal that any server reported before the call.
func (s *Store) ConfirmMajority(ctx context.Context) error {
	return s.pool.ConfirmMajority(ctx, s.restoreConfirmedFlags)
}

// restoreConfirmedFlags confirms every record, once per connection. The flag "confirmed" commits
// asynchronously, so a crash or a failover can reset it after its record was reported. Both
// end every connection, so no flag is reset between two calls with the same connection.
func (s *Store) restoreConfirmedFlags(ctx context.Context, connection *pgx.Conn) error {
	connectionData := connection.PgConn().CustomData()
	if connectionData[restoredFlagsKey] == true {
		return nil
	}
	_, err := s.confirmOnConnection(ctx, connection, false, `true`, `true`)
	connectionData[restoredFlagsKey] = err == nil
	return err
}

// confirmRecords is confirmOnConnection with a connection of the pool.
func (s *Store) confirmRecords(ctx context.Context, expectsRecords bool, verdictCondition, rehearsalCondition string, argument any) (bool, error) {
	if err := s.confirmationSlots.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.confirmationSlots.Release(1)
	connection, err := s.pool.Acquire(ctx)
	if err != nil {
		return false, err
	}
	defer connection.Release()
	return s.confirmOnConnection(ctx, connection.Conn(), expectsRecords, verdictCondition, rehearsalCondition, argument)
}

// confirmOnConnection saves a round trip if expectsRecords, at the price of a
// synchronous commit even when there are none.
func (s *Store) confirmOnConnection(ctx context.Context, connection *pgx.Conn, expectsRecords bool, verdictCondition, rehearsalCondition string, arguments ...any) (bool, error) {
	var verdictIDs, rehearsalIDs []string
	var rehearsalNumbers []int
	listing := &pgx.Batch{}
	listing.Queue(genericPlansSQL)
	listing.Queue(`
		SELECT ARRAY(SELECT proposal_id FROM pgland.verdicts WHERE NOT confirmed AND `+verdictCondition+`),
		       array_agg(proposal_id), array_agg(number)
		FROM pgland.rehearsals WHERE NOT confirmed AND `+rehearsalCondition, arguments...,
	).QueryRow(func(row pgx.Row) error { return row.Scan(&verdictIDs, &rehearsalIDs, &rehearsalNumbers) })
	if !expectsRecords {
		if err := connection.SendBatch(ctx, listing).Close(); err != nil || len(verdictIDs)+len(rehearsalIDs) == 0 {
			return false, err
		}
		listing = &pgx.Batch{}
	}
	if err := s.pool.Confirm(ctx, connection, listing.QueuedQueries...); err != nil {
		return false, fmt.Errorf("confirm on a majority: %w", err)
	} else if len(verdictIDs)+len(rehearsalIDs) == 0 {
		return false, nil
	}

	// Locking the proposals first, in order, keeps concurrent calls from deadlocking.
	ids := slices.Concat(verdictIDs, rehearsalIDs)
	batch := newKeyedWrite()
	batch.Queue(`UPDATE pgland.proposals SET version = version + 1, landed_lsn = CASE state WHEN 'landed' THEN pg_current_wal_insert_lsn() END
		WHERE id = ANY (ARRAY(SELECT id FROM pgland.proposals WHERE id = ANY ($1) ORDER BY id FOR NO KEY UPDATE))`, ids)
	var outcomes []string
	batch.Queue(`UPDATE pgland.verdicts SET confirmed = true WHERE proposal_id = ANY ($1) AND NOT confirmed
		RETURNING coalesce(refusal ->> 'reason', state)`, verdictIDs).Query(collectInto(&outcomes, pgx.RowTo[string]))
	if len(rehearsalIDs) > 0 {
		batch.Queue(`UPDATE pgland.rehearsals SET confirmed = true
			WHERE NOT confirmed AND (proposal_id, number) IN (SELECT * FROM unnest($1::text[], $2::int[]))`, rehearsalIDs, rehearsalNumbers)
	}
	signals := slices.Clone(ids)
	for _, id := range verdictIDs {
		signals = append(signals, formatVerdictSignal(id))
	}
	err := s.sendWrite(ctx, connection, batch, signals...)
	if err == nil && s.OnVerdict != nil {
		for _, outcome := range outcomes {
			s.OnVerdict(outcome)
		}
	}
	return len(verdictIDs) > 0, err
}
