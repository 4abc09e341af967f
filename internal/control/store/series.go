package store

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// MaxOpenSeriesCount limits the open series, each of which can occupy a connection and a landing job for days.
const MaxOpenSeriesCount = 32

// Part is one part of a series.
type Part struct {
	ID string
	// AfterID is the part whose key range precedes this one, or "".
	AfterID string
	Number  int
	// KeyRange is the JSON object that was given to AddPart. It has the field landed_keys of a model.Series.
	KeyRange string
	// Verdict is empty, and DecidedAt is nil, until a verdict is confirmed.
	Verdict   model.State
	Reason    model.Reason
	DecidedAt *time.Time
	// Chance is that of the plan in the part's rehearsal.
	Chance             float64
	FailedAttemptCount int
	WriteCount         int64
}

// ListCurrentParts returns the last landed part of a series and the parts with later numbers, oldest first.
func (s *Store) ListCurrentParts(ctx context.Context, seriesID string) ([]Part, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := s.pool.Query(ctx, `
		SELECT id, coalesce(after_id, ''), part_number, encrypted_range, coalesce(v.state, ''), coalesce(v.refusal ->> 'reason', ''), v.decided_at,
		  coalesce((SELECT (report #> '{plan, chance}')::float8 FROM pgland.rehearsals WHERE proposal_id = id AND number = 1), 1),
		  (SELECT count(*) FROM pgland.attempts WHERE proposal_id = id AND attempt ->> 'stage' = 'landing'),
		  (SELECT coalesce(sum(count), 0)::bigint FROM pgland.list_result_counts(v.result))
		FROM pgland.proposals LEFT JOIN pgland.verdicts v ON v.proposal_id = id AND confirmed
		WHERE series_id = $1 AND part_number >= (SELECT pgland.count_landed_parts($1)) ORDER BY sequence_number`, seriesID)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Part, error) {
		part, err := pgx.RowToStructByPos[Part](row)
		if err == nil {
			err = cipher.DecryptText(&part.KeyRange)
		}
		return part, err
	})
}

// ListLandedPartIDs returns the IDs of the landed parts of a series, by their numbers.
func (s *Store) ListLandedPartIDs(ctx context.Context, seriesID string) (map[int]string, error) {
	ids := map[int]string{}
	var number int
	var id string
	rows, _ := s.pool.Query(ctx, `SELECT part_number, id FROM pgland.proposals WHERE series_id = $1 AND state = 'landed'`, seriesID)
	_, err := pgx.ForEachRow(rows, []any{&number, &id}, func() error {
		ids[number] = id
		return nil
	})
	return ids, err
}

// AddPart stores the part that follows previous, which is the zero Part for the first one, and
// requests its landing. It does nothing if the lease is lost, or previous has a successor that is not refused.
func (s *Store) AddPart(ctx context.Context, series Lease, previous Part, source, keyRange string) error {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	batch := newWrite()
	batch.Queue(`
		INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, source_hash, source_has_row_values,
		  min_lsn, deadline, land_requested_by, land_requested_at, series_id, after_id, part_number, encrypted_range)
		SELECT $3::text, submitter, E'\n' || $3, role_name, format('Part %s of series %s', $5::int, id), $6, $7, true,
		  pg_current_wal_insert_lsn(), now() + $9, land_requested_by, now(), id, nullif($4, ''), $5, $8
		FROM pgland.proposals WHERE `+isLeasedSeries+` FOR NO KEY UPDATE
		ON CONFLICT DO NOTHING`,
		series.ProposalID, series.Token, newProposalID(), previous.ID, previous.Number+1,
		cipher.EncryptText(source), computeSourceHash(source), cipher.EncryptText(keyRange), submissionTimeout)
	return s.sendWrite(ctx, s.pool, batch, SignalRehearsalWork)
}

const isLeasedSeries = `id = $1 AND lease_token = $2 AND state IN ('sealing', 'landing')`

// SetSeriesProgress replaces the progress text of a series, and moves its deadline to timeout from now.
func (s *Store) SetSeriesProgress(ctx context.Context, series Lease, progress string, timeout time.Duration) error {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	batch := newWrite()
	batch.Queue(`UPDATE pgland.proposals SET state = 'landing', progress = $3, deadline = now() + $4, version = version + 1 WHERE `+isLeasedSeries,
		series.ProposalID, series.Token, cipher.EncryptText(progress), timeout).Exec(requireLease)
	return s.sendWrite(ctx, s.pool, batch, series.ProposalID)
}

// FinishSeries gives a series whose last part has landed its own verdict, which still needs [Store.Confirm].
func (s *Store) FinishSeries(ctx context.Context, series Lease) error {
	batch := newWrite()
	batch.Queue(`
		WITH finished AS (
		  UPDATE pgland.proposals SET state = 'landed', progress = '', lease_owner = NULL, version = version + 1 WHERE `+isLeasedSeries+` RETURNING id)
		INSERT INTO pgland.verdicts (proposal_id, state, result) SELECT id, 'landed', pgland.describe_series(id) -> 'landed' FROM finished`,
		series.ProposalID, series.Token).Exec(requireLease)
	return s.sendWrite(ctx, s.pool, batch)
}

func requireLease(tag pgconn.CommandTag) error {
	if tag.RowsAffected() == 0 {
		return ErrLeaseLost
	}
	return nil
}

// GetSeriesDrift returns the drift limit of a series, with the totals of its confirmed parts.
func (s *Store) GetSeriesDrift(ctx context.Context, id string) (proposal.Drift, error) {
	drift := proposal.Drift{Series: &proposal.SeriesCounts{}}
	err := s.pool.QueryRow(ctx, `SELECT drift_percent, drift_max_count, pgland.describe_series(id) -> 'landed' FROM pgland.proposals WHERE id = $1`, id).
		Scan(&drift.Percent, &drift.MaxCount, &drift.Series.Landed)
	return drift, err
}

// withPartIDs is an array of the ID $1 and, for a series, the IDs of its parts.
const withPartIDs = `$1::text || ARRAY(SELECT id FROM pgland.proposals WHERE series_id = $1)`
