package landing

import (
	"cmp"
	"slices"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// planner has the inputs of package plan for one proposal, and its latest result. A
// rehearsal and a landing each have one.
type planner struct {
	// rangeConflictCount counts the attempts whose range of identifiers a sequence has reached.
	rangeConflictCount int
	// firstRangePositions is the result of the first call of pgland.redirect_sequences.
	firstRangePositions []int64

	evidence *rehearsal.Evidence
	program  *execution.Program
	steps    []*step
	// verified has the schedules of steps that gave the file's result on a branch.
	verified []plan.Schedule
	// shadow is nil unless shadow tables fit. shadowRefusal may say why they do not.
	shadow        *plan.Shadow
	shadowRefusal *model.Refusal
	load          plan.Load
	ages          *rowAgeMap
	// forcedPlan is nil except in tests.
	forcedPlan *failpoint.ForcedPlan

	plan plan.Plan
}

func newPlanner(file *proposal.File, evidence *rehearsal.Evidence, shadow *plan.Shadow, limits fence.Limits) *planner {
	p := &planner{evidence: evidence, shadow: shadow, ages: &rowAgeMap{}, forcedPlan: cmp.Or(failpoint.GetForcedPlan(), failpoint.GetTitlePlan(file.Title))}
	p.load = plan.Load{
		Steps: make([]plan.StepLoad, len(evidence.Durations)), WaitLimit: limits.FenceTimeout * 5 / 6,
		FenceTimeout: limits.FenceTimeout, TransactionTimeout: limits.TransactionTimeout, CanVerify: !evidence.HasFinalSchedules,
	}
	if evidence.Shadow != nil {
		p.shadowRefusal = evidence.Shadow.Restriction
	}
	return p
}

// setProgram sets the steps of program, with all that the evidence says about them.
func (p *planner) setProgram(program *execution.Program) {
	p.program = program
	p.steps = listSteps(program, p.evidence)
	p.verified = slices.Clip(p.evidence.Schedules)
}

func (p *planner) getPlanEvidence() plan.Evidence {
	evidence := plan.Evidence{Shadow: p.shadow, Verified: p.verified}
	for _, current := range p.steps {
		evidence.Steps = append(evidence.Steps, current.Step)
	}
	return evidence
}

func (p *planner) updatePlan() {
	if p.forcedPlan != nil {
		p.plan = p.buildForcedPlan()
	} else {
		p.plan = plan.Choose(p.getPlanEvidence(), p.load)
	}
}

// needsVerification reports whether the plan would run in place, but may not commit yet.
func (p *planner) needsVerification() bool {
	return !p.plan.IsVerified && p.plan.Strategy != model.StrategyShadow
}
