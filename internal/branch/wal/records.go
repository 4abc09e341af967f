package wal

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
)

// scanChunkBytes is the most WAL that one connection of ScanRecords fetches.
const scanChunkBytes = 8 << 20

// The headers between a record's own and its data (xlogrecord.h).
const (
	topTransactionMarker = 252

	blockHasImage     = 0x10
	blockSameRelation = 0x80
	imageHasHole      = 0x01
	imageIsCompressed = 0x1c
)

// ErrUnreadable means that a server no longer has the requested WAL, or that a record of it is invalid.
var ErrUnreadable = errors.New("the WAL is no longer readable")

// Record is a WAL record. Its slices are valid until the next one is read.
type Record struct {
	Manager       uint8
	Info          uint8
	TransactionID uint32
	// TopTransactionID is 0, except in the first record of a subtransaction.
	TopTransactionID uint32
	// DatabaseOID, FileNode and BlockData are those of the first block that the record changes, if any.
	DatabaseOID uint32
	FileNode    uint32
	BlockData   []byte
	MainData    []byte
}

// IsCommit reports whether r is the commit of the transaction with its TransactionID.
func (r Record) IsCommit() bool {
	return r.Manager == transactionManager && r.Info&infoOperationMask == infoCommit
}

// ScanRecords calls visit for each record from the page of start up to the flush position of the server at config, across timelines.
func ScanRecords(ctx context.Context, config *pgconn.Config, start LSN, visit func(Record)) error {
	identity, history, err := fetchIdentity(ctx, config)
	if err != nil {
		return err
	}
	if start > identity.FlushLSN {
		return fmt.Errorf("%w: %s follows the flush position %s", ErrUnreadable, start, identity.FlushLSN)
	}
	scanner := recordScanner{visit: visit}
	var pages []byte
	for position := getPageStart(start); position < identity.FlushLSN; {
		timeline, timelineEnd := history.findTimeline(position)
		end := min(timelineEnd, identity.FlushLSN, position+scanChunkBytes)
		chunk, err := fetchBytes(ctx, config, fmt.Sprintf("%s TIMELINE %d", position, timeline.ID), int(end-position))
		if sqlstate.GetCode(err) == pgerrcode.UndefinedFile {
			return fmt.Errorf("%w: the primary has removed the segment of %s", ErrUnreadable, position)
		} else if err != nil {
			return err
		}
		position = end
		pages = append(pages, chunk...)
		for len(pages) >= PageSize || end == identity.FlushLSN && len(pages) > 0 {
			length := min(PageSize, len(pages))
			if !scanner.addPage(pages[:length]) {
				return fmt.Errorf("%w: the page at %s has an invalid record", ErrUnreadable, end-LSN(len(pages)))
			}
			pages = pages[length:]
		}
	}
	return nil
}

func fetchIdentity(ctx context.Context, config *pgconn.Config) (Identity, History, error) {
	ctx, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	connection, err := Connect(ctx, config)
	if err != nil {
		return Identity{}, History{}, err
	}
	defer connection.Close(ctx)
	identity, err := Identify(ctx, connection)
	if err != nil {
		return Identity{}, History{}, err
	}
	history, err := FetchHistory(ctx, connection, identity)
	return identity, history, err
}

// recordScanner assembles the records of consecutive pages.
type recordScanner struct {
	visit func(Record)
	// partial has the first bytes of a record that the next page continues.
	partial []byte
}

// addPage returns false if a record is invalid. Only the last page can be shorter than PageSize.
func (s *recordScanner) addPage(page []byte) bool {
	if len(page) <= shortPageHeaderSize {
		return true
	}
	flags := byteOrder.Uint16(page[pageFlagsOffset:])
	// After a crash, a page without that flag replaces the rest of an incomplete record.
	if flags&pageFlagContinuation == 0 {
		s.partial = nil
	}
	if s.partial != nil {
		headerSize := shortPageHeaderSize
		if flags&pageFlagLongHeader != 0 {
			headerSize = longPageHeaderSize
		}
		if !s.addRecordBytes(append(s.partial, page[min(headerSize, len(page)):]...)) {
			return false
		}
	}
	for offset := getFirstRecordOffset(page); offset+recordAlignment <= uint64(len(page)); {
		length := uint64(byteOrder.Uint32(page[offset:]))
		if length == 0 { // Zeros follow a segment switch.
			break
		}
		if length < recordHeaderSize || !s.addRecordBytes(page[offset:len(page):len(page)]) {
			return false
		}
		offset += alignLength(length)
	}
	return true
}

// addRecordBytes visits the record with which data begins, or keeps data if that record is longer.
func (s *recordScanner) addRecordBytes(data []byte) (isValid bool) {
	length := int(byteOrder.Uint32(data))
	if length > len(data) {
		s.partial = data
		return true
	}
	s.partial = nil
	checksum := crc32.Update(crc32.Checksum(data[recordHeaderSize:length], castagnoli), castagnoli, data[:recordCRCOffset])
	if checksum != byteOrder.Uint32(data[recordCRCOffset:]) {
		return false
	}
	s.visit(decodeRecord(data[:length]))
	return true
}

// decodeRecord takes a record with a valid checksum.
func decodeRecord(data []byte) Record {
	record := Record{Manager: data[recordManagerOffset], Info: data[recordInfoOffset], TransactionID: byteOrder.Uint32(data[4:])}
	var payloadLength, mainLength, firstImageLength, firstDataLength int
	remaining := data[recordHeaderSize:]
	for blockCount := 0; len(remaining) > payloadLength+mainLength; {
		switch remaining[0] {
		case shortDataMarker:
			mainLength = int(remaining[1])
			remaining = remaining[shortDataHeaderSize:]
		case longDataMarker:
			mainLength = int(byteOrder.Uint32(remaining[1:]))
			remaining = remaining[longDataHeaderSize:]
		case originMarker:
			remaining = remaining[originHeaderSize:]
		case topTransactionMarker:
			record.TopTransactionID = byteOrder.Uint32(remaining[1:])
			remaining = remaining[5:]
		default:
			block := decodeBlockHeader(remaining)
			if blockCount == 0 {
				record.DatabaseOID = block.databaseOID
				record.FileNode = block.fileNode
				firstImageLength = block.imageLength
				firstDataLength = block.dataLength
			}
			blockCount++
			payloadLength += block.imageLength + block.dataLength
			remaining = remaining[block.headerLength:]
		}
	}
	record.BlockData = remaining[firstImageLength:][:firstDataLength]
	record.MainData = remaining[payloadLength:]
	return record
}

// blockHeader is an XLogRecordBlockHeader with the fields that follow it.
type blockHeader struct {
	headerLength int
	imageLength  int
	dataLength   int
	databaseOID  uint32
	fileNode     uint32
}

func decodeBlockHeader(data []byte) blockHeader {
	flags := data[1]
	block := blockHeader{headerLength: 4, dataLength: int(byteOrder.Uint16(data[2:]))}
	if flags&blockHasImage != 0 {
		block.imageLength = int(byteOrder.Uint16(data[4:]))
		block.headerLength += 5
		if imageFlags := data[8]; imageFlags&imageHasHole != 0 && imageFlags&imageIsCompressed != 0 {
			block.headerLength += 2
		}
	}
	if flags&blockSameRelation == 0 { // The tablespace comes first.
		block.databaseOID = byteOrder.Uint32(data[block.headerLength+4:])
		block.fileNode = byteOrder.Uint32(data[block.headerLength+8:])
		block.headerLength += 12
	}
	block.headerLength += 4 // The block's number.
	return block
}
