package checker

import (
	"sort"
	"sync"
	"time"
)

// minLoggedLatency bounds the memory of a latencyLog, and its precision.
const minLoggedLatency = 10 * time.Millisecond

type interval struct{ start, end time.Time }

// latencyLog holds the customers' slow transactions. A statement waited no longer
// than its transaction took, however far apart the samples of lock waits were.
type latencyLog struct {
	mutex sync.Mutex
	// transactions has an entry for each recorded backend process, in order of time.
	transactions map[uint32][]interval
}

// RecordCustomerLatency records when a customer's transaction was sent and when it
// ended. It is optional, and tightens the upper bounds of P5. Call it for every
// transaction of a session or for none.
func (c *Checker) RecordCustomerLatency(backendPID uint32, startedAt, endedAt time.Time) {
	log := &c.latencies
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.transactions == nil {
		log.transactions = map[uint32][]interval{}
	}
	slow := log.transactions[backendPID]
	if endedAt.Sub(startedAt) > minLoggedLatency {
		slow = append(slow, interval{startedAt, endedAt})
	}
	log.transactions[backendPID] = slow
}

// getUpperBound returns the longest time that finished can have lasted.
func (l *latencyLog) getUpperBound(finished *wait) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sampledBound := finished.notAfter.Sub(finished.notBefore)
	slow, isRecorded := l.transactions[uint32(finished.customerPID)]
	if !isRecorded {
		return sampledBound
	}
	bound := min(sampledBound, minLoggedLatency)
	slow = slow[sort.Search(len(slow), func(index int) bool { return slow[index].end.After(finished.notBefore) }):]
	// The transaction had been sent when the first sample showed its wait.
	for ; len(slow) > 0 && slow[0].start.Before(finished.firstSeenAt); slow = slow[1:] {
		start := getLater(slow[0].start, finished.notBefore)
		bound = max(bound, min(slow[0].end.Sub(start), finished.notAfter.Sub(start)))
	}
	return bound
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
