package changefeed

import (
	"encoding/binary"
	"iter"

	"github.com/jackc/pglogrepl"
)

// maxPendingBytes limits the memory for open transactions, and so the time for
// which the commit of one delays the feed.
const maxPendingBytes = 64 << 20

// pendingTransaction holds the messages of a large transaction, which PostgreSQL
// sends in blocks while it is still open.
type pendingTransaction struct {
	// messages holds, for each, its subtransaction's ID, its length and its bytes.
	messages   []byte
	abortedIDs map[uint32]bool
	// summary replaces the messages about rows once they are too many. It is nil before.
	summary map[tableChange]bool
}

// tableChange is a change without rows.
type tableChange struct {
	operation    Operation
	relationOID  uint32
	isDeleteOnly bool
}

// addMessage stores a message, or adds it to the summary. body follows the message's type and ID.
func (p *pendingTransaction) addMessage(subtransactionID uint32, kind pglogrepl.MessageType, body []byte) {
	if p.summary != nil {
		switch source := (reader{data: body}); kind {
		case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
			p.summary[tableChange{operation: OperationKeyless, relationOID: source.readUint32()}] = true
			return
		case pglogrepl.MessageTypeMessage:
			source.readBytes(9) // flags and LSN
			p.summary[parseTriggerMessage(source.readCString(), source.readCountedBytes())] = true
			return
		default:
		}
	}
	p.messages = binary.BigEndian.AppendUint32(p.messages, subtransactionID)
	p.messages = binary.BigEndian.AppendUint32(p.messages, uint32(1+len(body)))
	p.messages = append(append(p.messages, byte(kind)), body...)
}

// listMessages yields each message that was not rolled back, with its subtransaction's ID.
func (p *pendingTransaction) listMessages() iter.Seq2[uint32, []byte] {
	return func(yield func(uint32, []byte) bool) {
		for source := (reader{data: p.messages}); len(source.data) > 0; {
			if id, message := source.readUint32(), source.readCountedBytes(); !p.abortedIDs[id] && !yield(id, message) {
				return
			}
		}
	}
}

// summarizeMessages keeps only which tables the transaction has changed, and their definitions.
func (p *pendingTransaction) summarizeMessages() {
	detailed := *p
	p.messages, p.summary = nil, map[tableChange]bool{}
	for id, message := range detailed.listMessages() {
		p.addMessage(id, pglogrepl.MessageType(message[0]), message[1:])
	}
}

func (d *decoder) decodeStreamStart() {
	id, isFirst := d.reader.readUint32(), d.reader.readUint8() == 1
	if isFirst {
		d.pending[id] = &pendingTransaction{abortedIDs: map[uint32]bool{}}
	}
	if d.block = d.pending[id]; d.block == nil || d.isOpen {
		d.reader.isInvalid = true
	}
}

// decodeBlockMessage handles a message between a stream start and its stop.
func (d *decoder) decodeBlockMessage() {
	switch kind := pglogrepl.MessageType(d.reader.readUint8()); kind {
	case pglogrepl.MessageTypeOrigin:
	case pglogrepl.MessageTypeStreamStop:
		d.block = nil
	default:
		id := d.reader.readUint32()
		d.pendingBytes -= len(d.block.messages)
		d.block.addMessage(id, kind, d.reader.data)
		if d.pendingBytes += len(d.block.messages); d.pendingBytes > d.maxPendingBytes {
			d.summarizeLargest()
		}
	}
}

func (d *decoder) summarizeLargest() {
	var largest *pendingTransaction
	for _, candidate := range d.pending {
		if candidate.summary == nil && (largest == nil || len(candidate.messages) > len(largest.messages)) {
			largest = candidate
		}
	}
	if largest != nil {
		d.pendingBytes -= len(largest.messages)
		largest.summarizeMessages()
		d.pendingBytes += len(largest.messages)
	}
}

func (d *decoder) takePending(id uint32) *pendingTransaction {
	taken := d.pending[id]
	if taken != nil {
		d.pendingBytes -= len(taken.messages)
		delete(d.pending, id)
	}
	return taken
}

func (d *decoder) decodeStreamAbort() {
	id, subtransactionID := d.reader.readUint32(), d.reader.readUint32()
	if id == subtransactionID {
		d.takePending(id)
	} else if transaction := d.pending[id]; transaction != nil {
		transaction.abortedIDs[subtransactionID] = true
	}
}

// decodeStreamCommit delivers a pending transaction at its position in the commit order.
func (d *decoder) decodeStreamCommit() LSN {
	id, _ := d.reader.readUint32(), d.reader.readUint8()
	commitLSN, endLSN, microseconds := d.reader.readUint64(), d.reader.readUint64(), d.reader.readUint64()
	transaction := d.takePending(id)
	if transaction == nil || d.reader.isInvalid {
		d.reader.isInvalid = true
		return 0
	}
	d.openTransaction(id, commitLSN, microseconds)
	for _, message := range transaction.listMessages() {
		d.reader = reader{data: message}
		if d.decodeLogicalMessage(); d.reader.isInvalid {
			return 0
		}
	}
	for change := range transaction.summary {
		d.deliverTableChange(change)
	}
	return d.closeTransaction(endLSN)
}
