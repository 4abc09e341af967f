package footprint

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// column is an output column of a FROM item, with what is known about where its
// values come from. A column is read only when an expression references it.
type column struct {
	// name is empty if it is not known.
	name string
	// access and attribute are set if every value is NULL or a value of that
	// attribute in one of the access's rows.
	access    *access
	attribute *attribute
	// isPushable is true if a row of access cannot affect the result once a
	// condition on this column has rejected it.
	isPushable bool
	// isStored is true if those values were stored in a temporary table or a variable when access ran.
	isStored bool
	// literals is set if every value is NULL or one of these expressions.
	literals []*pg.Node
	// inputs are further columns that reading this one reads.
	inputs []*column
	// isUncertain is true if it may read only some of inputs, or none. It then proves no read.
	isUncertain bool
	// isConstant is true if the values depend only on the file's text.
	isConstant bool
	// source says whether they follow from current data. Both can be unknown.
	source dataSource
	// constants lists, with isConstant, all values if they are known. Otherwise it lists literals that the column can have
	// besides computed values. With isOtherwiseCurrent, those are all current, and with hasDataBranch there can be some despite isConstant.
	constants                         []syntax.Literal
	isOtherwiseCurrent, hasDataBranch bool
	// document describes the parts of the values. Use getDocument to read it.
	document document
	// usedColumns are those of the column's expression. A proof of this column's read proves theirs.
	usedColumns []*column
	// operands are those of them that are in arithmetic.
	operands []*column
	// isFormatted is true for a message or a document that is built from them.
	isFormatted bool
	// record is the variable of which the column is a field.
	record *column
	// storedValues is set for a variable and in a temporary table. scan is that of the table.
	storedValues []storedValue
	scan         *selection
	// isWholeRow is true for a reference to all inputs as one value. Its use need not depend on any one of them.
	isWholeRow bool
	// isFromStar is true for an output column that only * selects.
	isFromStar bool
	// isGenerated is true for a fresh unique value, such as nextval's.
	isGenerated bool
	// isDefault is true for the keyword DEFAULT in every row of an INSERT.
	isDefault bool
	// mayBeDefault is true if that is so in some row.
	mayBeDefault bool
	// versionName is set for one of versionColumns of the rows of inputs.
	versionName string
	// fields has the columns of a record variable, if they are known.
	fields *relation
	// rowType is the table whose row type a variable has. typeAttribute is the column whose type a field of it has, or that %TYPE names.
	rowType       *tableDefinition
	typeAttribute *attribute
	// For a variable: the number of assignments so far, and in its whole body.
	version, assignmentCount int
	// typeText is the declared type of a variable, and text its value from foldText
	// after an assignment in the branch textBranch.
	typeText, text, textBranch string
	// For a variable in a pass with tracesConstants: it has been assigned, the value of
	// its only assignment, and the constants that were assigned to its fields.
	hasValue       bool
	definition     *pg.Node
	fieldConstants map[string][]syntax.Literal
	// mayBeUnassigned is true for a variable, or its field, that follows from current data unless its only assignment was skipped.
	mayBeUnassigned bool
	// These stop mark, markVersion and prove from visiting shared inputs again.
	isMarked, isVersionMarked, isProven bool
}

// mark records that the column's value matters.
func (c *column) mark(env environment) {
	if env.provesReads {
		c.prove(env)
	}
	if c.isMarked {
		return
	}
	if c.isMarked = true; c.access != nil {
		c.access.columns = addNames(c.access.columns, c.attribute.Name)
	}
	for _, input := range c.inputs {
		if input.mark(environment{}); c.versionName != "" {
			input.markVersion()
		}
	}
}

func (c *column) markVersion() {
	if c.isVersionMarked {
		return
	}
	if c.isVersionMarked = true; c.access != nil {
		c.access.readsVersion = true
	}
	for _, input := range c.inputs {
		input.markVersion()
	}
}

// deriveColumn returns a column with unknown values that reads inputs.
func deriveColumn(name string, inputs ...*column) *column { return &column{name: name, inputs: inputs} }

// deriveUncertainColumn is deriveColumn for a name that can denote any one of candidates, or something else.
func deriveUncertainColumn(name string, candidates ...*column) *column {
	return &column{name: name, inputs: candidates, isUncertain: true}
}

// versionColumns are the system columns that change in an update that keeps every value.
var versionColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax"}

func getVersionName(name string) string {
	if slices.Contains(versionColumns, name) {
		return name
	}
	return ""
}

// getTupleAccess returns the access whose ctid the column is, or nil.
func (c *column) getTupleAccess() *access {
	if c.versionName != "ctid" || len(c.inputs) == 0 {
		return nil
	}
	source := c.inputs[0].access
	if source == nil || len(source.table.ChildOIDs) > 0 || slices.ContainsFunc(c.inputs, func(input *column) bool { return input.access != source }) {
		return nil
	}
	return source
}

// copyValues returns a column that holds values of c, and whose use reads nothing more.
func (c *column) copyValues(name string) *column {
	return &column{
		name: name, access: c.access, attribute: c.attribute, literals: c.literals, isConstant: c.isConstant, source: c.source,
		constants: c.constants, isOtherwiseCurrent: c.isOtherwiseCurrent, hasDataBranch: c.hasDataBranch, document: c.document, isStored: true, isMarked: true,
	}
}

// castValues is copyValues for an assignment to a column or a variable of the type typeName.
func (c *column) castValues(name string, typeName *pg.TypeName) *column {
	result := c.copyValues(name)
	result.isOtherwiseCurrent = false
	if c.access != nil && (!isPlainCast(typeName, c.attribute) || c.attribute.class == filter.ClassNumber && !c.attribute.isInteger()) {
		result.access, result.attribute = nil, nil
	}
	if result.literals = nil; typeName != nil {
		for _, literal := range c.literals {
			result.literals = append(result.literals, newCast(literal, typeName))
		}
	}
	return result
}

func mergeValues(left, right *column) *column {
	united := &column{name: left.name, isConstant: left.isConstant, constants: left.listConstants(), source: min(left.source, right.source)}
	united.mergeConstants(right)
	if left.literals != nil && right.literals != nil && len(left.literals) < maxLiterals {
		united.literals = append(left.literals, right.literals...) //nolint:gocritic // left is replaced, and its readers see only its length.
	}
	return united
}
