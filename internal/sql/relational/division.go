package relational

import (
	"slices"
	"time"
)

// The names in the SQL of a [Division].
const (
	// SourceName is the relation from which [Division.FormatStatement] reads.
	SourceName = sourceName
	// OriginColumn is the column of SourceName that says, as text, to which key a row belongs.
	OriginColumn = "pgland_origin"
)

// Division is a statement that is evaluated in many transactions, each for some keys and in
// a state of its own. Unlike a [Tree], it keeps no rows and has static SQL.
//
// Its keys are those of the rows of one read, after [Division.SetAnchor], or the values of some
// output columns, after [Division.ChooseKey]. It is not safe for concurrent use.
type Division struct {
	// Target is the read of the rows that an UPDATE, a DELETE or a MERGE writes, or nil.
	Target *Read
	// IsOrdered is true if the order of its rows can follow from an ORDER BY.
	IsOrdered bool

	rows    operator
	outputs []*column
	sql     expression
	reads   map[*Input]*Read
	// maxSQLBytes is the limit of [Division.CheckSQLSize].
	maxSQLBytes int
	// referenceCounts is for the scans of the whole statement, of which the division may be a part.
	referenceCounts map[*scan]int
	key             []*column
	// anchors has the anchor, and then the scans that read only rows of the same key.
	anchors []*scan
	// origins has a column for each of them that can be the only one in an output row.
	origins []*column
}

// Read is one reference to a relation.
type Read struct {
	*Input
	// Source is the FROM item, without an alias, that replaces the relation.
	Source string
	// OriginKey, unless it is empty, lists the columns that hold the key to which a row belongs.
	OriginKey []string

	scan *scan
}

// ExcludesChildren reports whether ONLY leaves out partitions or child tables.
func (r *Read) ExcludesChildren() bool { return !r.scan.includesChildren }

// ListColumns returns the columns that Source must have.
func (r *Read) ListColumns() []string {
	return mapSlice(listUsed(r.scan.columns), r.scan.getColumnName)
}

// Divide converts tree, which must not be used afterwards. It must have no common table
// expression that writes, and no MERGE action for a row without a match.
func Divide(tree *Tree) (*Division, error) {
	if tree.followers != nil {
		_, err := (&lowerer{analysis: tree.analysis, inputs: map[*relation]*Input{}}).lowerPart(nil, mustParse(tree.analysis.SQL))
		if err == nil {
			err = newUnsupportedError("a WITH query that writes")
		}
		return nil, err
	}
	d := &Division{
		IsOrdered: tree.plan.target == nil && !tree.plan.isDivisible,
		rows:      tree.rows, outputs: tree.plan.inputs, sql: tree.plan.sql, key: tree.key,
		reads: map[*Input]*Read{}, referenceCounts: map[*scan]int{}, maxSQLBytes: tree.analysis.computeMaxSQLBytes(),
	}
	for _, source := range tree.listScans() {
		d.referenceCounts[source]++
		input := *source.input
		input.relation = new(*input.relation)
		source.input = &input
	}
	merged, isJoin := tree.plan.source.(*join)
	if isJoin && tree.plan.isMerge {
		merged.kind = innerJoin
	}
	if tree.plan.target != nil {
		d.Target = d.getRead(tree.plan.target)
		d.outputs = unite(d.outputs, tree.plan.target.listLocators())
		markUsed(d.outputs...)
	}
	return d, nil
}

func (d *Division) getRead(source *scan) *Read {
	if d.reads[source.input] == nil {
		d.reads[source.input] = &Read{Input: source.input, scan: source}
	}
	return d.reads[source.input]
}

// ListReads returns each reference to a relation once. It omits what functions read.
func (d *Division) ListReads() []*Read {
	var reads []*Read
	for _, path := range listScanPaths([]operator{d.rows}) {
		if !slices.Contains(reads, d.getRead(path.getScan())) {
			reads = append(reads, d.getRead(path.getScan()))
		}
	}
	return reads
}

// newPart returns a division that evaluates sql on the outputs of rows.
func (d *Division) newPart(rows operator, outputs []*column, sql expression) *Division {
	part := &Division{rows: rows, outputs: outputs, sql: sql, key: rows.chooseKey().columns, reads: map[*Input]*Read{}, referenceCounts: d.referenceCounts}
	part.maxSQLBytes = d.maxSQLBytes
	markUsed(part.key...)
	return part
}

// SplitSet returns divisions that together return the same set of rows as the query d.
func (d *Division) SplitSet() []*Division {
	switch top := d.rows.(type) {
	case *aggregate:
		if len(top.calls) == 0 && len(top.groupColumns) > 0 {
			return d.newPart(top.child, d.outputs, d.sql).SplitSet()
		}
	case *setOperation:
		if top.keyword == unionAll || top.keyword == "UNION" {
			var parts []*Division
			for index, child := range top.children {
				parts = append(parts, d.newPart(extend(child, top.listConversions(index)), d.outputs, d.sql))
			}
			return parts
		}
	}
	return []*Division{d}
}

// ChooseKey divides d by as many of its output's columns as each read has routes to. It
// returns a NULL with the type and the collation of each. Without any, d has a single key.
func (d *Division) ChooseKey(isIndivisible bool) []string {
	columns := filterSlice(d.key, func(column *column) bool { return column.dataType.IsCanonical && !isIndivisible })
	candidates := append([][]*column{columns}, slices.Collect(slices.Chunk(columns, 1))...)
	for _, d.key = range append(candidates, nil) {
		if !slices.ContainsFunc(d.ListReads(), func(read *Read) bool { return slices.ContainsFunc(d.listShortestRoutes(read), Route.IsTotal) }) {
			break
		}
	}
	return mapSlice(d.key, func(column *column) string { return column.dataType.formatCast("NULL") })
}

func (d *Division) newState(now time.Time) *State {
	state := &State{Now: now, Sources: map[*Input]string{}}
	for input, read := range d.reads {
		state.Sources[input] = read.Source
	}
	return state
}

// FormatSource returns the query for [SourceName], with now as the transaction's time. The Source of
// an anchor must have [OriginColumn]. keys, unless it is empty, is a query for values of the chosen key.
func (d *Division) FormatSource(now time.Time, keys string) string {
	return d.formatSource(d.newState(now), keys)
}

func (d *Division) formatSource(state *State, keys string) string {
	if len(d.anchors) > 0 {
		// No scan applies this hint. It makes each join pass the anchor's values to its grouped partners.
		hint := restriction{terms: newKeyTerms(d.origins[:1]), query: "SELECT", isHint: true, isOnlyForLookup: true}
		origin := "COALESCE(" + joinList(listNames(d.origins)) + ") AS " + OriginColumn
		return d.rows.restrict(state, []restriction{hint}).formatQuery(append(listNames(d.outputs), origin))
	}
	values := append(listNames(d.outputs), formatOrigin(listNames(d.key))+" AS "+OriginColumn)
	if keys == "" || len(d.key) == 0 {
		return d.rows.restrict(state, nil).formatQuery(values)
	}
	keys = "SELECT * FROM (" + keys + ") pgland_keys (" + joinList(listKeyNames(newKeyTerms(d.key))) + ")"
	parts := restrictToKeyQuery(state, d.rows, d.key, keys)
	return parts[0].formatQuery(values) + " UNION ALL " + parts[1].formatQuery(values)
}

// ListSourceColumns returns the columns of [SourceName], except [OriginColumn].
func (d *Division) ListSourceColumns() []string { return listNames(d.outputs) }

func formatOrigin(keyValues []string) string {
	return "ROW(" + joinList(keyValues) + `)::pg_catalog.text COLLATE pg_catalog."C"`
}

// FormatStatement returns the statement, which reads no other relation than its target and [SourceName].
func (d *Division) FormatStatement(now time.Time) string { return d.sql.format(&State{Now: now}) }

// FormatTargetMatch returns the condition that a row of [SourceName] is for the statement's target row.
func (d *Division) FormatTargetMatch() string { return d.Target.scan.formatTargetMatch() }

// FindAnchorColumn returns the anchor's column of which the column name of [SourceName] is a copy, or "".
func (d *Division) FindAnchorColumn(name string) string {
	for _, output := range d.outputs {
		if output.name == name && len(d.origins) == 1 && slices.Contains(d.anchors[0].columns, output.origin) {
			return d.anchors[0].getColumnName(output.origin)
		}
	}
	return ""
}
