package primaryload

import "time"

const (
	pageReadWindow = 10 * time.Second
	// maxWarmMissRatio is the share of page accesses that may miss shared_buffers
	// before a fence, with its hundreds of accesses, must expect a miss.
	maxWarmMissRatio = 0.001
	// maxCachedReadDuration is more than a read from the kernel's cache takes, and less than one from a disk.
	maxCachedReadDuration = 50 * time.Microsecond
	// unseenWaiterCount makes the estimate an upper bound: with a higher mean, the samples would have shown a waiter.
	unseenWaiterCount = 3
)

// hasSlowPageReads reports whether a fence must expect to wait for the disk. By Little's
// law, a read takes the mean number of reading sessions divided by the rate of reads.
func (h *History) hasSlowPageReads() bool {
	samples := h.listRecentSamples(pageReadWindow)
	if len(samples) == 0 {
		return false
	}
	first := samples[0]
	last := h.getLastSample()
	readCount := float64(last.PageReadCount - first.PageReadCount)
	if readCount <= maxWarmMissRatio*float64(last.PageAccessCount-first.PageAccessCount) {
		return false
	}
	waiterCount := unseenWaiterCount
	for _, sample := range samples {
		waiterCount += sample.PageWaiterCount
	}
	meanWaiterCount := float64(waiterCount) / float64(len(samples))
	return meanWaiterCount*last.TakenAt.Sub(first.TakenAt).Seconds()/readCount > maxCachedReadDuration.Seconds()
}

// HasSlowPageReads reports whether a dry run must load the pages of a fence. No timer can end a backend that waits for the disk.
func (m *Monitor) HasSlowPageReads() bool { return m.getHistory().hasSlowPageReads() }
