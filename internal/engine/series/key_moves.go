package series

// This file stops a series in which a change of a row's key would make it change that row twice, or miss it.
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
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/model"
)

// ErrKeyMoved means that a row has moved between the current part and a later one. Another attempt of the part is correct.
var ErrKeyMoved = errors.New("a row's key has moved between this part's range and a later one")

// MoveGuard has the key changes in the batch table of one series. It is safe for concurrent use.
type MoveGuard struct {
	watch *seal.MoveWatch
	mutex sync.Mutex
	order keyOrder
	// showsKeys is true if the role can read every key.
	showsKeys bool
	// harmfulMove is the first that stops the series, or nil.
	harmfulMove *seal.KeyMove
	// end is [KeyRange.End], or nil before the first range is known.
	end atomic.Pointer[[]string]
}

// NewMoveGuard returns a guard that observes nothing before [MoveGuard.SetDivision]. The caller must close it.
func NewMoveGuard(index *seal.Index) *MoveGuard { return &MoveGuard{watch: index.WatchMoves()} }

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

// SetDivision observes the leaves of division's table.
func (g *MoveGuard) SetDivision(division *Division) {
	source := seal.MoveSource{KeySource: seal.KeySource{Name: division.key.Table, Columns: division.key.Columns}}
	if division.table.Kind == catalog.KindPartitioned {
		source.LastOID = division.tables.Tables[len(division.tables.Tables)-1].OID
	}
	for _, leaf := range division.tables.ListLeaves(division.table.OID) {
		source.Leaves = append(source.Leaves, leaf.OID)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.showsKeys = !division.table.HasRowSecurity
	if g.order == nil { // The series stops if the key's definition changes.
		g.order = newKeyOrder(division.table)
	}
	// A random key is not evidence of a move: each new row has an arbitrary position.
	hasRandomKey := slices.ContainsFunc(division.key.Columns, func(name string) bool {
		return division.table.Columns[division.table.FindColumn(name)].TypeOID == pgtype.UUIDOID
	})
	if order := g.order; !hasRandomKey && !slices.ContainsFunc(order, func(class filter.Class) bool { return !class.IsOrdered() }) {
		source.CanReplaceKey = func(key []string) bool {
			end := g.end.Load()
			if end == nil || *end == nil {
				return false
			}
			result, isKnown := order.compareKeys(key, *end)
			return isKnown && result <= 0
		}
	}
	if len(g.order) == len(source.Columns) {
		g.watch.SetSource(source)
	}
}

// SetEnd takes [KeyRange.End]. A row that is inserted beyond it is new, even if its transaction deletes another.
func (g *MoveGuard) SetEnd(end []string) { g.end.Store(&end) }

// GetCoverage is [seal.MoveWatch.GetCoverage]. No part can commit unless isComplete is true.
func (g *MoveGuard) GetCoverage() (isStreaming, isComplete bool) { return g.watch.GetCoverage() }

// CloseGap is [seal.MoveWatch.CloseGap].
func (g *MoveGuard) CloseGap(ctx context.Context, querier catalog.Querier, verify func() error) error {
	return g.watch.CloseGap(ctx, querier, verify)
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
	moves, hasUnknownRows, err := g.watch.TakeMoves(ctx, transactionID)
	if err != nil {
		return err
	}
	return g.judgeMoves(moves, hasUnknownRows, current)
}

// VerifyLandedRange returns a *model.Refusal if a delivered move stops the series whose last landed range is landed.
// The caller can thus store that verdict while no part lands, before the leader's memory is lost.
func (g *MoveGuard) VerifyLandedRange(landed KeyRange) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moves, hasUnknownRows := g.watch.ListMoves()
	return g.judgeMoves(moves, hasUnknownRows, KeyRange{Key: landed.Key, Lower: landed.Upper, Upper: landed.End, End: landed.End})
}

func (g *MoveGuard) judgeMoves(moves []seal.KeyMove, hasUnknownRows bool, current KeyRange) (err error) {
	for _, move := range moves {
		source := g.locateKey(move.Old, current)
		target := g.locateKey(move.New, current)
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
		refusal.Message = "someone has changed the key of a row of " + current.Key.Table
		if g.showsKeys {
			refusal.Message += fmt.Sprintf(" from %s to %s", rowlog.FormatKey(current.Key.Columns, g.harmfulMove.Old), rowlog.FormatKey(current.Key.Columns, g.harmfulMove.New))
		}
	case hasUnknownRows:
		refusal.Message = "someone has truncated " + current.Key.Table + ", or written more of its rows than pgland can examine for changed keys"
	default:
		return err
	}
	refusal.Message += ", so the series could change a row twice or miss it"
	return refusal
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
