package seal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// These limit the memory of one [MoveWatch].
const (
	maxKeyMoves   = 200_000
	maxRowChanges = 1_000_000
)

// KeyMove is a commit's change of a row's key. It has the text of each column.
type KeyMove struct {
	// Table is the source's Name.
	Table string
	Old   []string
	New   []string
}

// RowChange is a commit's write of a row of a source with an Identity.
type RowChange struct {
	Table string
	// OldIdentity is nil for an insert, and NewIdentity for a delete.
	OldIdentity []string
	NewIdentity []string
	// Key is the new row's if the source has LacksOldKey. It is nil if it has a NULL or an unchanged TOAST value.
	Key []string
}

// MoveSource selects a table and its key.
type MoveSource struct {
	KeySource
	// LastOID, for a partitioned table, is the greatest OID of any known table. A later one can be a new partition.
	LastOID uint32
	// CanReplaceKey, if not nil, selects the keys that count as moved if their transaction deletes one and inserts another.
	CanReplaceKey func(key []string) bool
	// IsListPosition replaces CanReplaceKey for a key of several columns, whose last one is a position in a list.
	// Keys of one list then count as moved if their transaction deletes one of them and inserts it again.
	IsListPosition bool
	// Identity, if set, names a unique key in the replica identity. Each write that adds or removes a value of it is a [RowChange].
	Identity []string
	// LacksOldKey is true if Identity does not include Columns. The source then has no [KeyMove], and each insert and update is a [RowChange].
	LacksOldKey bool
	// ReadsNullAsEmpty makes a NULL in Columns count as an empty text.
	ReadsNullAsEmpty bool
	// StableIndexes has the positions in Identity of the columns that no partition key has. It is nil unless the table is partitioned.
	StableIndexes []int
}

// MoveWatch collects the changes of a key in some tables. It continues after an interruption
// of the change feed, and omits the commits that the feed did not deliver. See [MoveWatch.CloseGap].
type MoveWatch struct {
	index *Index
	// The index's mutex guards the remaining fields.
	tables []*tableWatch
	// ignoredID is that of a transaction that changes no key.
	ignoredID uint64
	moves     []KeyMove
	// unknownTable is the Name of the first source with a write whose keys the watch lacks, or "".
	unknownTable string
	rowChanges   []RowChange
	// lacksRowChange is true if rowChanges omits a write to a source with LacksOldKey, or after a schema change of any source.
	lacksRowChange bool
	// verifiedCoverage is the one during which CloseGap has last succeeded.
	verifiedCoverage *coverage
	// summaryCount counts the writes that the feed has delivered without their rows, to a source with an Identity. Each opens a gap.
	summaryCount int
}

// tableWatch is the state of a [MoveWatch] for one source.
type tableWatch struct {
	*MoveWatch
	source MoveSource
	// deletedKeys and insertedKeys are those of the transaction that the feed is delivering.
	deletedKeys, insertedKeys [][]string
	// deletion is the table's last change if that is a delete. A move to another partition continues with an insert.
	deletion struct {
		transactionID uint64
		leafOID       uint32
		// isPending is false after any other change. key is nil if the change lacks it.
		isPending bool
		key       []string
	}
}

// WatchMoves returns a watch of the commits that the feed delivers from now on. The caller must set its source, and close it.
func (x *Index) WatchMoves() *MoveWatch {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	watch := &MoveWatch{index: x}
	x.moveWatches = append(x.moveWatches, watch)
	return watch
}

// SetSource adds source, or replaces the one with its Name.
func (w *MoveWatch) SetSource(source MoveSource) {
	source.Leaves = slices.Sorted(slices.Values(source.Leaves))
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	for _, table := range w.tables {
		if table.source.Name == source.Name {
			table.source = source
			return
		}
	}
	w.tables = append(w.tables, &tableWatch{MoveWatch: w, source: source})
}

// Close ends the watch.
func (w *MoveWatch) Close() {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	w.index.moveWatches = slices.DeleteFunc(w.index.moveWatches, func(other *MoveWatch) bool { return other == w })
}

// GetCoverage reports whether the feed is streaming, and whether it has been since the last successful [MoveWatch.CloseGap].
func (w *MoveWatch) GetCoverage() (isStreaming, isComplete bool) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	isStreaming = w.index.coverage != nil
	return isStreaming, isStreaming && w.index.coverage == w.verifiedCoverage
}

// OpenGap requires another [MoveWatch.CloseGap].
func (w *MoveWatch) OpenGap() {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	w.verifiedCoverage = nil
}

// CloseGap discards the row changes, and calls verify once those and every commit that w has missed are visible. querier is a session on the primary.
func (w *MoveWatch) CloseGap(ctx context.Context, querier catalog.Querier, verify func() error) error {
	x := w.index
	x.mutex.Lock()
	current := x.coverage
	summaryCount := w.summaryCount
	w.verifiedCoverage = nil
	w.rowChanges = nil
	w.lacksRowChange = false
	x.mutex.Unlock()
	if current == nil {
		return changefeed.ErrNotStreaming
	}
	err := WaitForCommitsInProgress(ctx, querier)
	if err == nil {
		err = verify()
	}
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if w.summaryCount == summaryCount {
		w.verifiedCoverage = current
	}
	return nil
}

// WaitForFeed returns once the feed has delivered every earlier commit.
func (w *MoveWatch) WaitForFeed(ctx context.Context) error {
	w.index.mutex.Lock()
	feed := w.index.feed
	w.index.mutex.Unlock()
	_, err := feed.Sync(ctx)
	return err
}

// TakeRowChanges removes the delivered row changes from w. isComplete is false if one of a source with LacksOldKey is missing,
// or after a schema change of any source.
func (w *MoveWatch) TakeRowChanges() (changes []RowChange, isComplete bool) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	changes = w.rowChanges
	isComplete = !w.lacksRowChange
	w.rowChanges = nil
	w.lacksRowChange = false
	return changes, isComplete
}

// TakeMoves waits for the feed, and removes the moves so far from w. The error is [changefeed.ErrNotStreaming] if w has missed a commit.
// unknownTable is set once a commit has written rows whose keys w lacks. Until the next call, w ignores the transaction with ignoredID.
func (w *MoveWatch) TakeMoves(ctx context.Context, ignoredID uint64) (moves []KeyMove, unknownTable string, err error) {
	x := w.index
	err = w.WaitForFeed(ctx)
	if err != nil && !errors.Is(err, changefeed.ErrNotStreaming) {
		return nil, "", err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	w.ignoredID = ignoredID // Sync has delivered the previous one.
	if err != nil || x.coverage == nil || x.coverage != w.verifiedCoverage {
		return nil, "", fmt.Errorf("%w: the series has not verified its keys since an interruption", changefeed.ErrNotStreaming)
	}
	moves = w.moves
	w.moves = nil
	return moves, w.unknownTable, nil
}

// ListMoves is TakeMoves for the delivered commits, and leaves w unchanged.
func (w *MoveWatch) ListMoves() (moves []KeyMove, unknownTable string) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	return slices.Clip(w.moves), w.unknownTable
}

// canBeNewPartition reports whether change can be of a partition that the source does not list yet.
func (w *tableWatch) canBeNewPartition(change *changefeed.Change) bool {
	if w.source.LastOID == 0 || change.RelationOID <= w.source.LastOID || change.Relation == nil {
		return false
	}
	if w.source.LacksOldKey {
		return hasIdentityColumns(change.Relation, w.source.Identity)
	}
	return hasIdentityColumns(change.Relation, w.source.Columns)
}

func hasIdentityColumns(relation *changefeed.Relation, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool {
		index := filter.FindColumn(relation, name)
		return index < 0 || !relation.Columns[index].IsIdentity
	})
}

func (w *MoveWatch) applyChange(commit transaction, change *changefeed.Change) {
	for _, table := range w.tables {
		_, isLeaf := slices.BinarySearch(table.source.Leaves, change.RelationOID)
		switch {
		case !isLeaf && !table.canBeNewPartition(change):
		case table.source.LacksOldKey && isLeaf && change.Relation != nil: // A later commit can move a row that the ignored one inserts.
			table.addRowWithKey(commit, change)
		case commit.id == w.ignoredID, table.source.LacksOldKey && change.IsDeleteOnly:
		case change.Operation == changefeed.OperationKeyless && !change.IsDeleteOnly && table.source.Identity != nil:
			w.summaryCount++
			w.verifiedCoverage = nil
		case table.source.LacksOldKey:
			w.lacksRowChange = true
		default:
			table.addMoves(commit, change)
			table.addIdentityChange(change)
		}
	}
}

// applySchemaChange takes a command that affects objectOID. One that rewrites a table delivers none of its rows.
func (w *MoveWatch) applySchemaChange(commit transaction, objectOID uint32) {
	for _, table := range w.tables {
		_, isLeaf := slices.BinarySearch(table.source.Leaves, objectOID)
		w.lacksRowChange = w.lacksRowChange || isLeaf && commit.id != w.ignoredID
	}
}

// readIdentities returns the zero RowChange if change has no row, or lacks a value.
func (w *tableWatch) readIdentities(change *changefeed.Change) RowChange {
	row := RowChange{Table: w.source.Name}
	if change.Relation == nil {
		return RowChange{}
	}
	if change.Operation != changefeed.OperationInsert {
		row.OldIdentity = readColumns(change.Relation, w.source.Identity, change.GetOldKey(), nil)
		if row.OldIdentity == nil {
			return RowChange{}
		}
	}
	if change.Operation != changefeed.OperationDelete {
		row.NewIdentity = readColumns(change.Relation, w.source.Identity, change.New, row.OldIdentity)
		if row.NewIdentity == nil {
			return RowChange{}
		}
	}
	return row
}

// addIdentityChange can omit a change. The next comparison of the table's keys then counts it as one that the feed has missed.
func (w *tableWatch) addIdentityChange(change *changefeed.Change) {
	if w.source.Identity == nil || change.Operation == changefeed.OperationUpdate && change.Old == nil || len(w.rowChanges) >= maxRowChanges {
		return
	}
	row := w.readIdentities(change)
	if !slices.Equal(row.OldIdentity, row.NewIdentity) {
		w.rowChanges = append(w.rowChanges, row)
	}
}

// addRowWithKey treats an insert as an update if it directly follows a delete from another partition, and has the same stable columns.
func (w *tableWatch) addRowWithKey(commit transaction, change *changefeed.Change) {
	deletion := w.deletion
	w.deletion.key = nil
	row := w.readIdentities(change)
	switch {
	case change.Operation == changefeed.OperationDelete:
		w.deletion.transactionID = commit.id
		w.deletion.leafOID = change.RelationOID
		w.deletion.key = row.OldIdentity
		return
	case change.Operation != changefeed.OperationInsert || row.NewIdentity == nil || deletion.key == nil:
	case deletion.transactionID == commit.id && deletion.leafOID != change.RelationOID &&
		!slices.ContainsFunc(w.source.StableIndexes, func(index int) bool { return deletion.key[index] != row.NewIdentity[index] }):
		row.OldIdentity = deletion.key
	}
	isAbsent := func(name string) bool {
		index := filter.FindColumn(change.Relation, name)
		return index < 0 || change.New[index].Kind == changefeed.ValueAbsent
	}
	if row.NewIdentity == nil || slices.ContainsFunc(w.source.Columns, isAbsent) || len(w.rowChanges) >= maxRowChanges {
		w.lacksRowChange = true
		return
	}
	row.Key = w.readKey(change.Relation, change.New, nil)
	// One of several join columns can be an unchanged TOAST value while another changes.
	w.lacksRowChange = w.lacksRowChange || row.Key == nil && w.source.ReadsNullAsEmpty
	w.rowChanges = append(w.rowChanges, row)
}

func (w *tableWatch) setUnknownRows() { w.unknownTable = cmp.Or(w.unknownTable, w.source.Name) }

func (w *tableWatch) addMoves(commit transaction, change *changefeed.Change) {
	deletion := w.deletion
	w.deletion.isPending = w.source.LastOID != 0 && (change.IsDeleteOnly || change.Operation == changefeed.OperationDelete)
	w.deletion.transactionID = commit.id
	w.deletion.leafOID = change.RelationOID
	w.deletion.key = nil
	switch change.Operation {
	case changefeed.OperationTruncate:
		w.setUnknownRows()
	case changefeed.OperationKeyless:
		if !change.IsDeleteOnly {
			w.setUnknownRows()
		}
	case changefeed.OperationUpdate:
		if !hasIdentityColumns(change.Relation, w.source.Columns) {
			w.setUnknownRows()
		} else if change.Old != nil && !w.hasEqualKeys(change) {
			oldKey := w.readKey(change.Relation, change.Old, nil)
			w.addMove(oldKey, w.readKey(change.Relation, change.New, oldKey))
		}
	case changefeed.OperationDelete:
		if w.source.CanReplaceKey != nil || w.source.IsListPosition {
			w.deletedKeys = append(w.deletedKeys, w.readKey(change.Relation, change.Old, nil))
		}
		if w.deletion.isPending {
			w.deletion.key = w.readKey(change.Relation, change.Old, nil)
		}
	case changefeed.OperationInsert:
		if w.source.CanReplaceKey != nil || w.source.IsListPosition {
			w.insertedKeys = append(w.insertedKeys, w.readKey(change.Relation, change.New, nil))
		}
		if deletion.isPending && deletion.transactionID == commit.id && deletion.leafOID != change.RelationOID {
			w.addMove(deletion.key, w.readKey(change.Relation, change.New, nil))
		}
	default:
	}
}

// hasEqualKeys reports whether an update with an old tuple leaves the source's columns unchanged. Those of a joined table can be NULL.
func (w *tableWatch) hasEqualKeys(change *changefeed.Change) bool {
	return !slices.ContainsFunc(w.source.Columns, func(name string) bool {
		index := filter.FindColumn(change.Relation, name)
		before := change.Old[index]
		after := change.New[index]
		return before.Kind == changefeed.ValueAbsent || before.Kind != after.Kind || !bytes.Equal(before.Text, after.Text)
	})
}

func (w *MoveWatch) endTransaction() {
	for _, table := range w.tables {
		table.addReplacedKeys()
	}
}

// addReplacedKeys adds the moves that the delivered transaction can have made by a delete and an insert. It pairs each key
// with the first of the other kind, so that some move crosses a bound if any pairing would.
func (w *tableWatch) addReplacedKeys() {
	deletedKeys, insertedKeys := w.deletedKeys, w.insertedKeys
	w.deletedKeys, w.insertedKeys = nil, nil
	if len(deletedKeys) == 0 || len(insertedKeys) == 0 {
		return
	}
	deletedByList := w.groupKeysByList(deletedKeys)
	for list, inserted := range w.groupKeysByList(insertedKeys) {
		deleted := deletedByList[list]
		if len(deleted) == 0 || w.source.IsListPosition && !hasCommonKey(deleted, inserted) {
			continue
		}
		for _, key := range deleted {
			w.addMove(key, inserted[0])
		}
		for _, key := range inserted[1:] {
			w.addMove(deleted[0], key)
		}
	}
}

// groupKeysByList returns those of keys that can be part of a move. Without IsListPosition, all are in one list.
func (w *tableWatch) groupKeysByList(keys [][]string) map[string][][]string {
	lists := map[string][][]string{}
	for _, key := range keys {
		switch {
		case key == nil:
		case w.source.IsListPosition:
			list := strings.Join(key[:len(key)-1], "\x00")
			lists[list] = append(lists[list], key)
		case w.source.CanReplaceKey != nil && w.source.CanReplaceKey(key):
			lists[""] = append(lists[""], key)
		}
	}
	return lists
}

func hasCommonKey(left, right [][]string) bool {
	isLeft := map[string]bool{}
	for _, key := range left {
		isLeft[strings.Join(key, "\x00")] = true
	}
	return slices.ContainsFunc(right, func(key []string) bool { return isLeft[strings.Join(key, "\x00")] })
}

func (w *tableWatch) readKey(relation *changefeed.Relation, tuple changefeed.Tuple, oldKey []string) []string {
	if w.source.ReadsNullAsEmpty {
		tuple = slices.Clone(tuple)
		for index, value := range tuple {
			if value.Kind == changefeed.ValueNull {
				tuple[index] = changefeed.Value{Kind: changefeed.ValueText}
			}
		}
	}
	return readColumns(relation, w.source.Columns, tuple, oldKey)
}

// readColumns takes an unchanged value from oldKey. It returns nil if tuple lacks a value.
func readColumns(relation *changefeed.Relation, names []string, tuple changefeed.Tuple, oldKey []string) []string {
	key := make([]string, len(names))
	for position, name := range names {
		index := filter.FindColumn(relation, name)
		switch {
		case index >= 0 && tuple[index].Kind == changefeed.ValueText:
			key[position] = string(tuple[index].Text)
		case index >= 0 && tuple[index].Kind == changefeed.ValueUnchanged && oldKey != nil:
			key[position] = oldKey[position]
		default:
			return nil
		}
	}
	return key
}

func (w *tableWatch) addMove(oldKey, newKey []string) {
	switch {
	case oldKey == nil || newKey == nil || len(w.moves) >= maxKeyMoves:
		w.setUnknownRows()
	case !slices.Equal(oldKey, newKey):
		w.moves = append(w.moves, KeyMove{Table: w.source.Name, Old: oldKey, New: newKey})
	}
}
