package seal

import (
	"slices"

	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// maxZoneColumns limits the columns of one zone.
const maxZoneColumns = 16

// zone bounds the rows of one kind of change to one table in one period.
type zone struct {
	lastLSN changefeed.LSN
	// relation gives meaning to the indexes of ranges. It is nil before the first row.
	relation *changefeed.Relation
	ranges   []valueRange
	// hasUnhashedKeys is true if a change is missing from the summary's hash tables.
	hasUnhashedKeys bool
}

// valueRange holds the extreme canonical values of one column. They are nil if
// every value was NULL.
type valueRange struct {
	columnIndex      int
	class            filter.Class
	minimum, maximum []byte
	hasNull          bool
	// isUnbounded is true if a value was unknown.
	isUnbounded bool
}

func (z *zone) addRow(relation *changefeed.Relation, tuple changefeed.Tuple, isKeyOnly bool) {
	if z.relation == nil {
		z.relation = relation
		for index, column := range relation.Columns {
			class := filter.GetClass(column.TypeOID)
			if class.IsOrdered() && (column.IsIdentity || !isKeyOnly) && len(z.ranges) < maxZoneColumns {
				z.ranges = append(z.ranges, valueRange{columnIndex: index, class: class})
			}
		}
	}
	z.adoptRelation(relation)
	for index := range z.ranges {
		current := &z.ranges[index]
		value := tuple[current.columnIndex]
		if value.Kind == changefeed.ValueNull {
			current.hasNull = true
		} else if canonical, ok := current.class.Canonicalize(value.Text); ok && value.Kind == changefeed.ValueText {
			current.addValue(canonical)
		} else {
			current.isUnbounded = true
		}
	}
}

// adoptRelation forgets the ranges if the table's columns have changed.
func (z *zone) adoptRelation(relation *changefeed.Relation) {
	if z.relation != relation && (z.relation == nil || relation == nil || !slices.Equal(z.relation.Columns, relation.Columns)) {
		z.ranges = nil
	}
	z.relation = relation
}

func (r *valueRange) addValue(value []byte) {
	if r.minimum == nil || r.class.Compare(value, r.minimum) < 0 {
		r.minimum = append(r.minimum[:0], value...)
	}
	if r.maximum == nil || r.class.Compare(value, r.maximum) > 0 {
		r.maximum = append(r.maximum[:0], value...)
	}
}

func (z *zone) mergeLater(later *zone) {
	z.lastLSN, z.hasUnhashedKeys = later.lastLSN, z.hasUnhashedKeys || later.hasUnhashedKeys
	if z.adoptRelation(later.relation); len(z.ranges) != len(later.ranges) {
		z.ranges = nil
	}
	for index := range z.ranges {
		current, other := &z.ranges[index], later.ranges[index]
		current.hasNull, current.isUnbounded = current.hasNull || other.hasNull, current.isUnbounded || other.isUnbounded
		if other.minimum != nil {
			current.addValue(other.minimum)
			current.addValue(other.maximum)
		}
	}
}

// getFilter returns a superset of the zone's rows.
func (z *zone) getFilter() filter.Filter {
	var conditions []filter.Filter
	for _, current := range z.ranges {
		if current.isUnbounded {
			continue
		}
		name, values := z.relation.Columns[current.columnIndex].Name, filter.None()
		if current.minimum != nil {
			values = filter.And(
				filter.New(name, current.class, filter.OperatorGreaterEqual, string(current.minimum)),
				filter.New(name, current.class, filter.OperatorLessEqual, string(current.maximum)))
		}
		if current.hasNull {
			values = filter.Or(values, filter.New(name, current.class, filter.OperatorIsNull))
		}
		conditions = append(conditions, values)
	}
	return filter.And(conditions...)
}
