package series

// This file counts the writes to the listed tables in WAL records (heapam_xlog.h of PostgreSQL 17 and 18).

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pgland/pgland/internal/branch/wal"
)

const (
	managerHeap2 = 9
	managerHeap  = 10

	heapOperationMask = 0x70
	heapInsert        = 0x00
	heapDelete        = 0x10
	// heapUpdate is not HOT. A HOT update changes no indexed column.
	heapUpdate       = 0x20
	heapHOTUpdate    = 0x40
	heapTruncate     = 0x30
	heap2MultiInsert = 0x50

	// heapFlagsOffset locates the flags of an update or a delete.
	heapFlagsOffset       = 7
	updateHasOldTuple     = 1 << 2
	updateHasOldKey       = 1 << 3
	deleteIsSpeculative   = 1 << 3
	deleteIsPartitionMove = 1 << 4
	deleteHeaderSize      = 8
	updateHeaderSize      = 14
	truncateHeaderSize    = 12

	// A logged tuple has loggedHeaderSize bytes instead of the first tupleHeaderSize.
	loggedHeaderSize = 5
	tupleHeaderSize  = 23

	// maxDeletedIdentityCount limits the memory for one transaction, and for one table.
	maxDeletedIdentityCount = 100_000
)

// leafLayout describes a leaf of a listed table, and its columns up to the last one of the list's Identity.
type leafLayout struct {
	Table       string
	OID         uint32
	DatabaseOID uint32
	FileNode    uint32
	Kind        listKind
	// Lengths has each attlen, and Alignments each attalign in bytes.
	Lengths    []int
	Alignments []int
	IsIdentity []bool
}

// tableTransaction names a listed table, and the 32-bit ID of a top-level transaction.
type tableTransaction struct {
	table         string
	transactionID uint32
}

// writeCounts includes the writes of subtransactions that were rolled back.
type writeCounts struct {
	// reinsertCount counts the inserts that can have the identity of an earlier delete.
	reinsertCount int
	// deletedIdentities is nil without a delete, and if it lacks one.
	deletedIdentities map[string]bool
	insertCount       int
	deleteCount       int
	hasKeyUpdate      bool
	hasTruncation     bool
}

func (w *writeCounts) addDelete(identity []byte) {
	if w.deleteCount == 0 {
		w.deletedIdentities = map[string]bool{}
	}
	w.deleteCount++
	if identity == nil || w.deleteCount > maxDeletedIdentityCount {
		w.deletedIdentities = nil
	}
	if w.deletedIdentities != nil {
		w.deletedIdentities[string(identity)] = true
	}
}

// addInserts takes a nil identity if that is not known.
func (w *writeCounts) addInserts(rowCount int, identity []byte) {
	w.insertCount += rowCount
	if w.deleteCount > 0 && (identity == nil || w.deletedIdentities == nil || w.deletedIdentities[string(identity)]) {
		w.reinsertCount += rowCount
	}
}

// tableDeletions finds a key that one transaction deletes and another inserts. A list does not show that, although either can be part of a move.
type tableDeletions struct {
	// transactionIDs is by the deleted identity. It is nil once it lacks one.
	transactionIDs map[string]uint32
	hasReusedKey   bool
	hasDelete      bool
	hasInsert      bool
}

func (d *tableDeletions) addDelete(transactionID uint32, identity []byte) {
	d.hasDelete = true
	if identity == nil || len(d.transactionIDs) >= maxDeletedIdentityCount {
		d.transactionIDs = nil
	}
	if d.transactionIDs != nil {
		d.transactionIDs[string(identity)] = transactionID
	}
}

// addInsert takes a nil identity if that is not known.
func (d *tableDeletions) addInsert(transactionID uint32, identity []byte) {
	d.hasInsert = true
	deleterID, isDeleted := d.transactionIDs[string(identity)]
	d.hasReusedKey = d.hasReusedKey || d.transactionIDs == nil || isDeleted && deleterID != transactionID || identity == nil && len(d.transactionIDs) > 0
}

// writeCounter takes the records of the WAL in their order.
type writeCounter struct {
	// isJudged selects the top-level transactions whose writes are not counted.
	isJudged         func(transactionID uint32) bool
	leavesByFileNode map[uint32]leafLayout
	deletionsByTable map[string]*tableDeletions
	// topTransactionIDs is by the ID of a subtransaction, and subtransactionIDs is its inverse.
	topTransactionIDs map[uint32]uint32
	subtransactionIDs map[uint32][]uint32
	counts            map[tableTransaction]writeCounts
}

func newWriteCounter(leaves []leafLayout, isJudged func(transactionID uint32) bool) *writeCounter {
	counter := &writeCounter{
		isJudged: isJudged, leavesByFileNode: map[uint32]leafLayout{}, deletionsByTable: map[string]*tableDeletions{},
		topTransactionIDs: map[uint32]uint32{}, subtransactionIDs: map[uint32][]uint32{}, counts: map[tableTransaction]writeCounts{},
	}
	for _, leaf := range leaves {
		counter.leavesByFileNode[leaf.FileNode] = leaf
		counter.deletionsByTable[leaf.Table] = &tableDeletions{transactionIDs: map[string]uint32{}}
	}
	return counter
}

// addCommit keeps the counts of a transaction only if it can have moved a row.
func (c *writeCounter) addCommit(transactionID uint32) {
	for _, subtransactionID := range c.subtransactionIDs[transactionID] {
		delete(c.topTransactionIDs, subtransactionID)
	}
	delete(c.subtransactionIDs, transactionID)
	for table := range c.deletionsByTable {
		key := tableTransaction{table: table, transactionID: transactionID}
		if counts := c.counts[key]; counts.hasKeyUpdate || counts.hasTruncation || min(counts.insertCount, counts.deleteCount) > 0 {
			counts.deletedIdentities = nil
			c.counts[key] = counts
		} else {
			delete(c.counts, key)
		}
	}
}

func (c *writeCounter) addRecord(record wal.Record) {
	if record.TopTransactionID != 0 {
		c.topTransactionIDs[record.TransactionID] = record.TopTransactionID
		c.subtransactionIDs[record.TopTransactionID] = append(c.subtransactionIDs[record.TopTransactionID], record.TransactionID)
	}
	if record.IsCommit() {
		c.addCommit(record.TransactionID)
		return
	}
	operation := record.Info & heapOperationMask
	if record.Manager == managerHeap && operation == heapTruncate {
		c.addTruncation(record)
		return
	}
	leaf, isListed := c.leavesByFileNode[record.FileNode]
	if !isListed || record.DatabaseOID != leaf.DatabaseOID {
		return
	}
	key := c.getCountKey(leaf, record)
	counts := c.counts[key]
	switch {
	case c.isJudged(key.transactionID):
		return
	case record.Manager == managerHeap2 && operation == heap2MultiInsert:
		counts.addInserts(int(binary.NativeEndian.Uint16(record.MainData[2:])), nil)
		c.deletionsByTable[leaf.Table].addInsert(key.transactionID, nil)
	case record.Manager != managerHeap:
		return
	case operation == heapInsert:
		identity := leaf.readIdentity(record.BlockData)
		counts.addInserts(1, identity)
		c.deletionsByTable[leaf.Table].addInsert(key.transactionID, identity)
	case operation == heapDelete && record.MainData[heapFlagsOffset]&deleteIsSpeculative == 0:
		identity := leaf.readIdentity(record.MainData[deleteHeaderSize:])
		counts.addDelete(identity)
		c.deletionsByTable[leaf.Table].addDelete(key.transactionID, identity)
		// A parent map follows a row into another partition.
		counts.hasKeyUpdate = counts.hasKeyUpdate || record.MainData[heapFlagsOffset]&deleteIsPartitionMove != 0 && leaf.Kind != listParents
	case leaf.Kind == listUpdates && (operation == heapUpdate || operation == heapHOTUpdate), operation == heapUpdate && leaf.isKeyUpdate(record):
		counts.hasKeyUpdate = true
	default:
		return
	}
	c.counts[key] = counts
}

func (c *writeCounter) getCountKey(leaf leafLayout, record wal.Record) tableTransaction {
	transactionID, isSubtransaction := c.topTransactionIDs[record.TransactionID]
	if !isSubtransaction {
		transactionID = record.TransactionID
	}
	return tableTransaction{table: leaf.Table, transactionID: transactionID}
}

func (c *writeCounter) addTruncation(record wal.Record) {
	for oid := range slices.Chunk(record.MainData[truncateHeaderSize:], 4) {
		for _, leaf := range c.leavesByFileNode {
			if leaf.DatabaseOID == binary.NativeEndian.Uint32(record.MainData) && leaf.OID == binary.NativeEndian.Uint32(oid) {
				key := c.getCountKey(leaf, record)
				counts := c.counts[key]
				counts.hasTruncation = !c.isJudged(key.transactionID)
				c.counts[key] = counts
			}
		}
	}
}

// isKeyUpdate relies on wal_level = logical: an update has the old key if that has changed, and always the old tuple under REPLICA IDENTITY FULL.
func (l leafLayout) isKeyUpdate(update wal.Record) bool {
	flags := update.MainData[heapFlagsOffset]
	if flags&updateHasOldTuple == 0 {
		return flags&updateHasOldKey != 0
	}
	oldIdentity := l.readIdentity(update.MainData[updateHeaderSize:])
	return oldIdentity == nil || !bytes.Equal(oldIdentity, l.readIdentity(update.BlockData))
}

// readIdentity returns the stored bytes of the identity's columns in a logged tuple, or nil if that does not fit l.
func (l leafLayout) readIdentity(tuple []byte) (identity []byte) {
	const attributeCountMask, hasNullsFlag = 0x07ff, 1
	if len(tuple) < loggedHeaderSize || int(binary.NativeEndian.Uint16(tuple)&attributeCountMask) < len(l.Lengths) {
		return nil
	}
	hasNulls := binary.NativeEndian.Uint16(tuple[2:])&hasNullsFlag != 0
	data := tuple[loggedHeaderSize+int(tuple[4])-tupleHeaderSize:]
	offset := 0
	for index, length := range l.Lengths {
		if hasNulls && tuple[loggedHeaderSize+index/8]&(1<<(index%8)) == 0 {
			continue
		}
		// A value with a header of one byte has no padding, whose bytes are zero.
		if length > 0 || offset < len(data) && data[offset] == 0 {
			offset += -offset & (l.Alignments[index] - 1)
		}
		if length < 0 {
			length = readVariableLength(data[min(offset, len(data)):])
		}
		if length <= 0 || offset+length > len(data) {
			return nil
		}
		if l.IsIdentity[index] {
			identity = append(identity, data[offset:offset+length]...)
		}
		offset += length
	}
	return identity
}

// readVariableLength returns the size of the little-endian varlena with which data begins, or 0.
func readVariableLength(data []byte) int {
	const toastPointerHeader, toastPointerSize = 0x01, 18
	switch {
	case len(data) == 0:
		return 0
	case data[0] == toastPointerHeader:
		return toastPointerSize
	case data[0]&1 != 0:
		return int(data[0] >> 1)
	case len(data) < 4:
		return 0
	}
	return int(binary.LittleEndian.Uint32(data) >> 2)
}
