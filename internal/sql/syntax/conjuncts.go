package syntax

import pg "github.com/pganalyze/pg_query_go/v6"

// ListConjuncts returns the operands of the outermost ANDs of condition, which may be nil.
func ListConjuncts(condition *pg.Node) (conjuncts []*pg.Node) {
	if condition == nil {
		return nil
	} else if condition.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{condition}
	}
	for _, argument := range condition.GetBoolExpr().Args {
		conjuncts = append(conjuncts, ListConjuncts(argument)...)
	}
	return conjuncts
}
