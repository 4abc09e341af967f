package pagestore

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// plainFileCount files share the plain pages, because the kernel serializes the writes to one.
	plainFileCount = 8
	// blockSize is the usual unit of a file system's space.
	blockSize = 4096
)

type slotFile struct {
	*os.File
	// writeMutex makes writers sleep. On the file's lock in the kernel, they would spin.
	writeMutex sync.Mutex
}

// writeBack writes the file's changed blocks in small steps. An fsync would queue
// gigabytes at once, and every read of the device would wait behind them.
func (f *slotFile) writeBack() error {
	const stepBytes = 1 << 20
	info, err := f.Stat()
	for offset := int64(0); err == nil && offset < info.Size(); offset += stepBytes {
		err = unix.SyncFileRange(int(f.Fd()), offset, stepBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	return err
}

// slotClass is an array of slots of one size, striped over its files.
type slotClass struct {
	slotSize int64
	files    []*slotFile

	// The remaining fields are guarded by pagePool.mutex.
	referenceCounts []uint32
	// freeSlots is a stack, so a write usually replaces a page that is still
	// dirty in the kernel's cache. punchedSlots are free and may have no disk space.
	freeSlots, punchedSlots []uint32
	// idleSlotCount slots at the bottom of freeSlots were not used since it was last set.
	idleSlotCount int
}

func openSlotClass(directory string, slotSize int64) (*slotClass, error) {
	class := &slotClass{slotSize: slotSize, files: make([]*slotFile, 1)}
	if slotSize == pageSize {
		class.files = make([]*slotFile, plainFileCount)
	}
	var maxSize int64
	for index := range class.files {
		file, err := os.OpenFile(filepath.Join(directory, fmt.Sprintf("slots-%d-%d", slotSize, index)), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return nil, err
		}
		class.files[index], maxSize = &slotFile{File: file}, max(maxSize, size)
	}
	class.referenceCounts = make([]uint32, int(maxSize/slotSize)*len(class.files))
	return class, nil
}

func (c *slotClass) locateSlot(slot uint32) (file *slotFile, offset int64) {
	return c.files[int(slot)%len(c.files)], int64(int(slot)/len(c.files)) * c.slotSize
}

// allocateSlot returns a slot with one reference.
func (c *slotClass) allocateSlot() (slot uint32, err error) {
	switch {
	case len(c.freeSlots) > 0:
		slot, c.freeSlots = c.freeSlots[len(c.freeSlots)-1], c.freeSlots[:len(c.freeSlots)-1]
		c.idleSlotCount = min(c.idleSlotCount, len(c.freeSlots))
	case len(c.punchedSlots) > 0:
		slot, c.punchedSlots = c.punchedSlots[len(c.punchedSlots)-1], c.punchedSlots[:len(c.punchedSlots)-1]
	case len(c.referenceCounts) < math.MaxUint32:
		slot, c.referenceCounts = uint32(len(c.referenceCounts)), append(c.referenceCounts, 0)
	default:
		return 0, fmt.Errorf("all slots of %d bytes are in use: %w", c.slotSize, unix.ENOSPC)
	}
	c.referenceCounts[slot] = 1
	return slot, nil
}

func (c *slotClass) writeSlot(slot uint32, stored []byte) error {
	file, offset := c.locateSlot(slot)
	file.writeMutex.Lock()
	defer file.writeMutex.Unlock()
	_, err := file.WriteAt(stored, offset)
	return err
}

// punchSlots returns each run of slots that covers holeBytes of whole blocks to the
// file system, and sorts slots in descending order.
func (c *slotClass) punchSlots(slots []uint32, holeBytes int64) {
	stride := uint32(len(c.files))
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Or(cmp.Compare(a%stride, b%stride), cmp.Compare(a, b)) })
	for first, next := 0, 1; first < len(slots); next++ {
		if next < len(slots) && slots[next] == slots[next-1]+stride {
			continue
		}
		file, offset := c.locateSlot(slots[first])
		start, end := (offset+blockSize-1)/blockSize*blockSize, (offset+int64(next-first)*c.slotSize)/blockSize*blockSize
		if first = next; end-start >= holeBytes {
			// After an error, the slots keep their space and are still reused.
			_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, end-start)
		}
	}
	slices.Sort(slots)
	slices.Reverse(slots)
}
