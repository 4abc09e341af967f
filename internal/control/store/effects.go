package store

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/model"
)

// EffectReuse counts the idempotency keys of one destination that are already in the outbox.
type EffectReuse struct {
	SameCount     int64 `json:"same"`
	ConflictCount int64 `json:"conflict"`
}

// FindEffectReuses compares effects with the outbox. The result is by destination.
func (s *Store) FindEffectReuses(ctx context.Context, effects []model.Effect) (reuses map[string]EffectReuse, err error) {
	cipher, err := s.pool.GetCipher(ctx)
	if err != nil {
		return nil, err
	}
	columns := cipher.EncryptEffects(effects)
	err = s.pool.QueryRow(ctx, `
		SELECT jsonb_object_agg(destination, counts) FROM (
		  SELECT destination, jsonb_build_object(
		    'same', count(*) FILTER (WHERE e.content -> 'digest' = new.content -> 'digest'),
		    'conflict', count(*) FILTER (WHERE e.content -> 'digest' <> new.content -> 'digest')) AS counts
		  FROM unnest($1::text[], $2::text[], $3::jsonb[]) AS new (destination, key_digest, content)
		  JOIN pgland.effects e USING (destination, key_digest) GROUP BY destination) reuses`,
		columns.Destinations, columns.KeyDigests, columns.Contents).Scan(&reuses)
	if err != nil {
		return nil, fmt.Errorf("look up idempotency keys: %w", err)
	}
	return reuses, nil
}
