package nodeagent

import (
	"errors"
	"slices"
	"time"
)

// round is one round of inheritance. Only a few processes that may be CPU-bound have the
// priority at a time. If the agent stalled, they would otherwise starve everything else.
type round struct {
	backends *backendSet
	// isLight is true for a process that did not stay runnable when it last had the priority.
	isLight map[int]bool
	// pendingPIDs are not light and not yet raised. runningPIDs were pending, and are runnable.
	pendingPIDs []int
	runningPIDs []int
	// initialCPUTimes has the processes that are raised.
	initialCPUTimes map[int]time.Duration
	progressedAt    time.Time
	err             error
}

// startRound raises those of pids that wasLight has.
func startRound(backends *backendSet, pids []int, wasLight map[int]bool) *round {
	r := &round{backends: backends, isLight: map[int]bool{}, initialCPUTimes: map[int]time.Duration{}}
	for _, pid := range pids {
		if wasLight[pid] {
			r.raisePriority(pid)
		} else {
			r.pendingPIDs = append(r.pendingPIDs, pid)
		}
	}
	return r
}

func (r *round) raisePriority(pid int) {
	r.initialCPUTimes[pid] = readCPUTime(pid)
	r.err = errors.Join(r.err, r.backends.replacePriority(pid, priorityNormal, priorityInherited))
	r.progressedAt = time.Now()
}

// raisePending raises pending processes until maxRunningCount of them are runnable.
func (r *round) raisePending(maxRunningCount int) {
	r.runningPIDs = slices.DeleteFunc(r.runningPIDs, func(pid int) bool {
		_, isRaised := r.initialCPUTimes[pid]
		return !isRaised || readWaitFunction(pid) != runnableFunction
	})
	for len(r.pendingPIDs) > 0 && len(r.runningPIDs) < maxRunningCount {
		pid := r.pendingPIDs[0]
		r.pendingPIDs = r.pendingPIDs[1:]
		if readWaitFunction(pid) == runnableFunction {
			r.runningPIDs = append(r.runningPIDs, pid)
		}
		r.raisePriority(pid)
	}
}

// lowerPriorities applies to the processes that have used inheritedCPUTime, or to all if isOver.
func (r *round) lowerPriorities(isOver bool) {
	for pid, initialCPUTime := range r.initialCPUTimes {
		hasTimeLeft := readCPUTime(pid)-initialCPUTime < inheritedCPUTime
		if hasTimeLeft && !isOver {
			continue
		}
		r.isLight[pid] = (hasTimeLeft && !slices.Contains(r.runningPIDs, pid)) || readWaitFunction(pid) != runnableFunction
		r.err = errors.Join(r.err, r.backends.replacePriority(pid, priorityInherited, priorityNormal))
		delete(r.initialCPUTimes, pid)
		r.progressedAt = time.Now()
	}
}
