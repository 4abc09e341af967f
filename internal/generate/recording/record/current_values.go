package record

import (
	"errors"
	"slices"
)

// drawHistory follows which connection has last drawn from each sequence. Each connection
// has its own currval and lastval on the branch, and the landing has one for all.
type drawHistory struct {
	// lastConnections is by the column of a sequence. The zero Column stands for explicit calls of nextval.
	lastConnections map[Column]int64
	// hasDrawn is by connection.
	hasDrawn map[int64]map[Column]bool
	// lastConnection has last drawn from any sequence.
	lastConnection int64
}

// checkCurrentValue follows entry, and returns an error if currval or lastval in it
// could return another connection's key. With mayCallIndirectly, a function or a default may call them.
func (h *drawHistory) checkCurrentValue(entry *Entry, mayCallIndirectly bool) error {
	functions := Analyze(entry.SQL).Functions
	callsLastval := slices.Contains(functions, "lastval")
	// DrawnKeys is of the whole transaction, so this statement's own call may precede those draws.
	isAmbiguous := slices.Contains(functions, "currval") && h.hasForeignDraw(entry.Connection) || callsLastval && h.lastConnection != 0 && h.lastConnection != entry.Connection
	drawn := slices.Clone(entry.DrawnKeys)
	if slices.Contains(functions, "nextval") {
		drawn = append(drawn, KeyRange{})
	}
	for _, keys := range drawn {
		if h.hasDrawn[entry.Connection] == nil {
			h.hasDrawn[entry.Connection] = map[Column]bool{}
		}
		h.hasDrawn[entry.Connection][keys.Column] = true
		h.lastConnections[keys.Column] = entry.Connection
		h.lastConnection = entry.Connection
	}
	if isAmbiguous || mayCallIndirectly && entry.IsWrite && h.hasForeignDraw(entry.Connection) {
		return errors.New("it can call currval or lastval after another connection has used a sequence, and a landing is one session")
	}
	return nil
}

// hasForeignDraw reports whether another connection was the last to draw from a sequence that connection has used.
func (h *drawHistory) hasForeignDraw(connection int64) bool {
	for column := range h.hasDrawn[connection] {
		if h.lastConnections[column] != connection {
			return true
		}
	}
	return false
}
