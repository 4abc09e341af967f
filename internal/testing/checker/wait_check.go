package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// describedShare of the limit is the wait above which a report says what the landing did.
const describedShare = 0.8

// statementWait is the time for which one landing blocked one statement, in one or
// several waits.
type statementWait struct {
	// longest is the wait with the greatest lower bound.
	longest                *wait
	lowerBound, upperBound time.Duration
	// isInterrupted is true if an injected fault paused or ended the node meanwhile.
	isInterrupted bool
}

// RecordInterruption records that a database node is being paused, killed or cut
// from power, until the caller calls end. The time for which the node then stands
// still is not counted against P5. Any other stall is.
func (c *Checker) RecordInterruption() (end func()) {
	startedAt := time.Now()
	return func() {
		c.history.mutex.Lock()
		defer c.history.mutex.Unlock()
		c.history.interruptions = append(c.history.interruptions, interval{startedAt, time.Now()})
	}
}

func (h *history) isInterrupted(period interval) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.interruptions, func(fault interval) bool { return fault.start.Before(period.end) && fault.end.After(period.start) })
}

func (w *wait) getCertainTime() time.Duration { return w.certainUntil.Sub(w.certainSince) }

// sumWaits returns the waits of each statement, longest first.
func (c *Checker) sumWaits(waits []*wait) []statementWait {
	sums := map[waitKey]statementWait{}
	for _, finished := range waits {
		sum, lowerBound := sums[finished.waitKey], finished.getCertainTime()
		if c.history.isInterrupted(interval{finished.notBefore, finished.notAfter}) {
			sum.isInterrupted, lowerBound = true, finished.runningTime
		}
		if sum.longest == nil || finished.getCertainTime() > sum.longest.getCertainTime() {
			sum.longest = finished
		}
		sum.isInterrupted = sum.isInterrupted || finished.isCutOff && len(c.config.ExpectedErrorCodes) > 0
		sum.lowerBound += lowerBound
		sum.upperBound += max(c.latencies.getUpperBound(finished), lowerBound)
		sums[finished.waitKey] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b statementWait) int {
		return cmp.Or(cmp.Compare(b.lowerBound, a.lowerBound), cmp.Compare(b.upperBound, a.upperBound))
	})
}

func (c *Checker) checkWaits(report *Report) {
	summary, limit := &report.Waits, c.config.MaxCustomerWait
	for _, sampler := range c.waits {
		summary.SampleCount += sampler.sampleCount
		summary.MaxSampleGapMilliseconds = max(summary.MaxSampleGapMilliseconds, toMilliseconds(sampler.maxGap))
		summary.LongGapCount += len(slices.DeleteFunc(slices.Clone(sampler.longGaps), c.history.isInterrupted))
		isDescribed := map[waitKey]bool{}
		for _, sum := range c.sumWaits(sampler.finished) {
			summary.ObservedCount++
			summary.LowerBoundMilliseconds = max(summary.LowerBoundMilliseconds, toMilliseconds(sum.lowerBound))
			switch {
			case sum.lowerBound > limit:
				stalls := c.latencies.measureStalls(sum, sampler.finished)
				if stalls.equalCount > 0 {
					summary.SharedStallCount++
				}
				c.violations.addf(PromiseCustomerWait, "%s. %s", sum.describe(sampler.node.Address), stalls)
			case sum.upperBound > limit && sum.isInterrupted:
				summary.InterruptedCount++
				continue
			case sum.upperBound > limit:
				summary.UndecidedCount++
			}
			summary.UpperBoundMilliseconds = max(summary.UpperBoundMilliseconds, toMilliseconds(sum.upperBound))
			landing := waitKey{landingPID: sum.longest.landingPID, landingStart: sum.longest.landingStart}
			if float64(sum.upperBound) > describedShare*float64(limit) && !isDescribed[landing] {
				isDescribed[landing] = true
				summary.LongWaits = append(summary.LongWaits, sum.describe(sampler.node.Address))
			}
		}
	}
}

func (s statementWait) describe(address string) string {
	w := s.longest
	return fmt.Sprintf("at %s on %s, landing process %d blocked customer process %d for %.1f to %.1f ms (lock type %s, samples up to %.0f ms apart). The landing: %s. Its watchdog: %s",
		formatTime(w.notBefore), address, w.landingPID, w.customerPID, toMilliseconds(s.lowerBound), toMilliseconds(s.upperBound),
		w.waitEvent, toMilliseconds(w.longestGap), &w.landing, &w.watchdog)
}
