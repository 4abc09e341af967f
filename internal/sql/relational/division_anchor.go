package relational

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// TIDColumn is the column that [Division.AddTargetTID] adds.
const TIDColumn = "pgland_tid"

var (
	originType = &dataType{Name: "pg_catalog.text", Collation: `pg_catalog."C"`, Equality: builtInEquality, IsCanonical: true}
	tidType    = &dataType{Name: "pg_catalog.tid", Equality: builtInEquality, IsCanonical: true}
)

// findOnlyPath returns the path to the scan of read, or nil unless the statement refers to it once.
func (d *Division) findOnlyPath(read *Read) scanPath {
	for _, path := range listScanPaths([]operator{d.rows}) {
		if path.getScan() == read.scan && d.referenceCounts[read.scan] == 1 {
			return path
		}
	}
	return nil
}

// FindAnchorGroup reports whether the result of d is the union of its results for any partition of
// the rows of anchor by key. If so, it returns anchor and those of candidates, whose rows have the
// same keys, that need only their rows of the same part. Otherwise it returns nil.
func (d *Division) FindAnchorGroup(anchor *Read, candidates []*Read) []*Read {
	group := d.listDrivers(anchor, candidates)
	for index := 0; index < len(group); index++ { // The group grows meanwhile.
		for _, candidate := range candidates {
			path := d.findOnlyPath(candidate)
			isLinked := func(link edge) bool {
				return link.target.path.getScan() == group[index].scan && equatesKeys(link.equalities, candidate, group[index])
			}
			if path != nil && !slices.Contains(group, candidate) && slices.ContainsFunc(newVertex(path).trace().edges, isLinked) {
				group = append(group, candidate)
			}
		}
	}
	return group
}

// listDrivers returns anchor, and the other side of a full join by key if there is one, or nil.
func (d *Division) listDrivers(anchor *Read, candidates []*Read) []*Read {
	path := d.findOnlyPath(anchor)
	depth := path.findCombiner(anchor.OriginKey)
	if path == nil {
		return nil
	}
	if depth < 0 {
		return []*Read{anchor}
	}
	joined, isJoin := path[depth].(*join)
	for _, partner := range candidates {
		partnerPath := d.findOnlyPath(partner)
		if !isJoin || joined.kind != fullJoin || partnerPath.findCombiner(partner.OriginKey) != depth || partnerPath[depth] != path[depth] {
			continue
		}
		joined.kind = innerJoin
		edges := newVertex(partnerPath[depth:]).trace().edges
		joined.kind = fullJoin
		for _, link := range edges {
			if link.target.exactDepth == 0 && link.target.path.getScan() == anchor.scan && equatesKeys(link.equalities, partner, anchor) &&
				path[:depth+1].findCombiner(nil) < 0 {
				return []*Read{anchor, partner}
			}
		}
	}
	return nil
}

// findCombiner returns the depth of the lowest operator of p whose output is not the union of its
// outputs for each key of p's last operator, or -1. keyNames are columns of that, if it is a scan.
func (p scanPath) findCombiner(keyNames []string) int {
	groupsByKey := func(columns []*column) bool {
		return len(keyNames) > 0 && sliceset.ContainsAll(mapSlice(columns, func(column *column) *column { return column.origin }), p.getScan().findColumns(keyNames))
	}
	for depth := len(p) - 2; depth >= 0; depth-- {
		isUnion := false
		switch parent := p[depth].(type) {
		case *filter, *project:
			isUnion = true
		case *sort:
			isUnion = len(parent.limit) == 0
		case *join:
			isUnion = parent.kind == innerJoin || parent.kind == leftJoin && parent.left == p[depth+1]
		case *aggregate:
			isUnion = groupsByKey(parent.groupColumns)
		case *window:
			isUnion = groupsByKey(parent.partitionColumns)
		}
		if !isUnion || !slices.Contains(p[depth].getNode().children, p[depth+1]) {
			return depth
		}
	}
	return -1
}

// equatesKeys reports whether equalities hold only for rows of source and target with the same OriginKey.
func equatesKeys(equalities []equality, source, target *Read) bool {
	if len(source.OriginKey) == 0 || len(source.OriginKey) != len(target.OriginKey) {
		return false
	}
	isColumn := func(value expression, expected *column) bool {
		return value.isColumnOrItsText() && listReferences(value)[0] == expected
	}
	targetColumns := target.scan.findColumns(target.OriginKey)
	for index, sourceColumn := range source.scan.findColumns(source.OriginKey) {
		if !slices.ContainsFunc(equalities, func(link equality) bool {
			return isColumn(link.source, sourceColumn) && isColumn(link.target, targetColumns[index])
		}) {
			return false
		}
	}
	return true
}

// SetAnchor takes a result of FindAnchorGroup.
func (d *Division) SetAnchor(group []*Read) {
	for _, driver := range d.listDrivers(group[0], group[1:]) {
		name := fmt.Sprintf("%s_%d", OriginColumn, len(d.origins))
		d.origins = append(d.origins, d.addPassedColumn(driver, attribute{Name: OriginColumn, Type: originType}, name))
	}
	d.anchors = mapSlice(group, func(read *Read) *scan { return read.scan })
}

// AddTargetTID follows SetAnchor. It makes [SourceName] return [TIDColumn], which the Source of d.Target must then have.
// It returns the condition that the statement's target row is at that TID.
func (d *Division) AddTargetTID() string {
	d.outputs = append(slices.Clip(d.outputs), d.addPassedColumn(d.Target, attribute{Name: TIDColumn, Type: tidType}, TIDColumn))
	return targetName + ".ctid " + builtInEquality + " " + TIDColumn
}

// addPassedColumn adds an attribute to the relation of read, and passes it through every operator above that as the column name.
func (d *Division) addPassedColumn(read *Read, added attribute, name string) *column {
	passed := &column{name: name, dataType: added.Type, isUsed: true}
	passed.origin = passed
	read.relation.Columns = append(slices.Clip(read.relation.Columns), added)
	read.scan.columns = append(read.scan.columns, passed)
	for _, ancestor := range d.findOnlyPath(read) {
		switch ancestor := ancestor.(type) {
		case *project:
			if !ancestor.keepsInput {
				ancestor.definitions = append(ancestor.definitions, definition{column: passed, value: expression{passed}})
			}
		case *aggregate:
			ancestor.groupColumns = append(slices.Clip(ancestor.groupColumns), passed)
		case *window:
			ancestor.partitionColumns = append(slices.Clip(ancestor.partitionColumns), passed)
		}
	}
	return passed
}
