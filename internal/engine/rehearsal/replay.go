package rehearsal

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/incremental"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

// Rewrite has the forms of a step that the rehearsal has not ruled out.
type Rewrite struct {
	// Analysis is nil unless HasView or HasParts is true.
	Analysis *relational.Analysis `json:"analysis,omitempty"`
	// HasView is true if the step may be restricted to the keys of a repair view.
	HasView bool `json:"has_view,omitempty"`
	// IsViewKept is true if the leader took over the view that the rehearsal scanned.
	IsViewKept bool `json:"is_view_kept,omitempty"`
	// HasParts is true if it may be divided without a view.
	HasParts bool `json:"has_parts,omitempty"`
	// IsInert is true for a statement that only displays rows.
	IsInert bool `json:"is_inert,omitempty"`
	// SessionState is the state in which the step was bound. It is nil unless the file can change that.
	SessionState map[string]string `json:"session_state,omitempty"`
	// Restriction says why a form is unavailable.
	Restriction string `json:"obstacle,omitempty"`
	// The durations are those of plan.Step.
	ScanDuration  time.Duration `json:"scan_duration,omitempty"`
	KeyedDuration time.Duration `json:"keyed_duration,omitempty"`
	FixedDuration time.Duration `json:"fixed_duration,omitempty"`
}

// Replay repeats a proposal in the transaction of its rehearsal, and so with the same now(). A proposal
// that can observe savepoints instead gets a new transaction for each repetition.
type Replay struct {
	Session     *execution.Session
	Transaction *execution.Transaction
	// Views has, by the index of the step, the views that were scanned at the branch point.
	Views map[int]*incremental.View
	// EarlierOutcome is that of the first execution as written if there were two, and otherwise empty.
	EarlierOutcome execution.Outcome

	// checkpoint is nil if there is no savepoint.
	checkpoint    *execution.Checkpoint
	prescans      map[int]*prescan
	savepointName string
}

func startReplay(ctx context.Context, session *execution.Session, transaction *execution.Transaction, canObserveSavepoints bool) (*Replay, error) {
	if canObserveSavepoints {
		return &Replay{Session: session, Transaction: transaction}, nil
	}
	name := "pgland_" + rand.Text()
	_, err := session.GetConnection().Exec(ctx, `SAVEPOINT `+name)
	return &Replay{Session: session, Transaction: transaction, checkpoint: transaction.Checkpoint(), savepointName: name}, err
}

// Rewind returns to the state before the first step, also after an SQL error.
func (r *Replay) Rewind(ctx context.Context) error {
	if r.checkpoint == nil {
		return r.Transaction.Restart(ctx)
	}
	r.Transaction.Restore(r.checkpoint)
	_, err := r.Session.GetConnection().Exec(ctx, `ROLLBACK TO SAVEPOINT `+r.savepointName)
	return err
}

// RepeatFile rewinds, and executes program as written.
func (r *Replay) RepeatFile(ctx context.Context, program *execution.Program) error {
	err := r.Rewind(ctx)
	if err == nil {
		_, err = executeSteps(ctx, r.Transaction, program.ListSteps())
	}
	return err
}

// Repeat executes a rehearsed program as written in session, which is connected to another
// branch. The transaction stays open.
func Repeat(ctx context.Context, session *execution.Session, program *execution.Program, evidence *Evidence, validateEffect func(model.Effect) error) (*Replay, error) {
	transaction, err := session.Begin(ctx, program, execution.Options{ValidateEffect: validateEffect})
	if err != nil {
		return nil, err
	}
	replay, err := startReplay(ctx, session, transaction, evidence.Footprint.CanObserveSavepoints())
	if err != nil {
		return nil, err
	}
	return replay, replay.RepeatFile(ctx, program)
}
