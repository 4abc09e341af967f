package store

// functions/50_holds.sql in package install has the invariants of this file.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype/zeronull"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/model"
)

var (
	// ErrFreezeChanged means that the current freeze is not the one that the request names.
	ErrFreezeChanged = errors.New("landings were frozen again since the freeze was read")
	// ErrUnorderedTimes means that a request would leave no time between LandingTimes.At and LandingTimes.Before.
	ErrUnorderedTimes = errors.New("the landing's time at must precede its time before, including one of an earlier request")
)

// SchemaSessionPrefix precedes the ID of a schema step in the application_name of its session.
const SchemaSessionPrefix = "pgland_schema_"

const terminationPollInterval = 20 * time.Millisecond

const (
	// freezeQuery returns a *model.Freeze.
	freezeQuery = `SELECT (SELECT to_jsonb(f) FROM pgland.freezes f)`
	// WindowsQuery returns a []model.Window.
	WindowsQuery = `SELECT coalesce(jsonb_agg(w ORDER BY name), '[]') FROM (
		SELECT name, tables, days, left(start_time::text, 5) AS start, left(end_time::text, 5) AS end, time_zone FROM pgland.landing_windows) w`

	// holdColumns are the LandingTimes, the Hold and the Override of the proposal p.
	holdColumns = `jsonb_build_object('at', p.land_at, 'before', p.land_before),
		CASE WHEN p.state IN ('rehearsed', 'sealing', 'landing') THEN (pgland.find_hold(p.id, now())).hold END,
		(SELECT to_jsonb(o) FROM pgland.overrides o WHERE proposal_id = coalesce(p.series_id, p.id)), p.held_since IS NOT NULL`
)

// GetSchedule returns the freeze, which may be nil, and the landing windows.
func (s *Store) GetSchedule(ctx context.Context) (freeze *model.Freeze, windows []model.Window, err error) {
	err = s.pool.QueryRow(ctx, freezeQuery+`, (`+WindowsQuery+`)`).Scan(&freeze, &windows)
	return freeze, windows, err
}

// Freeze durably keeps every proposal without a later override from committing. It returns once the landings
// that had passed their check have ended. It replaces the current freeze, unless the same request has set that. requestKey identifies the request, or is empty.
func (s *Store) Freeze(ctx context.Context, principal, reason, requestKey string) (state model.FreezeState, err error) {
	batch := &pgx.Batch{}
	batch.Queue(`
		INSERT INTO pgland.freezes AS f (principal, reason, request_key) VALUES ($1, $2, nullif($3, ''))
		ON CONFLICT (is_singleton) DO UPDATE SET id = excluded.id, principal = $1, reason = $2, frozen_at = now(), request_key = excluded.request_key
		WHERE ((f.principal, f.reason, f.request_key) = ($1, $2, excluded.request_key)) IS NOT TRUE`, principal, reason, requestKey)
	batch.Queue(freezeQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&state.Freeze) })
	err = s.pool.ConfirmAwaitedWrite(ctx, batch)
	if err == nil {
		err = s.waitForCommittingLandings(ctx)
	}
	if err == nil {
		err = s.stopHeldSchemaSteps(ctx)
	}
	if err != nil {
		return model.FreezeState{}, fmt.Errorf("store the freeze: %w", err)
	}
	return state, nil
}

// waitForCommittingLandings locks the row of each started landing once. It waits for one row at a time, so it cannot deadlock.
func (s *Store) waitForCommittingLandings(ctx context.Context) error {
	var lockedIDs []string
	batch := newWrite()
	batch.Queue(`
		SELECT id FROM pgland.proposals WHERE state IN ('sealing', 'landing')
		EXCEPT SELECT * FROM (SELECT id FROM pgland.proposals WHERE state IN ('sealing', 'landing') FOR SHARE SKIP LOCKED)`,
	).Query(collectInto(&lockedIDs, pgx.RowTo[string]))
	err := s.sendWrite(ctx, s.pool, batch)
	for index := 0; err == nil && index < len(lockedIDs); index++ {
		batch = newWrite()
		batch.Queue(`SELECT FROM pgland.proposals WHERE id = $1 FOR SHARE`, lockedIDs[index])
		err = s.sendWrite(ctx, s.pool, batch)
	}
	return err
}

// stopHeldSchemaSteps ends the leases and then the sessions of the schema steps that are
// held, because CREATE INDEX CONCURRENTLY and a validation commit without any check.
func (s *Store) stopHeldSchemaSteps(ctx context.Context) error {
	const heldStepsSQL = `FROM pgland.proposals
		WHERE strategy = 'schema' AND state IN ('rehearsed', 'sealing', 'landing') AND (pgland.find_hold(id, now())).hold IS NOT NULL`
	batch := newWrite()
	batch.Queue(`SELECT pgland.recheck_landing(id, $1, deadline - now()) `+heldStepsSQL, LandingTimeout)
	err := s.sendWrite(ctx, s.pool, batch)
	for err == nil {
		var sessionCount int
		err = s.pool.QueryRow(ctx, `
			SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
			WHERE datname = current_database() AND usename IN (SELECT runner_name FROM pgland.roles) AND application_name IN (SELECT $1 || id `+heldStepsSQL+`)`,
			SchemaSessionPrefix).Scan(&sessionCount)
		if err != nil || sessionCount == 0 {
			break
		}
		err = clock.Sleep(ctx, terminationPollInterval)
	}
	return err
}

// Unfreeze durably ends the freeze with freezeID. It changes nothing if there is no freeze.
func (s *Store) Unfreeze(ctx context.Context, freezeID, principal, reason string) error {
	var remaining *model.Freeze
	batch := &pgx.Batch{}
	// The audit trail takes its actor and reason from the deleted row.
	batch.Queue(`UPDATE pgland.freezes SET principal = $2, reason = $3 WHERE id = $1`, freezeID, principal, reason)
	batch.Queue(`DELETE FROM pgland.freezes WHERE id = $1`, freezeID)
	batch.Queue(freezeQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&remaining) })
	err := s.pool.ConfirmAwaitedWrite(ctx, batch)
	switch {
	case err != nil:
		return fmt.Errorf("end the freeze: %w", err)
	case remaining != nil:
		return ErrFreezeChanged
	}
	return nil
}

// Override durably exempts an open proposal that is not a part from the windows, and from the freeze
// override.FreezeID. If another freeze is in force, it changes nothing and returns ErrFreezeChanged.
func (s *Store) Override(ctx context.Context, id string, override model.Override) (model.Proposal, error) {
	var current *model.Freeze
	batch := &pgx.Batch{}
	batch.Queue(`
		INSERT INTO pgland.overrides AS o SELECT id, $2, $3, $4 FROM pgland.proposals
		WHERE id = $1 AND series_id IS NULL AND state IN `+openStates+` AND NOT EXISTS (SELECT FROM pgland.freezes WHERE id <> $2)
		ON CONFLICT (proposal_id) DO UPDATE SET freeze_id = $2, principal = $3, reason = $4 WHERE o <> excluded`,
		id, override.FreezeID, override.Principal, override.Reason)
	batch.Queue(freezeQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&current) })
	batch.Queue(`UPDATE pgland.proposals SET version = version + 1 WHERE id = $1 AND state IN `+openStates, id)
	s.queueSignals(batch, id)
	err := s.pool.ConfirmAwaitedWrite(ctx, batch)
	switch {
	case err != nil:
		return model.Proposal{}, fmt.Errorf("store the override: %w", err)
	case current != nil && current.ID != override.FreezeID:
		return model.Proposal{}, ErrFreezeChanged
	}
	return s.GetProposal(ctx, id)
}

// queueLandingTimes replaces each bound of an open proposal that is not zero in times.
func queueLandingTimes(batch *pgx.Batch, id, principal string, times model.LandingTimes) {
	if times.At.IsZero() && times.Before.IsZero() {
		return
	}
	batch.Queue(`
		UPDATE pgland.proposals SET land_at = coalesce($3, land_at), land_before = coalesce($4, land_before), land_times_set_by = $2,
		  policy_version = 0, version = version + 1
		WHERE id = $1 AND series_id IS NULL AND state IN `+openStates+`
		  AND (land_at, land_before) IS DISTINCT FROM (coalesce($3, land_at), coalesce($4, land_before))`,
		id, principal, zeronull.Timestamptz(times.At), zeronull.Timestamptz(times.Before))
	// The locks wait for a part that has passed its check.
	batch.Queue(`UPDATE pgland.proposals SET policy_version = 0 WHERE id = ANY (ARRAY(
		SELECT id FROM pgland.proposals WHERE series_id = $1 AND state IN `+openStates+` ORDER BY id FOR NO KEY UPDATE))`, id)
}

// convertTimesError returns ErrUnorderedTimes for that error of queueLandingTimes, and any other err unchanged.
func convertTimesError(err error) error {
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if ok && databaseError.ConstraintName == "land_times_are_ordered" {
		return ErrUnorderedTimes
	}
	return err
}

// RecheckLandings starts the landings whose holds have ended, and returns those that may no longer
// commit to StateRehearsed, which ends their leases. rehearsedTimeout is that of [Update].
func (s *Store) RecheckLandings(ctx context.Context, rehearsedTimeout time.Duration) error {
	var ids []string
	batch := newWrite()
	batch.Queue(`SELECT pgland.recheck_landings($1, $2)`, LandingTimeout, rehearsedTimeout).Query(collectInto(&ids, pgx.RowTo[string]))
	err := s.sendWrite(ctx, s.pool, batch)
	if err != nil || len(ids) == 0 {
		return err
	}
	return s.sendWrite(ctx, s.pool, newWrite(), append(ids, SignalLandingWork)...)
}

// RecheckLanding is RecheckLandings for one proposal whose verdict the policy has rejected.
// strategy is that of the attempt. Only StrategyShadow can start during a hold.
func (s *Store) RecheckLanding(ctx context.Context, id string, strategy model.Strategy, rehearsedTimeout time.Duration) error {
	batch := newWrite()
	batch.Queue(`UPDATE pgland.proposals SET strategy = $2 WHERE id = $1 AND state IN ('sealing', 'landing')`, id, strategy)
	batch.Queue(`SELECT pgland.recheck_landing($1, $2, $3)`, id, LandingTimeout, rehearsedTimeout)
	return s.sendWrite(ctx, s.pool, batch, id)
}
