package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// ErrValuesRemoved means that a proposal's row values have expired or were forgotten.
var ErrValuesRemoved = errors.New("the proposal's row values have expired or were forgotten")

// ReadRowLog returns the row writes of a proposal's first rehearsal or of its
// landing. result is that of the same stage, and has HasAllRows.
func (s *Store) ReadRowLog(ctx context.Context, id string, stage model.Stage, result *model.Result) (writes []rowlog.Write, err error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	var content []byte
	rows, _ := s.pool.Query(ctx, `SELECT content FROM pgland.row_chunks WHERE proposal_id = $1 AND stage = $2 ORDER BY number`, id, stage)
	_, err = pgx.ForEachRow(rows, []any{&content}, func() error {
		chunk, err := cipher.Decrypt(content)
		if err == nil {
			writes, err = rowlog.DecodeChunk(writes, chunk)
		}
		return err
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the stored rows: %w", err)
	case int64(len(writes)) == result.CountWrites():
		return writes, nil
	case len(writes) == 0:
		return nil, ErrValuesRemoved
	}
	return nil, fmt.Errorf("the %s of proposal %s wrote %d rows, but %d are stored", stage, id, result.CountWrites(), len(writes))
}
