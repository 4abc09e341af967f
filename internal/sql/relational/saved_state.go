package relational

import (
	"errors"
	"strconv"
	"time"
)

// SavedState is the result of a scan in a form that can be sent to another server as JSON.
type SavedState struct {
	TreeHash string    `json:"tree_hash"`
	Now      time.Time `json:"now"`
	// Locals follows the tree's inputs, and Kept its keepers.
	Locals      [][]Row                    `json:"locals"`
	Kept        [][]Row                    `json:"kept"`
	ClockRanges map[string]savedClockRange `json:"clock_ranges"`
}

type savedClockRange struct {
	Time time.Time `json:"time"`
	Keys []Row     `json:"keys"`
}

// computeHash distinguishes the trees that different versions of pgland make of one analysis.
func (t *Tree) computeHash() string {
	return hashTypeQueries([]string{t.newEntryQuery(&State{}, nil).SQL, strconv.Itoa(len(t.listKeepers()))})
}

// SaveState returns state without the indexes that [Tree.Advance] creates when it needs them.
func (t *Tree) SaveState(state *State) SavedState {
	saved := SavedState{
		TreeHash: t.computeHash(), Now: state.Now, ClockRanges: map[string]savedClockRange{},
		Locals: mapSlice(t.inputs, func(input *Input) []Row { return state.Locals[input] }),
		Kept:   mapSlice(t.listKeepers(), func(part keeper) []Row { return state.kept[part] }),
	}
	for name, index := range state.indexes {
		if index != nil && !index.rangeTime.IsZero() {
			saved.ClockRanges[name] = savedClockRange{Time: index.rangeTime, Keys: index.listKeys()}
		}
	}
	return saved
}

// RestoreState reverses [Tree.SaveState]. state.Locals has an entry for each local input.
func (t *Tree) RestoreState(state *State, saved SavedState) error {
	if saved.TreeHash != t.computeHash() {
		return errors.New("the scan was saved by another version of pgland")
	}
	state.Now = saved.Now
	state.kept = map[keeper][]Row{}
	state.indexes = map[string]*valueIndex{}
	for index, input := range t.inputs {
		if input.Kind != InputTable {
			state.Locals[input] = saved.Locals[index]
		}
	}
	for index, part := range t.listKeepers() {
		state.kept[part] = saved.Kept[index]
	}
	for _, candidate := range listOperatorsOfType[*filter](t.rows) {
		clockRange, isSaved := saved.ClockRanges[candidate.getIndexName()]
		if isSaved {
			candidate.addClockRange(state, clockRange.Time).add(clockRange.Keys)
		}
	}
	return nil
}

// CountBytes estimates the memory of state.
func (s *State) CountBytes() (byteCount int) {
	addRows := func(rows []Row) {
		for _, row := range rows {
			byteCount += row.CountBytes()
		}
	}
	for _, rows := range s.Locals {
		addRows(rows)
	}
	for _, rows := range s.kept {
		addRows(rows)
	}
	for _, index := range s.indexes {
		if index != nil {
			addRows(index.listKeys())
		}
	}
	return byteCount
}
