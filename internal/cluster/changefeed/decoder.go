package changefeed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/prometheus/client_golang/prometheus"
)

// The prefixes of the transactional messages that pgland's triggers emit.
const (
	keylessPrefix       = "pgland.keyless"
	keylessDeletePrefix = "pgland.keyless_delete"
	schemaPrefix        = "pgland.schema"
)

// decoder turns pgoutput messages of protocol version 2 into Consumer calls.
// It allocates only for relation messages and large transactions; pglogrepl.Parse allocates per column.
type decoder struct {
	consumer            Consumer
	recentTransactionID *atomic.Uint64
	changeCounter       prometheus.Counter
	relations           map[uint32]*Relation
	// transcoder is nil if the database's encoding is UTF-8.
	transcoder *transcoder

	reader      reader
	transaction Transaction
	isOpen      bool // between the begin and commit messages
	changeCount int  // in the open transaction
	change      Change
	oldBuffer   Tuple
	newBuffer   Tuple

	// sentAt is the server's time of the last message, in microseconds. lag is its
	// distance from the open or last commit, and 0 after a keepalive or a marker.
	sentAt uint64
	lag    time.Duration

	// pending is by 32-bit ID. block is the one whose messages are arriving, or nil.
	pending                       map[uint32]*pendingTransaction
	block                         *pendingTransaction
	pendingBytes, maxPendingBytes int
}

func newDecoder(consumer Consumer, recentTransactionID *atomic.Uint64, changeCounter prometheus.Counter) *decoder {
	return &decoder{
		consumer: consumer, recentTransactionID: recentTransactionID, changeCounter: changeCounter,
		relations: map[uint32]*Relation{}, oldBuffer: Tuple{}, newBuffer: Tuple{},
		pending: map[uint32]*pendingTransaction{}, maxPendingBytes: maxPendingBytes,
	}
}

// decodeCopyData processes one message of the replication protocol. If the
// message shows that all commits up to some LSN are delivered, it returns that
// LSN, and otherwise 0.
func (d *decoder) decodeCopyData(data []byte) (LSN, error) {
	d.reader = reader{data: data}
	var completeLSN LSN
	switch d.reader.readUint8() {
	case pglogrepl.PrimaryKeepaliveMessageByteID:
		completeLSN, d.lag = LSN(d.reader.readUint64()), 0
	case pglogrepl.XLogDataByteID:
		d.reader.readBytes(16) // two LSNs
		d.sentAt = d.reader.readUint64()
		if d.block != nil {
			d.decodeBlockMessage()
		} else {
			completeLSN = d.decodeLogicalMessage()
		}
	default:
		d.reader.isInvalid = true
	}
	if d.reader.isInvalid {
		return 0, fmt.Errorf("invalid replication message of %d bytes with the header %q", len(data), data[:min(len(data), 26)])
	}
	if d.isOpen {
		return 0, nil
	}
	return completeLSN, nil
}

func (d *decoder) decodeLogicalMessage() (completeLSN LSN) {
	switch pglogrepl.MessageType(d.reader.readUint8()) {
	case pglogrepl.MessageTypeBegin:
		d.decodeBegin()
	case pglogrepl.MessageTypeCommit:
		return d.decodeCommit()
	case pglogrepl.MessageTypeStreamStart:
		d.decodeStreamStart()
	case pglogrepl.MessageTypeStreamAbort:
		d.decodeStreamAbort()
	case pglogrepl.MessageTypeStreamCommit:
		return d.decodeStreamCommit()
	case pglogrepl.MessageTypeRelation:
		d.decodeRelation()
	case pglogrepl.MessageTypeInsert:
		d.decodeRowChange(OperationInsert)
	case pglogrepl.MessageTypeUpdate:
		d.decodeRowChange(OperationUpdate)
	case pglogrepl.MessageTypeDelete:
		d.decodeRowChange(OperationDelete)
	case pglogrepl.MessageTypeTruncate:
		d.decodeTruncate()
	case pglogrepl.MessageTypeMessage:
		return d.decodeEmittedMessage()
	case pglogrepl.MessageTypeOrigin, pglogrepl.MessageTypeType:
	default:
		d.reader.isInvalid = true
	}
	return 0
}

func (d *decoder) decodeBegin() {
	commitLSN, microseconds, shortID := d.reader.readUint64(), d.reader.readUint64(), d.reader.readUint32()
	d.openTransaction(shortID, commitLSN, microseconds)
}

func (d *decoder) openTransaction(shortID uint32, commitLSN, microseconds uint64) {
	d.transaction = Transaction{
		ID:        widenTransactionID(shortID, d.recentTransactionID.Load()),
		CommitLSN: LSN(commitLSN),
	}
	d.isOpen, d.changeCount, d.lag = true, 0, time.Duration(d.sentAt-microseconds)*time.Microsecond
}

// widenTransactionID returns the 64-bit ID nearest to reference that has
// shortID as its low 32 bits.
func widenTransactionID(shortID uint32, reference uint64) uint64 {
	return reference + uint64(int32(shortID-uint32(reference)))
}

func (d *decoder) decodeCommit() LSN {
	d.reader.readBytes(9) // flags and the start of the commit record
	return d.closeTransaction(d.reader.readUint64())
}

func (d *decoder) closeTransaction(endLSN uint64) LSN {
	d.transaction.EndLSN = LSN(endLSN)
	if d.changeCount > 0 && !d.reader.isInvalid {
		d.consumer.CommitTransaction(d.transaction)
		d.changeCounter.Add(float64(d.changeCount))
	}
	d.isOpen, d.changeCount = false, 0
	return d.transaction.EndLSN
}

func (d *decoder) decodeRelation() {
	oid := d.reader.readUint32()
	d.reader.readCString() // schema
	relation := &Relation{
		OID:             oid,
		Name:            string(d.reader.readCString()),
		HasFullIdentity: d.reader.readUint8() == 'f',
		Columns:         make([]Column, d.reader.readUint16()),
	}
	for index := range relation.Columns {
		relation.Columns[index] = Column{
			IsIdentity: d.reader.readUint8()&1 != 0,
			Name:       string(d.reader.readCString()),
			TypeOID:    d.reader.readUint32(),
		}
		d.reader.readBytes(4) // type modifier
	}
	if d.transcoder != nil {
		d.transcoder.convertRelation(relation)
	}
	d.relations[relation.OID] = relation
}

func (d *decoder) decodeRowChange(operation Operation) {
	relation := d.relations[d.reader.readUint32()]
	if relation == nil {
		d.reader.isInvalid = true
		return
	}
	change := Change{Operation: operation, RelationOID: relation.OID, Relation: relation}
	for len(d.reader.data) > 0 {
		switch tupleType := d.reader.readUint8(); tupleType {
		case 'K', 'O':
			d.oldBuffer = d.decodeTuple(d.oldBuffer, relation, tupleType == 'K')
			change.Old = d.oldBuffer
		case 'N':
			d.newBuffer = d.decodeTuple(d.newBuffer, relation, false)
			change.New = d.newBuffer
		default:
			d.reader = reader{isInvalid: true}
		}
	}
	if (change.New == nil) != (operation == OperationDelete) || change.GetOldKey() == nil {
		d.reader.isInvalid = true
	}
	if d.transcoder != nil && !d.reader.isInvalid {
		change = d.transcoder.convertChange(change)
	}
	d.deliverChange(change)
}

// decodeTuple reads a tuple into buffer. In a tuple that holds only the replica
// identity, the server sends the other columns as NULL.
func (d *decoder) decodeTuple(buffer Tuple, relation *Relation, isIdentityOnly bool) Tuple {
	columnCount := len(relation.Columns)
	if int(d.reader.readUint16()) != columnCount {
		d.reader.isInvalid = true
	}
	tuple := slices.Grow(buffer[:0], columnCount)[:columnCount]
	for index := range tuple {
		switch d.reader.readUint8() {
		case pglogrepl.TupleDataTypeText:
			tuple[index] = Value{Kind: ValueText, Text: d.reader.readCountedBytes()}
		case pglogrepl.TupleDataTypeToast:
			tuple[index] = Value{Kind: ValueUnchanged}
		case pglogrepl.TupleDataTypeNull:
			tuple[index] = Value{Kind: ValueNull}
			if isIdentityOnly && !relation.Columns[index].IsIdentity {
				tuple[index].Kind = ValueAbsent
			}
		default:
			d.reader.isInvalid = true
		}
	}
	return tuple
}

func (d *decoder) decodeTruncate() {
	relationCount := d.reader.readUint32()
	d.reader.readBytes(1) // options
	encodedOIDs := d.reader.readBytes(4 * int(relationCount))
	if d.reader.isInvalid {
		return
	}
	for encoded := range slices.Chunk(encodedOIDs, 4) {
		d.deliverChange(Change{Operation: OperationTruncate, RelationOID: binary.BigEndian.Uint32(encoded)})
	}
}

// decodeEmittedMessage handles a pg_logical_emit_message call, which any
// session can make with any content.
func (d *decoder) decodeEmittedMessage() (completeLSN LSN) {
	isTransactional, endLSN := d.reader.readUint8()&1 != 0, LSN(d.reader.readUint64())
	prefix, content := d.reader.readCString(), d.reader.readCountedBytes()
	if !isTransactional {
		d.lag = 0
		return endLSN // It is decoded at its position in the WAL, after all earlier commits.
	}
	d.deliverTableChange(parseTriggerMessage(prefix, content))
	return 0
}

// parseTriggerMessage returns the zero value for a message that is not from pgland's triggers.
func parseTriggerMessage(prefix, content []byte) tableChange {
	operation := OperationKeyless
	if string(prefix) == schemaPrefix {
		operation = OperationSchemaChange
	} else if string(prefix) != keylessPrefix && string(prefix) != keylessDeletePrefix {
		return tableChange{}
	}
	oid, err := strconv.ParseUint(string(content), 10, 32)
	if err != nil {
		return tableChange{operation: OperationSchemaChange} // The conservative reading of an unknown object.
	}
	return tableChange{operation, uint32(oid), string(prefix) == keylessDeletePrefix}
}

func (d *decoder) deliverTableChange(change tableChange) {
	if change.operation != 0 {
		d.deliverChange(Change{Operation: change.operation, RelationOID: change.relationOID, IsDeleteOnly: change.isDeleteOnly})
	}
}

// deliverChange passes a change to the Consumer. The transaction is announced
// only now, so one that holds nothing but unrelated messages is not delivered.
func (d *decoder) deliverChange(change Change) {
	if !d.isOpen || d.reader.isInvalid {
		d.reader.isInvalid = true
		return
	}
	if d.changeCount == 0 {
		d.consumer.BeginTransaction(d.transaction)
	}
	d.changeCount++
	d.change = change
	d.consumer.ApplyChange(&d.change)
}
