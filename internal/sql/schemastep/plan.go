package schemastep

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// planner collects the steps of one statement.
type planner struct {
	Observation
	statement    Statement
	markerPrefix string
	markerCount  int
	// relation is the statement's table as the author named it, and table the quoted form of that.
	relation *pg.RangeVar
	table    string
	// added has the objects that the statement as written has created.
	added []Object
	steps []Step
	// formatError is the first error of format.
	formatError error
}

// Plan returns the steps of a statement that [Validate] accepts. markerPrefix must be
// a lowercase identifier that no other call has had. An error says why the statement has no steps.
func Plan(statement Statement, observation Observation, markerPrefix string) ([]Step, error) {
	tree, err := parseStatement(statement.SQL)
	if err == nil {
		err = observation.checkExistingObjects(tree)
	}
	if err == nil {
		err = observation.checkPostponedDrop(statement)
	}
	if err != nil {
		return nil, err
	}
	p := &planner{Observation: observation, statement: statement, markerPrefix: markerPrefix, relation: GetRelation(tree), added: observation.listAdded()}
	p.table = FormatRelation(p.relation)
	switch node := syntax.Unwrap(tree).(type) {
	case *pg.AlterTableStmt:
		err = p.planAlterTable(node)
	case *pg.IndexStmt:
		err = p.planCreateIndex(node)
	case *pg.DropStmt:
		p.planDrop(tree)
	default:
		p.planDefinition(tree)
	}
	written, scanError := ListIdentifiers(statement.SQL)
	err = cmp.Or(err, scanError)
	for index := range p.steps {
		step := &p.steps[index]
		used, scanError := ListIdentifiers(strings.Join(step.ListStatements(), ";\n"))
		err = cmp.Or(err, scanError)
		step.effect.usedNames = used.All
		names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(written.All, used.All))))
		step.Dependencies = []Dependencies{{Names: names, CompleteNames: p.listCompleteNames(tree, *step)}}
	}
	return p.steps, cmp.Or(err, p.formatError)
}

// listCompleteNames returns [Dependencies.CompleteNames] for a step of tree.
func (p *planner) listCompleteNames(tree *pg.Node, step Step) (names []string) {
	// The index or key of a partitioned table scans each partition that has none to attach.
	attachesPartitions := slices.ContainsFunc(p.listAdded(), func(object Object) bool {
		return object.IsPartitioned && object.TableOID == p.TableOID && (object.Kind == kindIndex || object.Kind == kindForeignKey)
	})
	if attachesPartitions && step.Commit.Table != "" || ChangesType(tree) {
		names = append(names, p.relation.Relname)
	}
	if function := tree.GetCreateFunctionStmt(); function != nil {
		_, name := syntax.SplitName(function.Funcname)
		names = append(names, name)
	}
	isCopy := copiesColumns(tree)
	syntax.Walk(tree, func(node any) bool {
		if relation, isRelation := node.(*pg.RangeVar); isRelation && isCopy {
			names = append(names, relation.Relname)
		}
		return true
	})
	return names
}

// copiesColumns reports whether tree uses columns of another relation without naming them.
func copiesColumns(tree *pg.Node) bool {
	return syntax.Contains(tree, func(node any) bool {
		switch node.(type) {
		case *pg.TableLikeClause, *pg.A_Star:
			return true
		}
		return false
	})
}

// FormatReference returns statement in a form that can run in a transaction block, and has the same result.
func FormatReference(statement Statement) (sql string, tree *pg.Node, err error) {
	tree, err = parseStatement(statement.SQL)
	if err != nil || !tree.GetIndexStmt().GetConcurrent() && !tree.GetDropStmt().GetConcurrent() {
		return statement.SQL, tree, err
	}
	tokens, err := syntax.Scan(statement.SQL)
	if err != nil {
		return "", nil, err
	}
	keyword := tokens[slices.IndexFunc(tokens, func(token *syntax.Token) bool { return token.Token == pg.Token_CONCURRENTLY })]
	return statement.SQL[:keyword.Start] + statement.SQL[keyword.End:], tree, nil
}

func parseStatement(sql string) (*pg.Node, error) {
	statements, err := syntax.Parse(sql)
	if err != nil {
		return nil, err
	}
	if len(statements) != 1 {
		return nil, errors.New("expected one statement")
	}
	return statements[0].Node, nil
}

func (p *planner) addStep(description string, observed effect, builds []Build, commit Transaction) {
	p.steps = append(p.steps, Step{Line: p.statement.Line, Description: description, Settings: p.statement.Settings, Builds: builds, Commit: commit, effect: observed})
}

func (p *planner) newMarker() string {
	p.markerCount++
	return fmt.Sprintf("%s_%d", p.markerPrefix, p.markerCount)
}

// FormatRelation returns the quoted name of relation, or "" if that is nil.
func FormatRelation(relation *pg.RangeVar) string {
	switch {
	case relation == nil:
		return ""
	case relation.Schemaname == "":
		return syntax.QuoteIdentifier(relation.Relname)
	}
	return syntax.QuoteIdentifier(relation.Schemaname) + "." + syntax.QuoteIdentifier(relation.Relname)
}

func (o Object) toRelation() *pg.RangeVar {
	return &pg.RangeVar{Schemaname: o.Schema, Relname: o.Table, Inh: true, Relpersistence: "p"}
}

// listLeaves returns root, or for a partitioned table the new objects of its partitions that are attached to root.
func (p *planner) listLeaves(root Object) (leaves []Object) {
	if !root.IsPartitioned {
		return []Object{root}
	}
	for _, object := range p.added {
		if object.ParentOID == root.OID && object.Kind == root.Kind {
			leaves = append(leaves, p.listLeaves(object)...)
		}
	}
	return leaves
}

// takeAdded removes the oldest new object of the statement's table that has kind, and name unless that is empty.
func (p *planner) takeAdded(kind ObjectKind, name string) (object Object, isFound bool) {
	index := slices.IndexFunc(p.added, func(object Object) bool {
		return object.Kind == kind && object.TableOID == p.TableOID && (name == "" || object.Name == name)
	})
	if index < 0 {
		return Object{}, false
	}
	object = p.added[index]
	p.added = slices.Delete(p.added, index, index+1)
	return object, true
}

// listReferencedTables returns the tables of the foreign keys in tree.
func listReferencedTables(tree any) (tables []string) {
	syntax.Walk(tree, func(node any) bool {
		constraint, _ := node.(*pg.Constraint)
		table := FormatRelation(constraint.GetPktable())
		if table != "" && !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
		return true
	})
	return tables
}
