package series

import (
	"math"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/model"
)

const (
	// maxOpenPartCount is the number of parts that rehearse or wait while one lands.
	maxOpenPartCount = 4
	initialKeyCount  = 500
	// maxKeyCount bounds the index scan that finds a range on the primary.
	maxKeyCount = 200_000
	// minPlannedKeyCount is the least size that an estimate causes. Only a refusal goes below it.
	minPlannedKeyCount = 50
	// targetDuration is the time of one part's SQL, for which its rows can stay locked.
	targetDuration = 250 * time.Millisecond
	// maxTargetWriteCount keeps a part far below the size up to which its rows are stored for undo.
	maxTargetWriteCount = 20_000
	// targetHazard is that of a try that fails about one time in five.
	targetHazard = 0.2
	// minChance is the predicted chance of a try below which a part is divided without any attempt.
	minChance = 0.25
	// divisionFactor is the ratio of a refused part's keys to its replacement's.
	divisionFactor = 4

	// RetryTimeout replaces contention_timeout for a part that can be divided.
	RetryTimeout = 2 * time.Second
)

// Part is a stored part with its decoded range.
type Part struct {
	store.Part
	Range *KeyRange
}

// Step is what a series needs next. If no field but Landed is set, it waits for its open parts.
type Step struct {
	// Landed is the last landed part, or the zero Part.
	Landed     Part
	IsComplete bool
	// FailedID is the refused part that ends the series.
	FailedID string
	// KeyCount is the size of a part to add after Previous, which is the zero Part at the start.
	KeyCount int64
	Previous Part
}

// FindNextStep takes the result of [store.Store.ListCurrentParts], and that of the series' rehearsal.
func FindNextStep(parts []Part, rehearsed model.Result) (step Step) {
	// successors has the newest successor of each part.
	successors := map[string]Part{}
	for _, part := range parts {
		successors[part.AfterID] = part
		if part.Verdict == model.StateLanded {
			step.Landed = part
			step.IsComplete = part.Range.IsLast
		}
	}
	step.Previous = step.Landed
	next := successors[step.Landed.ID]
	for next.ID != "" && next.Verdict == "" {
		step.Previous = next
		next = successors[next.ID]
	}
	openCount := step.Previous.Number - step.Landed.Number
	switch {
	case next.ID == "" && step.Previous.ID == "":
		step.KeyCount = initialKeyCount
	case next.ID == "" && openCount < maxOpenPartCount && !step.Previous.Range.IsLast:
		step.KeyCount = chooseKeyCount(step.Landed, step.Previous, rehearsed)
	case next.ID == "":
	case next.Range.IsDivisible() && slices.Contains([]model.Reason{model.ReasonContention, model.ReasonUnsupported, model.ReasonInternalError}, next.Reason):
		step.KeyCount = max(next.Range.KeyCount/divisionFactor, 1)
	case openCount > 0:
	case step.Landed.ID != "" && next.DecidedAt.Before(*step.Landed.DecidedAt) && next.Reason != model.ReasonCancelled && next.Reason != model.ReasonRejected:
		step.KeyCount = next.Range.KeyCount // Its rehearsal did not see the parts before it.
	default:
		step.FailedID = next.ID
	}
	return step
}

// IsDivisible reports whether a smaller part can replace the part for r.
func (r KeyRange) IsDivisible() bool { return r.KeyCount > 1 }

// chooseKeyCount scales the size of the last landed part, by at most 2.
func chooseKeyCount(landed, previous Part, rehearsed model.Result) int64 {
	if landed.ID == "" {
		return previous.Range.KeyCount
	}
	// Both the rate of customers' writes and the time under lock grow with the size.
	factor := min(2, math.Sqrt(targetHazard/math.Abs(math.Log(landed.Chance))), getTargetWriteCount(rehearsed)/float64(landed.WriteCount))
	if landed.FailedAttemptCount > 1 {
		factor = min(factor, 0.5)
	}
	size := landed.Range.KeyCount
	keyCount := min(max(int64(factor*float64(size)), min(2*size, minPlannedKeyCount)), maxKeyCount)
	if previous.Range.KeyCount <= size/divisionFactor {
		return min(keyCount, previous.Range.KeyCount) // A later part was divided.
	}
	return keyCount
}

func getTargetWriteCount(rehearsed model.Result) float64 {
	writesPerMillisecond := float64(rehearsed.CountWrites()) / max(rehearsed.DurationMilliseconds, 1)
	return min(max(writesPerMillisecond*model.ToMilliseconds(targetDuration), minPlannedKeyCount), maxTargetWriteCount)
}

// CheckSize returns the refusal that divides a rehearsed part which is too large, or nil.
func (r KeyRange) CheckSize(result model.Result, plan *model.Plan) *model.Refusal {
	if !r.IsDivisible() || (result.CountWrites() <= 2*maxTargetWriteCount && (plan.Chance >= minChance || r.KeyCount <= minPlannedKeyCount)) {
		return nil
	}
	return &model.Refusal{Reason: model.ReasonContention, Message: "the part would lock too many rows, or too busy ones", Hint: "Smaller parts replace it."}
}
