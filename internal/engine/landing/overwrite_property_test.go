package landing_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/overwrite/overwritetest"
	"github.com/pgland/pgland/model"
)

// finishCase lands current, or records its refusal. It returns ErrNotApplicable unless the last attempt had strategy.
func (f *fixture) finishCase(current *landing.Landing, lease store.Lease, strategy model.Strategy) error {
	defer current.Close(f.t.Context())
	outcome, err := f.attemptUntilVerdict(current)
	return f.recordCase(outcome, err, lease, strategy)
}

// recordCase is finishCase after a last attempt, which returned outcome and err.
func (f *fixture) recordCase(outcome landing.Outcome, err error, lease store.Lease, strategy model.Strategy) error {
	if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
		require.NoError(f.t, f.store.Update(f.t.Context(), lease, store.Update{Refusal: refusal}))
	} else {
		require.NoError(f.t, err)
	}
	_, confirmationError := f.store.Confirm(f.t.Context(), lease.ProposalID)
	require.NoError(f.t, confirmationError)
	if outcome.Strategy != strategy {
		return overwritetest.ErrNotApplicable
	}
	return err
}

func TestOverwriteGuaranteeUnderDirect(t *testing.T) {
	f := newFixture(t, overwritetest.SchemaSQL)
	plan := overwritetest.Plan{Forms: overwritetest.AllForms, HasSpecialCases: true, DefaultCaseCount: 100, Land: func(current overwritetest.Case) error {
		request := f.prepare(current.Source)
		request.OldestRunningXID = current.OldestRunningXID
		current.CommitCustomerWrites()
		return f.finishCase(f.lander.NewLanding(request), request.Lease, model.StrategyDirect)
	}}
	overwritetest.NewFixture(t, f.Database).VerifyPlan(plan)
}

func TestOverwriteGuaranteeUnderOptimistic(t *testing.T) {
	f := newFixture(t, overwritetest.SchemaSQL)
	plan := overwritetest.Plan{Forms: overwritetest.AllForms, HasSpecialCases: true, DefaultCaseCount: 40, Land: func(current overwritetest.Case) error {
		request := f.prepare(current.Source, 0)
		request.OldestRunningXID = current.OldestRunningXID
		forced := f.lander.NewLanding(request)
		forced.ForcePlan(current.Seed)
		current.CommitCustomerWrites()
		return f.finishCase(forced, request.Lease, model.StrategyOptimistic)
	}}
	overwritetest.NewFixture(t, f.Database).VerifyPlan(plan)
}

func TestOverwriteGuaranteeWithQueuedUpdates(t *testing.T) {
	f := newFixture(t, overwritetest.SchemaSQL)
	f.queuesUpdates = true
	plan := overwritetest.Plan{Forms: overwritetest.LoopForms, NeedsKey: true, DefaultCaseCount: 25, Land: func(current overwritetest.Case) error {
		request := f.prepare(current.Source, 0)
		request.OldestRunningXID = current.OldestRunningXID
		plain := f.lander.NewLanding(request)
		plain.ForcePlan(current.Seed)
		current.CommitCustomerWrites()
		// As in the scheduler, the form is chosen again before each attempt.
		for range 100 {
			chosen, _, err := plain.ChooseForm(t.Context())
			require.NoError(t, err)
			outcome, err := chosen.Attempt(t.Context())
			if errors.As(err, new(*landing.ContentionError)) || errors.Is(err, execution.ErrSchemaChanged) {
				continue
			}
			err = f.recordCase(outcome, err, request.Lease, model.StrategyOptimistic)
			chosen.Close(t.Context())
			if chosen == plain {
				return overwritetest.ErrNotApplicable
			}
			return err
		}
		return errors.New("no verdict after 100 attempts")
	}}
	overwritetest.NewFixture(t, f.Database).VerifyPlan(plan)
}
