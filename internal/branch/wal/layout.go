// Package wal receives, stores and serves the physical write-ahead log of a
// PostgreSQL cluster.
//
// [Receive] streams the WAL into a [Log], a byte string that follows one
// [History] of timelines. A [Sender] serves the Log to a standby or to another
// host. [Log.WriteSegments] and [Log.WriteCheckpoint] prepare the pg_wal directory
// of a private copy of the database. [ScanRecords] reads a server's records without storing them.
//
// The package knows the formats of page headers, record headers and the start
// of pg_control in PostgreSQL 17 and 18. It never interprets a change.
package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/jackc/pglogrepl"
)

// LSN is a byte position in the WAL.
type LSN = pglogrepl.LSN

// PageSize is the only supported value of wal_block_size.
const PageSize = 8192

const (
	shortPageHeaderSize = 24
	longPageHeaderSize  = 40
	recordHeaderSize    = 24
	recordAlignment     = 8

	pageFlagsOffset           = 2
	pageContinuedLengthOffset = 16
)

// byteOrder is that of the primary, which physical replication requires to be ours.
var byteOrder = binary.NativeEndian

// Layout is a value of wal_segment_size, in bytes.
//
// Records are laid end to end, and interrupted by a header at the start of each
// page. A stream offset counts only record bytes, so a record's end is its
// start plus its length.
type Layout uint64

// GetSegmentStart returns the start of the segment that contains lsn.
func (l Layout) GetSegmentStart(lsn LSN) LSN { return lsn - lsn%LSN(l) }

func (l Layout) formatSegmentName(timeline uint32, lsn LSN) string {
	return fmt.Sprintf("%08X%08X%08X", timeline, uint64(lsn)>>32, uint64(uint32(lsn))/uint64(l))
}

func (l Layout) getHeaderSize(pageStart LSN) uint64 {
	if pageStart%LSN(l) == 0 {
		return longPageHeaderSize
	}
	return shortPageHeaderSize
}

func (l Layout) getSegmentCapacity() uint64 {
	return uint64(l)/PageSize*(PageSize-shortPageHeaderSize) - (longPageHeaderSize - shortPageHeaderSize)
}

// AreEquivalent reports whether at most a page header lies between two positions.
func (l Layout) AreEquivalent(left, right LSN) bool {
	return l.toStreamOffset(left) == l.toStreamOffset(right)
}

// toStreamOffset returns the number of record bytes before lsn.
func (l Layout) toStreamOffset(lsn LSN) uint64 {
	inSegment, inPage := uint64(lsn)%uint64(l), uint64(lsn)%PageSize
	headerSize := l.getHeaderSize(lsn - LSN(inPage))
	offset := uint64(lsn)/uint64(l)*l.getSegmentCapacity() + max(inPage, headerSize) - headerSize
	if pageIndex := inSegment / PageSize; pageIndex > 0 {
		offset += pageIndex*(PageSize-shortPageHeaderSize) - (longPageHeaderSize - shortPageHeaderSize)
	}
	return offset
}

// toLSN returns the position of the record byte at offset.
func (l Layout) toLSN(offset uint64) LSN {
	const pageCapacity = PageSize - shortPageHeaderSize
	// The extra bytes of the long header are counted as if they were record bytes.
	inSegment := offset%l.getSegmentCapacity() + (longPageHeaderSize - shortPageHeaderSize)
	return LSN(offset/l.getSegmentCapacity()*uint64(l) + inSegment/pageCapacity*PageSize + shortPageHeaderSize + inSegment%pageCapacity)
}

// readStream fills buffer with the record bytes from offset. read is called for
// ranges that lie within one page.
func (l Layout) readStream(buffer []byte, offset uint64, read func(buffer []byte, lsn LSN) error) error {
	for len(buffer) > 0 {
		lsn := l.toLSN(offset)
		length := min(uint64(len(buffer)), PageSize-uint64(lsn)%PageSize)
		if err := read(buffer[:length], lsn); err != nil {
			return err
		}
		buffer, offset = buffer[length:], offset+length
	}
	return nil
}

func alignLength(length uint64) uint64 {
	return (length + recordAlignment - 1) / recordAlignment * recordAlignment
}

// getFirstRecordOffset returns the offset of the first record that begins in page. It is at least PageSize if none does.
func getFirstRecordOffset(page []byte) uint64 {
	flags := byteOrder.Uint16(page[pageFlagsOffset:])
	offset := uint64(shortPageHeaderSize)
	if flags&pageFlagLongHeader != 0 {
		offset = longPageHeaderSize
	}
	if flags&pageFlagContinuation != 0 {
		offset += alignLength(uint64(byteOrder.Uint32(page[pageContinuedLengthOffset:])))
	}
	return offset
}
