package schemastep

// PostgreSQL enforces a unique index for each row from the middle of its concurrent build, but until its end
// does not defer it or use it for ON CONFLICT. This file rejects the builds that would so fail a valid write.

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
)

func (o Object) isUniqueIndex() bool {
	return o.Kind == kindIndex && strings.HasPrefix(o.Definition, "CREATE UNIQUE ")
}

// describeArbiter returns the sorted key of index, and the conjuncts of its predicate.
func (p *planner) describeArbiter(index Object) (key, conjuncts []string) {
	tree, err := parseStatement(index.Definition)
	if err != nil {
		return []string{index.Name}, nil
	}
	for _, parameter := range tree.GetIndexStmt().IndexParams {
		element := parameter.GetIndexElem()
		if element.Expr == nil {
			key = append(key, element.Name)
		} else {
			key = append(key, p.formatExpression(element.Expr))
		}
	}
	var conditions []*pg.Node
	if condition := tree.GetIndexStmt().WhereClause; condition.GetBoolExpr().GetBoolop() == pg.BoolExprType_AND_EXPR {
		conditions = condition.GetBoolExpr().Args
	} else if condition != nil {
		conditions = []*pg.Node{condition}
	}
	for _, condition := range conditions {
		conjuncts = append(conjuncts, p.formatExpression(condition))
	}
	return slices.Sorted(slices.Values(key)), conjuncts
}

// checkUniqueBuild takes the index that a build will become. constraint is nil for CREATE INDEX.
func (p *planner) checkUniqueBuild(index Object, constraint *pg.Constraint) error {
	if !index.isUniqueIndex() {
		return nil
	}
	key, conjuncts := p.describeArbiter(index)
	// No customer writes a column that the file adds.
	for _, column := range p.After {
		if column.Kind == kindColumn && column.TableOID == index.TableOID && slices.Contains(key, column.Name) && !slices.ContainsFunc(p.Initial, column.isSameObject) {
			return nil
		}
	}
	if constraint.GetDeferrable() {
		return fmt.Errorf("the build of the deferrable key %s would check each row at once, and so fail customers' valid transactions", index.Name)
	}
	for _, other := range slices.Concat(p.GroupStart, p.Before) {
		if other.TableOID != index.TableOID || !other.isUniqueIndex() || !other.isValidIndex() || !slices.ContainsFunc(p.Initial, other.isSameObject) {
			continue
		}
		// An upsert that names the other index's predicate also selects each index with a weaker one.
		if otherKey, otherConjuncts := p.describeArbiter(other); slices.Equal(key, otherKey) && sliceset.ContainsAll(otherConjuncts, conjuncts) {
			return fmt.Errorf("%s has the key of the unique index %s, so its build would fail customers' INSERT ... ON CONFLICT; to give an index a constraint, write ADD CONSTRAINT ... USING INDEX",
				index.Name, other.Name)
		}
	}
	return nil
}

func (o Object) isValidIndex() bool { return strings.HasPrefix(o.Properties, "t") }
