package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// seriesRecordPageSize limits the records that one query of [SeriesRows.ReadRecords] returns.
const seriesRecordPageSize = 64

// SeriesRows is the log of one series in pgland.series_rows. Its records are numbered from 1 without a gap,
// so of two servers that append to it, one fails.
type SeriesRows struct {
	store    *Store
	seriesID string
}

// GetSeriesRows returns the log of a series.
func (s *Store) GetSeriesRows(seriesID string) *SeriesRows {
	return &SeriesRows{store: s, seriesID: seriesID}
}

// GetSeriesID returns the ID of the series that has the log.
func (r *SeriesRows) GetSeriesID() string { return r.seriesID }

// GetLastNumber returns the number of the last record, or 0.
func (r *SeriesRows) GetLastNumber(ctx context.Context) (number int64, err error) {
	err = r.store.pool.QueryRow(ctx, `SELECT coalesce(max(number), 0) FROM pgland.series_rows WHERE series_id = $1`, r.seriesID).Scan(&number)
	return number, err
}

// AppendRecord can be repeated after an unknown outcome. It returns [ErrLeaseLost] if another record has number,
// if its predecessor is missing, or if the series has a verdict.
func (r *SeriesRows) AppendRecord(ctx context.Context, number int64, kind string, content []byte) error {
	cipher, err := r.store.pool.GetCipher(ctx)
	if err != nil {
		return err
	}
	batch := newWrite()
	batch.Queue(`
		INSERT INTO pgland.series_rows SELECT id, $2::bigint, $3, $4 FROM pgland.proposals
		WHERE id = $1 AND state NOT IN ('landed', 'refused') AND ($2 = 1 OR EXISTS (SELECT FROM pgland.series_rows WHERE series_id = $1 AND number = $2 - 1))
		ON CONFLICT DO NOTHING`, r.seriesID, number, kind, cipher.Encrypt(content)).Exec(requireLease)
	err = r.store.sendWrite(ctx, r.store.pool, batch)
	if !errors.Is(err, ErrLeaseLost) {
		return err
	}
	var stored []byte
	err = r.store.pool.QueryRow(ctx, `SELECT encrypted_content FROM pgland.series_rows WHERE series_id = $1 AND number = $2`, r.seriesID, number).Scan(&stored)
	if err == nil {
		stored, err = cipher.Decrypt(stored)
	}
	if errors.Is(err, pgx.ErrNoRows) || err == nil && !bytes.Equal(stored, content) {
		return ErrLeaseLost
	}
	return err
}

// ReadRecords calls read for each record of kind from firstNumber on, in order. No query is open during a call.
func (r *SeriesRows) ReadRecords(ctx context.Context, kind string, firstNumber int64, read func(content []byte) error) error {
	cipher, err := r.store.pool.GetCipher(ctx)
	for err == nil {
		var records []struct {
			Number  int64
			Content []byte
		}
		rows, _ := r.store.pool.Query(ctx, `SELECT number, encrypted_content FROM pgland.series_rows WHERE series_id = $1 AND number >= $2 AND kind = $3 ORDER BY number LIMIT $4`,
			r.seriesID, firstNumber, kind, seriesRecordPageSize)
		records, err = pgx.AppendRows(records, rows, pgx.RowToStructByPos)
		for _, record := range records {
			content, err := cipher.Decrypt(record.Content)
			if err == nil {
				err = read(content)
			}
			if err != nil {
				return err
			}
			firstNumber = record.Number + 1
		}
		if len(records) < seriesRecordPageSize {
			break
		}
	}
	return err
}

// DeleteFinishedSeriesRows deletes the log of each series that has a verdict.
func (s *Store) DeleteFinishedSeriesRows(ctx context.Context) error {
	batch := newWrite()
	batch.Queue(`DELETE FROM pgland.series_rows WHERE series_id = ANY (ARRAY(
		SELECT id FROM pgland.proposals WHERE id IN (SELECT series_id FROM pgland.series_rows WHERE number = 1) AND state IN ('landed', 'refused')))`)
	return s.sendWrite(ctx, s.pool, batch)
}
