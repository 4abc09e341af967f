package store

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

// MigrationPart is a part to add to a migration.
type MigrationPart struct {
	Title  string
	Source string
	// Step is the JSON form of a schema step, and empty for the data change. It becomes [Job.KeyRange].
	Step string
	// NeedsCleanup is true if the step commits something before its verdict.
	NeedsCleanup bool
}

// AddMigrationPart is [Store.AddPart] for a migration. A schema step needs no rehearsal of its own. timeout limits its wait for the landing.
func (s *Store) AddMigrationPart(ctx context.Context, migration Lease, previous Part, part MigrationPart, timeout time.Duration) error {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	batch := newWrite()
	batch.Queue(`
		WITH added AS (
		  INSERT INTO pgland.proposals (id, submitter, idempotency_key, role_name, title, encrypted_source, source_hash, source_has_row_values, min_lsn, deadline,
		    land_requested_by, land_requested_at, series_id, after_id, part_number, encrypted_range, drift_percent, drift_max_count, is_migration, state, strategy)
		  SELECT $3::text, submitter, E'\n' || $3, role_name, format('Part %s of migration %s: %s', $5::int, id, $10::text), $6, $7, source_has_row_values, pg_current_wal_insert_lsn(), now() + $9,
		    land_requested_by, now(), id, nullif($4, ''), $5, $8, drift_percent, drift_max_count, true,
		    CASE WHEN $11 THEN 'rehearsed' ELSE 'queued' END, CASE WHEN $11 THEN 'schema' ELSE '' END
		  FROM pgland.proposals WHERE `+isLeasedSeries+` FOR NO KEY UPDATE
		  ON CONFLICT DO NOTHING RETURNING id, encrypted_range)
		INSERT INTO pgland.schema_cleanups SELECT * FROM added WHERE $12`,
		migration.ProposalID, migration.Token, newProposalID(), previous.ID, previous.Number+1,
		cipher.EncryptText(part.Source), computeSourceHash(part.Source), cipher.EncryptText(part.Step), timeout, part.Title, part.Step != "", part.NeedsCleanup)
	return s.sendWrite(ctx, s.pool, batch, SignalRehearsalWork, SignalLandingWork)
}

// SchemaCleanup is a refused schema step that can have left an index or a constraint.
type SchemaCleanup struct {
	ProposalID string
	Role       string
	// Step is [MigrationPart.Step].
	Step string
}

// ListSchemaCleanups returns the steps whose refusal is confirmed, and whose cleanup has not ended.
func (s *Store) ListSchemaCleanups(ctx context.Context) ([]SchemaCleanup, error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := s.pool.Query(ctx, `
		SELECT proposal_id, role_name, encrypted_step FROM pgland.schema_cleanups JOIN pgland.verdicts v USING (proposal_id) JOIN pgland.proposals ON id = proposal_id
		WHERE v.state = 'refused' AND confirmed ORDER BY random()`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (SchemaCleanup, error) {
		cleanup, err := pgx.RowToStructByPos[SchemaCleanup](row)
		if err == nil {
			err = cipher.DecryptText(&cleanup.Step)
		}
		return cleanup, err
	})
}

// DeleteSchemaCleanup records that the cleanup of a step has ended.
func (s *Store) DeleteSchemaCleanup(ctx context.Context, proposalID string) error {
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.schema_cleanups WHERE proposal_id = $1`, proposalID)
	return s.sendWrite(ctx, s.pool, batch)
}
