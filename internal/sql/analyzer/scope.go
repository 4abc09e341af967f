package analyzer

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// relation is a FROM item or the output of a statement.
type relation struct {
	// isShortList is set only for the source of an insert. See write.hasShortList.
	isShortList bool
	// isRepeatable is [write.hasRepeatableSource] for the source of an insert.
	isRepeatable bool
	// schema is set only for a table without an alias.
	schema, name string
	columns      []*column
	// hasUnknownWidth is true if there are more columns at unknown positions.
	hasUnknownWidth bool
	// base is the table that a write to this relation writes, if there is one.
	base *access
	// isTable is true for a table itself, as opposed to a view or a subquery.
	isTable bool
	// temporaryName is set for a temporary table.
	temporaryName string
	// identity is the prefix of [column.identity] for its unknown columns. A copy of the relation has none.
	identity string
}

func newOpenRelation() *relation { return &relation{hasUnknownWidth: true} }

// isOpen reports whether the relation may have columns with unknown names.
func (r *relation) isOpen() bool {
	return r.hasUnknownWidth || slices.ContainsFunc(r.columns, func(current *column) bool { return current.name == "" })
}

func (r *relation) markAll() { deriveColumn("", r.columns...).mark() }

// markSelected is markAll if only the selected columns can affect the result.
func (r *relation) markSelected(isSelected func(index int, name string) bool) {
	for index, current := range r.columns {
		if isSelected(index, current.name) {
			current.mark()
		}
	}
}

// findColumn returns nil if no known column has this name.
func (r *relation) findColumn(name string) *column {
	var matches []*column
	for _, current := range r.columns {
		if current.name == name {
			matches = append(matches, current)
		}
	}
	switch len(matches) {
	case 0:
		return nil
	case 1:
		return matches[0]
	}
	return deriveColumn(name, matches...)
}

// getColumn is findColumn for a column that must exist. An unknown name can be
// a system column, or a function of the whole row written like a column.
func (r *relation) getColumn(name string) *column {
	if found := r.findColumn(name); found != nil {
		return found
	}
	return &column{name: name, inputs: r.columns, versionName: getVersionName(name)}
}

// copyRelation returns a copy with its own columns, so that each FROM item can
// be renamed and made nullable by itself.
func (r *relation) copyRelation() *relation {
	result := *r
	result.identity = ""
	result.columns = make([]*column, len(r.columns))
	for index, current := range r.columns {
		copied := *current
		result.columns[index] = &copied
	}
	return &result
}

func (r *relation) disablePushdown() *relation {
	for _, current := range r.columns {
		current.isPushable = false
	}
	return r
}

// applyAlias renames r in place.
func (r *relation) applyAlias(alias *pg.Alias) *relation {
	if alias != nil {
		r.schema, r.name = "", alias.Aliasname
		r.renameColumns(alias.Colnames)
	}
	return r
}

func (r *relation) renameColumns(names []*pg.Node) {
	if len(names) > 0 && r.hasUnknownWidth {
		r.markAll()
		r.columns = nil
	}
	for index, name := range syntax.GetNames(names) {
		if index < len(r.columns) {
			r.columns[index].name = name
		}
	}
}

// scope is the set of names that one query level makes visible.
type scope struct {
	parent *scope
	// relations are visible by qualified references, and the columns of output by
	// unqualified ones. output is in the order of "SELECT *".
	relations []*relation
	output    relation
	// commonTables holds the CTEs and a trigger's transition tables.
	commonTables map[string]*relation
	// variables holds the variables and parameters of a function or DO block.
	variables map[string]*column
	// triggerTexts holds the values of special variables such as tg_table_name.
	triggerTexts map[string]string
	// returningTarget is what unknown qualifiers denote in a RETURNING list,
	// where PostgreSQL 18 provides "old", "new" and aliases for them.
	returningTarget *relation
}

// addItems makes the FROM items of other visible in s.
func (s *scope) addItems(other *scope) {
	s.relations = append(s.relations, other.relations...)
	s.output.columns = append(s.output.columns, other.output.columns...)
	if other.output.hasUnknownWidth {
		s.output.hasUnknownWidth = true
	}
}

func newItemScope(item *relation) *scope {
	return &scope{relations: []*relation{item}, output: *item}
}

// listColumns returns every column that this level makes visible.
func (s *scope) listColumns() []*column {
	columns := slices.Clone(s.output.columns)
	for _, item := range s.relations {
		columns = append(columns, item.columns...)
	}
	return columns
}

func (s *scope) findCommonTable(name string) *relation {
	for level := s; level != nil; level = level.parent {
		if found := level.commonTables[name]; found != nil {
			return found
		}
	}
	return nil
}

func (s *scope) findVariable(name string) *column {
	for level := s; level != nil; level = level.parent {
		if found := level.variables[name]; found != nil {
			return found
		}
	}
	return nil
}

// findRelation resolves the qualifier of a column reference.
func (s *scope) findRelation(qualifier []string) *relation {
	name := qualifier[len(qualifier)-1]
	for level := s; level != nil; level = level.parent {
		for _, item := range level.relations {
			if item.name == name && (len(qualifier) == 1 || item.schema == qualifier[len(qualifier)-2] || level.variables != nil) {
				return item
			}
		}
	}
	return nil
}

// resolve returns the column that reference denotes. Where that is in doubt, it
// returns a derived column that reads all candidates.
func (s *scope) resolve(reference *pg.ColumnRef) *column {
	names := syntax.GetNames(reference.Fields)
	name, qualifier := names[len(names)-1], names[:len(names)-1]
	var found *column
	if len(qualifier) == 0 {
		found = s.resolveUnqualified(name)
	} else if item := s.findRelation(qualifier); item != nil {
		found = item.getColumn(name)
	} else if len(qualifier) > 1 { // pgland_new.SCHEMA.TABLE.COLUMN, or a label
		if item := s.findRelation(qualifier[len(qualifier)-1:]); item != nil {
			found = deriveColumn(name, item.columns...)
		}
	}
	variable := s.findVariable(names[0])
	switch {
	case variable != nil && found != nil: // #variable_conflict decides.
		found = deriveColumn(name, found)
	case variable != nil && len(qualifier) == 0:
		return variable
	case variable != nil && variable.fields != nil && len(qualifier) == 1:
		found = variable.fields.getColumn(name)
	case variable != nil:
		found = &column{name: name}
	}
	for level := s; level != nil; level = level.parent {
		isRowVersion := names[0] == "old" || names[0] == "new"
		if target := level.returningTarget; target != nil && (found == nil || isRowVersion) {
			return deriveColumn(name, target.getColumn(name), getOrUnknown(found))
		}
	}
	return getOrUnknown(found)
}

func getOrUnknown(found *column) *column {
	if found == nil {
		return &column{}
	}
	return found
}

func (s *scope) resolveUnqualified(name string) *column {
	if name == "*" || name == "tableoid" || slices.Contains(versionColumns, name) {
		found := &column{name: name, versionName: getVersionName(name)}
		for level := s; level != nil && (name != "*" || level == s); level = level.parent {
			if name != "*" && len(found.inputs) == 0 && len(level.relations) == 1 && level.relations[0].isTable {
				return level.relations[0].getColumn(name)
			}
			found.inputs = append(found.inputs, level.output.columns...)
		}
		return found
	}
	// innerCandidate is set once a level with unknown columns was passed.
	var innerCandidate, found *column
	for level := s; level != nil && found == nil; level = level.parent {
		if found = level.output.findColumn(name); found == nil && level.output.isOpen() && innerCandidate == nil {
			innerCandidate = &column{name: name}
		}
	}
	if item := s.findRelation([]string{name}); found == nil && item != nil {
		found = &column{name: name, inputs: item.columns}
	}
	if innerCandidate == nil {
		return found
	}
	innerCandidate.inputs = []*column{getOrUnknown(found)}
	return innerCandidate
}
