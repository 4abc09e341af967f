package series

// This file stops a series in which a change of a row's key, or of its reference to the batch table, would make it change that row twice, or miss it.
//
// Each part judges the moves since the previous part's judgement, after its own statements and before its commit.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/model"
)

// ErrKeyMoved means that a row has moved between the current part and a later one. Another attempt of the part is correct.
var ErrKeyMoved = errors.New("a row's key has moved between this part's range and a later one")

// errScanNeeded means that the feed has not delivered the rows of a write, and that [MoveGuard.VerifyRows] has yet to read their table.
var errScanNeeded = fmt.Errorf("%w: the series has not verified its rows since a large write or a schema change", changefeed.ErrNotStreaming)

// MoveGuard has the key changes in the tables that one series updates or deletes from. It is safe for concurrent use.
type MoveGuard struct {
	watch *seal.MoveWatch
	log   RowLog
	// end is [KeyRange.End], or nil before the first range is known.
	end atomic.Pointer[[]string]
	// needsScan is true while the parent maps can lack a write, or a listed table can have been altered.
	needsScan atomic.Bool
	// verificationMutex is held during VerifyRows and SaveFeedPosition, and precedes mutex.
	verificationMutex sync.Mutex

	mutex sync.Mutex
	order keyOrder
	// hasListKey is the result of that function for the batch table.
	hasListKey bool
	// shownColumns has the key's columns in each table of which the role can read every key.
	shownColumns map[string][]string
	// isIndirect has each [listDefinition.IsIndirect], by table.
	isIndirect map[string]bool
	// lists is nil during VerifyRows, and until it has succeeded.
	lists *rowLists
	// parentMoves are those that lists has found, and that no part has judged.
	parentMoves []seal.KeyMove
	// harmfulMove is the first that stops the series, or nil.
	harmfulMove *seal.KeyMove
}

// NewMoveGuard returns a guard that observes nothing before [MoveGuard.SetDivision]. The caller must close it.
func NewMoveGuard(index *seal.Index, log RowLog) *MoveGuard {
	return &MoveGuard{watch: index.WatchMoves(), log: log, shownColumns: map[string][]string{}, isIndirect: map[string]bool{}}
}

// Close ends the observation.
func (g *MoveGuard) Close() { g.watch.Close() }

// canObserveKey reports whether the change feed has the old and the new key of each write to table.
func canObserveKey(tables *catalog.Catalog, table *catalog.Table) bool {
	isGenerated := func(name string) bool { return table.Columns[table.FindColumn(name)].IsGenerated }
	lacksKey := func(leaf *catalog.Table) bool {
		return !leaf.HasFullIdentity && !sliceset.ContainsAll(leaf.ReplicaIdentity, table.Key)
	}
	return !slices.ContainsFunc(table.Key, isGenerated) && !slices.ContainsFunc(tables.ListLeaves(table.OID), lacksKey)
}

// SetDivision observes the tables of division. querier is a session of the proposal's role. It returns
// a *model.Refusal if the verified row lists are for other columns.
func (g *MoveGuard) SetDivision(ctx context.Context, querier catalog.Querier, division *Division) error {
	g.mutex.Lock()
	var definitions []listDefinition
	if g.lists != nil {
		definitions = g.lists.definitions
	}
	if g.order == nil { // The series stops if the key's definition changes.
		g.order = newKeyOrder(division.table)
		g.hasListKey = hasListKey(division.table)
	}
	g.mutex.Unlock()
	if definitions == nil {
		definitions = []listDefinition{division.defineBatchList()}
	} else if err := division.verifyListDefinitions(ctx, querier, definitions); err != nil {
		return err
	}
	g.setSources(division, definitions)
	return nil
}

func (g *MoveGuard) setSources(division *Division, definitions []listDefinition) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A random key is not evidence of a move: each new row has an arbitrary position.
	hasRandomKey := slices.ContainsFunc(division.key.Columns, func(name string) bool {
		return division.table.Columns[division.table.FindColumn(name)].TypeOID == pgtype.UUIDOID
	})
	isOrdered := !slices.ContainsFunc(g.order, func(class filter.Class) bool { return !class.IsOrdered() })
	for _, definition := range definitions {
		table := division.findListedTable(definition)
		if table == nil || !definition.IsIndirect && len(g.order) != len(definition.KeyColumns) {
			continue
		}
		source := seal.MoveSource{KeySource: seal.KeySource{Name: definition.Table, Columns: definition.KeyColumns}, LacksOldKey: definition.Kind == listParents}
		if definition.hasIdentity() {
			source.Identity = definition.Identity
			source.StableIndexes = definition.StableIndexes
		}
		if table.Kind == catalog.KindPartitioned {
			source.LastOID = division.tables.Tables[len(division.tables.Tables)-1].OID
		}
		for _, leaf := range division.tables.ListLeaves(table.OID) {
			source.Leaves = append(source.Leaves, leaf.OID)
		}
		switch {
		case definition.IsIndirect:
			source.ReadsNullAsEmpty = true
		case isOrdered && !hasRandomKey:
			source.CanReplaceKey = g.isUpToEnd
		default:
			source.IsListPosition = g.hasListKey
		}
		g.isIndirect[definition.Table] = definition.IsIndirect
		g.shownColumns[definition.Table] = nil
		if !table.HasRowSecurity && !division.table.HasRowSecurity {
			g.shownColumns[definition.Table] = definition.KeyColumns
		}
		g.watch.SetSource(source)
	}
}

// isUpToEnd is called by the feed, after g.order was set.
func (g *MoveGuard) isUpToEnd(key []string) bool {
	end := g.end.Load()
	if end == nil || *end == nil {
		return false
	}
	result, isKnown := g.order.compareKeys(key, *end)
	return isKnown && result <= 0
}

// SetEnd takes [KeyRange.End]. A row that is inserted beyond it is new, even if its transaction deletes another.
func (g *MoveGuard) SetEnd(end []string) { g.end.Store(&end) }

// GetCoverage is [seal.MoveWatch.GetCoverage]. No part can commit unless isComplete is true, for which [MoveGuard.VerifyRows] must succeed.
func (g *MoveGuard) GetCoverage() (isStreaming, isComplete bool) {
	isStreaming, isComplete = g.watch.GetCoverage()
	return isStreaming, isComplete && !g.needsScan.Load()
}

// VerifyPart returns [ErrKeyMoved], changefeed.ErrNotStreaming or a *model.Refusal unless the part for current may commit. querier is in its transaction.
func (g *MoveGuard) VerifyPart(ctx context.Context, querier catalog.Querier, current KeyRange) error {
	var transactionID uint64
	err := querier.QueryRow(ctx, `SELECT pg_catalog.pg_current_xact_id()`).Scan(&transactionID)
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.lists == nil {
		return errScanNeeded
	}
	moves, unknownTable, err := g.watch.TakeMoves(ctx, transactionID)
	if err != nil {
		return err
	}
	g.applyRowChanges()
	moves = append(moves, g.parentMoves...)
	g.parentMoves = nil
	err = g.judgeMoves(moves, unknownTable, current)
	if err != nil {
		return err
	}
	if g.needsScan.Load() {
		return errScanNeeded
	}
	return g.saveRowChanges(ctx)
}

// VerifyLandedRange returns a *model.Refusal if a delivered move stops the series whose last landed range is landed.
// The caller can thus store that verdict while no part lands, before the leader's memory is lost.
func (g *MoveGuard) VerifyLandedRange(landed KeyRange) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.applyRowChanges()
	moves, unknownTable := g.watch.ListMoves()
	return g.judgeMoves(slices.Concat(moves, g.parentMoves), unknownTable, KeyRange{Key: landed.Key, Lower: landed.Upper, Upper: landed.End, End: landed.End})
}

// SaveRowChanges stores the delivered changes between parts. It stores none while a move has not been judged,
// because only a part knows the cursor for certain.
func (g *MoveGuard) SaveRowChanges(ctx context.Context) error { return g.saveJudgedChanges(ctx, nil) }

// SaveFeedPosition is [MoveGuard.SaveRowChanges] for all earlier commits, which a later interruption then does not examine again.
// service is a session of the service role.
func (g *MoveGuard) SaveFeedPosition(ctx context.Context, service catalog.Querier) error {
	g.verificationMutex.Lock()
	defer g.verificationMutex.Unlock()
	g.mutex.Lock()
	lists := g.lists
	g.mutex.Unlock()
	if lists == nil {
		return nil
	}
	position, err := readFeedPosition(ctx, service, lists.definitions)
	if err == nil {
		err = g.watch.WaitForFeed(ctx)
	}
	if err != nil {
		return err
	}
	return g.saveJudgedChanges(ctx, position)
}

// saveJudgedChanges also stores position, unless that is nil.
func (g *MoveGuard) saveJudgedChanges(ctx context.Context, position *feedPosition) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.applyRowChanges()
	moves, unknownTable := g.watch.ListMoves()
	_, isComplete := g.watch.GetCoverage()
	if g.lists == nil || !isComplete || len(moves)+len(g.parentMoves) > 0 || unknownTable != "" || g.harmfulMove != nil {
		return nil
	}
	if !g.needsScan.Load() {
		g.lists.unsavedPosition = position
	}
	return g.saveRowChanges(ctx)
}

// applyRowChanges requires g.mutex.
func (g *MoveGuard) applyRowChanges() {
	if g.lists == nil {
		return
	}
	changes, isComplete := g.watch.TakeRowChanges()
	if !isComplete {
		g.needsScan.Store(true)
	}
	for _, change := range changes {
		if g.lists.isParentTable(change.Table) || !g.isAfterEnd(change) {
			g.parentMoves = append(g.parentMoves, g.lists.applyChange(change)...)
		}
	}
}

// isAfterEnd reports whether change inserts a row of the batch table that no part can select.
func (g *MoveGuard) isAfterEnd(change seal.RowChange) bool {
	end := g.end.Load()
	if end == nil || *end == nil || change.OldIdentity != nil || change.Table != g.lists.definitions[0].Table {
		return false
	}
	result, isKnown := g.order.compareKeys(change.NewIdentity, *end)
	return isKnown && result > 0
}

// saveRowChanges requires g.mutex.
func (g *MoveGuard) saveRowChanges(ctx context.Context) error {
	err := g.lists.saveChanges(ctx)
	if errors.Is(err, store.ErrLeaseLost) {
		g.watch.OpenGap()
		return fmt.Errorf("%w: another server has written the row lists of the series", changefeed.ErrNotStreaming)
	}
	return err
}

func (g *MoveGuard) judgeMoves(moves []seal.KeyMove, unknownTable string, current KeyRange) (err error) {
	for _, move := range moves {
		var source, target region
		if !g.isIndirect[move.Table] {
			if g.hasListKey && isWithinUndividedList(move, current) {
				continue
			}
			source = g.locateKey(move.Old, current)
			target = g.locateKey(move.New, current)
		}
		switch {
		case source == regionAfterEnd, source == target && source != regionUnknown:
		case min(source, target) == regionCurrent && max(source, target) == regionLater:
			err = ErrKeyMoved
		case g.harmfulMove == nil:
			g.harmfulMove = &move
		}
	}
	refusal := &model.Refusal{Reason: model.ReasonDrift, Table: current.Key.Table, Hint: "The landed parts stay. Find the rows whose keys have changed before you continue."}
	switch {
	case g.harmfulMove != nil:
		refusal.Table = g.harmfulMove.Table
		refusal.Message = "someone has changed the key of a row of " + refusal.Table
		if refusal.Table != current.Key.Table {
			refusal.Message = fmt.Sprintf("someone has changed the reference to %s in a row of %s", current.Key.Table, refusal.Table)
		}
		if g.isIndirect[refusal.Table] {
			refusal.Message = "someone has changed the join columns in a row of " + refusal.Table
		}
		if columns := g.shownColumns[refusal.Table]; columns != nil {
			refusal.Message += fmt.Sprintf(" from %s to %s", rowlog.FormatKey(columns, g.harmfulMove.Old), rowlog.FormatKey(columns, g.harmfulMove.New))
		}
	case unknownTable == current.Key.Table:
		refusal.Message = "someone has truncated " + current.Key.Table + ", or changed more of its keys than pgland can examine"
	case unknownTable != "":
		refusal.Table = unknownTable
		refusal.Message = fmt.Sprintf("someone has written rows of %s whose earlier reference to %s pgland cannot determine", unknownTable, current.Key.Table)
		refusal.Hint = "The landed parts stay. To allow updates of that table during a series, name it in `pgland:batch`, or give it REPLICA IDENTITY FULL."
	case g.lists != nil && g.lists.isFull():
		refusal.Message = "customers have inserted more rows into a joined table than pgland can examine for changed references"
	default:
		return err
	}
	refusal.Message += ", so the series could change a row twice or miss it"
	return refusal
}

// isWithinUndividedList reports whether move changes only the last column of a key, in a list that has no bound of current.
func isWithinUndividedList(move seal.KeyMove, current KeyRange) bool {
	list := move.Old[:len(move.Old)-1]
	isInList := func(key []string) bool { return key != nil && slices.Equal(key[:len(list)], list) }
	return isInList(move.New) && !slices.ContainsFunc([][]string{current.Lower, current.Upper, current.End}, isInList)
}

// region is the position of a key relative to the current part.
type region int

const (
	regionUnknown region = iota
	regionLanded
	regionCurrent
	regionLater
	regionAfterEnd
)

func (g *MoveGuard) locateKey(key []string, current KeyRange) region {
	for index, bound := range [][]string{current.Lower, current.Upper, current.End} {
		if bound == nil {
			continue
		}
		result, isKnown := g.order.compareKeys(key, bound)
		if !isKnown {
			return regionUnknown
		} else if result <= 0 {
			return regionLanded + region(index)
		}
	}
	return regionAfterEnd
}
