package landing

// A file whose procedural code updates rows has a second form, in which package
// updatequeue defers those updates. That form has its own evidence and its own Landing.

import (
	"context"
	"errors"
	"slices"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/updatequeue"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/model"
)

// maxQueuedChance is the chance of a try from which a rehearsal does not look for a queue.
const maxQueuedChance = 0.95

// assessQueue sets rehearsed.Queued if a queue for the busy tables gives the file's result.
func (f Forecast) assessQueue(ctx context.Context, a *assessor, rehearsed *rehearsal.Rehearsal) error {
	isForced := f.queuesColdTables || a.forcedPlan != nil
	isLikely := a.plan.Chance >= maxQueuedChance && a.plan.Strategy != model.StrategyShadow
	var rootOIDs []uint32
	for _, updated := range a.evidence.UpdatedKeys {
		if !slices.Contains(rootOIDs, updated.TableOID) {
			rootOIDs = append(rootOIDs, updated.TableOID)
		}
	}
	rootOIDs = slices.DeleteFunc(rootOIDs, func(oid uint32) bool {
		liveKeys := a.ages.listKeys(a.program.Catalog.GetTable(oid), func(level plan.Level) bool { return level < plan.LevelCold })
		return !a.evidence.Footprint.HasNestedUpdate(oid) || !isForced && (len(liveKeys) == 0 || isLikely)
	})
	if len(rootOIDs) == 0 || a.program.Queue != nil || rehearsed.Result.CountWrites() > maxDividedWrites {
		return nil
	}
	err := a.rewindWithTimeout(ctx)
	if err != nil {
		return err
	}
	queue, restriction, err := updatequeue.Build(ctx, a.Session.GetConnection(), a.program.File, a.program.Catalog, rootOIDs, a.evidence.Footprint.RangedSequences)
	a.evidence.QueueRestriction = restriction
	if queue != nil && a.evidence.Footprint.CanObserveSavepoints() {
		a.evidence.QueueRestriction = "its updates cannot be queued, because it reads xmin or xmax, or has code that cannot be analysed"
		return err
	}
	var difference string
	if err == nil && queue != nil {
		difference, err = f.verifyQueue(ctx, a, rehearsed, queue)
	}
	if isStatementError(err) {
		a.evidence.QueueRestriction = "its updates cannot be queued: " + err.Error()
		refusal, _ := errors.AsType[*model.Refusal](err)
		if refusal != nil && refusal.SQLState == sqlstate.ForeignFunction {
			a.evidence.QueueRestriction = refusal.Message + "\n" + refusal.Hint
		} else if refusal != nil && refusal.CodeError != nil {
			a.evidence.QueueRestriction = "its updates cannot be queued: " + refusal.FormatQuotableMessage()
		}
		return nil
	}
	if difference != "" {
		a.evidence.QueueRestriction = "with its updates queued, the file gave another result: " + difference
	}
	return err
}

// verifyQueue describes how the result with queue differs from the file's. If it does not,
// verifyQueue stores the evidence, whose schedules it has compared with that result.
func (f Forecast) verifyQueue(ctx context.Context, a *assessor, rehearsed *rehearsal.Rehearsal, queue *updatequeue.Queue) (string, error) {
	queued, replay, err := a.RunQueued(ctx, rehearsed, queue)
	if err != nil {
		return "", err
	}
	actual, err := computeDigest(ctx, replay.Transaction, a.program.Catalog)
	if err == nil {
		f.Shadow = nil
		err = f.Assess(ctx, queued, replay)
	}
	if err != nil {
		return "", err
	}
	difference, err := a.describeDifference(ctx, &executor{}, actual)
	if err == nil && difference == "" {
		rehearsed.Queued = queued
		a.evidence.Queued = &queued.Evidence
	}
	return difference, err
}

// formatForKeys returns the SQL of a divided statement for keys.
func (s *step) formatForKeys(keys relational.Keys) string {
	if s.isReplay {
		return updatequeue.FormatReplay(s.anchor.OID, keys.Rows, keys.IsComplement)
	}
	return s.tree.Restrict(relational.State{}, keys)
}

// setReplay completes a step that may replay program's queue.
func (s *step) setReplay(program *execution.Program) {
	anchor := program.Catalog.GetTable(program.Queue.GetReplayedOID(s.id.Index))
	if s.IsQuery || anchor == nil {
		return
	}
	s.isReplay = true
	s.anchor = anchor
	s.CanDivide = true
	s.HasAnchor = s.rewrite.HasParts
	s.LocksAnchor = true
	s.KeyedDuration = s.rewrite.KeyedDuration
	s.FixedDuration = s.rewrite.FixedDuration
}

// canFinishLate reports whether the step may have a fenced part although the replay of queue
// starts earlier. Its other parts then precede the replay, and the fenced part follows the
// replay and runs without the queue. queue may be nil.
func (s *step) canFinishLate(queue *updatequeue.Queue) bool {
	return queue != nil && !s.IsQuery && s.id.Index == queue.LastIndex && s.tree != nil && len(s.AlignedPredecessors) == 0
}

// orderReplays makes each replay of queue follow every statement that can fill it, even by
// only locking a row. queue may be nil.
func orderReplays(steps []*step, queue *updatequeue.Queue) {
	if queue == nil {
		return
	}
	for _, replay := range steps[queue.LastIndex+1:][:len(queue.Tables)] {
		indexes := listIndexes(queue.LastIndex + 1)[queue.FirstIndex:]
		if steps[queue.LastIndex].canFinishLate(queue) {
			indexes = indexes[:len(indexes)-1]
			replay.AlignedPredecessors = []int{queue.LastIndex}
		}
		replay.Predecessors = append(slices.DeleteFunc(replay.Predecessors, queue.IsFilledBy), indexes...)
	}
}

func (e *executor) finishesLate(index int) bool {
	return e.steps[index].canFinishLate(e.program.Queue) && e.schedule.Steps[index].IsDivided()
}

// getPhase is [plan.Plan.GetPhase], except that a step which finishesLate has no warm part.
func (e *executor) getPhase(index int, level plan.Level) plan.Phase {
	phase := e.schedule.GetPhase(index, level)
	if phase == plan.PhaseWarm && e.finishesLate(index) {
		return plan.PhaseCold
	}
	return phase
}

// listInFenceOrder is listStepIndexes with a step that finishesLate after the replays.
func (e *executor) listInFenceOrder(isSelected func(*step, plan.Placement) bool) []int {
	indexes := e.listStepIndexes(isSelected)
	for position := 1; position < len(indexes); position++ {
		if e.steps[indexes[position]].isReplay && e.finishesLate(indexes[position-1]) {
			slices.Reverse(indexes[position-1 : position+1])
		}
	}
	return indexes
}

// validatesOwnReads reports whether the footprint may omit the reads of the step's own text.
func validatesOwnReads(current *step, placement plan.Placement) bool {
	return placement.UsesView || current.isReplay
}

// newQueuedLanding returns the Landing of l's proposal with an update queue.
func (l *Landing) newQueuedLanding() *Landing {
	request := l.request
	request.Evidence = request.Evidence.Queued
	request.File = request.Evidence.Queue.ExtendFile(request.File)
	request.Shadow = nil
	request.ViewMaintainer = nil // Its views have the indexes of the other file.
	queued := l.lander.NewLanding(request)
	queued.needsTrace = l.needsTrace
	queued.otherForm = l
	return queued
}

// ChooseForm is [Landing.ChoosePlan] for l and for the other form of its proposal, if there
// is one. It returns the Landing with the better plan, and closes the other.
func (l *Landing) ChooseForm(ctx context.Context) (*Landing, plan.Plan, error) {
	if l.request.Evidence.Queue != nil {
		return l.otherForm.ChooseForm(ctx)
	}
	_, err := l.ChoosePlan(ctx)
	if err != nil || l.request.Evidence.Queued == nil {
		return l, l.plan, err
	}
	if l.otherForm == nil {
		l.otherForm = l.newQueuedLanding()
	}
	queued := l.otherForm
	isUsable := !l.keepsOrder && !queued.keepsOrder && queued.unfencedErrorCount < maxUnfencedErrors && queued.staleCopies.equalCount < maxEqualStaleCopies
	if isUsable {
		queued.forcedPlan = l.forcedPlan
		queued.wasTimed = true // It is needed only if the steps do not fit in a fence.
		_, err = queued.ChoosePlan(ctx)
	}
	if err == nil && isUsable && l.prefersQueue(queued.plan) {
		l.Close(ctx)
		return queued, queued.plan, nil
	}
	queued.Close(ctx)
	return l, l.plan, err
}

func (l *Landing) prefersQueue(queued plan.Plan) bool {
	if l.forcedPlan != nil {
		return l.plan.Strategy == model.StrategyOptimistic && (l.forcedPlan.DrawBoolean("queue") || l.forcedPlan.DrawBoolean("busy nested row"))
	}
	if l.plan.Strategy == model.StrategyShadow && queued.ExpectedDuration < l.shadow.MinDuration {
		return true
	}
	return queued.ExpectedDuration < l.plan.ExpectedDuration
}

// maxEqualStaleCopies is the number of consecutive equal stale copies after which the file runs without its queue. Each
// attempt copies the row again, so a commit would have changed the copy. A trigger, which the copy lacks, does not.
const maxEqualStaleCopies = 5

// staleCopies counts the newest errors for a stale copy that had one digest.
type staleCopies struct {
	digest     string
	equalCount int
}

// record counts the error with message, and returns message without its digest.
func (s *staleCopies) record(message string) string {
	text, digest := updatequeue.CutCopyDigest(message)
	if digest != s.digest {
		*s = staleCopies{digest: digest}
	}
	s.equalCount++
	return text
}

// reviewQueueError is reviewError with a queue. No SQL error refuses the proposal then:
// after a few, the file runs without the queue.
func (l *Landing) reviewQueueError(err error) error {
	refusal, _ := errors.AsType[*model.Refusal](err)
	rewriteError, isRewriteError := errors.AsType[*execution.RewriteError](err)
	if isRewriteError {
		refusal = rewriteError.Refusal
	}
	if refusal == nil || refusal.Reason != model.ReasonSQLError {
		return err
	}
	message := refusal.FormatQuotableMessage()
	if refusal.SQLState == sqlstate.StaleCopy {
		message = l.staleCopies.record(message)
	}
	contention := &ContentionError{Kind: ContentionConflict, Detail: "with its updates queued, " + message}
	// No commit explains a stale copy that was made inside the fence.
	if refusal.SQLState != sqlstate.StaleCopy || l.plan.Strategy == model.StrategyDirect {
		l.unfencedErrorCount++
		return contention
	}
	queue := l.request.Evidence.Queue
	durations := l.request.Evidence.Durations[queue.FirstIndex : queue.LastIndex+1]
	contention.stepConflicts = map[int]stepConflict{queue.FirstIndex + slices.Index(durations, slices.Max(durations)): {}}
	contention.Conflicts = []model.Conflict{{Table: refusal.Table, ChangeCount: 1, Cause: "a value changed that procedural code had already used"}}
	return contention
}
