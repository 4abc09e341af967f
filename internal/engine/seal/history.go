package seal

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

const (
	// maxChunkBytes bounds the pause in which the oldest chunk is summarized.
	maxChunkBytes = 64 << 10
	// maxStoredValueBytes is the longest value that the history keeps. A longer
	// one becomes unknown, which a test treats as changed and possibly matching.
	maxStoredValueBytes = 512
	// operationTransaction marks the record that precedes a transaction's changes.
	operationTransaction changefeed.Operation = 0
	// deleteOnlyFlag, in a record's operation, is Change.IsDeleteOnly.
	deleteOnlyFlag changefeed.Operation = 64
)

// history holds the recent changes in full, and summarizes them as they age.
// They are serialized, so the garbage collector has no pointers to follow.
type history struct {
	// chunks is ordered by commit. Only the last one grows.
	chunks     []chunk
	byteCount  int
	byteLimit  int
	chunkBytes int
	summary    summary
	buffer     []byte
	// observeEviction receives each chunk that leaves the history.
	observeEviction func(chunk)
}

// chunk is a sequence of records that can be read by itself. A copy of a chunk
// stays valid while the original grows.
//
//	transaction: 0, ID, commit LSN, nanoseconds since startedAt
//	change:      operation, relation OID, index into relations, length, old tuple, new tuple
//	tuple:       value count, then for each value its kind and, for text, length and bytes
type chunk struct {
	data         []byte
	relations    []*changefeed.Relation
	startedAt    time.Time
	minID, maxID uint64
	last         transaction
}

func newHistory(options Options, observeEviction func(chunk)) history {
	return history{
		observeEviction: observeEviction,
		byteLimit:       options.HistoryBytes, chunkBytes: min(maxChunkBytes, options.HistoryBytes),
		summary: summary{bucketCount: options.KeyBucketCount, keys: keyIndexCache{}, changedObjects: map[uint32]changefeed.LSN{}},
	}
}

func (h *history) appendChange(commit transaction, change *changefeed.Change) {
	const maxHeaderBytes = 64
	h.buffer = appendTuple(appendTuple(h.buffer[:0], change.Old), change.New)
	size := len(h.buffer) + maxHeaderBytes
	if count := len(h.chunks); count == 0 || len(h.chunks[count-1].data)+size > cap(h.chunks[count-1].data) {
		h.addChunk(commit, max(size, h.chunkBytes))
	}
	current := &h.chunks[len(h.chunks)-1]
	data := current.data
	if len(data) == 0 || current.last.commitLSN != commit.commitLSN {
		data = binary.AppendUvarint(append(data, byte(operationTransaction)), commit.id)
		data = binary.AppendUvarint(data, uint64(commit.commitLSN))
		data = binary.AppendUvarint(data, uint64(commit.receivedAt.Sub(current.startedAt)))
		current.last, current.minID, current.maxID = commit, min(current.minID, commit.id), max(current.maxID, commit.id)
	}
	relationIndex := slices.Index(current.relations, change.Relation)
	if relationIndex < 0 {
		relationIndex, current.relations = len(current.relations), append(current.relations, change.Relation)
	}
	operation := change.Operation
	if change.IsDeleteOnly {
		operation |= deleteOnlyFlag
	}
	data = binary.AppendUvarint(append(data, byte(operation)), uint64(change.RelationOID))
	data = binary.AppendUvarint(data, uint64(relationIndex))
	current.data = append(binary.AppendUvarint(data, uint64(len(h.buffer))), h.buffer...)
}

func (h *history) addChunk(commit transaction, capacity int) {
	for h.byteCount += capacity; h.byteCount > h.byteLimit && len(h.chunks) > 0; h.chunks = h.chunks[1:] {
		h.summary.addChunk(h.chunks[0])
		h.observeEviction(h.chunks[0])
		h.byteCount -= cap(h.chunks[0].data)
		h.chunks[0] = chunk{}
	}
	h.chunks = append(h.chunks, chunk{data: make([]byte, 0, capacity), startedAt: commit.receivedAt, minID: commit.id})
}

func appendTuple(data []byte, tuple changefeed.Tuple) []byte {
	data = binary.AppendUvarint(data, uint64(len(tuple)))
	for _, value := range tuple {
		if len(value.Text) > maxStoredValueBytes {
			value.Kind = changefeed.ValueAbsent
		}
		data = appendValue(data, value)
	}
	return data
}

func appendValue(data []byte, value changefeed.Value) []byte {
	if data = append(data, byte(value.Kind)); value.Kind == changefeed.ValueText {
		data = append(binary.AppendUvarint(data, uint64(len(value.Text))), value.Text...)
	}
	return data
}

// listChunks returns copies of the chunks that can hold a commit after since.
func (h *history) listChunks(since *Since) (chunks []chunk) {
	for _, current := range h.chunks {
		if since.includesAny(current.minID, current.maxID, current.last.commitLSN) {
			chunks = append(chunks, current)
		}
	}
	return chunks
}

// chunkReader decodes chunks. It reuses the change that it passes on.
type chunkReader struct {
	data                 []byte
	change               changefeed.Change
	oldBuffer, newBuffer changefeed.Tuple
}

// readChanges visits the schema changes, and the changes of the tables that isRelevant accepts.
func (r *chunkReader) readChanges(source chunk, isRelevant func(oid uint32) bool, visit func(transaction, *changefeed.Change)) {
	var commit transaction
	for r.data = source.data; len(r.data) > 0; {
		operation := changefeed.Operation(r.readNumber())
		if operation == operationTransaction {
			commit = transaction{id: r.readNumber(), commitLSN: changefeed.LSN(r.readNumber())}
			commit.receivedAt = source.startedAt.Add(time.Duration(r.readNumber()))
			continue
		}
		oid, relation, length := uint32(r.readNumber()), source.relations[r.readNumber()], r.readNumber()
		if operation != changefeed.OperationSchemaChange && !isRelevant(oid) {
			r.data = r.data[length:]
			continue
		}
		r.change = changefeed.Change{Operation: operation &^ deleteOnlyFlag, IsDeleteOnly: operation&deleteOnlyFlag != 0, RelationOID: oid, Relation: relation}
		r.change.Old = r.readTuple(&r.oldBuffer)
		r.change.New = r.readTuple(&r.newBuffer)
		visit(commit, &r.change)
	}
}

func (r *chunkReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.data)
	r.data = r.data[length:]
	return number
}

func (r *chunkReader) readTuple(buffer *changefeed.Tuple) changefeed.Tuple {
	count := int(r.readNumber())
	if count == 0 {
		return nil
	}
	*buffer = slices.Grow((*buffer)[:0], count)[:count]
	for index := range count {
		value := changefeed.Value{Kind: changefeed.ValueKind(r.readNumber())}
		if value.Kind == changefeed.ValueText {
			length := r.readNumber()
			value.Text, r.data = r.data[:length:length], r.data[length:]
		}
		(*buffer)[index] = value
	}
	return *buffer
}
