package proxy

// The file must know which statements drew from a sequence, to keep the order of their keys.

import (
	"encoding/json"
	"slices"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

const listPositionsSQL = `SELECT pgland.list_sequence_positions()`

// sequencePosition is an element of the result of pgland.list_sequence_positions.
type sequencePosition struct {
	record.Column
	SequenceOID uint32 `json:"sequence_oid"`
	Increment   int64  `json:"increment"`
	Last        int64  `json:"last"`
	// SessionLast is below Last if the session has cached values.
	SessionLast int64 `json:"session_last"`
}

// countDraws sets entry.Draws, for a write that has just run.
func (s *session) countDraws(entry *record.Entry, bound *portal) error {
	row, err := s.server.queryRow(listPositionsSQL, nil, nil, nil)
	if err != nil {
		return err
	}
	s.transaction.positions = nil
	if err := json.Unmarshal([]byte(*row[0]), &s.transaction.positions); err != nil {
		return err
	}
	s.recorder.helperMutex.Lock()
	defer s.recorder.helperMutex.Unlock()
	for _, final := range listMovedPositions(bound.inspection.Positions, s.transaction.positions, func(position sequencePosition) int64 { return position.SessionLast }) {
		start := final.start
		reserved, isReserved := s.recorder.reservedPositions[final.SequenceOID]
		if isReserved && reserved < final.SessionLast {
			start = max(start, reserved)
		}
		count := (final.SessionLast-start-1)/final.Increment + 1
		// A reservation empties the session's cache.
		mayBeCached := final.isBehind && !slices.ContainsFunc(bound.reservedKeys, func(keys record.KeyRange) bool { return keys.SequenceOID == final.SequenceOID })
		entry.Draws = append(entry.Draws, record.Draw{
			Column: final.Column, SequenceOID: final.SequenceOID, Increment: final.Increment, Count: count, Last: final.SessionLast, MayBeCached: mayBeCached,
		})
	}
	return nil
}

// movedPosition is a position that was start before.
type movedPosition struct {
	sequencePosition
	start int64
	// isBehind is true if the session's last value then was not the sequence's.
	isBehind bool
}

// listMovedPositions returns those of final whose value is above that in initial.
func listMovedPositions(initial, final []sequencePosition, getValue func(sequencePosition) int64) (moved []movedPosition) {
	starts := map[uint32]sequencePosition{}
	for _, position := range initial {
		starts[position.SequenceOID] = position
	}
	for _, position := range final {
		if start, isKnown := starts[position.SequenceOID]; isKnown && getValue(start) < getValue(position) {
			moved = append(moved, movedPosition{position, getValue(start), start.SessionLast != start.Last})
		}
	}
	return moved
}

// listCommitDraws returns the columns from whose sequences deferred triggers have drawn, just after a commit.
func (s *session) listCommitDraws() (columns []record.Column, err error) {
	if s.recorder.commitSQL == "" {
		return nil, nil
	}
	s.recorder.helperMutex.Lock()
	defer s.recorder.helperMutex.Unlock()
	final, err := s.recorder.readPositions()
	for _, position := range listMovedPositions(s.transaction.positions, final, func(position sequencePosition) int64 { return position.Last }) {
		columns = append(columns, position.Column)
	}
	return columns, err
}

// readPositions requires helperMutex.
func (r *Recorder) readPositions() (positions []sequencePosition, err error) {
	rows, err := r.helper.query(listPositionsSQL)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(*rows[0][0]), &positions)
	return positions, err
}
