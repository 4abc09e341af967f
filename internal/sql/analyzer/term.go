package analyzer

import (
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
)

// term is a condition on the rows of one access whose values may not be known
// yet. It becomes a filter.Filter when it is resolved. The zero value is true
// for every row, and inexact.
type term struct {
	// operator is OperatorAnd or OperatorOr with operands, a comparison of
	// attribute, or OperatorAll.
	operator  filter.Operator
	operands  []*term
	attribute *attribute
	// isExact is true for a comparison that equals the SQL that it stands for.
	isExact bool

	// residual, if it is set for a conjunct, replaces it if one of its queries fails.
	residual *rowCondition

	// The values come from one of the following.
	values []string
	// query is evaluated by the database, which gives result.
	query  string
	result *queryResult
	// isClockOffset is true if query adds only constants to the current time.
	isClockOffset bool
	// source is a column of another access.
	source *column
	// followedInserts lists the inserts into the table of source whose values other terms cover.
	followedInserts []*write
	// written is a column of the rows that the execution wrote.
	written *writtenColumn
}

// writtenColumn selects values from the [WrittenRows] of a table.
type writtenColumn struct {
	rootOID uint32
	name    string
	isOld   bool
	// changedColumns, if set, skips the updates that changed none of them.
	changedColumns []string
}

func combineTerms(operator filter.Operator, operands ...*term) *term {
	return &term{operator: operator, operands: operands}
}

func (t *term) visit(visitComparison func(*term)) {
	if t.operator != filter.OperatorAnd && t.operator != filter.OperatorOr {
		visitComparison(t)
	}
	for _, operand := range t.operands {
		operand.visit(visitComparison)
	}
}

// valueResolver returns the values of a comparison that are not literals.
type valueResolver func(comparison *term) (values []string, ok bool)

func resolveNoValues(*term) ([]string, bool) { return nil, false }

func (t *term) resolve(resolveValues valueResolver) filter.Filter {
	operands := make([]filter.Filter, len(t.operands))
	for index, operand := range t.operands {
		operands[index] = operand.resolve(resolveValues)
	}
	switch t.operator {
	case filter.OperatorAll:
		return filter.All()
	case filter.OperatorAnd:
		return filter.And(operands...)
	case filter.OperatorOr:
		return filter.Or(operands...)
	default:
	}
	values := t.values
	if t.query != "" || t.source != nil || t.written != nil {
		var ok bool
		if values, ok = resolveValues(t); !ok {
			return filter.All()
		}
		if len(values) == 0 { // NULL, or no source row
			return filter.None()
		}
	}
	return filter.New(t.attribute.Name, t.attribute.class, t.operator, values...)
}

func (t *term) listColumns() (columns []string) {
	t.visit(func(comparison *term) {
		if comparison.attribute != nil {
			columns = sliceset.Add(columns, comparison.attribute.Name)
		}
	})
	return columns
}

func (t *term) hasQueries() (isFound bool) {
	t.visit(func(comparison *term) { isFound = isFound || comparison.query != "" })
	return isFound
}

func (t *term) isFullyExact() bool {
	isExact := true
	t.visit(func(comparison *term) { isExact = isExact && comparison.isExact })
	return isExact
}

// newJoinTerm returns a superset of the rows in which target equals source.
func newJoinTerm(target *attribute, source *column) *term {
	result := &term{operator: filter.OperatorIn, attribute: target}
	switch {
	case target.class == "":
	case source.literals != nil:
		for _, literal := range source.literals {
			// An intermediate type could round a fraction or trim trailing spaces.
			values, ok := convertLiteral(literal, target)
			if !ok || layoutsByClass[target.class] != "" && literal.GetTypeCast() == nil || len(values) > 0 && (target.class.IsOrdered() && strings.Contains(values[0], ".") || strings.HasSuffix(values[0], " ")) {
				return &term{}
			}
			result.values = append(result.values, values...)
		}
		return result
	case source.access != nil && source.attribute.class == target.class:
		// A copy, because RETURNING redefines the columns of its target in place.
		result.source = &column{access: source.access, attribute: source.attribute, isStored: source.isStored}
		return result
	}
	return &term{}
}

// maxFollowedInserts limits the inserts whose values a join with their table follows.
const maxFollowedInserts = 8

// newFollowingTerm is newJoinTerm for a source into whose table the proposal may
// have inserted. It adds the values of those inserts.
func (a *analyzer) newFollowingTerm(target *attribute, source *column) *term {
	stored := newJoinTerm(target, source)
	if stored.source == nil || source.access.kind != accessScan {
		return stored
	}
	inserts := a.inserts[source.access.table.RootOID]
	if len(inserts) == 0 || len(inserts) > maxFollowedInserts {
		return stored
	}
	stored.followedInserts = inserts
	result := combineTerms(filter.OperatorOr, stored)
	for _, insert := range inserts {
		inserted := newAssignedTerm(source.attribute, getOrUnknown(insert.insertedValues[source.attribute.Name]))
		if inserted.attribute != nil {
			inserted.attribute = target
		}
		result.operands = append(result.operands, inserted)
	}
	return result
}

func (a *attribute) isInteger() bool {
	return a.class == filter.ClassNumber && a.BaseTypeOID != pgtype.NumericOID
}

// newAssignedTerm returns a superset of the rows in which target was assigned source.
func newAssignedTerm(target *attribute, source *column) *term {
	isRounded := target.BaseTypeOID == pgtype.NumericOID && strings.Contains(target.TypeName, ",-")
	if isRounded || source.access != nil && source.attribute.TypeName != target.TypeName && !source.attribute.isInteger() {
		return &term{}
	}
	return newJoinTerm(target, source)
}
