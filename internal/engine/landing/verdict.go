package landing

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/model"
)

// queueVerdictPreparation checks the lease. It locks the proposal's row, so a
// cancellation waits for the fence that follows.
func (a *attempt) queueVerdictPreparation(batch *pgx.Batch) {
	a.transaction.QueueCountedWrites(batch, 1, `SELECT pgland.prepare_landed_verdict($1, $2, $3, $4)`,
		a.transaction.Secret, a.request.Lease.ProposalID, a.request.Lease.Token, string(a.getStrategy()))
}

// listPendingEffects returns the effects that are not yet in the outbox.
func (a *attempt) listPendingEffects() []model.Effect {
	return a.transaction.GetOutcome().Effects[a.insertedEffectCount:]
}

// insertEffects inserts the pending effects and the written rows, in a round trip of their own.
func (a *attempt) insertEffects(ctx context.Context) error {
	effects := a.listPendingEffects()
	a.insertedEffectCount += len(effects)
	batch := &pgx.Batch{}
	a.transaction.QueueEffects(batch, a.request.Lease.ProposalID, effects, a.reusedCounts)
	a.transaction.QueueRowLog(batch, a.request.Lease.ProposalID)
	a.transaction.QueueOwnWrites(batch)
	return a.transaction.Send(ctx, batch)
}

// queueVerdict inserts the pending effects and the verdict, in one statement.
func (a *attempt) queueVerdict(batch *pgx.Batch, fenceStartedAt time.Time) error {
	result, effects := *a.result, a.listPendingEffects()
	for index, summary := range result.Effects {
		result.Effects[index].ReusedCount += a.reusedCounts[summary.Destination]
	}
	resultJSON, err := a.transaction.GetCipher().EncryptResult(result)
	if err != nil {
		return err
	}
	attemptsJSON, err := a.transaction.GetCipher().EncryptAttempts(append(slices.Clip(a.unsavedAttempts), a.describe(nil)))
	if err != nil {
		return err
	}
	arguments := []any{a.transaction.Secret, a.request.Lease.ProposalID, string(resultJSON), string(attemptsJSON), fenceStartedAt}
	var reusedCounts []string
	for _, summary := range result.Effects {
		columns := a.transaction.GetCipher().EncryptEffects(slices.DeleteFunc(slices.Clone(effects), func(effect model.Effect) bool {
			return effect.Destination != summary.Destination
		}))
		count := len(arguments)
		reusedCounts = append(reusedCounts, fmt.Sprintf("coalesce(pgland.insert_effects($1, $2, $%d, $%d, $%d), 0)", count+1, count+2, count+3))
		arguments = append(arguments, summary.Destination, columns.KeyDigests, columns.Contents)
	}
	a.transaction.QueueRowLog(batch, a.request.Lease.ProposalID)
	a.transaction.QueueHiddenRowDeletion(batch)
	batch.Queue(`SELECT pgland.insert_landed_verdict($1, $2, $3, $4, $5, ARRAY[`+strings.Join(reusedCounts, ", ")+`]::pg_catalog.int8[])`, arguments...)
	return nil
}
