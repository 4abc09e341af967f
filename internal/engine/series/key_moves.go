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

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/seal"
	"github.com/pgland/pgland/model"
)

// ErrKeyMoved means that a row has moved between the current part and a later one. Another attempt of the part is correct.
var ErrKeyMoved = errors.New("a row's key has moved between this part's range and a later one")

// MoveGuard has the key changes in the batch table of one series. It is safe for concurrent use.
type MoveGuard struct {
	watch *seal.MoveWatch
	mutex sync.Mutex
	order keyOrder
	// harmfulMove is the first that stops the series, or nil.
	harmfulMove *seal.KeyMove
}

// NewMoveGuard returns a guard that observes nothing before [MoveGuard.SetDivision]. The caller must close it.
func NewMoveGuard(index *seal.Index) *MoveGuard { return &MoveGuard{watch: index.WatchMoves()} }

// Close ends the observation.
func (g *MoveGuard) Close() { g.watch.Close() }

// SetDivision observes the leaves of division's table whose replica identity includes its key.
func (g *MoveGuard) SetDivision(division *Division) {
	source := seal.KeySource{Name: division.key.Table, Columns: division.key.Columns}
	isGenerated := func(name string) bool { return division.table.Columns[division.table.FindColumn(name)].IsGenerated }
	for _, leaf := range division.tables.ListLeaves(division.table.OID) {
		if (leaf.HasFullIdentity || sliceset.ContainsAll(leaf.ReplicaIdentity, source.Columns)) && !slices.ContainsFunc(source.Columns, isGenerated) {
			source.Leaves = append(source.Leaves, leaf.OID)
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.order == nil { // The series stops if the key's definition changes.
		g.order = newKeyOrder(division.table)
	}
	if len(g.order) == len(source.Columns) {
		g.watch.SetSource(source)
	}
}

// VerifyPart returns [ErrKeyMoved] or a *model.Refusal unless the part for current may commit. Only with showsKeys does the refusal have keys.
func (g *MoveGuard) VerifyPart(ctx context.Context, current KeyRange, showsKeys bool) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moves, hasUnknownRows, err := g.watch.TakeMoves(ctx)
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
	refusal := &model.Refusal{Reason: model.ReasonDrift, Table: current.Key.Table}
	switch {
	case g.harmfulMove != nil:
		refusal.Message = "someone has changed the key of a row of " + current.Key.Table
		if showsKeys {
			refusal.Message += fmt.Sprintf(" from %s to %s", rowlog.FormatKey(current.Key.Columns, g.harmfulMove.Old), rowlog.FormatKey(current.Key.Columns, g.harmfulMove.New))
		}
	case hasUnknownRows:
		refusal.Message = "someone has written more rows of " + current.Key.Table + " than pgland can examine for changed keys"
	default:
		return err
	}
	refusal.Message += ", so the series could change a row twice or miss it, and so could a file that continues it"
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
