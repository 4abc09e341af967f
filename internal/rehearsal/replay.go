package rehearsal

import (
	"context"
	"time"

	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/relational"
)

// Rewrite says in which forms a step gave the result of the file as written.
type Rewrite struct {
	// Analysis is nil unless HasView or HasParts is true.
	Analysis *relational.Analysis `json:"analysis,omitempty"`
	// HasView is true if the step may be restricted to the keys of a repair view.
	HasView bool `json:"has_view,omitempty"`
	// HasParts is true if it may be divided without a view.
	HasParts bool `json:"has_parts,omitempty"`
	// IsInert is true for a statement that only displays rows.
	IsInert bool `json:"is_inert,omitempty"`
	// Obstacle says why a form is unavailable.
	Obstacle string `json:"obstacle,omitempty"`
	// The durations are those of plan.Step.
	ScanDuration  time.Duration `json:"scan_duration,omitempty"`
	KeyedDuration time.Duration `json:"keyed_duration,omitempty"`
	FixedDuration time.Duration `json:"fixed_duration,omitempty"`
}

// Replay repeats a proposal in the transaction of its rehearsal, and so with the same now().
type Replay struct {
	Session     *execution.Session
	Transaction *execution.Transaction

	checkpoint *execution.Checkpoint
}

func startReplay(ctx context.Context, session *execution.Session, transaction *execution.Transaction) (*Replay, error) {
	_, err := session.GetConnection().Exec(ctx, `SAVEPOINT pgland_rehearsal`)
	return &Replay{Session: session, Transaction: transaction, checkpoint: transaction.Checkpoint()}, err
}

// Rewind returns to the state before the first step, also after an SQL error.
func (r *Replay) Rewind(ctx context.Context) error {
	r.Transaction.Restore(r.checkpoint)
	_, err := r.Session.GetConnection().Exec(ctx, `ROLLBACK TO SAVEPOINT pgland_rehearsal`)
	return err
}
