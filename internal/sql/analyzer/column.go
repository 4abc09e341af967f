package analyzer

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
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
	// identity, unless it is empty, is equal only for expressions that have the same value in one row of a query.
	identity string
	// inputs are further columns that reading this one reads.
	inputs []*column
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
	// storedColumns has the output columns that INTO clauses and FOR loops have stored in a variable so far.
	storedColumns []*column
	// assignmentCount is the number of assignments to a variable in its whole body.
	assignmentCount int
	// typeText is the declared type of a variable, and text its value from foldText
	// after an assignment in the branch textBranch.
	typeText, text, textBranch string
	// These stop mark and markVersion from visiting shared inputs again.
	isMarked, isVersionMarked bool
}

// mark records that the column's value matters.
func (c *column) mark() {
	if c.isMarked {
		return
	}
	if c.isMarked = true; c.access != nil {
		c.access.columns = sliceset.Add(c.access.columns, c.attribute.Name)
	}
	for _, input := range c.inputs {
		if input.mark(); c.versionName != "" {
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
	return &column{name: name, access: c.access, attribute: c.attribute, literals: c.literals, identity: c.identity, isStored: true, isMarked: true}
}

// castValues is copyValues for an assignment to a column or a variable of the type typeName.
func (c *column) castValues(name string, typeName *pg.TypeName) *column {
	result := c.copyValues(name)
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
	united := &column{name: left.name}
	if left.literals != nil && right.literals != nil && len(left.literals) < maxLiterals {
		united.literals = append(left.literals, right.literals...) //nolint:gocritic // left is replaced, and its readers see only its length.
	}
	return united
}
