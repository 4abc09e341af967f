package relational

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// InputKind says where the rows of an [Input] are.
type InputKind string

// The kinds of input. Temporary tables and row images are local: only the
// proposal's own session can read them.
const (
	InputTable     InputKind = "table"
	InputTemporary InputKind = "temporary"
	InputOldImage  InputKind = "old_image"
	InputNewImage  InputKind = "new_image"
)

// Input is a relation that a tree reads.
type Input struct {
	Kind InputKind
	// Name is qualified and quoted. For a row image, Name and OID are those of its table.
	Name string
	OID  uint32
	// LeafOIDs lists the table and its descendants, except partitioned tables.
	LeafOIDs []uint32
	// ReadColumns lists the columns on which the tree's result depends. With
	// HasHiddenReads, a function or a policy can read the other columns too.
	ReadColumns    []string
	HasHiddenReads bool
	// KeyColumns lists the columns by which changed rows are reported: the replica
	// identity, or for a table without one, those of ReadColumns that the change feed carries.
	KeyColumns []string
	// ScanCount is the number of references to the input.
	ScanCount int
	// IsOrderUsed is true if the result can depend on the physical order of a temporary table, which its query can have sorted.
	IsOrderUsed bool

	relation *relation
}

// GetBoundName returns the input's name in bound SQL, without a schema or quotes.
func (i *Input) GetBoundName() string { return i.relation.BoundName }

// HasMoneyKey reports whether the text of [Input.KeyColumns] depends on lc_monetary.
func (i *Input) HasMoneyKey() bool {
	return slices.ContainsFunc(i.KeyColumns, func(name string) bool { return i.relation.Columns[i.relation.findColumn(name)].HasMoney })
}

// getSource returns the FROM item for the input's rows.
func (i *Input) getSource(state *State, includesChildren bool) string {
	switch {
	case state.Sources[i] != "":
		return state.Sources[i]
	case includesChildren:
		return i.relation.Source
	default:
		return "ONLY " + i.relation.Source
	}
}

// listNamedColumns returns columns that have their names in the table.
func (i *Input) listNamedColumns(names []string) []*column {
	return mapSlice(names, func(name string) *column {
		return &column{name: syntax.QuoteIdentifier(name), dataType: i.relation.Columns[i.relation.findColumn(name)].Type}
	})
}

// FormatContents returns a query for the rows of a local input in [State.Locals].
// source is the FROM item that has them.
func (i *Input) FormatContents(source string) Query {
	query := newQuery(selection{from: source + " pgland_table"}, i.listNamedColumns(i.ReadColumns))
	query.SQL += formatRowLimit()
	return query
}

// scan reads an input.
type scan struct {
	node
	input            *Input
	includesChildren bool
	// columns corresponds to input.relation.Columns.
	columns []*column
}

func (s *scan) listColumns() []*column        { return s.columns }
func (s *scan) listExpressions() []expression { return nil }

func (s *scan) findColumns(names []string) []*column {
	return mapSlice(names, func(name string) *column { return s.columns[s.input.relation.findColumn(name)] })
}

func (s *scan) getColumnName(column *column) string {
	return s.input.relation.Columns[slices.Index(s.columns, column)].Name
}

func (s *scan) chooseKey() key {
	table := s.input.relation
	if len(table.Key) > 0 {
		return key{columns: s.findColumns(table.Key), isUnique: table.IsKeyUnique}
	}
	if len(table.IndexedColumns) > 0 {
		return key{columns: s.findColumns(table.IndexedColumns)}
	}
	candidates := listComparable(s.columns[:table.countUserColumns()])
	used := listUsed(candidates)
	if len(used) == 0 {
		used = candidates[:min(1, len(candidates))]
	}
	return key{columns: used[:min(maxValueKeyLength, len(used))]}
}

func (s *scan) restrict(state *State, restrictions []restriction) selection {
	columns := state.listOutputColumns(s)
	rows, isCopied := state.getCopy(s.input)
	if isCopied {
		return formatRows(columns, s.selectUsedValues(rows)).addRestrictions(state, restrictions)
	}
	if s.canIndex(state) {
		columns = unite(columns, s.listLocators())
	}
	table := s.selectColumns(state, columns).addRestrictions(state, restrictions)
	for _, original := range restrictions {
		byKey := s.lookUp(state, original)
		table = table.addRestrictions(state, byKey)
		if byKey == nil && original.isHint && !original.isOnlyForLookup {
			table = table.addConditions(s.formatHint(state, original))
		}
	}
	return table
}

// formatHint returns a condition that hint implies. PostgreSQL would often join a hundred
// keys with the whole table, whereas it searches an index for an array of unknown length.
func (s *scan) formatHint(state *State, hint restriction) string {
	first := hint.terms[0]
	isIndexed := state.Sources[s.input] == "" && s.hasIndexFor(first)
	if len(hint.terms) > 1 || !isIndexed || !first.value.isColumnOrItsText() || listReferences(first.value)[0].dataType.IsArray {
		return hint.format(state)
	}
	return fmt.Sprintf("(%s) %s ANY (ARRAY(SELECT k%d FROM (%s)))", first.value.format(state), first.operator, first.index, hint.query)
}

func (s *scan) selectColumns(state *State, columns []*column) selection {
	values := mapSlice(columns, func(column *column) string {
		return "pgland_table." + syntax.QuoteIdentifier(s.getColumnName(column)) + " AS " + column.name
	})
	table := selection{from: s.input.getSource(state, s.includesChildren) + " pgland_table", readsTables: true}
	return table.nest(values, "")
}

// selectUsedValues reduces rows of the input's ReadColumns to the columns that this scan uses.
func (s *scan) selectUsedValues(rows []Row) []Row {
	indexes := mapSlice(listUsed(s.columns), func(column *column) int { return slices.Index(s.input.ReadColumns, s.getColumnName(column)) })
	if len(indexes) == len(s.input.ReadColumns) {
		return rows
	}
	return selectValues(rows, indexes)
}

func (s *scan) listAffectedRows(t *transition) change {
	versions := t.getVersions(s.input)
	if versions.isUnknown {
		return change{isTotal: true}
	}
	before := s.selectUsedValues(versions.rows[0])
	after := s.selectUsedValues(versions.rows[1])
	// A row can move between the table and a child without a change of its values.
	rows := slices.Concat(before, after)
	if s.includesChildren {
		rows = listDifferentRows(before, after)
	}
	affected := newLiteralChange(listUsed(s.columns), rows)
	if versions.isFromFeed {
		affected.rows = nil
	}
	return affected
}
