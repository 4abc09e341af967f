package pagestore

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	spaceCheckInterval = 100 * time.Millisecond
	// A free slot returns its disk space after one to two times idleSlotTimeout.
	idleSlotTimeout = 2 * time.Minute
	// maxTrimCount bounds the slots that one step withholds from writers.
	maxTrimCount = 8192
	// Each hole blocks its file's readers and writers, so small ones are punched
	// only if less than fullDiskBytes is free.
	minHoleBytes  = 256 << 10
	fullDiskBytes = 512 << 20
	// Space is scarce if less than scarcityFactor times the size of the used slots is free.
	scarcityFactor = 4
)

// manageSpace returns the space of free slots to the file system: that of idle
// ones, and at once where they exceed half of its free space. It never returns.
func (p *pagePool) manageSpace() {
	resetAt := time.Now()
	for range time.Tick(spaceCheckInterval) {
		var status unix.Statfs_t
		if unix.Statfs(p.directory, &status) != nil {
			continue
		}
		availableBytes := int64(status.Bavail) * status.Bsize
		usedBytes, freeBytes := p.measureSlots()
		p.isSpaceScarce.Store(availableBytes < scarcityFactor*usedBytes)
		isIdleTimeout := time.Since(resetAt) > idleSlotTimeout
		holeBytes := int64(minHoleBytes)
		if availableBytes < fullDiskBytes {
			holeBytes = blockSize
		}
		for _, class := range slices.Backward(p.classes[:]) {
			excessCount := (freeBytes - availableBytes/2) / class.slotSize
			freeBytes -= int64(p.trimSlots(class, int(excessCount), isIdleTimeout, holeBytes)) * class.slotSize
		}
		if isIdleTimeout {
			resetAt = time.Now()
		}
	}
}

func (p *pagePool) measureSlots() (usedBytes, freeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, class := range p.classes {
		usedBytes += int64(len(class.referenceCounts)-len(class.freeSlots)-len(class.punchedSlots)) * class.slotSize
		freeBytes += int64(len(class.freeSlots)) * class.slotSize
	}
	return usedBytes, freeBytes
}

// getReusableBytes returns the disk space that the pool's files take beyond their
// pages. A free slot keeps its space while it shares a block with a used one.
func (p *pagePool) getReusableBytes() (byteCount int64) {
	for _, class := range p.classes {
		for _, file := range class.files {
			if status := new(unix.Stat_t); unix.Fstat(int(file.Fd()), status) == nil {
				byteCount += status.Blocks * 512
			}
		}
	}
	usedBytes, _ := p.measureSlots()
	return max(0, byteCount-usedBytes)
}

// trimSlots punches minCount free slots, as far as there are any, and the idle
// ones if includesIdle, in holes of at least holeBytes. It returns their number.
func (p *pagePool) trimSlots(class *slotClass, minCount int, includesIdle bool, holeBytes int64) (trimmedCount int) {
	p.trimMutex.Lock()
	defer p.trimMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		count := minCount - trimmedCount
		if includesIdle {
			count = max(count, class.idleSlotCount)
		}
		if count = min(count, len(class.freeSlots), maxTrimCount); count <= 0 {
			break
		}
		slots := slices.Clone(class.freeSlots[:count])
		class.freeSlots, class.idleSlotCount = class.freeSlots[count:], max(0, class.idleSlotCount-count)
		p.mutex.Unlock()
		class.punchSlots(slots, holeBytes)
		p.mutex.Lock()
		class.punchedSlots, trimmedCount = append(class.punchedSlots, slots...), trimmedCount+count
	}
	if includesIdle {
		class.idleSlotCount = len(class.freeSlots)
	}
	return trimmedCount
}
