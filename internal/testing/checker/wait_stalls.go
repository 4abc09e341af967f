package checker

import (
	"fmt"
	"sort"
	"time"
)

// stallSummary describes the customers whom no landing blocked during one wait. If
// they took as long as that wait, the machine or its disk probably stalled.
type stallSummary struct {
	sessionCount int
	// equalCount counts the sessions whose transaction took at least the wait's lower bound.
	equalCount int
	longest    time.Duration
}

func (s stallSummary) String() string {
	if s.sessionCount == 0 {
		return "No unblocked customer session was recorded"
	}
	return fmt.Sprintf("Of %d customer sessions that no landing blocked, %d stalled just as long (none for over %.1f ms)",
		s.sessionCount, s.equalCount, toMilliseconds(s.longest))
}

// measureStalls compares sum with the transactions that were open at its last sample,
// in the sessions that had none of waits meanwhile.
func (l *latencyLog) measureStalls(sum statementWait, waits []*wait) stallSummary {
	isBlocked := map[uint32]bool{}
	for _, other := range waits {
		if other.notBefore.Before(sum.longest.notAfter) && other.notAfter.After(sum.longest.notBefore) {
			isBlocked[uint32(other.customerPID)] = true
		}
	}
	sampledAt := sum.longest.certainUntil
	summary := stallSummary{longest: minLoggedLatency}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for backendPID, slow := range l.transactions {
		if isBlocked[backendPID] {
			continue
		}
		summary.sessionCount++
		index := sort.Search(len(slow), func(index int) bool { return slow[index].end.After(sampledAt) })
		if index == len(slow) || slow[index].start.After(sampledAt) {
			continue
		}
		duration := slow[index].end.Sub(slow[index].start)
		summary.longest = max(summary.longest, duration)
		if duration >= sum.lowerBound {
			summary.equalCount++
		}
	}
	return summary
}
