package shadow

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/routine"
)

const temporarySchema = "pg_temp"

// table is a root table whose keys are tracked.
type table struct {
	*catalog.Table
	facts tableFacts
	// leaves are the leaf tables that the change can affect.
	leaves []*catalog.Table
	writes routine.Writes
	// firstWriteIndex is the index of the first statement that can write the table.
	firstWriteIndex int
	// steps are anchored at this table. Statements come first, in order.
	steps    []stagedStep
	triggers []*routine.Trigger
	// traits are those of the statements in steps, and of triggers.
	traits routine.Traits
	// lookups are the other reads that the table's keys depend on.
	lookups []lookup
	// rules are pgland's own checks of a batch.
	rules []rule
	// protectedColumns must keep their values, because a constraint or a lookup relies on that.
	protectedColumns []string
	// The steps and triggers of a source insert into its targets.
	source          *table
	targets         []*table
	isTriggerTarget bool
	// dependents are the foreign keys whose staged children follow this table's deletions.
	dependents []*dependency
	// generatedDefaults are a target's columns that differ in each execution.
	generatedDefaults []string
	// sequenceOIDs are the sequences of those defaults. 0 stands for an unknown one.
	sequenceOIDs []uint32
	// workspaceSchema is empty for a session's temporary tables.
	workspaceSchema string
}

// constantSource is the source of the rows of INSERT ... VALUES. It is staged once.
var constantSource = &catalog.Table{QualifiedName: "VALUES"}

func (t *table) isConstant() bool { return t.Table == constantSource }

func (t *table) isSwapped() bool { return t.writes.Inserts || t.writes.Updates || t.writes.Deletes }

// isModified is true if statements update or delete the table's existing rows.
func (t *table) isModified() bool { return t.writes.Updates || t.writes.Deletes }

// getOwner returns the table by whose keys the changes of t are staged.
func (t *table) getOwner() *table { return cmp.Or(t.source, t) }

func (t *table) getSchema() string { return cmp.Or(t.workspaceSchema, temporarySchema) }

func (t *table) sumLeaves(getValue func(leafFacts) int64) (total int64) {
	for _, leaf := range t.leaves {
		total += getValue(t.facts.Leaves[leaf.OID])
	}
	return total
}

// expand replaces {keys} and the like by t's workspace relations, {table} by t, {key} by
// its key columns, {x.key} by those of alias x, {x=y} by the condition that aliases x and y
// have the same key, and {stored} by the columns that an INSERT can set. It then formats
// the result with arguments.
func (t *table) expand(template string, arguments ...any) string {
	replacements := []string{"{table}", t.QualifiedName, "{key}", keyed.JoinColumns("", t.Key), "{stored}", keyed.JoinColumns("", t.listStoredColumns())}
	for _, relation := range []string{relationKeys, relationWork, relationReplaced, relationAdded, relationOld, relationNew} {
		replacements = append(replacements, "{"+relation+"}", t.getSchema()+"."+getRelationName(relation, t.OID))
	}
	aliases := []string{"k", "s", "t"}
	for _, alias := range aliases {
		replacements = append(replacements, "{"+alias+".key}", keyed.JoinColumns(alias, t.Key))
		for _, other := range aliases {
			replacements = append(replacements, "{"+alias+"="+other+"}", t.formatKeyMatch(t.listKeyColumns(alias), t.listKeyColumns(other)))
		}
	}
	for index := 1; index < len(replacements); index += 2 {
		replacements[index] = strings.ReplaceAll(replacements[index], "%", "%%")
	}
	return fmt.Sprintf(strings.NewReplacer(replacements...).Replace(template), arguments...)
}

func (t *table) listStoredColumns() []string {
	return slices.DeleteFunc(t.ListColumnNames(), func(name string) bool { return t.facts.Columns[name].Generation != "" })
}

// formatCopiedColumns returns the columns that a copy stores, qualified by alias unless it is empty.
func (t *table) formatCopiedColumns(alias string) string {
	return keyed.JoinColumns(alias, slices.DeleteFunc(t.ListColumnNames(), func(name string) bool { return t.facts.Columns[name].IsVirtual }))
}

// getLeafCondition selects the rows of t.leaves.
func (t *table) getLeafCondition() string {
	var conditions []string
	for _, leaf := range t.leaves {
		conditions = append(conditions, "("+t.facts.Leaves[leaf.OID].Condition+")")
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

func (t *table) hasAllLeaves() bool { return len(t.leaves) == len(t.facts.Leaves) }

// getScopeCondition selects the live rows that are staged. It reads only key columns.
func (t *table) getScopeCondition() string {
	if t.hasAllLeaves() {
		return "true"
	}
	return t.getLeafCondition()
}

// getKeyIndex returns the root's index on its key, or nil if that does not order keys as ORDER BY does.
func (t *table) getKeyIndex() *indexFacts {
	position := slices.IndexFunc(t.facts.Indexes, func(index indexFacts) bool { return index.IsKey && len(index.Entries) > 0 })
	if position < 0 {
		return nil
	}
	return &t.facts.Indexes[position]
}

func (t *table) listKeyColumns(alias string) []string {
	columns := make([]string, len(t.Key))
	for index := range t.Key {
		columns[index] = keyed.JoinColumns(alias, t.Key[index:index+1])
	}
	return columns
}

// formatKeyMatch returns the condition that two lists of expressions are the same key.
// Keys are identified by their text, so 1.0 and 1.00, which are equal, are different keys.
func (t *table) formatKeyMatch(left, right []string) string {
	var conditions []string
	for index, name := range t.Key {
		conditions = append(conditions, t.getKeyIndex().Entries[index].formatComparison(left[index], "=", right[index]))
		if !keyed.IsCanonical(t.Columns[t.FindColumn(name)]) {
			conditions = append(conditions, fmt.Sprintf(`ROW(%s)::text COLLATE "C" = ROW(%s)::text`, left[index], right[index]))
		}
	}
	return "(" + strings.Join(conditions, " AND ") + ")"
}

// formatKeyBound returns the condition that the key's order relative to bound is that of
// operator, which is > or <=.
func (t *table) formatKeyBound(operator string, bound []string) string {
	entries := t.getKeyIndex().Entries
	columns := t.listKeyColumns("")
	if !slices.ContainsFunc(entries, func(entry indexEntry) bool { return entry.OperatorSchema != entries[0].OperatorSchema }) {
		return entries[0].formatComparison("("+strings.Join(columns, ", ")+")", operator, "("+strings.Join(bound, ", ")+")")
	}
	// A comparison of rows can name only one schema for its operators.
	last := len(entries) - 1
	strict := operator[:1]
	condition := entries[last].formatComparison(columns[last], operator, bound[last])
	for index := last - 1; index >= 0; index-- {
		condition = fmt.Sprintf(`(%s AND (%s OR %s))`, entries[index].formatComparison(columns[index], strict+"=", bound[index]),
			entries[index].formatComparison(columns[index], strict, bound[index]), condition)
	}
	return condition
}

// isAssigned reports whether a SET clause changes one of columns, or an input of one that is generated.
func (t *table) isAssigned(columns ...string) bool {
	return slices.ContainsFunc(t.writes.AssignedColumns, func(assigned string) bool {
		return slices.ContainsFunc(columns, func(name string) bool {
			return name == assigned || slices.Contains(t.facts.Columns[name].Inputs, assigned)
		})
	})
}

func (t *table) protectColumns(columns []string) {
	t.protectedColumns = addDistinct(t.protectedColumns, columns...)
}

// addDistinct appends to list those of elements that it lacks.
func addDistinct[T comparable](list []T, elements ...T) []T {
	for _, element := range elements {
		if !slices.Contains(list, element) {
			list = append(list, element)
		}
	}
	return list
}

func (t *table) listSteps(isSought func(stagedStep) bool) []stagedStep {
	return slices.DeleteFunc(slices.Clone(t.steps), func(step stagedStep) bool { return !isSought(step) })
}
