package nodeagent

import "time"

// Priority is a real-time priority, or 0 for the normal scheduling policy.
type Priority uint32

// A watchdog preempts a guarded backend, and the agent preempts both.
const (
	priorityNormal Priority = iota
	priorityInherited
	priorityGuarded
	priorityWatchdog
	priorityAgent
)

const (
	// maxPriorityTime bounds one period of priority for a backend that blocks customers.
	maxPriorityTime = time.Second
	// Backends that block nobody share preventiveShare of one core, and can use
	// preventiveBurst ahead of it.
	preventiveShare = 0.25
	preventiveBurst = 200 * time.Millisecond
	// deadlineGrace lets the watchdog act first, because it can name the cause.
	deadlineGrace = 3 * time.Millisecond
)

// Transaction is a guarded transaction at one poll.
type Transaction struct {
	PID         int
	WatchdogPID int
	WaitLimit   time.Duration
	// LockingID changes whenever the transaction begins to take locks. It is 0 before.
	LockingID int64
	// WaitID identifies the oldest wait for the transaction. It is empty without one.
	WaitID        string
	IsInterrupted bool
	// IsSpinning is true while the backend polls for row locks.
	IsSpinning bool
}

// decision is what the agent does until the next poll.
type decision struct {
	// priorities omits the processes with priorityNormal.
	priorities  map[int]Priority
	overduePIDs []int
}

// history is what the policy remembers of one guarded backend.
type history struct {
	last         Transaction
	lockingSince time.Time
	waitingSince time.Time
	urgentSince  time.Time
	hasPriority  bool
}

// policy decides priorities from the polls alone.
type policy struct {
	histories map[int]history
	polledAt  time.Time
	// preventiveDebt is the preventive priority time that exceeds preventiveShare.
	preventiveDebt  time.Duration
	preventiveCount int
}

func (t Transaction) isUrgent() bool { return t.WaitID != "" || t.IsInterrupted }

func (h history) addPoll(current Transaction, now time.Time) history {
	if current.LockingID != h.last.LockingID {
		h.lockingSince = now
	}
	if current.WaitID != h.last.WaitID {
		h.waitingSince = now
	}
	if !h.last.isUrgent() {
		h.urgentSince = now
	}
	h.last = current
	return h
}

// decide takes the poll at now, which is on a monotonic clock.
func (p *policy) decide(transactions []Transaction, now time.Time) decision {
	elapsed := min(now.Sub(p.polledAt), time.Minute)
	p.preventiveDebt = max(p.preventiveDebt+time.Duration(float64(elapsed)*(float64(p.preventiveCount)-preventiveShare)), 0)
	p.polledAt = now
	p.preventiveCount = 0

	result := decision{priorities: map[int]Priority{}}
	histories := map[int]history{}
	for _, transaction := range transactions {
		current := p.histories[transaction.PID].addPoll(transaction, now)
		current.hasPriority = p.grantPriority(current, now)
		histories[transaction.PID] = current
		result.priorities[transaction.WatchdogPID] = priorityWatchdog
		if current.hasPriority {
			result.priorities[transaction.PID] = priorityGuarded
		}
		if transaction.WaitID != "" && now.Sub(current.waitingSince) >= transaction.WaitLimit+deadlineGrace {
			result.overduePIDs = append(result.overduePIDs, transaction.PID)
		}
	}
	p.histories = histories
	return result
}

// grantPriority reports whether the backend of h has priority until the next poll.
func (p *policy) grantPriority(h history, now time.Time) bool {
	if h.last.IsSpinning && !h.last.IsInterrupted && h.hasPriority {
		return false
	}
	if h.last.isUrgent() {
		return now.Sub(h.urgentSince) < maxPriorityTime
	}
	if h.last.LockingID == 0 || now.Sub(h.lockingSince) >= h.last.WaitLimit || p.preventiveDebt >= preventiveBurst {
		return false
	}
	p.preventiveCount++
	return true
}
