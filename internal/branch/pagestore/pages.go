package pagestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"
)

const (
	// pageSize is the unit of copy-on-write, and PostgreSQL's default block size.
	pageSize = 8192
	// There is a class of slots for each multiple of pageSize / classCount. The
	// last holds plain pages, and the others a header and a compressed page.
	classBits  = 5
	classCount = 1 << classBits
	plainClass = classCount - 1
	// The header is the length of itself and the data, and has s2Flag unless that is zstd.
	headerSize, s2Flag = 2, 1 << 15
	checksumBits       = 32 - classBits
)

var (
	zeroPage   [pageSize]byte
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	buffers    = sync.Pool{New: func() any { return new([2 * pageSize]byte) }}
)

// address locates an immutable page. 0 is a page of zeros. Otherwise it has, from
// the highest bit: the slot + 1 (32 bits), its class, and the checksum of its bytes.
type address uint64

func newAddress(class int, slot uint32, stored []byte) address {
	return address(slot+1)<<32 | address(class)<<checksumBits | address(crc32.Checksum(stored, castagnoli)>>classBits)
}

func (a address) getSlot() uint32 { return uint32(a>>32) - 1 }
func (a address) getClass() int   { return int(uint32(a) >> checksumBits) }

// pagePool stores reference-counted pages. It is safe for concurrent use, and
// holds its mutex during no read or write.
type pagePool struct {
	directory string
	encoder   *zstd.Encoder
	decoder   *zstd.Decoder
	// isSpaceScarce makes all writes compress.
	isSpaceScarce atomic.Bool
	// trimMutex is held while slots are being punched, so that a failed write can wait for their space.
	trimMutex sync.Mutex

	mutex   sync.Mutex
	classes [classCount]*slotClass
}

// openPagePool returns a pool in which no page has a reference. The caller calls
// retain for each page in use, and then collectGarbage.
func openPagePool(directory string) (pool *pagePool, err error) {
	pool = &pagePool{directory: directory}
	for class := range pool.classes {
		if pool.classes[class], err = openSlotClass(directory, int64(class+1)*pageSize/classCount); err != nil {
			return nil, err
		}
	}
	if pool.encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)); err != nil {
		return nil, err
	}
	pool.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
	return pool, err
}

// contains reports whether page lies in the pool's files.
func (p *pagePool) contains(page address) bool {
	return page == 0 || int(page.getSlot()) < len(p.classes[page.getClass()].referenceCounts)
}

// collectGarbage frees the slots that an earlier process left without a reference.
func (p *pagePool) collectGarbage() {
	for _, class := range p.classes {
		for slot, count := range slices.Backward(class.referenceCounts) {
			if count == 0 {
				class.freeSlots = append(class.freeSlots, uint32(slot))
			}
		}
	}
}

// retain adds a reference to each page.
func (p *pagePool) retain(pages ...address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, page := range pages {
		if page != 0 {
			p.classes[page.getClass()].referenceCounts[page.getSlot()]++
		}
	}
}

func (p *pagePool) hasOneReference(page address) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return page != 0 && p.classes[page.getClass()].referenceCounts[page.getSlot()] == 1
}

// release removes a reference from each page.
func (p *pagePool) release(pages ...address) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, page := range slices.Backward(pages) { // Sequential slots are then reused in ascending order.
		if class, slot := p.classes[page.getClass()], page.getSlot(); page != 0 {
			if class.referenceCounts[slot]--; class.referenceCounts[slot] == 0 {
				class.freeSlots = append(class.freeSlots, slot)
			}
		}
	}
}

// write stores content, and returns its address with one reference. A seed's
// pages get zstd, which halves their size again and takes three times as long as S2.
func (p *pagePool) write(content []byte, isSeed bool) (address, error) {
	if bytes.Equal(content, zeroPage[:]) {
		return 0, nil
	}
	class := plainClass
	if isSeed || p.isSpaceScarce.Load() {
		buffer, _ := buffers.Get().(*[2 * pageSize]byte)
		defer buffers.Put(buffer)
		record, flag := buffer[:headerSize], 0
		if isSeed {
			record = p.encoder.EncodeAll(content, record)
		} else {
			record, flag = append(record, s2.Encode(buffer[headerSize:], content)...), s2Flag //nolint:staticcheck // Its successor needs another module.
		}
		if len(record) <= pageSize*3/4 {
			binary.LittleEndian.PutUint16(record, uint16(len(record)|flag))
			class = (len(record) - 1) / (pageSize / classCount)
			content = buffer[:p.classes[class].slotSize]
			clear(content[copy(content, record):])
		}
	}
	page, err := p.writeSlot(class, content)
	if errors.Is(err, unix.ENOSPC) {
		// Free slots of other sizes may hold space.
		for _, other := range p.classes {
			p.trimSlots(other, math.MaxInt, false, blockSize)
		}
		return p.writeSlot(class, content)
	}
	return page, err
}

func (p *pagePool) writeSlot(classIndex int, stored []byte) (address, error) {
	class := p.classes[classIndex]
	p.mutex.Lock()
	slot, err := class.allocateSlot()
	p.mutex.Unlock()
	if err != nil {
		return 0, err
	}
	if err := class.writeSlot(slot, stored); err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		class.referenceCounts[slot], class.punchedSlots = 0, append(class.punchedSlots, slot)
		return 0, err
	}
	return newAddress(classIndex, slot, stored), nil
}

// read fills content, of pageSize bytes, with a page to which the caller has a reference.
func (p *pagePool) read(content []byte, page address) error {
	if page == 0 {
		clear(content)
		return nil
	}
	class, stored := p.classes[page.getClass()], content
	if page.getClass() != plainClass {
		buffer, _ := buffers.Get().(*[2 * pageSize]byte)
		defer buffers.Put(buffer)
		stored = buffer[:class.slotSize]
	}
	file, offset := class.locateSlot(page.getSlot())
	_, err := file.ReadAt(stored, offset)
	if err == nil && newAddress(page.getClass(), page.getSlot(), stored) != page {
		err = errors.New("its checksum is wrong")
	}
	if err == nil && page.getClass() != plainClass {
		if header := binary.LittleEndian.Uint16(stored); header&s2Flag == 0 {
			_, err = p.decoder.DecodeAll(stored[headerSize:header], content[:0:pageSize])
		} else {
			_, err = s2.Decode(content, stored[headerSize:header&^s2Flag])
		}
	}
	if err != nil {
		return fmt.Errorf("read the page at offset %d of %s: %w", offset, file.Name(), err)
	}
	return nil
}

// syncFiles makes every page that has been written durable.
func (p *pagePool) syncFiles() error {
	for _, class := range p.classes {
		for _, file := range class.files {
			if err := errors.Join(file.writeBack(), file.Sync()); err != nil {
				return err
			}
		}
	}
	return nil
}
