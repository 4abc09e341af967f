package series

// A series stores a list of the rows of each table that it changes before its first part, and then the changes that the
// feed delivers. The lists thus describe the tables up to an interruption of the feed, and row_verification.go finds what
// has changed during it.
//
// The log has the chunks of each list, then a header, and then changes. Chunks without a header are those of a failed start.

import (
	"bytes"
	"cmp"
	"compress/flate"
	"context"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"io"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/seal"
)

// The kinds of records.
const (
	recordChunk   = "chunk"
	recordHeader  = "header"
	recordChanges = "changes"
)

// RowLog is the part of *store.SeriesRows that a [MoveGuard] uses.
type RowLog interface {
	GetSeriesID() string
	GetLastNumber(ctx context.Context) (int64, error)
	AppendRecord(ctx context.Context, number int64, kind string, content []byte) error
	ReadRecords(ctx context.Context, kind string, firstNumber int64, read func(content []byte) error) error
}

// listRecord is the content of a record. Its kind says which fields are set.
type listRecord struct {
	// WriterID differs for each [rowLists], so that no server mistakes another's record for its own.
	WriterID string

	ListIndex int
	Chunk     rowChunk

	Definitions []listDefinition
	// FirstNumber is that of the header's first chunk.
	FirstNumber int64

	Changes []listChange
	// Position can be nil. It follows the changes of this record and of the earlier ones.
	Position *feedPosition
}

// listChange is the new state of one row in the lists of Table.
type listChange struct {
	Table    string
	Identity string
	// Key is set for listParents, and IsRemoved only for listKeys.
	Key       string
	IsRemoved bool
}

// rowLists appends to the log of a series. It is not safe for concurrent use.
type rowLists struct {
	log         RowLog
	writerID    string
	lastNumber  int64
	firstNumber int64
	// definitions begins with the batch table's. It is nil if the log has no header.
	definitions []listDefinition
	// parentMaps is by table, for the kind listParents.
	parentMaps     map[string]*parentMap
	unsavedChanges []listChange
	// position is that of the last record that has one. unsavedPosition, which can be nil, follows unsavedChanges.
	position        *feedPosition
	unsavedPosition *feedPosition
	// pendingRecord has changes whose append had an unknown outcome, or is nil.
	pendingRecord []byte
}

// openRowLists reads the header of log. It first appends a record, after which no earlier writer can.
func openRowLists(ctx context.Context, log RowLog) (lists *rowLists, err error) {
	lists = &rowLists{log: log, writerID: rand.Text()}
	lists.lastNumber, err = log.GetLastNumber(ctx)
	if err == nil {
		err = lists.appendRecord(ctx, recordChanges, listRecord{})
	}
	if err == nil {
		err = lists.readRecords(ctx, recordHeader, func(header listRecord) error {
			lists.firstNumber = header.FirstNumber
			lists.position = header.Position
			lists.setDefinitions(header.Definitions)
			return nil
		})
	}
	return lists, err
}

func (l *rowLists) setDefinitions(definitions []listDefinition) {
	l.definitions = definitions
	l.parentMaps = map[string]*parentMap{}
	for _, definition := range definitions {
		if definition.Kind == listParents {
			l.parentMaps[definition.Table] = newParentMap()
		}
	}
}

func (l *rowLists) isParentTable(table string) bool { return l.parentMaps[table] != nil }

// isFull reports whether a parent map has reached its limit.
func (l *rowLists) isFull() bool {
	for _, parents := range l.parentMaps {
		if len(parents.changedKeys) > maxParentCount {
			return true
		}
	}
	return false
}

func (l *rowLists) encodeRecord(record listRecord) ([]byte, error) {
	record.WriterID = l.writerID
	var content bytes.Buffer
	// A compressor allocates about 1 MB, which a few changes inside a fence do not justify.
	if record.Chunk.Identities == nil {
		content.WriteByte(0)
		err := gob.NewEncoder(&content).Encode(record)
		return content.Bytes(), err
	}
	content.WriteByte(1)
	compressor, err := flate.NewWriter(&content, flate.BestSpeed)
	if err == nil {
		err = errors.Join(gob.NewEncoder(compressor).Encode(record), compressor.Close())
	}
	return content.Bytes(), err
}

func (l *rowLists) appendRecord(ctx context.Context, kind string, record listRecord) error {
	content, err := l.encodeRecord(record)
	if err == nil {
		err = l.log.AppendRecord(ctx, l.lastNumber+1, kind, content)
	}
	if err == nil {
		l.lastNumber++
	}
	return err
}

func (l *rowLists) readRecords(ctx context.Context, kind string, read func(listRecord) error) error {
	return l.log.ReadRecords(ctx, kind, l.firstNumber, func(content []byte) error {
		var reader io.Reader = bytes.NewReader(content[1:])
		if isCompressed := content[0] == 1; isCompressed {
			reader = flate.NewReader(reader)
		}
		var record listRecord
		err := gob.NewDecoder(reader).Decode(&record)
		if err != nil {
			return err
		}
		return read(record)
	})
}

// storeRows lists the present rows of each table, and then appends the header. position precedes the call.
func (l *rowLists) storeRows(ctx context.Context, connection *pgx.Conn, position *feedPosition) error {
	l.firstNumber = l.lastNumber + 1
	l.position = position
	for index, definition := range l.definitions {
		if definition.Kind == listNothing || definition.Kind == listUpdates {
			continue
		}
		err := definition.scanRows(ctx, connection, nil, nil, func(chunk rowChunk) error {
			if parents := l.parentMaps[definition.Table]; parents != nil {
				parents.addChunk(chunk)
			}
			return l.appendRecord(ctx, recordChunk, listRecord{ListIndex: index, Chunk: chunk})
		})
		if err != nil {
			return err
		}
	}
	for _, parents := range l.parentMaps {
		parents.sortEntries()
	}
	return l.appendRecord(ctx, recordHeader, listRecord{Definitions: l.definitions, FirstNumber: l.firstNumber, Position: position})
}

// applyChange returns the move, if any, that change makes in a table with a parent map.
func (l *rowLists) applyChange(change seal.RowChange) []seal.KeyMove {
	if l.isParentTable(change.Table) {
		identity := joinValues(change.NewIdentity)
		if change.OldIdentity != nil && !slices.Equal(change.OldIdentity, change.NewIdentity) {
			if oldKey, isFound := l.parentMaps[change.Table].findKey(joinValues(change.OldIdentity)); isFound {
				l.setParent(change.Table, identity, oldKey) // The row that had this identity before is another one.
			}
		}
		if change.Key == nil {
			return nil
		}
		return l.setParent(change.Table, identity, joinValues(change.Key))
	}
	if change.OldIdentity != nil {
		l.unsavedChanges = append(l.unsavedChanges, listChange{Table: change.Table, Identity: joinValues(change.OldIdentity), IsRemoved: true})
	}
	if change.NewIdentity != nil {
		l.unsavedChanges = append(l.unsavedChanges, listChange{Table: change.Table, Identity: joinValues(change.NewIdentity)})
	}
	return nil
}

func (l *rowLists) hasParent(table, identity string) bool {
	_, isFound := l.parentMaps[table].findKey(identity)
	return isFound
}

// listIdentities calls add at least once for each row of a table with a parent map.
func (l *rowLists) listIdentities(ctx context.Context, table string, add func(identity string)) error {
	addRecord := func(record listRecord) error {
		for _, change := range record.Changes {
			if change.Table == table {
				add(change.Identity)
			}
		}
		if l.definitions[record.ListIndex].Table == table {
			for _, identity := range record.Chunk.Identities {
				add(identity)
			}
		}
		return nil
	}
	return errors.Join(l.readRecords(ctx, recordChunk, addRecord), l.readRecords(ctx, recordChanges, addRecord), addRecord(listRecord{Changes: l.unsavedChanges}))
}

// setParent returns the move if the row with identity had another key.
func (l *rowLists) setParent(table, identity, key string) []seal.KeyMove {
	parents := l.parentMaps[table]
	oldKey, isFound := parents.findKey(identity)
	if isFound && oldKey == key {
		return nil
	}
	parents.setKey(identity, key)
	l.unsavedChanges = append(l.unsavedChanges, listChange{Table: table, Identity: identity, Key: key})
	if !isFound {
		return nil
	}
	return []seal.KeyMove{{Table: table, Old: splitValues(oldKey), New: splitValues(key)}}
}

// takeUnsavedPosition omits the leaves if they equal those of the previous position.
func (l *rowLists) takeUnsavedPosition() *feedPosition {
	if l.unsavedPosition == nil {
		return nil
	}
	stored := *l.unsavedPosition
	if l.position != nil && reflect.DeepEqual(stored.Leaves, l.position.Leaves) {
		stored.Leaves = nil
	}
	l.position = l.unsavedPosition
	l.unsavedPosition = nil
	return &stored
}

// loadPosition takes the position of each stored record, which can be nil, in their order.
func (l *rowLists) loadPosition(stored *feedPosition) {
	if stored != nil && stored.Leaves == nil && l.position != nil {
		stored.Leaves = l.position.Leaves
	}
	l.position = cmp.Or(stored, l.position)
}

// saveChanges can be called again after an error, and continues where it has failed.
func (l *rowLists) saveChanges(ctx context.Context) (err error) {
	for l.pendingRecord != nil || len(l.unsavedChanges) > 0 || l.unsavedPosition != nil {
		if l.pendingRecord == nil {
			count := min(len(l.unsavedChanges), chunkRowCount)
			record := listRecord{Changes: l.unsavedChanges[:count]}
			if count == len(l.unsavedChanges) {
				record.Position = l.takeUnsavedPosition()
			}
			content, err := l.encodeRecord(record)
			if err != nil {
				return err
			}
			l.pendingRecord = content
			l.unsavedChanges = l.unsavedChanges[count:]
		}
		err = l.log.AppendRecord(ctx, l.lastNumber+1, recordChanges, l.pendingRecord)
		if err != nil {
			return err
		}
		l.lastNumber++
		l.pendingRecord = nil
	}
	return nil
}
