package relational

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// maxRouteLength limits the edges of a route.
const maxRouteLength = 4

// Route leads from versions of the rows of one read to a superset of the keys that they affect.
type Route struct {
	// Anchor is the read at which the route ends, or nil if it ends at the chosen key.
	Anchor *Read

	division *Division
	start    vertex
	edges    []edge
	// key has the chosen key's values over the last scan.
	key []expression
}

// IsTotal reports whether a row can affect any key.
func (r Route) IsTotal() bool { return r.Anchor == nil && len(r.key) == 0 }

// ListRoutes returns the routes that each changed row of read, which is not an anchor, must take: one for
// each reference to read, and the suffix of each route that passes its present rows. Some can be equal.
func (d *Division) ListRoutes(read *Read) []Route {
	var routes []Route
	for _, path := range listScanPaths([]operator{d.rows}) {
		route := d.findShortestRoute(path)
		for index := range len(route.edges) + 1 {
			if route.getVertex(index).path.getScan() == read.scan {
				routes = append(routes, route.getSuffix(index))
			}
		}
	}
	return routes
}

// getSuffix returns the part of r from the vertex at index, or a total route if that needs a column that is not logged.
func (r Route) getSuffix(index int) Route {
	start := r.getVertex(index)
	if !start.path.getScan().hasOnlyLoggedColumns(r.listOutputs(index)...) {
		return Route{division: r.division, start: start}
	}
	r.start = start
	r.edges = r.edges[index:]
	return r
}

// listShortestRoutes returns a route for each reference to read.
func (d *Division) listShortestRoutes(read *Read) []Route {
	paths := filterSlice(listScanPaths([]operator{d.rows}), func(path scanPath) bool { return path.getScan() == read.scan })
	return mapSlice(paths, d.findShortestRoute)
}

func (d *Division) findShortestRoute(path scanPath) Route {
	total := Route{division: d, start: newVertex(path)}
	for pending := []Route{total}; len(pending) > 0; pending = pending[1:] {
		route := pending[0]
		last := route.getVertex(len(route.edges))
		if slices.Contains(d.anchors, last.path.getScan()) {
			route.Anchor = d.reads[last.path.getScan().input]
			return route
		}
		isLogged := func(values ...expression) bool {
			return len(route.edges) > 0 || path.getScan().hasOnlyLoggedColumns(values...)
		}
		traced := last.trace()
		key := mapSlice(listColumnValues(d.key), traced.convert)
		if len(d.anchors) == 0 && sliceset.ContainsAll(listDefinedColumns(traced.known), d.key) && isLogged(key...) {
			route.key = key
			return route
		}
		for _, next := range traced.edges {
			if len(route.edges) < maxRouteLength && isLogged(next.listSources()...) {
				pending = append(pending, Route{division: d, start: route.start, edges: append(slices.Clip(route.edges), next)})
			}
		}
	}
	return total
}

// hasOnlyLoggedColumns reports whether values need no generated column and no system column.
func (s *scan) hasOnlyLoggedColumns(values ...expression) bool {
	return !slices.ContainsFunc(listReferences(values...), func(column *column) bool {
		index := slices.Index(s.columns, column)
		return index < 0 || !s.input.relation.Columns[index].IsInFeed
	})
}

func (e edge) listSources() []expression {
	return mapSlice(e.equalities, func(link equality) expression { return link.source })
}

func (e edge) listTargets() []expression {
	return mapSlice(e.equalities, func(link equality) expression { return link.target })
}

func (r Route) getVertex(index int) vertex {
	if index == 0 {
		return r.start
	}
	return r.edges[index-1].target
}

// listFilters returns the conditions on single rows that apply directly to the scan of v.
func (v vertex) listFilters() []expression {
	var conditions []expression
	for _, ancestor := range slices.Backward(v.path[:len(v.path)-1]) {
		parent, isFilter := ancestor.(*filter)
		if !isFilter || findFilteredScan(parent) != v.path.getScan() || !slices.Contains(v.path, parent.child) {
			break
		}
		if !parent.predicate.value.readsTables() && v.path.getScan().hasOnlyLoggedColumns(parent.predicate.value) {
			conditions = append(conditions, parent.predicate.value)
		}
	}
	return conditions
}

// listOutputs returns the values that the vertex at index passes on.
func (r Route) listOutputs(index int) []expression {
	if index < len(r.edges) {
		return r.edges[index].listSources()
	}
	return r.key
}

// ListChangeColumns returns the columns that the changes of [Route.FormatKeys] must have.
func (r Route) ListChangeColumns() []string {
	return mapSlice(listReferences(slices.Concat(r.start.listFilters(), r.listOutputs(0))...), r.start.path.getScan().getColumnName)
}

// ListAnchorColumns returns the columns by which the route finds the rows of r.Anchor.
func (r Route) ListAnchorColumns() []string {
	return mapSlice(listReferences(r.edges[len(r.edges)-1].listTargets()...), r.Anchor.scan.getColumnName)
}

// FormatKeys returns a query for the affected keys, as text. changes is a FROM item with the
// versions of the changed rows. anchorRows is one with all rows of r.Anchor, and with
// [OriginColumn]. If r is total, the query returns a row if any key can be affected.
func (r Route) FormatKeys(now time.Time, changes, anchorRows string) string {
	var commonTables []string
	for index := 0; ; index++ {
		source := r.getVertex(index).path.getScan()
		state := r.division.newState(now)
		format := func(value expression) string { return value.format(state) }
		used := r.getVertex(index).listFilters()
		conditions := mapSlice(used, format)
		values := mapSlice(r.listOutputs(index), format)
		if index == len(r.edges) && r.Anchor != nil {
			// The proposal may have changed the other columns, so the filters do not apply.
			matches := r.edges[index-1].formatMatch(index-1, func(value expression) string {
				if len(used) > 0 {
					value = value.guardTextCast()
				}
				return format(readFromTarget(source, targetName, value))
			})
			return "WITH " + joinList(commonTables) + " SELECT " + OriginColumn + " FROM " + anchorRows + " " + targetName + " WHERE " + matches
		}
		if index == 0 {
			state.Sources[source.input] = changes
		} else {
			used = append(used, r.edges[index-1].listTargets()...)
			conditions = append(conditions, r.edges[index-1].formatMatch(index-1, format))
		}
		rows := source.selectColumns(state, listReferences(append(used, r.listOutputs(index)...)...)).addConditions(conditions...)
		if index > 0 && r.edges[index-1].matchesNull {
			rows = r.edges[index-1].addNullPeers(index-1, rows, format)
		}
		if index < len(r.edges) {
			commonTables = append(commonTables, formatStepName(index)+" AS MATERIALIZED ("+formatKeyQuery(rows, values)+")")
			continue
		}
		query := rows.formatQuery([]string{formatOrigin(values)})
		if index == 0 {
			return query
		}
		return "WITH " + joinList(commonTables) + " " + query
	}
}

// guardTextCast returns e, unless that casts a text column to an integer or a UUID. The result is then NULL for a text
// that the cast rejects. Such a row has no key, and a filter that is omitted or evaluated later can exclude it.
func (e expression) guardTextCast() expression {
	columns := listParts[*column](e)
	if len(columns) != 1 || len(e) != 1+len(listParts[string](e)) || !slices.Contains([]string{"pg_catalog.text", `pg_catalog."varchar"`}, columns[0].dataType.Name) {
		return e
	}
	typeName, isCast := strings.CutPrefix(strings.Trim(strings.Join(listParts[string](e), ""), "()"), "::")
	if !isCast || !slices.Contains([]string{"smallint", "int", "integer", "bigint", "uuid"}, typeName) {
		return e
	}
	return concatenate("CASE WHEN pg_catalog.pg_input_is_valid(", columns[0], ", '"+typeName+"') THEN ", e, " END")
}

func formatStepName(index int) string { return fmt.Sprintf("pgland_step_%d", index) }

// formatMatch returns the condition that a row of the target matches one of the step at index. Whatever
// it estimates, PostgreSQL uses an index, or else scans the target once, and only if the step has rows.
func (e edge) formatMatch(index int, format func(expression) string) string {
	step := formatStepName(index)
	conditions := []string{"EXISTS (SELECT FROM " + step + ")"}
	var names []string
	for position, link := range e.equalities {
		names = append(names, fmt.Sprintf("k%d", position))
		comparison := fmt.Sprintf("(%s) %s ANY ", format(link.target), link.operator)
		values := fmt.Sprintf("(SELECT k%d FROM %s)", position, step)
		conditions = append(conditions, "("+comparison+values+") IS TRUE")
		if !slices.ContainsFunc(listReferences(link.target), func(column *column) bool { return column.dataType.IsArray }) {
			conditions = append(conditions, comparison+"(ARRAY"+values+")")
		}
	}
	if len(names) > 1 && !slices.ContainsFunc(e.equalities, func(link equality) bool { return link.operator != e.equalities[0].operator }) {
		conditions = append(conditions,
			fmt.Sprintf("((%s) %s ANY (SELECT %s FROM %s)) IS TRUE", joinList(mapSlice(e.listTargets(), format)), e.equalities[0].operator, joinList(names), step))
	}
	return formatConjunction(conditions)
}

// addNullPeers adds to rows, whose last condition is from formatMatch, those with a NULL, if the step has one.
func (e edge) addNullPeers(index int, rows selection, format func(expression) string) selection {
	hasNull := strings.Join(mapSlice(e.listTargets(), func(value expression) string { return "(" + format(value) + ") IS NULL" }), " OR ")
	peers := selection{from: rows.from, conditions: rows.conditions[:len(rows.conditions)-1]}.
		addConditions(hasNull, "EXISTS (SELECT FROM "+formatStepName(index)+" pgland_key WHERE NOT pgland_key IS NOT NULL)")
	return selection{from: "(" + rows.formatQuery([]string{"*"}) + " UNION ALL " + peers.formatQuery([]string{"*"}) + ")"}
}

// ListSearchedColumns returns the columns of read by which a part of d may look for rows.
func (d *Division) ListSearchedColumns(read *Read) []string {
	var values []expression
	for _, path := range listScanPaths([]operator{d.rows}) {
		traced := newVertex(path).trace()
		for _, link := range traced.edges {
			if link.target.path.getScan() == read.scan {
				values = append(values, link.listTargets()...)
			}
			if path.getScan() == read.scan {
				values = append(values, link.listSources()...)
			}
		}
		if path.getScan() == read.scan && len(d.anchors) == 0 {
			values = append(values, mapSlice(listColumnValues(d.key), traced.convert)...)
		}
	}
	return mapSlice(listReferences(filterSlice(values, expression.isColumnOrItsText)...), read.scan.getColumnName)
}
