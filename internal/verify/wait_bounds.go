package verify

import (
	"fmt"
	"sort"
	"strings"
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
	return max(bound, finished.lowerBound)
}

func (c *Checker) checkWaits(report *Report) {
	summary := &report.Waits
	for _, sampler := range c.waits {
		summary.SampleCount += sampler.sampleCount
		summary.MaxSampleGapMilliseconds = max(summary.MaxSampleGapMilliseconds, toMilliseconds(sampler.maxGap))
		var describedUntil time.Time
		for _, finished := range sampler.finished {
			upperBound := c.latencies.getUpperBound(finished)
			summary.ObservedCount++
			summary.LowerBoundMilliseconds = max(summary.LowerBoundMilliseconds, toMilliseconds(finished.lowerBound))
			summary.UpperBoundMilliseconds = max(summary.UpperBoundMilliseconds, toMilliseconds(upperBound))
			if upperBound <= c.config.MaxCustomerWait {
				continue
			}
			description := fmt.Sprintf("at %s on %s, landing process %d blocked customer process %d for %.1f to %.1f ms (lock type %s; the landing: %s)",
				formatTime(finished.firstSeenAt), sampler.node.Address, finished.landingPID, finished.customerPID,
				toMilliseconds(finished.lowerBound), toMilliseconds(upperBound), finished.waitEvent, strings.Join(finished.landingActivities, ", "))
			if finished.lowerBound > c.config.MaxCustomerWait {
				c.violations.addf(PromiseCustomerWait, "%s", description)
				continue
			}
			summary.UndecidedCount++
			if finished.longestGap > c.config.MaxCustomerWait {
				summary.InterruptedCount++
				description += ", while the node stalled or failed"
			}
			if finished.firstSeenAt.After(describedUntil) && len(summary.UndecidedPeriods) < maxViolationCount {
				summary.UndecidedPeriods, describedUntil = append(summary.UndecidedPeriods, description), finished.notAfter
			}
		}
	}
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
