package decompose

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
)

// Partition is the text of a value of a [Partitioning]'s expression, or NULL.
type Partition struct {
	Value  string
	IsNull bool
}

// Template is SQL that lacks only a list of partitions.
type Template struct {
	marker, keyMarker string
	plain, withIsNull string
}

// newMarker returns an identifier that no statement has, and that needs no quotes.
func newMarker() string { return "pgland_" + strings.ToLower(rand.Text()) }

// Format returns the SQL for partitions.
func (t Template) Format(partitions []Partition) string {
	sql, literals := t.plain, make([]string, 0, len(partitions))
	for _, partition := range partitions {
		if partition.IsNull {
			sql = t.withIsNull
		} else {
			literals = append(literals, syntax.QuoteLiteral(partition.Value))
		}
	}
	return t.formatList(sql, cmp.Or(strings.Join(literals, ", "), "NULL"))
}

// WithKeys gives a template from [Partitioning.BuildQueriesByKey] its keys.
func (t Template) WithKeys(keys []string) Template {
	literals := []string{"NULL"}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		literals = append(literals, syntax.QuoteLiteral(key))
	}
	list := strings.Join(literals[min(len(keys), 1):], ", ")
	t.plain, t.withIsNull = strings.ReplaceAll(t.plain, t.keyMarker, list), strings.ReplaceAll(t.withIsNull, t.keyMarker, list)
	return t
}

// FormatUnknown returns the SQL for one value of a type, which the planner cannot see.
func (t Template) FormatUnknown(typeName string) string {
	return t.formatList(t.plain, "(SELECT NULL::"+typeName+")")
}

func (t Template) formatList(sql, list string) string { return strings.ReplaceAll(sql, t.marker, list) }

// PartitionQueries has the rewrites of one [Partitioning].
type PartitionQueries struct {
	// Restricted is the statement or the check itself.
	Restricted Template
	// Output has ColumnCount columns, and a row for each row that is written or
	// returned: its partition, and the key of a row that is updated or deleted. With
	// CountsRows, it has one row with each count instead.
	Output      Template
	ColumnCount int
	// WholeOutput is Output for all partitions.
	WholeOutput string
	// countMarkers are the placeholders in checkOnCounts.
	countMarkers  []string
	checkOnCounts string
}

// BuildQueries returns the rewrites of p.
func (p *Partitioning) BuildQueries() (*PartitionQueries, error) { return p.buildQueries(false) }

// BuildQueriesByKey returns rewrites that also need the keys of all rows of the root
// source's table that are in the partitions. That table's key has one column.
func (p *Partitioning) BuildQueriesByKey() (*PartitionQueries, error) { return p.buildQueries(true) }

func (p *Partitioning) buildQueries(listsKeys bool) (*PartitionQueries, error) {
	marker, keyMarker := newMarker(), newMarker()
	queries := &PartitionQueries{Restricted: Template{marker: marker, keyMarker: keyMarker}, Output: Template{marker: marker, keyMarker: keyMarker}}
	for _, variant := range []struct {
		test               string
		restricted, output *string
	}{
		{"", new(""), &queries.WholeOutput},
		{"(%[1]s) IN (" + marker + ")", &queries.Restricted.plain, &queries.Output.plain},
		{"(%[1]s) IN (" + marker + ") OR (%[1]s) IS NULL", &queries.Restricted.withIsNull, &queries.Output.withIsNull},
	} {
		t, err := p.schema.parsePartitioned(p.sql)
		if err != nil {
			return nil, err
		}
		root := term{t.items[p.rootIndex], p.root.formula, p.root.column}
		proof := t.link(root)
		if err = proof.addRestrictions(variant.test); err == nil && listsKeys && variant.test != "" {
			err = proof.addKeyRestrictions(root, keyMarker)
		}
		if err != nil {
			return nil, err
		}
		if *variant.restricted, err = syntax.FormatStatement(t.root); err != nil {
			return nil, err
		}
		if p.CountsRows {
			*variant.output, err = queries.separateCounts(t)
		} else {
			*variant.output, queries.ColumnCount, err = t.formatOutput(root)
		}
		if err != nil {
			return nil, err
		}
	}
	return queries, nil
}

// addRestrictions applies test, a format for a value's SQL, unless it is empty.
func (l *links) addRestrictions(test string) error {
	for _, current := range l.items {
		linked, isLinked := l.values[current]
		if !isLinked || linked.isImplied || test == "" {
			continue
		}
		value, err := linked.qualify()
		if err != nil {
			return err
		}
		if *current.block.where, err = joinConditions(listConjuncts(*current.block.where), fmt.Sprintf(test, syntax.FormatExpression(value))); err != nil {
			return err
		}
	}
	return nil
}

// addKeyRestrictions limits to a list of keys each use of root's table that has root's expression.
func (l *links) addKeyRestrictions(root term, marker string) (err error) {
	table := root.item.reference.table
	for _, current := range l.items {
		if linked, isLinked := l.values[current]; isLinked && err == nil && !current.isNullable && current.reference.table == table && linked.formula == root.formula {
			*current.block.where, err = joinConditions(listConjuncts(*current.block.where), JoinColumns(current.alias, table.Key)+" IN ("+marker+")")
		}
	}
	return err
}

// qualify returns the term as an expression in its item's block.
func (value term) qualify() (*pg.Node, error) {
	expression, err := parseExpression(value.formula)
	syntax.Walk(expression, func(node any) bool {
		if column, ok := node.(*pg.ColumnRef); ok && value.item.alias != "" {
			column.Fields = slices.Insert(column.Fields, 0, pg.MakeStrNode(value.item.alias))
		}
		return true
	})
	return expression, err
}

func (t *partitionedTree) formatOutput(root term) (sql string, columnCount int, err error) {
	var value *pg.Node
	for index, export := range t.listExports(root) {
		if export.formula == "" {
			// The previous block gets the column.
			name, inner := fmt.Sprint("pgland_partition_", index), export.item.subquery.query
			inner.TargetList = append(inner.TargetList, pg.MakeResTargetNodeWithNameAndVal(name, value, 0))
			export = export.item.getColumn(name)
		}
		if value, err = export.qualify(); err != nil {
			return "", 0, err
		}
	}
	values, query := []*pg.Node{value}, t.top.query
	if query == nil {
		for _, column := range root.item.reference.table.Key {
			values = append(values, makeColumn(root.item.alias, column))
		}
		query = &pg.SelectStmt{FromClause: t.fromItems, WhereClause: *t.top.where, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT}
	}
	query.TargetList = append(query.TargetList, makeTargets(values)...)
	var names []string
	for index := range values {
		names = append(names, formatValueName(index))
	}
	statements, err := syntax.Parse("SELECT " + strings.Join(names, ", ") + " FROM (SELECT) pgland_output")
	if err != nil {
		return "", 0, err
	}
	outer := statements[0].Node.GetSelectStmt()
	outer.WithClause, outer.FromClause[0].GetRangeSubselect().Subquery.Node = t.with, &pg.Node_SelectStmt{SelectStmt: query}
	sql, err = syntax.FormatStatement(statements[0].Node)
	return sql, len(values), err
}

// separateCounts sets q.checkOnCounts, and returns the query for the counts.
func (q *PartitionQueries) separateCounts(t *partitionedTree) (sql string, err error) {
	query, calls := t.top.query, t.listCounts()
	check := &pg.SelectStmt{TargetList: query.TargetList}
	q.ColumnCount, q.countMarkers = len(calls), nil
	var counts []*pg.Node
	for index, call := range calls {
		counts = append(counts, &pg.Node{Node: &pg.Node_FuncCall{FuncCall: call}})
		q.countMarkers = append(q.countMarkers, fmt.Sprintf("%s_%d_end", q.Output.marker, index))
	}
	for _, node := range check.TargetList {
		node.GetResTarget().Name = getOutputName(node.GetResTarget())
	}
	replaceNodes(&pg.SelectStmt{TargetList: check.TargetList, HavingClause: query.HavingClause}, func(node *pg.Node) *pg.Node {
		if index := slices.Index(calls, node.GetFuncCall()); index >= 0 {
			return makeColumn(q.countMarkers[index])
		}
		return nil
	})
	if q.checkOnCounts, err = formatQuery(check, listConjuncts(query.HavingClause)); err != nil {
		return "", err
	}
	query.TargetList, query.HavingClause = makeTargets(counts), nil
	return syntax.FormatStatement(t.root)
}

// FormatCheckOnCounts returns a check with CountsRows for the given results of Output.
func (q *PartitionQueries) FormatCheckOnCounts(counts []int64) string {
	sql := q.checkOnCounts
	for index, marker := range q.countMarkers {
		sql = strings.ReplaceAll(sql, marker, fmt.Sprintf("(%d::pg_catalog.int8)", counts[index]))
	}
	return sql
}

// FormatVersions returns a query for the rows of relation, which is s.Table or one
// of its images. Its columns are a row's partition and all that is read of the row.
func (s Source) FormatVersions(relation string, conditions ...string) string {
	return fmt.Sprintf("SELECT %s, ROW(%s)::pg_catalog.text FROM %s pgland_rows WHERE (%s)", cmp.Or(s.Value, "NULL::pg_catalog.text"),
		JoinColumns("", s.Columns), relation, strings.Join(slices.Concat(conditions, s.Filters, []string{"true"}), ") AND ("))
}

// FormatKeys returns a query for the partition and the key of each row of a linked
// source's table, or with hasParameter of those that FormatVersionsByKey selects.
func (s Source) FormatKeys(hasParameter bool) string {
	sql := fmt.Sprintf("SELECT %s, %s FROM %s pgland_rows", s.Value, JoinColumns("", s.Table.Key), s.Table.QualifiedName)
	if hasParameter {
		sql += " WHERE " + strings.Join((&reference{table: s.Table}).listKeyTests(0), " AND ")
	}
	return sql
}

// FormatVersionsByKey is FormatVersions for the keys in its parameter, a jsonb
// array with an array of text values for each key column.
// With a Route, a row comes once for each row that it is joined with.
func (s Source) FormatVersionsByKey() string {
	keyTests := (&reference{table: s.Table}).listKeyTests(0)
	if s.Route == nil {
		return s.FormatVersions(s.Table.QualifiedName, keyTests...)
	}
	s.Value = s.Route.Key
	return fmt.Sprintf("SELECT routed.value, changed.pgland_contents FROM (%s) changed (pgland_key, pgland_contents) "+
		"JOIN (SELECT %s, %s FROM %s pgland_route) routed (value, key) ON routed.key = changed.pgland_key",
		s.FormatVersions(s.Table.QualifiedName, keyTests...), s.Route.Value, s.Route.OtherKey, s.Route.Table.QualifiedName)
}
