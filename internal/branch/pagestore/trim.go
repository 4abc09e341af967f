package pagestore

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	trimInterval = 100 * time.Millisecond
	// A free slot returns its disk space after one to two times idleSlotTimeout.
	idleSlotTimeout = 2 * time.Minute
	// maxTrimCount bounds the slots that one step withholds from writers.
	maxTrimCount = 8192
)

// runTrimming returns the space of free slots to the file system: that of idle
// ones, and at once where they exceed half of its free space. It never returns.
func (p *pagePool) runTrimming() {
	resetAt := time.Now()
	for range time.Tick(trimInterval) {
		var status unix.Statfs_t
		if unix.Statfs(p.directory, &status) == nil {
			p.trimSlots(func() int { return len(p.freeSlots) - int(int64(status.Bavail)*status.Bsize/2/pageSize) })
		}
		if time.Since(resetAt) > idleSlotTimeout {
			p.trimSlots(func() int { return p.idleSlotCount })
			p.mutex.Lock()
			p.idleSlotCount, resetAt = len(p.freeSlots), time.Now()
			p.mutex.Unlock()
		}
	}
}

// trimSlots punches holes at the bottom of freeSlots until getExcessCount, which
// is called under the mutex, is not positive.
func (p *pagePool) trimSlots(getExcessCount func() int) {
	p.trimMutex.Lock()
	defer p.trimMutex.Unlock()
	for {
		p.mutex.Lock()
		count := min(getExcessCount(), maxTrimCount)
		if count <= 0 {
			p.mutex.Unlock()
			return
		}
		slots := slices.Clone(p.freeSlots[:count])
		p.freeSlots, p.idleSlotCount = p.freeSlots[count:], max(0, p.idleSlotCount-count)
		p.mutex.Unlock()

		slices.SortFunc(slots, func(a, b uint32) int { return cmp.Or(cmp.Compare(a%slotFileCount, b%slotFileCount), cmp.Compare(a, b)) })
		for start, end := 0, 1; start < count; end++ {
			if end == count || slots[end] != slots[end-1]+slotFileCount {
				file, offset := p.locateSlot(slots[start])
				// After an error, the slots keep their space and are still reused.
				_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, int64(end-start)*pageSize)
				start = end
			}
		}
		slices.Sort(slots)
		slices.Reverse(slots)
		p.mutex.Lock()
		p.punchedSlots = append(p.punchedSlots, slots...)
		p.mutex.Unlock()
	}
}
