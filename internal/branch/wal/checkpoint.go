package wal

// A standby restarts from the last checkpoint that the primary wrote, which is
// minutes old. This file lets a private copy restart from any record instead.
//
// The copy is promoted at a record boundary X and shut down. PostgreSQL flushes
// every buffer and writes a shutdown checkpoint, with the counters as of X. That
// checkpoint is then moved to just before X, where the primary's WAL continues:
//
//	primary:   ... | earlier records | record P | X: next record ...
//	copy:          | checkpoint      | no-op    | X: next record ...
//
// It is correct because:
//
//  1. The data files hold the effect of every record before X and of no other.
//     No session ran after the promotion, so no page was changed, and no hint
//     bit marks a transaction that is still in progress as aborted.
//     ReadBoundary verifies that the WAL after X changes no page.
//  2. The copy never replays with hot_standby on. Only a hot standby concludes
//     from a shutdown checkpoint that no transaction is in progress.
//  3. The no-op has the position and length of P, so every byte from X on is
//     the primary's, with its CRC and its link to the previous record.
//  4. Replay from X has no full-page images to repair torn pages, so a copy that
//     has crashed is discarded and never recovered.

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
)

// Offsets in pg_control (ControlFileData), and in its copy of the last CheckPoint.
const (
	controlVersionOffset    = 8
	controlStateOffset      = 16
	controlCheckpointOffset = 32
	controlCopyOffset       = 40
	controlStateShutDown    = 1

	checkpointSize                   = 88
	checkpointTimelineOffset         = 8
	checkpointPreviousTimelineOffset = 12
)

// controlCRCOffsets maps each supported pg_control_version to the offset of its CRC.
var controlCRCOffsets = map[uint32]int{1700: 288, 1800: 292}

// Fields of a record header (XLogRecord), and the records of the XLOG resource manager.
const (
	recordPreviousOffset = 8
	recordInfoOffset     = 16
	recordManagerOffset  = 17
	recordCRCOffset      = 20

	infoShutdownCheckpoint = 0x00
	infoNoOperation        = 0x20
	infoEndOfRecovery      = 0x90

	shortDataMarker      = 255
	longDataMarker       = 254
	shortDataHeaderSize  = 2
	longDataHeaderSize   = 5
	checkpointRecordSize = recordHeaderSize + shortDataHeaderSize + checkpointSize
	// endOfRecoveryParentOffset locates PrevTimeLineID in xl_end_of_recovery.
	endOfRecoveryParentOffset = recordHeaderSize + shortDataHeaderSize + 12

	pageFlagContinuation = 1
	pageFlagLongHeader   = 2
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Boundary is the position X at which a copy stopped replaying.
type Boundary struct {
	Point
	// LastRecord is the start of the record that ends at LSN.
	LastRecord LSN `json:"last_record"`
	// PageMagic identifies the version of the WAL format.
	PageMagic uint16 `json:"page_magic"`
}

// ReadBoundary inspects a copy that was promoted and then shut down cleanly. It has replayed lastSwitch.
func (l *Log) ReadBoundary(dataDirectory string, lastSwitch Switch) (Boundary, error) {
	control, err := readControlFile(dataDirectory)
	if err != nil {
		return Boundary{}, err
	}
	promotion, err := ReadPromotion(dataDirectory)
	if err != nil {
		return Boundary{}, err
	}
	readSegment := func(buffer []byte, lsn LSN) error {
		return l.readSegmentBytes(dataDirectory, promotion.ID, buffer, lsn)
	}
	offset := l.Layout.toStreamOffset(promotion.Begin)
	record, magic := make([]byte, endOfRecoveryParentOffset+4), make([]byte, 2)
	if err := errors.Join(l.Layout.readStream(record, offset, readSegment), readSegment(magic, promotion.Begin-promotion.Begin%PageSize)); err != nil {
		return Boundary{}, fmt.Errorf("read the end-of-recovery record: %w", err)
	}
	parentID := byteOrder.Uint32(record[endOfRecoveryParentOffset:])
	index := slices.IndexFunc(l.History.Timelines, func(timeline Timeline) bool { return timeline.ID == parentID })
	if record[recordManagerOffset] != 0 || record[recordInfoOffset] != infoEndOfRecovery || index < 0 {
		return Boundary{}, fmt.Errorf("expected an end-of-recovery record at %s, found %x", promotion.Begin, record)
	}
	boundary := Boundary{
		Point:      Point{SystemID: l.History.SystemID, Timeline: l.History.Timelines[index], LSN: promotion.Begin},
		LastRecord: LSN(byteOrder.Uint64(record[recordPreviousOffset:])),
		PageMagic:  byteOrder.Uint16(magic),
	}
	if lastSwitch.Start != 0 {
		boundary.LSN = lastSwitch.Start
		boundary.LastRecord = lastSwitch.LastRecord
	}

	// A record that changes a page starts with a block reference, not with main data.
	record = record[:recordHeaderSize+1]
	for end := l.Layout.toStreamOffset(LSN(byteOrder.Uint64(control[controlCheckpointOffset:]))); offset < end; {
		if err := l.Layout.readStream(record, offset, readSegment); err != nil {
			return Boundary{}, err
		}
		length := uint64(byteOrder.Uint32(record))
		hasTransaction := byteOrder.Uint32(record[4:]) != 0
		if length <= recordHeaderSize || hasTransaction || record[recordHeaderSize] < longDataMarker {
			return Boundary{}, fmt.Errorf("the copy was modified after its promotion, by the record %x at %s", record, l.Layout.toLSN(offset))
		}
		offset += alignLength(length)
	}
	return boundary, nil
}

// WriteCheckpoint makes the copy in dataDirectory, which stopped at boundary,
// resume replay there. It supplies the WAL up to end. pg_wal must be empty.
func (l *Log) WriteCheckpoint(dataDirectory string, boundary Boundary, end LSN) error {
	control, err := readControlFile(dataDirectory)
	if err != nil {
		return err
	}
	lastOffset := l.Layout.toStreamOffset(boundary.LastRecord)
	checkpointOffset := lastOffset - alignLength(checkpointRecordSize)
	checkpointLSN := l.Layout.toLSN(checkpointOffset)

	checkpoint := control[controlCopyOffset : controlCopyOffset+checkpointSize]
	byteOrder.PutUint64(checkpoint, uint64(checkpointLSN)) // The redo position.
	byteOrder.PutUint32(checkpoint[checkpointTimelineOffset:], boundary.Timeline.ID)
	byteOrder.PutUint32(checkpoint[checkpointPreviousTimelineOffset:], boundary.Timeline.ID)
	byteOrder.PutUint64(control[controlCheckpointOffset:], uint64(checkpointLSN))
	crcOffset := controlCRCOffsets[byteOrder.Uint32(control[controlVersionOffset:])]
	byteOrder.PutUint32(control[crcOffset:], crc32.Checksum(control[:crcOffset], castagnoli))

	filler := make([]byte, l.Layout.toStreamOffset(boundary.LSN)-lastOffset-recordHeaderSize)
	if len(filler) > 0 {
		filler[0] = longDataMarker
		byteOrder.PutUint32(filler[1:], uint32(len(filler)-longDataHeaderSize))
	}
	pages, pagesStart := l.formatPages(boundary, checkpointOffset,
		formatRecord(infoShutdownCheckpoint, 0, append([]byte{shortDataMarker, checkpointSize}, checkpoint...)),
		formatRecord(infoNoOperation, checkpointLSN, filler))

	// The checkpoint can lie before the begin of its timeline, so that timeline
	// must appear to have no parent.
	history := l.History.dropAncestors(boundary.Timeline.ID)
	segmentStart := l.Layout.GetSegmentStart(pagesStart)
	return errors.Join(
		removeFiles(dataDirectory),
		l.writeSegmentBytes(dataDirectory, history, l.formatPageHeader(boundary, segmentStart, 0), segmentStart),
		l.writeSegmentBytes(dataDirectory, history, pages, pagesStart),
		l.writeSegments(dataDirectory, history, boundary.LSN, end),
		os.WriteFile(getControlPath(dataDirectory), control, 0o600))
}

// formatRecord returns a record of the XLOG resource manager.
func formatRecord(info byte, previous LSN, body []byte) []byte {
	record := append(make([]byte, recordHeaderSize), body...)
	byteOrder.PutUint32(record, uint32(len(record)))
	byteOrder.PutUint64(record[recordPreviousOffset:], uint64(previous))
	record[recordInfoOffset] = info
	crc := crc32.Update(crc32.Checksum(body, castagnoli), castagnoli, record[:recordCRCOffset])
	byteOrder.PutUint32(record[recordCRCOffset:], crc)
	return record
}

// formatPages lays out records from the stream offset, and returns the pages
// that they touch, up to the end of the last record.
func (l *Log) formatPages(boundary Boundary, offset uint64, records ...[]byte) (pages []byte, start LSN) {
	first := l.Layout.toLSN(offset)
	start = first - first%PageSize
	pages = l.formatPageHeader(boundary, start, 0)
	pages = append(pages, make([]byte, int(first-start)-len(pages))...)
	for _, record := range records {
		for remaining := record; len(remaining) > 0; {
			if len(pages)%PageSize == 0 {
				continuedLength := len(remaining) % len(record) // It is 0 at the start of a record.
				pages = append(pages, l.formatPageHeader(boundary, start+LSN(len(pages)), continuedLength)...)
			}
			length := min(len(remaining), PageSize-len(pages)%PageSize)
			pages, remaining = append(pages, remaining[:length]...), remaining[length:]
		}
		pages = append(pages, make([]byte, int(alignLength(uint64(len(pages))))-len(pages))...)
	}
	return pages, start
}

// formatPageHeader returns an XLogPageHeaderData or an XLogLongPageHeaderData.
func (l *Log) formatPageHeader(boundary Boundary, pageStart LSN, continuedLength int) []byte {
	headerSize := l.Layout.getHeaderSize(pageStart)
	var flags uint16
	if continuedLength > 0 {
		flags |= pageFlagContinuation
	}
	if headerSize == longPageHeaderSize {
		flags |= pageFlagLongHeader
	}
	header := byteOrder.AppendUint16(nil, boundary.PageMagic)
	header = byteOrder.AppendUint16(header, flags)
	header = byteOrder.AppendUint32(header, boundary.Timeline.ID)
	header = byteOrder.AppendUint64(header, uint64(pageStart))
	header = byteOrder.AppendUint32(header, uint32(continuedLength))
	header = byteOrder.AppendUint32(header, 0) // Padding.
	header = byteOrder.AppendUint64(header, boundary.SystemID)
	header = byteOrder.AppendUint32(header, uint32(l.Layout))
	header = byteOrder.AppendUint32(header, PageSize)
	return header[:headerSize]
}

func getControlPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, ControlPath)
}

// readControlFile returns the pg_control of a cleanly stopped copy.
func readControlFile(dataDirectory string) ([]byte, error) {
	control, err := os.ReadFile(getControlPath(dataDirectory))
	if err != nil {
		return nil, err
	}
	if len(control) != PageSize {
		return nil, fmt.Errorf("pg_control has %d bytes, expected %d", len(control), PageSize)
	}
	version := byteOrder.Uint32(control[controlVersionOffset:])
	crcOffset, isSupported := controlCRCOffsets[version]
	if !isSupported {
		return nil, fmt.Errorf("pg_control has version %d; branches need PostgreSQL 17 or 18", version)
	}
	crc := byteOrder.AppendUint32(nil, crc32.Checksum(control[:crcOffset], castagnoli))
	if !bytes.HasPrefix(control[crcOffset:], crc) {
		return nil, errors.New("pg_control has an invalid CRC")
	}
	if state := byteOrder.Uint32(control[controlStateOffset:]); state != controlStateShutDown {
		return nil, fmt.Errorf("pg_control has state %d, expected a clean shutdown", state)
	}
	return control, nil
}
