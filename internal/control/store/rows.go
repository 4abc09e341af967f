package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

// minDictionaryWrites is the size from which a dictionary saves more time than its query takes.
const minDictionaryWrites = 20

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
	var chunkStage model.Stage
	// A landing's chunks refer to the rehearsal's.
	logs := map[model.Stage][]rowlog.Write{}
	rows, _ := s.pool.Query(ctx,
		`SELECT stage, content FROM pgland.row_chunks WHERE proposal_id = $1 AND stage IN ('rehearsal', $2) ORDER BY stage = 'landing', number`, id, stage)
	_, err = pgx.ForEachRow(rows, []any{&chunkStage, &content}, func() error {
		chunk, err := cipher.Decrypt(content)
		if err == nil {
			logs[chunkStage], err = rowlog.DecodeChunk(logs[chunkStage], chunk, logs[model.StageRehearsal])
		}
		return err
	})
	writes = rowlog.ResolveStaging(logs[stage])
	switch {
	case err != nil:
		return nil, fmt.Errorf("read the stored rows: %w", err)
	case int64(len(writes)) == result.CountWrites()-result.SummedUpdateCount:
		return writes, nil
	case len(writes) == 0:
		return nil, ErrValuesRemoved
	}
	return nil, fmt.Errorf("the %s of proposal %s wrote %d rows, but %d are stored", stage, id, result.CountWrites(), len(writes))
}

// LoadRehearsedRows returns the dictionary for a landing's row log. rehearsed is the first rehearsal's result.
func (s *Store) LoadRehearsedRows(ctx context.Context, id string, rehearsed *model.Result) (rowlog.Dictionary, error) {
	if !rehearsed.HasAllRows || rehearsed.CountWrites() < minDictionaryWrites {
		return nil, nil
	}
	writes, err := s.ReadRowLog(ctx, id, model.StageRehearsal, rehearsed)
	return rowlog.NewDictionary(writes), err
}
