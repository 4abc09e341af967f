package pagestore

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

const (
	// pageSize is the unit of copy-on-write, and PostgreSQL's default block size.
	pageSize = 8192
	// Slots are striped over several files, because the kernel serializes the writes to one.
	slotFileCount = 16
	slotPrefix    = "slots-"
	segmentPrefix = "segment-"

	lengthBits, offsetBits = 14, 26
	segmentSize            = 1 << offsetBits
	compressedFlag         = 1 << 63
	maxSlotCount           = 1<<31 - 1
)

var (
	zeroPage   [pageSize]byte
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// address locates an immutable page. It is one of:
//
//	0                                      a page of zeros
//	0 | slot + 1 (31 bits) | CRC-32C (32)  a page of a slot file
//	1 | segment | offset | length          a zstd frame, which has its own checksum
type address uint64

func (a address) isCompressed() bool { return a&compressedFlag != 0 }
func (a address) getSlot() uint32    { return uint32(a>>32) - 1 }
func (a address) getSegmentID() int  { return int((a &^ compressedFlag) >> (offsetBits + lengthBits)) }

// segment is an append-only file of compressed pages. It is deleted with its last reference.
type segment struct {
	file           *os.File
	size           int64
	referenceCount int
	// writeMutex makes writers sleep. On the file's lock in the kernel, they would spin.
	writeMutex sync.Mutex
}

// pagePool stores reference-counted pages. It is safe for concurrent use, and
// holds its mutex during no read or write.
type pagePool struct {
	directory string
	slotFiles [slotFileCount]*os.File
	encoder   *zstd.Encoder
	decoder   *zstd.Decoder
	// trimMutex is held while slots are in neither freeSlots nor punchedSlots.
	trimMutex sync.Mutex

	mutex sync.Mutex
	// referenceCounts has an element for each slot.
	referenceCounts []uint32
	// freeSlots is a stack, so a write usually replaces a page that is still
	// dirty in the kernel's cache. punchedSlots are free and take no disk space.
	freeSlots, punchedSlots []uint32
	// idleSlotCount slots at the bottom of freeSlots were not used since resetIdleSlots.
	idleSlotCount int
	segments      map[int]*segment
	// tailID is the segment to which pages are appended, if it exists.
	tailID int
}

// openPagePool returns a pool in which no page has a reference. The caller calls
// retain for each page in use, and then collectGarbage.
func openPagePool(directory string) (pool *pagePool, err error) {
	pool = &pagePool{directory: directory, segments: map[int]*segment{}}
	var maxSize int64
	for index := range pool.slotFiles {
		file, err := os.OpenFile(filepath.Join(directory, slotPrefix+strconv.Itoa(index)), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		size, err := file.Seek(0, io.SeekEnd)
		if err != nil {
			return nil, err
		}
		pool.slotFiles[index], maxSize = file, max(maxSize, size)
	}
	pool.referenceCounts = make([]uint32, maxSize/pageSize*slotFileCount)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		suffix, isSegment := strings.CutPrefix(entry.Name(), segmentPrefix)
		if id, err := strconv.Atoi(suffix); isSegment && err == nil {
			if err := pool.openSegment(id); err != nil {
				return nil, err
			}
			pool.tailID = max(pool.tailID, id+1)
		}
	}
	if pool.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)); err != nil {
		return nil, err
	}
	pool.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
	return pool, err
}

func (p *pagePool) locateSlot(slot uint32) (file *os.File, offset int64) {
	return p.slotFiles[slot%slotFileCount], int64(slot/slotFileCount) * pageSize
}

func (p *pagePool) openSegment(id int) error {
	file, err := os.OpenFile(filepath.Join(p.directory, segmentPrefix+strconv.Itoa(id)), os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		p.segments[id] = &segment{file: file}
	}
	return err
}

// contains reports whether page lies in the pool's files.
func (p *pagePool) contains(page address) bool {
	if page.isCompressed() {
		return p.segments[page.getSegmentID()] != nil
	}
	return page == 0 || int(page.getSlot()) < len(p.referenceCounts)
}

// collectGarbage frees everything that an earlier process left without a reference.
func (p *pagePool) collectGarbage() {
	for slot, count := range slices.Backward(p.referenceCounts) {
		if count == 0 {
			p.freeSlots = append(p.freeSlots, uint32(slot))
		}
	}
	for id := range p.segments {
		p.deleteSegmentIfUnused(id)
	}
}

// retain adds a reference to each page.
func (p *pagePool) retain(pages ...address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, page := range pages {
		if page.isCompressed() {
			p.segments[page.getSegmentID()].referenceCount++
		} else if page != 0 {
			p.referenceCounts[page.getSlot()]++
		}
	}
}

// release removes a reference from each page.
func (p *pagePool) release(pages ...address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, page := range slices.Backward(pages) { // Sequential slots are then reused in ascending order.
		if page.isCompressed() {
			p.segments[page.getSegmentID()].referenceCount--
			p.deleteSegmentIfUnused(page.getSegmentID())
		} else if slot := page.getSlot(); page != 0 {
			if p.referenceCounts[slot]--; p.referenceCounts[slot] == 0 {
				p.freeSlots = append(p.freeSlots, slot)
			}
		}
	}
}

func (p *pagePool) deleteSegmentIfUnused(id int) {
	if unused := p.segments[id]; unused.referenceCount == 0 {
		delete(p.segments, id)
		p.tailID = max(p.tailID, id+1)
		// The last close frees the blocks, which can be slow. After an error, the next process deletes the file.
		_ = os.Remove(unused.file.Name())
		go func() { _ = unused.file.Close() }()
	}
}

// write stores content, and returns its address with one reference.
func (p *pagePool) write(content []byte, shouldCompress bool) (address, error) {
	if bytes.Equal(content, zeroPage[:]) {
		return 0, nil
	}
	if shouldCompress {
		if frame := p.encoder.EncodeAll(content, make([]byte, 0, pageSize/2)); len(frame) < pageSize*7/8 {
			return p.appendFrame(frame)
		}
	}
	page, err := p.writeSlot(content)
	if errors.Is(err, unix.ENOSPC) {
		// The space of the slots that are being punched is neither usable nor free.
		p.trimMutex.Lock()
		defer p.trimMutex.Unlock()
		return p.writeSlot(content)
	}
	return page, err
}

func (p *pagePool) writeSlot(content []byte) (address, error) {
	slot, err := p.allocateSlot()
	if err != nil {
		return 0, err
	}
	file, offset := p.locateSlot(slot)
	if _, err := file.WriteAt(content, offset); err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.referenceCounts[slot], p.punchedSlots = 0, append(p.punchedSlots, slot)
		return 0, err
	}
	return address(slot+1)<<32 | address(crc32.Checksum(content, castagnoli)), nil
}

func (p *pagePool) allocateSlot() (slot uint32, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.freeSlots) > 0:
		slot, p.freeSlots = p.freeSlots[len(p.freeSlots)-1], p.freeSlots[:len(p.freeSlots)-1]
		p.idleSlotCount = min(p.idleSlotCount, len(p.freeSlots))
	case len(p.punchedSlots) > 0:
		slot, p.punchedSlots = p.punchedSlots[len(p.punchedSlots)-1], p.punchedSlots[:len(p.punchedSlots)-1]
	case len(p.referenceCounts) < maxSlotCount:
		slot, p.referenceCounts = uint32(len(p.referenceCounts)), append(p.referenceCounts, 0)
	default:
		return 0, fmt.Errorf("all %d slots are in use: %w", maxSlotCount, unix.ENOSPC)
	}
	p.referenceCounts[slot] = 1
	return slot, nil
}

func (p *pagePool) appendFrame(frame []byte) (address, error) {
	p.mutex.Lock()
	if tail := p.segments[p.tailID]; tail != nil && tail.size+int64(len(frame)) > segmentSize {
		p.tailID++
	}
	if p.segments[p.tailID] == nil {
		if err := p.openSegment(p.tailID); err != nil {
			p.mutex.Unlock()
			return 0, err
		}
	}
	tail := p.segments[p.tailID]
	offset := tail.size
	page := compressedFlag | address(p.tailID)<<(offsetBits+lengthBits) | address(offset)<<lengthBits | address(len(frame))
	tail.size += int64(len(frame))
	tail.referenceCount++
	p.mutex.Unlock()
	tail.writeMutex.Lock()
	defer tail.writeMutex.Unlock()
	if _, err := tail.file.WriteAt(frame, offset); err != nil {
		p.release(page)
		return 0, err
	}
	return page, nil
}

// read fills content, of pageSize bytes, with a page to which the caller has a reference.
func (p *pagePool) read(content []byte, page address) error {
	switch {
	case page == 0:
		clear(content)
	case page.isCompressed():
		p.mutex.Lock()
		file := p.segments[page.getSegmentID()].file
		p.mutex.Unlock()
		frame, offset := make([]byte, page%(1<<lengthBits)), int64(page>>lengthBits%segmentSize)
		_, err := file.ReadAt(frame, offset)
		if err == nil {
			content, err = p.decoder.DecodeAll(frame, content[:0:pageSize])
		}
		if err != nil || len(content) != pageSize {
			return errors.Join(fmt.Errorf("the page at offset %d of %s is damaged", offset, file.Name()), err)
		}
	default:
		file, offset := p.locateSlot(page.getSlot())
		if _, err := file.ReadAt(content, offset); err != nil || crc32.Checksum(content, castagnoli) != uint32(page) {
			return errors.Join(fmt.Errorf("the page at offset %d of %s is damaged", offset, file.Name()), err)
		}
	}
	return nil
}

// syncFiles makes every page that has been written durable.
func (p *pagePool) syncFiles() error {
	files := slices.Clone(p.slotFiles[:])
	p.mutex.Lock()
	for _, current := range p.segments {
		files = append(files, current.file)
	}
	p.mutex.Unlock()
	for _, file := range files {
		if err := file.Sync(); err != nil && !errors.Is(err, os.ErrClosed) { // A closed segment had no reference.
			return err
		}
	}
	return nil
}
