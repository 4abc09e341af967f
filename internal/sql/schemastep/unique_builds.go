package schemastep

// PostgreSQL enforces a unique index for each row from the middle of its concurrent build, but until its end
// does not defer it or use it for ON CONFLICT. This file rejects the builds that would so fail a valid write.
//
// An index whose uniqueness follows from an existing one needs no such build. It is built as a plain index, which has
// the same contents, and becomes unique in the step's fence.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/syntax"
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

// Implication has the unique indexes that reject every row which a build's index would.
type Implication struct {
	Sources []ImplyingIndex
	// Conflict is the error for the build if an earlier step has dropped all Sources. It can be nil.
	Conflict error

	// plainScan is the build's Scan without UNIQUE.
	plainScan string
	// rootTable is the statement's table, and indexName the qualified name of the build's index.
	rootTable string
	indexName string
}

// ImplyingIndex has the quoted name and the [Object.Definition] of an index.
type ImplyingIndex struct{ Name, Definition string }

// UseImplication makes the build at buildIndex a plain one. source is one of its [Implication.Sources], and exists before the step.
func (s *Step) UseImplication(buildIndex int, source ImplyingIndex) {
	build := &s.Builds[buildIndex]
	implication := build.Implication
	build.Scan = implication.plainScan
	commit := &s.Commit
	if commit.Table == "" && !slices.Contains(commit.ReferencedTables, implication.rootTable) {
		commit.Table = implication.rootTable
	} else if !slices.Contains(commit.ListTables(), implication.rootTable) {
		commit.ReferencedTables = append(slices.Clone(commit.ReferencedTables), implication.rootTable)
		commit.ReferenceLockMode = cmp.Or(commit.ReferenceLockMode, lockShareRowExclusive)
	}
	// These come first, because a later statement can drop source. Customers lock a partitioned table before its partitions.
	lock := fmt.Sprintf("LOCK TABLE ONLY %s IN %s MODE", implication.rootTable, lockShareRowExclusive)
	commit.Statements = slices.Concat([]string{lock, fmt.Sprintf("SELECT pgland.make_index_unique(%s, %s, %s)",
		syntax.QuoteLiteral(implication.indexName), syntax.QuoteLiteral(source.Name), syntax.QuoteLiteral(source.Definition))},
		slices.DeleteFunc(slices.Clone(commit.Statements), func(sql string) bool { return sql == lock }))
}

// newKeyBuild is newIndexBuild for an index that can be unique. constraint is nil for CREATE INDEX.
func (p *planner) newKeyBuild(definition *pg.IndexStmt, index Object, constraint *pg.Constraint) (Build, error) {
	conflict := p.checkUniqueBuild(index, constraint)
	build := p.newIndexBuild(definition, index)
	var sources []ImplyingIndex
	for _, other := range slices.Concat(p.GroupStart, p.Before) {
		if other.TableOID == index.TableOID && !constraint.GetDeferrable() && slices.ContainsFunc(p.Initial, other.isSameObject) && p.impliesUniqueness(other, index) {
			sources = append(sources, ImplyingIndex{Name: formatIndexName(other, other.Name), Definition: other.Definition})
		}
	}
	scan, err := parseStatement(build.Scan)
	if len(sources) == 0 || err != nil || slices.ContainsFunc(p.After, func(object Object) bool {
		return object.Kind == kindRelation && object.OID == index.TableOID && !object.isTable()
	}) {
		return build, conflict
	}
	scan.GetIndexStmt().Unique = false
	build.Implication = &Implication{
		Sources: sources, Conflict: conflict, plainScan: p.format(scan), rootTable: p.table, indexName: formatIndexName(index, build.Name),
	}
	return build, nil
}

// impliesUniqueness reports whether both indexes are unique, and source rejects every row that index does.
func (p *planner) impliesUniqueness(source, index Object) bool {
	if !source.isUniqueIndex() || !index.isUniqueIndex() {
		return false
	}
	sourceTree, sourceError := parseStatement(source.Definition)
	tree, err := parseStatement(index.Definition)
	if sourceError != nil || err != nil || tree.GetIndexStmt().NullsNotDistinct && !sourceTree.GetIndexStmt().NullsNotDistinct {
		return false
	}
	_, sourceConjuncts := p.describeArbiter(source)
	_, conjuncts := p.describeArbiter(index)
	return sliceset.ContainsAll(conjuncts, sourceConjuncts) && slices.Equal(p.listComparedElements(sourceTree), p.listComparedElements(tree))
}

// listComparedElements describes each column of an index's key with what determines its equality. The result is sorted.
func (p *planner) listComparedElements(definition *pg.Node) (elements []string) {
	for _, parameter := range definition.GetIndexStmt().IndexParams {
		element := parameter.GetIndexElem()
		expression := ""
		if element.Expr != nil {
			expression = p.formatExpression(element.Expr)
		}
		elements = append(elements, fmt.Sprintf("%q %q %q %q", element.Name, expression, syntax.GetNames(element.Collation), syntax.GetNames(element.Opclass)))
	}
	return slices.Sorted(slices.Values(elements))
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
