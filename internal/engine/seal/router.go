package seal

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// maxRouteValues is the largest value set that gets one map entry per value.
const maxRouteValues = 256

// router finds the reads that a change can conflict with, so that a change costs
// little for the others. A read is routed by one of these:
//
//   - its few keys;
//   - its baseline, which has the rows that matched, and its filter, which says
//     whether the new version matches. A value set of any column routes the latter.
//
// Any other read is tested against every change of its table.
type router struct {
	groups       map[groupKey]*routeGroup
	groupsByLeaf map[uint32][]*routeGroup
	recorded     recordedKeys
	keys         keyIndexCache
	// changeNumber, row and saturated are the state of routeChange.
	changeNumber uint64
	row          rowChange
	saturated    []*watchedRead
}

// groupKey names a table and the column that its reads are routed by, if any.
// The table is given by its leaves, because a watch can predate a new partition.
type groupKey struct {
	leaves       string
	column       string
	class        filter.Class
	usesBaseline bool
}

type routeGroup struct {
	groupKey
	reads        []*watchedRead
	readsByValue map[string][]*watchedRead
}

// route says how a router finds a read.
type route struct {
	// values is a value set, or All. Without usesBaseline, it is on an identity column.
	values       filter.Filter
	usesBaseline bool
}

func chooseRoute(read footprint.Read, identity []string) route {
	findValueSet := func(columns []string) (largest filter.Filter) {
		for _, name := range columns {
			if set := read.Filter.GetValueSet(name); len(set.Values) <= maxRouteValues && len(set.Values) >= max(1, len(largest.Values)) {
				largest = set
			}
		}
		return largest
	}
	if keys := findValueSet(identity); !keys.IsAll() || read.Baseline == nil || read.IgnoresInserts {
		return route{values: keys}
	}
	return route{values: findValueSet(read.Filter.ListColumns()), usesBaseline: true}
}

// newRouter returns a router whose recordedKeys has 2^bucketBits buckets.
func newRouter(bucketBits int) router {
	return router{
		groups: map[groupKey]*routeGroup{}, groupsByLeaf: map[uint32][]*routeGroup{}, recorded: recordedKeys{bucketBits: bucketBits}, keys: keyIndexCache{},
	}
}

func getGroupKey(read *watchedRead) groupKey {
	return groupKey{fmt.Sprint(read.table.Leaves), read.route.values.Column, read.route.values.Class, read.route.usesBaseline}
}

func (r *router) hasLeaf(oid uint32) bool { return len(r.groupsByLeaf[oid]) > 0 }

func (r *router) addRead(read *watchedRead) {
	if read.Filter.IsNone() {
		return
	}
	key := getGroupKey(read)
	group := r.groups[key]
	if group == nil {
		group = &routeGroup{groupKey: key, readsByValue: map[string][]*watchedRead{}}
		r.groups[key] = group
		for _, leaf := range read.table.Leaves {
			r.groupsByLeaf[leaf] = append(r.groupsByLeaf[leaf], group)
		}
	}
	if group.reads = append(group.reads, read); key.usesBaseline {
		r.recorded.addRead(read)
	}
	for _, value := range read.route.values.Values {
		group.readsByValue[value] = append(group.readsByValue[value], read)
	}
}

// removeRead does nothing if read is not routed.
func (r *router) removeRead(read *watchedRead) {
	group := r.groups[getGroupKey(read)]
	if group == nil {
		return
	}
	r.recorded.removeRead(read)
	isRead := func(candidate *watchedRead) bool { return candidate == read }
	for _, value := range read.route.values.Values {
		if group.readsByValue[value] = slices.DeleteFunc(group.readsByValue[value], isRead); len(group.readsByValue[value]) == 0 {
			delete(group.readsByValue, value)
		}
	}
	if group.reads = slices.DeleteFunc(group.reads, isRead); len(group.reads) > 0 {
		return
	}
	delete(r.groups, group.groupKey)
	for _, leaf := range read.table.Leaves {
		r.groupsByLeaf[leaf] = slices.DeleteFunc(r.groupsByLeaf[leaf], func(candidate *routeGroup) bool { return candidate == group })
		if len(r.groupsByLeaf[leaf]) == 0 {
			delete(r.groupsByLeaf, leaf)
		}
	}
}

func (r *router) routeChange(commit transaction, change *changefeed.Change) {
	groups := r.groupsByLeaf[change.RelationOID]
	if len(groups) == 0 {
		return
	}
	r.row, r.changeNumber = r.keys.newRowChange(change), r.changeNumber+1
	test := func(read *watchedRead) {
		if read.lastChangeNumber == r.changeNumber {
			return
		}
		read.lastChangeNumber = r.changeNumber
		if read.evaluateChange(commit, &r.row); read.tally.isSaturated() {
			r.saturated = append(r.saturated, read)
		}
	}
	needsRecordedKeys := false
	for _, group := range groups {
		isMatchNeeded := group.usesBaseline && r.row.isKeyKnown
		needsRecordedKeys = needsRecordedKeys || isMatchNeeded
		for _, read := range group.findReads(&r.row) {
			if !isMatchNeeded || read.getBinding(&r.row).matcher.Match(change.New) != filter.False {
				test(read)
			}
		}
	}
	if needsRecordedKeys && change.Operation != changefeed.OperationInsert {
		r.recorded.visitReads(r.row.getKeyHash(), test)
	}
	for _, read := range r.saturated {
		r.removeRead(read)
	}
	r.saturated = nil
}

// findReads returns the reads to test, apart from those that have recorded the row.
func (g *routeGroup) findReads(row *rowChange) []*watchedRead {
	tuple := row.New
	switch {
	case !row.isKeyKnown || row.changesKey && !g.usesBaseline:
		return g.reads
	case !g.usesBaseline:
		tuple = row.GetOldKey()
	case tuple == nil:
		return nil
	}
	index := filter.FindColumn(row.Relation, g.column)
	if index < 0 || tuple[index].Kind != changefeed.ValueText || !g.usesBaseline && !row.Relation.Columns[index].IsIdentity {
		return g.reads
	}
	if value, ok := g.class.Canonicalize(tuple[index].Text); ok {
		return g.readsByValue[string(value)]
	}
	return g.reads
}
