package seal

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

const (
	maxSegments        = 64
	minSegmentDuration = time.Second
	// maxSummaryKeys limits the keys of one read that are looked up under the mutex.
	maxSummaryKeys    = 4096
	maxChangedObjects = 100_000
	// idWindow is the number of most recent transaction IDs of which the summary
	// knows whether they have committed.
	idWindow = 1 << 24
)

// summary describes, in bounded memory, the changes that left the history.
// It has two parts, and a read conflicts only if neither part rules that out:
//
//   - per table, kind of change and period, the range of the values (a zone map);
//   - two hash tables with the last commit LSN of the keys in each bucket.
type summary struct {
	// segments is ordered by commit. Older segments cover longer periods.
	segments []*segment
	// updatedKeys has the updates that keep the key. movedKeys has the deletes,
	// the changed keys, and the inserts whose keys are not numbers. Numeric keys
	// mostly ascend, so their zone map is enough.
	updatedKeys, movedKeys []changefeed.LSN
	bucketCount            int

	// changedObjects has, by OID, the last commit that changed an object's definition.
	changedObjects map[uint32]changefeed.LSN

	// committedIDs is a bit set over the idWindow IDs up to maxID.
	committedIDs []uint64
	maxID        uint64

	reader chunkReader
	keys   keyIndexCache
	tuple  changefeed.Tuple
}

type segment struct {
	startLSN, endLSN changefeed.LSN
	startedAt        time.Time
	maxID            uint64
	zones            map[zoneKey]*zone
}

// changeKind groups changes by the reads that they can conflict with.
type changeKind uint8

const (
	kindInsert changeKind = iota
	kindUpdate
	kindDelete
	// kindUnknown has neither rows nor keys.
	kindUnknown
)

type zoneKey struct {
	leafOID uint32
	kind    changeKind
}

func (s *summary) addChunk(source chunk) {
	if s.updatedKeys == nil {
		s.updatedKeys, s.movedKeys = make([]changefeed.LSN, s.bucketCount), make([]changefeed.LSN, s.bucketCount)
		s.committedIDs = make([]uint64, idWindow/64)
	}
	var current *segment
	s.reader.readChanges(source, func(uint32) bool { return true }, func(commit transaction, change *changefeed.Change) {
		if current == nil {
			current = s.getOpenSegment(commit)
		}
		current.endLSN, current.maxID = commit.commitLSN, max(current.maxID, commit.id)
		s.markCommitted(commit.id)
		row := s.keys.newRowChange(change)
		switch {
		case change.Operation == changefeed.OperationSchemaChange:
			s.addSchemaChange(change.RelationOID, commit.commitLSN)
		case change.Relation == nil:
			current.getZone(zoneKey{change.RelationOID, kindUnknown}, commit.commitLSN)
		case change.Operation == changefeed.OperationUpdate && !row.changesKey:
			s.addRow(current, commit, &row, kindUpdate, change.GetOldKey())
		default:
			if change.Operation != changefeed.OperationInsert {
				s.addRow(current, commit, &row, kindDelete, change.GetOldKey())
			}
			if change.Operation != changefeed.OperationDelete {
				s.addRow(current, commit, &row, kindInsert, change.New)
			}
		}
	})
}

// getOpenSegment keeps the duration of each segment in proportion to its age.
func (s *summary) getOpenSegment(commit transaction) *segment {
	if count := len(s.segments); count > 0 && commit.receivedAt.Sub(s.segments[count-1].startedAt) < minSegmentDuration {
		return s.segments[count-1]
	}
	s.segments = append(s.segments, &segment{startLSN: commit.commitLSN, startedAt: commit.receivedAt, zones: map[zoneKey]*zone{}})
	if len(s.segments) > maxSegments {
		best, bestRatio := 0, math.Inf(1)
		for index := range len(s.segments) - 2 {
			start := s.segments[index].startedAt
			if ratio := s.segments[index+2].startedAt.Sub(start).Seconds() / commit.receivedAt.Sub(start).Seconds(); ratio < bestRatio {
				best, bestRatio = index, ratio
			}
		}
		s.segments[best].mergeLater(s.segments[best+1])
		s.segments = slices.Delete(s.segments, best+1, best+2)
	}
	return s.segments[len(s.segments)-1]
}

func (s *segment) mergeLater(next *segment) {
	s.endLSN, s.maxID = next.endLSN, max(s.maxID, next.maxID)
	for key, later := range next.zones {
		if earlier := s.zones[key]; earlier != nil {
			earlier.mergeLater(later)
		} else {
			s.zones[key] = later
		}
	}
}

func (s *segment) getZone(key zoneKey, commitLSN changefeed.LSN) *zone {
	found := s.zones[key]
	if found == nil {
		found = &zone{}
		s.zones[key] = found
	}
	found.lastLSN = commitLSN
	return found
}

func (s *summary) markCommitted(id uint64) {
	for word := max(s.maxID/64+1, max(id, idWindow)/64-idWindow/64); word <= id/64; word++ {
		s.committedIDs[word%(idWindow/64)] = 0
	}
	s.maxID = max(s.maxID, id)
	s.committedIDs[id%idWindow/64] |= 1 << (id % 64)
}

func (s *summary) mayHaveCommitted(id uint64) bool {
	return id <= s.maxID && (s.maxID-id >= idWindow-64 || s.committedIDs[id%idWindow/64]&(1<<(id%64)) != 0)
}

func (s *summary) addRow(current *segment, commit transaction, row *rowChange, kind changeKind, tuple changefeed.Tuple) {
	target := current.getZone(zoneKey{row.RelationOID, kind}, commit.commitLSN)
	// Of an update or a delete, only the key says what the row was before.
	target.addRow(row.Relation, tuple, kind != kindInsert)
	s.tuple = append(s.tuple[:0], tuple...)
	isHashed := len(row.keyIndexes) > 0
	for _, index := range row.keyIndexes {
		class, value := filter.GetClass(row.Relation.Columns[index].TypeOID), &s.tuple[index]
		canonical, ok := class.Canonicalize(value.Text)
		if class != filter.ClassTimestampTZ { // The feed's text is already its input form.
			value.Text = canonical
		}
		isHashed = isHashed && ok && value.Kind == changefeed.ValueText &&
			(kind != kindInsert || class != filter.ClassNumber || len(row.keyIndexes) > 1)
	}
	if !isHashed {
		target.hasUnhashedKeys = true
		return
	}
	s.getBuckets(kind)[footprint.HashKey(row.RelationOID, s.tuple, row.keyIndexes)%uint64(s.bucketCount)] = commit.commitLSN
}

func (s *summary) getBuckets(kind changeKind) []changefeed.LSN {
	if kind == kindUpdate {
		return s.updatedKeys
	}
	return s.movedKeys
}

// findStart returns an LSN that no summarized commit after since precedes, and
// false if there is no such commit.
func (s *summary) findStart(since *Since) (changefeed.LSN, bool) {
	if len(s.segments) == 0 {
		return 0, false
	}
	if since.Snapshot == nil {
		return since.LSN, s.segments[len(s.segments)-1].endLSN >= since.LSN
	}
	firstID := since.Snapshot.MaxID
	if index := slices.IndexFunc(since.Snapshot.InProgressIDs, s.mayHaveCommitted); index >= 0 {
		firstID = since.Snapshot.InProgressIDs[index]
	}
	for _, current := range s.segments {
		if current.maxID >= firstID {
			return current.startLSN, true
		}
	}
	return 0, false
}

// listZones returns the zones with a commit at or after startLSN.
func (s *summary) listZones(key zoneKey, startLSN changefeed.LSN) (zones []*zone) {
	for index := len(s.segments) - 1; index >= 0 && s.segments[index].endLSN >= startLSN; index-- {
		if found := s.segments[index].zones[key]; found != nil && found.lastLSN >= startLSN {
			zones = append(zones, found)
		}
	}
	return zones
}

// getEndLSN returns the LSN of the last summarized commit, or 0.
func (s *summary) getEndLSN() changefeed.LSN {
	if len(s.segments) == 0 {
		return 0
	}
	return s.segments[len(s.segments)-1].endLSN
}

// addSchemaChange replaces all entries by one for the OID 0 once there are maxChangedObjects.
func (s *summary) addSchemaChange(oid uint32, commitLSN changefeed.LSN) {
	if len(s.changedObjects) >= maxChangedObjects {
		clear(s.changedObjects)
		oid = 0
	}
	s.changedObjects[oid] = commitLSN
}

func (s *summary) hasSchemaChange(target *footprint.Footprint, startLSN changefeed.LSN) bool {
	for oid, commitLSN := range s.changedObjects {
		if commitLSN >= startLSN && target.DependsOnObject(oid) {
			return true
		}
	}
	return false
}

// mayConflict reports whether a summarized commit at or after startLSN can conflict with read.
func (s *summary) mayConflict(read *watchedRead, startLSN changefeed.LSN) bool {
	identity := read.table.Identity
	keys, isKeyed := read.Filter.ListKeys(identity, maxSummaryKeys)
	kinds := []changeKind{kindUnknown, kindDelete}
	if !read.IgnoresInserts {
		kinds = append(kinds, kindInsert)
	}
	isOutsideKey := func(name string) bool { return !slices.Contains(identity, name) }
	if read.HasAllColumns || len(identity) == 0 || slices.ContainsFunc(slices.Concat(read.Columns, read.Filter.ListColumns()), isOutsideKey) {
		kinds = append(kinds, kindUpdate)
	}
	for _, leafOID := range read.table.Leaves {
		for _, kind := range kinds {
			isKeyChanged := sync.OnceValue(func() bool { return s.hasChangedKey(leafOID, kind, keys, startLSN) })
			for _, candidate := range s.listZones(zoneKey{leafOID, kind}, startLSN) {
				if !candidate.getFilter().IsDisjoint(read.Filter) && (kind == kindUnknown || !isKeyed || candidate.hasUnhashedKeys || isKeyChanged()) {
					return true
				}
			}
		}
	}
	return false
}

func (s *summary) hasChangedKey(leafOID uint32, kind changeKind, keys [][]string, startLSN changefeed.LSN) bool {
	return slices.ContainsFunc(keys, func(key []string) bool {
		tuple, indexes := make(changefeed.Tuple, len(key)), make([]int, len(key))
		for index, value := range key {
			tuple[index], indexes[index] = changefeed.Value{Kind: changefeed.ValueText, Text: []byte(value)}, index
		}
		return s.getBuckets(kind)[footprint.HashKey(leafOID, tuple, indexes)%uint64(s.bucketCount)] >= startLSN
	})
}
