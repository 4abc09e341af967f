package seal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/cluster/changefeed"
)

// ErrKeysUnknown means that a [KeyWatch] cannot say which rows changed.
var ErrKeysUnknown = errors.New("the changed keys are unknown")

// ErrKeysLost is an [ErrKeysUnknown] whose cause is in the index, and not in a change of the table.
var ErrKeysLost = fmt.Errorf("%w", ErrKeysUnknown)

// KeySource selects a table and the columns whose values are listed.
type KeySource struct {
	// Name is the table's name in error messages.
	Name string
	// Leaves lists the OIDs of its leaf tables. The change feed must cover them.
	Leaves []uint32
	// Columns must be in the replica identity, if the table has one.
	Columns []string
}

// KeyWatch lists the keys of the rows that commits have written to one table. Keys
// that leave the history go to a log for each leaf, which all watches share, and
// which keeps only the last commit of each key.
type KeyWatch struct {
	index  *Index
	source KeySource
	// The index's mutex guards the remaining fields. coverage is nil if err is set.
	coverage *coverage
	err      error
}

// WatchKeys starts to retain the keys that change after since. The history must
// reach back to since, or another watch must have retained them. The caller must
// close the watch.
func (x *Index) WatchKeys(source KeySource, since Since) *KeyWatch {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	watch := &KeyWatch{index: x, source: source}
	cause := x.findGap(since)
	if cause == "" && slices.ContainsFunc(source.Leaves, func(oid uint32) bool { return !x.coverage.hasKeys(oid, &since) }) {
		cause = "its changes left the history before they were watched"
	}
	if cause != "" {
		watch.err = watch.newError(ErrKeysLost, cause)
		return watch
	}
	watch.coverage = x.coverage
	x.coverage.retainKeys(source.Leaves)
	return watch
}

// hasKeys reports whether the history and the key log have every change of a leaf after since.
func (c *coverage) hasKeys(leafOID uint32, since *Since) bool {
	past := &c.history.summary
	startLSN, needsSummary := past.findStart(since)
	log := c.keyLogs[leafOID]
	if !needsSummary || log != nil && log.startLSN <= startLSN {
		return true
	}
	return past.changedObjects[leafOID] < startLSN && !slices.ContainsFunc([]changeKind{kindInsert, kindUpdate, kindDelete, kindUnknown}, func(kind changeKind) bool {
		return len(past.listZones(zoneKey{leafOID, kind}, startLSN)) > 0
	})
}

func (c *coverage) retainKeys(leaves []uint32) {
	for _, oid := range leaves {
		if c.keyLogs[oid] == nil {
			c.keyLogs[oid] = &keyLog{startLSN: c.history.summary.getEndLSN() + 1}
		}
		c.keyLogs[oid].referenceCount++
	}
}

func (c *coverage) releaseKeys(leaves []uint32) {
	for _, oid := range leaves {
		c.keyLogs[oid].referenceCount--
		if c.keyLogs[oid].referenceCount == 0 {
			delete(c.keyLogs, oid)
		}
	}
}

func (w *KeyWatch) newError(kind error, cause string) error {
	return fmt.Errorf("%w in table %s: %s", kind, w.source.Name, cause)
}

// ListKeys returns the distinct values of the source's columns in the old and new
// rows of the delivered commits that the state after does not contain.
// after must contain the state at which the watch started.
func (w *KeyWatch) ListKeys(after Since) (*KeyList, error) {
	logs, recent, err := w.copyChunks(&after)
	if err != nil {
		return nil, err
	}
	keys := keyCollector{columns: w.source.Columns}
	for _, log := range logs {
		for _, current := range log.chunks {
			if current.data == nil {
				return nil, w.newError(ErrKeysLost, "they exceed the memory for changed keys")
			}
			for _, entry := range current.listEntries() {
				if after.includes(entry.commit) {
					keys.addKey(entry.key, log.encoder.layouts)
				}
			}
		}
	}
	var reader chunkReader
	for _, current := range recent {
		reader.readChanges(current, func(oid uint32) bool { return logs[oid] != nil }, func(commit transaction, change *changefeed.Change) {
			log := logs[change.RelationOID]
			if log != nil && after.includes(commit) {
				log.encoder.visitKeys(change, func(key []byte) { keys.addKey(key, log.encoder.layouts) })
			}
		})
	}
	if keys.hasUnknownRows {
		return nil, w.newError(ErrKeysUnknown, "it was truncated or altered, or the change feed lacks a changed row's key")
	}
	keys.list.removeDuplicates()
	return &keys.list, nil
}

// copyChunks returns, by leaf OID, the logs, and the history, as far as they can hold a commit that follows after.
func (w *KeyWatch) copyChunks(after *Since) (map[uint32]*keyLog, []chunk, error) {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	if w.err != nil {
		return nil, nil, w.err
	}
	if w.coverage != w.index.coverage {
		return nil, nil, w.newError(ErrKeysLost, "the change feed was interrupted")
	}
	logs := map[uint32]*keyLog{}
	for _, oid := range w.source.Leaves {
		log := w.coverage.keyLogs[oid]
		logs[oid] = &keyLog{encoder: keyEncoder{layouts: slices.Clip(log.encoder.layouts)}}
		for _, current := range log.chunks {
			if after.includesAny(current.minID, current.maxID, current.last.commitLSN) {
				logs[oid].chunks = append(logs[oid].chunks, current)
			}
		}
	}
	return logs, w.coverage.history.listChunks(after), nil
}

// Close ends the watch. It can be called more than once.
func (w *KeyWatch) Close() {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	if w.coverage != nil {
		w.coverage.releaseKeys(w.source.Leaves)
	}
	w.coverage = nil
	w.err = ErrClosed
}

// keyCollector decodes keys and keeps the distinct values of columns.
type keyCollector struct {
	columns        []string
	list           KeyList
	hasUnknownRows bool
	tuple, values  changefeed.Tuple
}

func (c *keyCollector) addKey(encoded []byte, layouts []keyLayout) {
	if len(encoded) == 0 {
		c.hasUnknownRows = true
		return
	}
	reader := chunkReader{data: encoded}
	layout := layouts[reader.readNumber()]
	tuple := reader.readTuple(&c.tuple)
	c.values = c.values[:0]
	for _, name := range c.columns {
		index := slices.Index(layout.names, name)
		if index < 0 || tuple[index].Kind != changefeed.ValueText && tuple[index].Kind != changefeed.ValueNull {
			c.hasUnknownRows = true
			return
		}
		c.values = append(c.values, tuple[index])
	}
	c.list.add(c.values)
}

// copyText returns nil unless value has text.
func copyText(value changefeed.Value) *string {
	if value.Kind != changefeed.ValueText {
		return nil
	}
	return new(string(value.Text))
}
