package shadow

// A fence repairs the keys that are logged during the last round. If customers cause them as fast
// as rounds repair them, no fence has a chance, and the time of those rounds is contention.

import (
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/engine/landing"
)

// A stall is confirmed after both limits.
const (
	minStalledRoundCount = 3
	minStalledDuration   = 2 * time.Second
)

// stallPolicy is what a catch-up does at a confirmed stall.
type stallPolicy int

const (
	// stallPolicyContinue is for paced rounds, and for a job that must wait anyway.
	stallPolicyContinue stallPolicy = iota
	// stallPolicyReturn ends the catch-up, and adds the stall to job.stalledDuration.
	stallPolicyReturn
	// stallPolicyFail ends the attempt, which delays other landings on its tables.
	stallPolicyFail
)

// repairStall describes the last consecutive rounds that were too large for a fence, and did not shrink.
type repairStall struct {
	// maxKeyCount is the largest of these rounds and the one before them.
	maxKeyCount int64
	keyCount    int64
	roundCount  int
	duration    time.Duration
}

// addRound ends the stall if keyCount is at most smallKeyCount, or a tenth below s.maxKeyCount.
func (s *repairStall) addRound(keyCount, smallKeyCount int64, duration time.Duration) {
	if s.maxKeyCount == 0 || keyCount <= max(smallKeyCount, s.maxKeyCount*9/10) {
		*s = repairStall{maxKeyCount: keyCount}
		return
	}
	s.maxKeyCount = max(s.maxKeyCount, keyCount)
	s.keyCount = keyCount
	s.roundCount++
	s.duration += duration
}

func (s *repairStall) isConfirmed() bool {
	return s.roundCount >= minStalledRoundCount && s.duration >= minStalledDuration
}

func (j *job) setStallPolicy(policy stallPolicy) (restore func()) {
	j.stallPolicy = policy
	return func() { j.stallPolicy = stallPolicyContinue }
}

func (j *job) endStalledRepair(stall repairStall) error {
	if j.stallPolicy == stallPolicyReturn {
		j.stalledDuration += stall.duration
		return nil
	}
	return &landing.ContentionError{Kind: landing.ContentionTimeout, Detail: fmt.Sprintf(
		"the repairs do not catch up: after %d rounds in %s, customers' writes still affected %d keys in each. "+
			"One write affects many if the change sorts by its column, or aggregates it", stall.roundCount, stall.duration.Round(time.Second), stall.keyCount)}
}

// TakeStalledDuration returns the time that Prepare has spent on repairs without progress since the last call.
func (l *Landing) TakeStalledDuration() time.Duration {
	if l.job == nil {
		return 0
	}
	duration := l.job.stalledDuration
	l.job.stalledDuration = 0
	return duration
}
