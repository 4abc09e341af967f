package rehearsal

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// minPrivateSequenceRows is the estimate of a statement's writes from which other sessions may work beside it. The redirection takes about 30 ms.
const minPrivateSequenceRows = 20_000

// listSharedSequences returns the sequences that both program and the work beside it can advance, or nil if they cannot be redirected.
func listSharedSequences(program *execution.Program, hooks Hooks, getPreliminary func() *footprint.Footprint) []string {
	if hooks.StartBesideFile == nil || program.SetvalMode != analyzer.SetvalForbidden {
		return nil
	}
	return getPreliminary().ListRangeCandidates()
}

// usePrivateSequences makes the sequences with names continue in private files, until r is rewound. It returns false if that is impossible, or not worth its time.
func (r *Replay) usePrivateSequences(ctx context.Context, names []string, estimatedRowCount float64) (isRedirected bool, err error) {
	if len(names) == 0 || estimatedRowCount < minPrivateSequenceRows {
		return false, nil
	}
	err = r.Session.GetConnection().QueryRow(ctx, `SELECT pgland.find_redirectable_sequences($1) IS NOT NULL`, names).Scan(&isRedirected)
	if err != nil || !isRedirected {
		return false, err
	}
	batch := &pgx.Batch{}
	// With a duration of 0, the range begins at the sequence's next value.
	batch.Queue(`SELECT pgland.redirect_sequences($1, $2, $3, $4, $5, $6)`, r.Transaction.Secret, names, time.Duration(0), []int64(nil), time.Duration(0), []int64(nil))
	r.Transaction.QueueOwnWrites(batch)
	return true, r.Transaction.Send(ctx, batch)
}
