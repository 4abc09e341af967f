package trace

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// The limits of an InsertedValue keep it from exhausting the memory of the trace.
const (
	maxInsertedLiteralBytes = 200
	maxInsertedLiteralCount = 2000
)

// InsertedValue is what all executions of an insert of one row gave to one column.
type InsertedValue struct {
	// ColumnNumber is the attnum.
	ColumnNumber int
	// IsSequenceValue is true for nextval(). Otherwise Equality compares a column with the literals.
	IsSequenceValue bool
	Equality        *Condition
}

// listSoleRowOutput returns the expressions of an insert's row, in the order of attnum, or nil if it can have several rows.
func (n *planNode) listSoleRowOutput() []string {
	isOuter := func(child *planNode) bool { return child.Relationship == "Outer" }
	index := slices.IndexFunc(n.Children, isOuter)
	if index < 0 || n.Children[index].Type != "Result" || slices.ContainsFunc(n.Children[index].Children, isOuter) {
		return nil
	}
	return n.Children[index].Output
}

// listInsertedValues omits each of outputs that is not nextval(), a parameter in replacements, or a literal with at most a plain cast.
func listInsertedValues(outputs []tokenList, replacements map[string]tokenList) (values []*InsertedValue) {
	for index, tokens := range outputs {
		if len(tokens) == 1 && replacements[tokens[0].text] != nil {
			tokens = replacements[tokens[0].text]
		}
		const nextvalTokenCount = 6 // nextval ( 'name' :: regclass )
		isCast := tokens.getText(1) == "::" && !slices.ContainsFunc(tokens[2:], func(current token) bool { return !current.isName })
		switch {
		case tokens.getText(0) == "nextval" && tokens.getText(1) == "(" && len(tokens) <= nextvalTokenCount:
			values = append(values, &InsertedValue{ColumnNumber: index + 1, IsSequenceValue: true})
		case (len(tokens) == 1 || isCast) && tokens[0].isLiteral() && len(tokens[0].text) <= maxInsertedLiteralBytes:
			values = append(values, &InsertedValue{ColumnNumber: index + 1, Equality: newCondition(append(tokenList{{text: "inserted ="}}, tokens...))})
		}
	}
	return values
}

// addInstance takes the same column of another execution, and returns the number of bytes that it has retained.
func (v *InsertedValue) addInstance(other *InsertedValue) int {
	if v.Equality == nil || len(v.Equality.instances) > maxInsertedLiteralCount {
		return 0
	}
	return v.Equality.addInstance(other.Equality.literals)
}

// ListLiterals returns nil if they are not known.
func (v *InsertedValue) ListLiterals() []*pg.Node {
	if v.Equality == nil || len(v.Equality.instances) > maxInsertedLiteralCount {
		return nil
	}
	compared := v.Equality.Parse().GetAExpr().GetRexpr()
	if compared == nil || compared.GetList() != nil {
		return compared.GetList().GetItems()
	}
	return []*pg.Node{compared}
}
