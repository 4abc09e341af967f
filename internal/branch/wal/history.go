package wal

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
)

const maxLSN = LSN(math.MaxUint64)

// Timeline is a timeline and the position at which it left its parent. Two
// promotions can choose the same ID, so Begin is part of its identity.
type Timeline struct {
	ID    uint32 `json:"id"`
	Begin LSN    `json:"begin"`
}

// Point is a position in the WAL of one cluster, unambiguous across failovers.
type Point struct {
	SystemID uint64   `json:"system_id"`
	Timeline Timeline `json:"timeline"`
	LSN      LSN      `json:"lsn"`
}

// History is the ancestry of a primary's current timeline.
type History struct {
	SystemID uint64
	// Timelines is in ascending order, and ends with the current one.
	Timelines []Timeline
}

// ParseHistory parses the history file of the timeline currentID. Timeline 1
// has empty content.
func ParseHistory(systemID uint64, currentID uint32, content string) (History, error) {
	history := History{SystemID: systemID}
	var begin LSN
	for line := range strings.Lines(content) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		id, err := strconv.ParseUint(fields[0], 10, 32)
		if err != nil || len(fields) < 2 {
			return History{}, fmt.Errorf("the history of timeline %d has the invalid line %q", currentID, line)
		}
		history.Timelines = append(history.Timelines, Timeline{ID: uint32(id), Begin: begin})
		if begin, err = pglogrepl.ParseLSN(fields[1]); err != nil {
			return History{}, fmt.Errorf("the history of timeline %d has the invalid line %q: %w", currentID, line, err)
		}
	}
	history.Timelines = append(history.Timelines, Timeline{ID: currentID, Begin: begin})
	return history, nil
}

// GetCurrent returns the last timeline.
func (h History) GetCurrent() Timeline { return h.Timelines[len(h.Timelines)-1] }

// GetPoint returns lsn as a point of the current timeline.
func (h History) GetPoint(lsn LSN) Point {
	return Point{SystemID: h.SystemID, Timeline: h.GetCurrent(), LSN: lsn}
}

// Contains reports whether all WAL before point is part of this history.
func (h History) Contains(point Point) bool {
	index := slices.Index(h.Timelines, point.Timeline)
	return point.SystemID == h.SystemID && index >= 0 && point.LSN <= h.getEnd(index)
}

// PassesThrough reports whether the history has lsn on a timeline with the ID timelineID.
func (h History) PassesThrough(timelineID uint32, lsn LSN) bool {
	index := slices.IndexFunc(h.Timelines, func(timeline Timeline) bool { return timeline.ID == timelineID })
	return index >= 0 && lsn <= h.getEnd(index)
}

// findTimeline returns the timeline of the byte at lsn, and where it ends.
func (h History) findTimeline(lsn LSN) (timeline Timeline, end LSN) {
	index := len(h.Timelines) - 1
	for index > 0 && h.Timelines[index].Begin > lsn {
		index--
	}
	return h.Timelines[index], h.getEnd(index)
}

func (h History) getEnd(index int) LSN {
	if index+1 == len(h.Timelines) {
		return maxLSN
	}
	return h.Timelines[index+1].Begin
}

// findDivergence returns the first position at which h and other can differ.
func (h History) findDivergence(other History) LSN {
	var divergence LSN
	for index := range min(len(h.Timelines), len(other.Timelines)) {
		if h.SystemID != other.SystemID || h.Timelines[index] != other.Timelines[index] {
			break
		}
		divergence = min(h.getEnd(index), other.getEnd(index))
	}
	return divergence
}

// dropAncestors returns the history in which the timeline firstID has no parent.
func (h History) dropAncestors(firstID uint32) History {
	index := slices.IndexFunc(h.Timelines, func(timeline Timeline) bool { return timeline.ID >= firstID })
	h.Timelines = h.Timelines[max(index, 0):]
	return h
}

// formatFile returns the name and content of the current timeline's history file.
func (h History) formatFile() (name, content string) {
	var builder strings.Builder
	for index, timeline := range h.Timelines[:len(h.Timelines)-1] {
		fmt.Fprintf(&builder, "%d\t%s\tfailover\n", timeline.ID, h.getEnd(index))
	}
	return fmt.Sprintf("%08X.history", h.GetCurrent().ID), builder.String()
}
