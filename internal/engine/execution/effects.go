package execution

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

const (
	// MaxEffects limits the effects of one proposal, which a server holds in memory.
	MaxEffects = 1_000_000
	// MaxEffectBytes limits their keys and payloads together.
	MaxEffectBytes   = 256 << 20
	maxSampleEffects = 5
	maxChunkBytes    = 128 << 10
)

type effectKey struct{ destination, idempotencyKey string }

// effectSet holds distinct effects in the order in which they were returned.
type effectSet struct {
	effects   []model.Effect
	indexes   map[effectKey]int
	summaries map[string]*model.EffectResult
	byteCount int
}

// NewEffectConflict returns the refusal for a key that has two payloads.
func NewEffectConflict(destination, idempotencyKey string) *model.Refusal {
	return &model.Refusal{
		Reason: model.ReasonEffectConflict, Keys: []string{idempotencyKey},
		Message: fmt.Sprintf("idempotency key %q of destination %s is also used with another payload, in this proposal or an earlier one", idempotencyKey, destination),
		Hint:    "Give each distinct message its own key.",
	}
}

func (t *Transaction) readEffects(step Step, rows pgx.Rows) error {
	set, query := &t.effects, t.program.File.Effects[step.Index]
	if set.indexes == nil {
		set.indexes, set.summaries = map[effectKey]int{}, map[string]*model.EffectResult{}
	}
	if set.summaries[query.Destination] == nil {
		set.summaries[query.Destination] = &model.EffectResult{Destination: query.Destination}
	}
	for rowCount := 1; rows.Next(); rowCount++ {
		values := rows.RawValues()
		set.byteCount += len(values[0]) + len(values[1])
		if t.session.valueLimit.hasShortened {
			set.byteCount += MaxEffectBytes
		}
		if err := CheckEffectLimits(max(rowCount, len(set.effects)+1), set.byteCount); err != nil {
			return err
		}
		effect, err := ParseEffect(query, values[0], values[1], t.options.ValidateEffect)
		if err != nil {
			return err
		}
		if err := set.add(effect); err != nil {
			return err
		}
	}
	return nil
}

// CheckEffectLimits returns a *model.Refusal if a proposal has too many effects.
func CheckEffectLimits(effectCount, byteCount int) error {
	if effectCount <= MaxEffects && byteCount <= MaxEffectBytes {
		return nil
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Message: fmt.Sprintf("a proposal can have at most %d effects and %d MiB of them", MaxEffects, MaxEffectBytes>>20),
	}
}

// ParseEffect returns the effect for one row of query, or a *model.Refusal.
func ParseEffect(query proposal.Effect, key, payload []byte, validate func(model.Effect) error) (model.Effect, error) {
	effect := model.Effect{Destination: query.Destination, IdempotencyKey: string(key), Payload: bytes.Clone(payload)}
	problem := "idempotency_key and payload must not be NULL"
	if key != nil && payload != nil {
		err := validate(effect)
		if err == nil {
			return effect, nil
		}
		problem = err.Error()
	}
	return effect, &model.Refusal{
		Reason: model.ReasonSQLError, Line: query.Line, Message: fmt.Sprintf("effect %s: %s", query.Destination, problem),
		Hint: "Correct the effect query, or exclude such rows with a WHERE clause.",
	}
}

func (s *effectSet) add(effect model.Effect) error {
	key := effectKey{effect.Destination, effect.IdempotencyKey}
	if index, isDuplicate := s.indexes[key]; isDuplicate {
		if !bytes.Equal(s.effects[index].Payload, effect.Payload) {
			return NewEffectConflict(effect.Destination, effect.IdempotencyKey)
		}
		return nil
	}
	s.indexes[key] = len(s.effects)
	s.effects = append(s.effects, effect)
	summary := s.summaries[effect.Destination]
	summary.Count++
	if len(summary.Samples) < maxSampleEffects {
		summary.Samples = append(summary.Samples, effect)
	}
	return nil
}

func (s *effectSet) summarize() []model.EffectResult {
	results := []model.EffectResult{}
	for _, destination := range slices.Sorted(maps.Keys(s.summaries)) {
		results = append(results, *s.summaries[destination])
	}
	return results
}

// ChunkEffects divides effects into runs of one destination. PostgreSQL cannot
// interrupt the parsing of a parameter, so a run has at most about 128 KiB.
func ChunkEffects(effects []model.Effect) (chunks [][]model.Effect) {
	for len(effects) > 0 {
		count := 0
		for byteCount := 0; count < len(effects) && effects[count].Destination == effects[0].Destination && byteCount < maxChunkBytes; count++ {
			byteCount += len(effects[count].IdempotencyKey) + len(effects[count].Payload)
		}
		chunks, effects = append(chunks, effects[:count]), effects[count:]
	}
	return chunks
}

// QueueEffects inserts effects into the outbox, and adds to reusedCounts, by
// destination, the number that earlier proposals have released.
func (t *Transaction) QueueEffects(batch *pgx.Batch, proposalID string, effects []model.Effect, reusedCounts map[string]int64) {
	for _, chunk := range ChunkEffects(effects) {
		columns := t.options.Cipher.EncryptEffects(chunk)
		destination := chunk[0].Destination
		batch.Queue(`SELECT pgland.insert_effects($1, $2, $3, $4, $5, $6)`,
			t.Secret, proposalID, destination, columns.KeyDigests, columns.Contents, t.queuedEffectCounts[destination],
		).QueryRow(func(row pgx.Row) error {
			var reusedCount int64
			err := row.Scan(&reusedCount)
			reusedCounts[destination] += reusedCount
			return err
		})
		t.queuedEffectCounts[destination] += len(chunk)
	}
}

// GetCipher returns Options.Cipher.
func (t *Transaction) GetCipher() *encryption.Cipher { return t.options.Cipher }

// translateEffectConflict turns the error of pgland.insert_effects into a refusal.
func (t *Transaction) translateEffectConflict(err error) error {
	databaseError, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || databaseError.Code != sqlstate.EffectConflict {
		return err
	}
	var effect model.Effect
	if err := t.options.Cipher.DecryptEffect([]byte(databaseError.Detail), &effect); err != nil {
		return err
	}
	return NewEffectConflict(databaseError.TableName, effect.IdempotencyKey)
}
