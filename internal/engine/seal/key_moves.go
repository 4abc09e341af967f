package seal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// maxKeyMoves limits the memory of one [MoveWatch].
const maxKeyMoves = 200_000

// KeyMove is a commit's change of a row's key. It has the text of each column.
type KeyMove struct {
	Old []string
	New []string
}

// MoveSource selects a table and its key.
type MoveSource struct {
	KeySource
	// LastOID, for a partitioned table, is the greatest OID of any known table. A later one can be a new partition.
	LastOID uint32
	// CanReplaceKey, if not nil, selects the inserted keys that count as moved if their transaction deletes another key.
	CanReplaceKey func(key []string) bool
}

// MoveWatch collects the changes of one table's key. It continues after an interruption
// of the change feed, and omits the commits that the feed did not deliver. See [MoveWatch.CloseGap].
type MoveWatch struct {
	index *Index
	// The index's mutex guards the remaining fields.
	source MoveSource
	// ignoredID is that of a transaction that changes no key.
	ignoredID      uint64
	moves          []KeyMove
	hasUnknownRows bool
	// verifiedCoverage is the one during which CloseGap has last succeeded.
	verifiedCoverage *coverage
	// deletedKeys and insertedKeys are those of the transaction that the feed is delivering.
	deletedKeys, insertedKeys [][]string
	// deletion is the table's last change if that is a delete. A move to another partition continues with an insert.
	deletion struct {
		transactionID uint64
		leafOID       uint32
		key           []string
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

// SetSource replaces the watched leaves and columns.
func (w *MoveWatch) SetSource(source MoveSource) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	w.source = source
	w.source.Leaves = slices.Sorted(slices.Values(source.Leaves))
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

// CloseGap calls verify once every commit that w has missed is visible. querier is a session on the primary.
func (w *MoveWatch) CloseGap(ctx context.Context, querier catalog.Querier, verify func() error) error {
	x := w.index
	x.mutex.Lock()
	current := x.coverage
	x.mutex.Unlock()
	_, err := x.GetPresent(ctx, querier)
	if err == nil {
		err = verify()
	}
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	w.verifiedCoverage = current
	return nil
}

// TakeMoves waits for the feed, and removes the moves so far from w. The error is [changefeed.ErrNotStreaming] if w has missed a commit.
// hasUnknownRows is true once a commit has written rows whose keys w lacks. Until the next call, w ignores the transaction with ignoredID.
func (w *MoveWatch) TakeMoves(ctx context.Context, ignoredID uint64) (moves []KeyMove, hasUnknownRows bool, err error) {
	x := w.index
	x.mutex.Lock()
	feed := x.feed
	x.mutex.Unlock()
	_, err = feed.Sync(ctx)
	if err != nil && !errors.Is(err, changefeed.ErrNotStreaming) {
		return nil, false, err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	w.ignoredID = ignoredID // Sync has delivered the previous one.
	if err != nil || x.coverage == nil || x.coverage != w.verifiedCoverage {
		return nil, false, fmt.Errorf("%w: the series has not verified its keys since an interruption", changefeed.ErrNotStreaming)
	}
	moves = w.moves
	w.moves = nil
	return moves, w.hasUnknownRows, nil
}

// ListMoves is TakeMoves for the delivered commits, and leaves w unchanged.
func (w *MoveWatch) ListMoves() (moves []KeyMove, hasUnknownRows bool) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	return slices.Clip(w.moves), w.hasUnknownRows
}

// isWatched reports whether change can be of a leaf of the source.
func (w *MoveWatch) isWatched(change *changefeed.Change) bool {
	if _, isLeaf := slices.BinarySearch(w.source.Leaves, change.RelationOID); isLeaf {
		return true
	}
	lacksColumn := func(name string) bool {
		index := filter.FindColumn(change.Relation, name)
		return index < 0 || !change.Relation.Columns[index].IsIdentity
	}
	return w.source.LastOID != 0 && change.RelationOID > w.source.LastOID && change.Relation != nil && !slices.ContainsFunc(w.source.Columns, lacksColumn)
}

func (w *MoveWatch) applyChange(commit transaction, change *changefeed.Change) {
	if commit.id == w.ignoredID || !w.isWatched(change) {
		return
	}
	deletion := w.deletion
	w.deletion.key = nil
	switch change.Operation {
	case changefeed.OperationTruncate:
		w.hasUnknownRows = true
	case changefeed.OperationKeyless:
		w.hasUnknownRows = w.hasUnknownRows || !change.IsDeleteOnly
	case changefeed.OperationUpdate:
		if change.Old != nil {
			oldKey := w.readKey(change.Relation, change.Old, nil)
			w.addMove(oldKey, w.readKey(change.Relation, change.New, oldKey))
		}
	case changefeed.OperationDelete:
		if w.source.CanReplaceKey != nil {
			w.deletedKeys = append(w.deletedKeys, w.readKey(change.Relation, change.Old, nil))
		}
		if w.source.LastOID != 0 {
			w.deletion.transactionID = commit.id
			w.deletion.leafOID = change.RelationOID
			w.deletion.key = w.readKey(change.Relation, change.Old, nil)
		}
	case changefeed.OperationInsert:
		if w.source.CanReplaceKey != nil {
			w.insertedKeys = append(w.insertedKeys, w.readKey(change.Relation, change.New, nil))
		}
		if deletion.key != nil && deletion.transactionID == commit.id && deletion.leafOID != change.RelationOID {
			w.addMove(deletion.key, w.readKey(change.Relation, change.New, nil))
		}
	default:
	}
}

// endTransaction adds the moves that the delivered transaction can have made by a delete and an insert. It pairs each key
// with the first of the other kind, so that some move crosses a bound if any pairing would.
func (w *MoveWatch) endTransaction() {
	deletedKeys, insertedKeys := w.deletedKeys, w.insertedKeys
	w.deletedKeys, w.insertedKeys = nil, nil
	if len(deletedKeys) == 0 || len(insertedKeys) == 0 || w.source.CanReplaceKey == nil {
		return
	}
	netCounts := map[string]int{}
	for _, key := range deletedKeys {
		netCounts[strings.Join(key, "\x00")]--
	}
	for _, key := range insertedKeys {
		netCounts[strings.Join(key, "\x00")]++
	}
	// Rows can also exchange their keys, as when a list is deleted and inserted in another order.
	var firstReusedKey []string
	for _, key := range insertedKeys {
		if key == nil || netCounts[strings.Join(key, "\x00")] != 0 || !w.source.CanReplaceKey(key) {
			continue
		}
		if firstReusedKey == nil {
			firstReusedKey = key
		} else if !slices.Equal(key, firstReusedKey) {
			w.addMove(firstReusedKey, key)
		}
	}
	deletedKeys = slices.DeleteFunc(deletedKeys, func(key []string) bool { return key == nil || netCounts[strings.Join(key, "\x00")] >= 0 })
	insertedKeys = slices.DeleteFunc(insertedKeys, func(key []string) bool {
		return key == nil || netCounts[strings.Join(key, "\x00")] <= 0 || !w.source.CanReplaceKey(key)
	})
	if len(deletedKeys) == 0 || len(insertedKeys) == 0 {
		return
	}
	for _, key := range deletedKeys {
		w.addMove(key, insertedKeys[0])
	}
	for _, key := range insertedKeys[1:] {
		w.addMove(deletedKeys[0], key)
	}
}

// readKey takes an unchanged value from oldKey. It returns nil if tuple lacks a value.
func (w *MoveWatch) readKey(relation *changefeed.Relation, tuple changefeed.Tuple, oldKey []string) []string {
	key := make([]string, len(w.source.Columns))
	for position, name := range w.source.Columns {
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

func (w *MoveWatch) addMove(oldKey, newKey []string) {
	switch {
	case oldKey == nil || newKey == nil || len(w.moves) >= maxKeyMoves:
		w.hasUnknownRows = true
	case !slices.Equal(oldKey, newKey):
		w.moves = append(w.moves, KeyMove{Old: oldKey, New: newKey})
	}
}
