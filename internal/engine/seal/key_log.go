package seal

import (
	"encoding/binary"
	"log/slog"
	"slices"

	"github.com/pgland/pgland/internal/base/panics"
	"github.com/pgland/pgland/internal/cluster/changefeed"
)

// minCompactionBytes is the size below which a key log is not compacted.
const minCompactionBytes = 16 * maxChunkBytes

// keyLog holds the keys of one leaf table's changes that have left the history.
// The index's mutex guards it.
type keyLog struct {
	referenceCount int
	// startLSN follows every commit that left the history before the log existed.
	startLSN changefeed.LSN
	// chunks is ordered by commit. Only the last one grows.
	chunks  []keyChunk
	encoder keyEncoder
	// compactedBytes is the size of the last compaction's result.
	byteCount, compactedBytes int
	isCompacting              bool
}

// keyChunk is a sequence of entries. A copy stays valid while the original grows.
//
//	entry: difference of the transaction ID, difference of the commit LSN, length, key
type keyChunk struct {
	// data is nil once the entries have been discarded.
	data         []byte
	minID, maxID uint64
	last         transaction
}

func appendKey(chunks []keyChunk, commit transaction, key []byte) []keyChunk {
	size := len(key) + 3*binary.MaxVarintLen64
	count := len(chunks)
	if count == 0 || len(chunks[count-1].data)+size > cap(chunks[count-1].data) {
		chunks = append(chunks, keyChunk{data: make([]byte, 0, max(size, maxChunkBytes)), minID: commit.id})
	}
	current := &chunks[len(chunks)-1]
	current.data = binary.AppendVarint(current.data, int64(commit.id-current.last.id))
	current.data = binary.AppendUvarint(current.data, uint64(commit.commitLSN-current.last.commitLSN))
	current.data = binary.AppendUvarint(current.data, uint64(len(key)))
	current.data = append(current.data, key...)
	current.minID = min(current.minID, commit.id)
	current.maxID = max(current.maxID, commit.id)
	current.last = commit
	return chunks
}

type keyEntry struct {
	commit transaction
	key    []byte
}

func (c keyChunk) listEntries() (entries []keyEntry) {
	var commit transaction
	reader := chunkReader{data: c.data}
	for len(reader.data) > 0 {
		difference, byteCount := binary.Varint(reader.data)
		reader.data = reader.data[byteCount:]
		commit.id += uint64(difference)
		commit.commitLSN += changefeed.LSN(reader.readNumber())
		length := reader.readNumber()
		entries = append(entries, keyEntry{commit, reader.data[:length]})
		reader.data = reader.data[length:]
	}
	return entries
}

func countKeyBytes(chunks []keyChunk) (byteCount int) {
	for _, current := range chunks {
		byteCount += cap(current.data)
	}
	return byteCount
}

// compactKeys keeps the last entry of each row. A state that contains that commit
// contains the earlier ones, because each writer waited for its predecessor's row lock.
func compactKeys(chunks []keyChunk, layouts []keyLayout) (compacted []keyChunk) {
	counts := map[string]int32{}
	for _, current := range chunks {
		for _, entry := range current.listEntries() {
			counts[string(entry.key)]++
		}
	}
	for _, current := range chunks {
		if current.data == nil {
			compacted = append(compacted, current)
		}
		for _, entry := range current.listEntries() {
			counts[string(entry.key)]--
			layoutIndex, _ := binary.Uvarint(entry.key)
			if counts[string(entry.key)] == 0 || len(entry.key) == 0 || !layouts[layoutIndex].isUnique {
				compacted = appendKey(compacted, entry.commit, entry.key)
			}
		}
	}
	return compacted
}

// keyLayout describes the values of an encoded key.
type keyLayout struct {
	names []string
	// isUnique is false if the values are a whole row, because the table has no identity index.
	isUnique bool
}

// keyEncoder encodes a key as an index into layouts and a tuple. An empty key stands for unknown rows.
type keyEncoder struct {
	// layouts only grows.
	layouts []keyLayout
	// layoutIndex and columnIndexes belong to relation.
	relation      *changefeed.Relation
	layoutIndex   int
	columnIndexes []int
	buffer        []byte
}

func (e *keyEncoder) selectRelation(relation *changefeed.Relation) {
	hasIdentity := slices.ContainsFunc(relation.Columns, func(column changefeed.Column) bool { return column.IsIdentity })
	layout := keyLayout{isUnique: hasIdentity && !relation.HasFullIdentity}
	e.relation = relation
	e.columnIndexes = nil
	for index, column := range relation.Columns {
		if column.IsIdentity || !hasIdentity {
			layout.names = append(layout.names, column.Name)
			e.columnIndexes = append(e.columnIndexes, index)
		}
	}
	e.layoutIndex = slices.IndexFunc(e.layouts, func(known keyLayout) bool {
		return known.isUnique == layout.isUnique && slices.Equal(known.names, layout.names)
	})
	if e.layoutIndex < 0 {
		e.layoutIndex = len(e.layouts)
		e.layouts = append(e.layouts, layout)
	}
}

// visitKeys calls visit with the old and the new key of change. It reuses their memory.
func (e *keyEncoder) visitKeys(change *changefeed.Change, visit func(key []byte)) {
	if change.Relation == nil {
		visit(nil)
		return
	}
	if change.Relation != e.relation {
		e.selectRelation(change.Relation)
	}
	for _, tuple := range []changefeed.Tuple{change.Old, change.New} {
		if tuple == nil {
			continue
		}
		e.buffer = binary.AppendUvarint(e.buffer[:0], uint64(e.layoutIndex))
		e.buffer = binary.AppendUvarint(e.buffer, uint64(len(e.columnIndexes)))
		for _, index := range e.columnIndexes {
			value := tuple[index]
			if value.Kind == changefeed.ValueUnchanged {
				value = change.GetOldKey()[index]
			}
			e.buffer = appendValue(e.buffer, value)
		}
		visit(e.buffer)
	}
}

// logKeys adds a chunk that leaves the history to the key logs. It needs the mutex.
func (x *Index) logKeys(source chunk) {
	logs := x.coverage.keyLogs
	if len(logs) == 0 {
		return
	}
	var reader chunkReader
	reader.readChanges(source, func(oid uint32) bool { return logs[oid] != nil }, func(commit transaction, change *changefeed.Change) {
		log := logs[change.RelationOID]
		if log == nil {
			return
		}
		chunkCount := len(log.chunks)
		log.encoder.visitKeys(change, func(key []byte) { log.chunks = appendKey(log.chunks, commit, key) })
		if len(log.chunks) > chunkCount {
			log.byteCount += countKeyBytes(log.chunks[chunkCount:])
			x.limitKeyLogs(log)
		}
	})
}

// limitKeyLogs starts to compact grown if its size has doubled. While the logs exceed
// Options.MaxKeyLogBytes, it compacts the largest one, or else discards its oldest keys.
func (x *Index) limitKeyLogs(grown *keyLog) {
	totalBytes := 0
	largest := grown
	for _, log := range x.coverage.keyLogs {
		totalBytes += log.byteCount
		if log.byteCount > largest.byteCount {
			largest = log
		}
	}
	x.startCompaction(grown, 2*grown.compactedBytes)
	if totalBytes > x.options.MaxKeyLogBytes {
		x.startCompaction(largest, largest.compactedBytes*5/4)
	}
	for totalBytes > x.options.MaxKeyLogBytes && !largest.isCompacting && largest.byteCount > 0 {
		totalBytes -= largest.discardOldestChunk()
	}
}

// startCompaction does nothing if log is smaller than thresholdBytes.
func (x *Index) startCompaction(log *keyLog, thresholdBytes int) {
	if !log.isCompacting && log.byteCount >= max(minCompactionBytes, thresholdBytes) {
		log.isCompacting = true
		go x.compactKeyLog(log, slices.Clone(log.chunks[:len(log.chunks)-1]), log.encoder.layouts)
	}
}

// discardOldestChunk leaves one chunk without data that spans all discarded commits.
func (l *keyLog) discardOldestChunk() (freedBytes int) {
	if l.chunks[0].data == nil {
		l.chunks[1].minID = min(l.chunks[0].minID, l.chunks[1].minID)
		l.chunks[1].maxID = max(l.chunks[0].maxID, l.chunks[1].maxID)
		l.chunks = l.chunks[1:]
	}
	freedBytes = cap(l.chunks[0].data)
	l.chunks[0].data = nil
	l.byteCount -= freedBytes
	return freedBytes
}

// compactKeyLog replaces prefix, the first chunks of log. It holds the mutex only for that replacement.
func (x *Index) compactKeyLog(log *keyLog, prefix []keyChunk, layouts []keyLayout) {
	compacted := prefix // It is also complete without the compaction.
	err := panics.Call(func() error {
		compacted = compactKeys(prefix, layouts)
		return nil
	})
	if recovered := panics.Find(err); recovered != nil {
		slog.Error("the compaction of a key log panicked", "value", recovered.Value, "stack", recovered.Stack)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	log.chunks = slices.Concat(compacted, log.chunks[len(prefix):])
	log.byteCount = countKeyBytes(log.chunks)
	log.compactedBytes = countKeyBytes(compacted)
	log.isCompacting = false
}
