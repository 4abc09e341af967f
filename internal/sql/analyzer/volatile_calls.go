package analyzer

// This file finds the calls of volatile functions inside functions, whatever volatility those declare.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// implementationsQuery lists the function of each user-defined operator and cast, and those that attribute notation can call, after the fields of its [invocation].
const implementationsQuery = `
	SELECT 'operator', oprname::pg_catalog.text, proname::pg_catalog.text
	FROM pg_catalog.pg_operator o JOIN pg_catalog.pg_proc p ON p.oid = oprcode::pg_catalog.oid WHERE o.oid >= 16384
	UNION SELECT 'cast', typname::pg_catalog.text, proname::pg_catalog.text
	FROM pg_catalog.pg_cast c JOIN pg_catalog.pg_proc p ON p.oid = castfunc JOIN pg_catalog.pg_type t ON t.oid = casttarget WHERE c.oid >= 16384
	UNION SELECT 'implicit cast', '', proname::pg_catalog.text
	FROM pg_catalog.pg_cast c JOIN pg_catalog.pg_proc p ON p.oid = castfunc WHERE c.oid >= 16384 AND castcontext <> 'e'
	UNION SELECT kind, proname::pg_catalog.text, proname::pg_catalog.text
	FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_type t ON t.oid = proargtypes[0], (VALUES ('column'), ('field')) kinds (kind)
	WHERE pronargs - pronargdefaults <= 1 AND (p.oid >= 16384 OR provolatile = 'v') AND typname <> 'internal' AND (kind = 'field' OR typtype IN ('c', 'd', 'p')
	  OR provariadic <> 0 OR t.oid IN (SELECT casttarget FROM pg_catalog.pg_cast JOIN pg_catalog.pg_type s ON s.oid = castsource WHERE s.typtype = 'c'))
	ORDER BY 3`

// invocation has the kind "function", "operator", "cast" or "relation", or "column" for t.name and "field" for (value).name.
// Its name has no schema, and for a cast is that of the target type.
type invocation struct{ kind, name string }

// implicitCast stands for every user-defined cast that SQL can run without naming it.
var implicitCast = invocation{kind: "implicit cast"}

// listInvocations returns the names in node, without its children, that can stand for code.
func listInvocations(node any) (invocations []invocation) {
	var kind string
	var names []*pg.Node
	switch node := node.(type) {
	case *pg.FuncCall:
		kind, names = "function", node.Funcname
	case *pg.A_Expr:
		kind, names = "operator", node.Name
	case *pg.SubLink:
		kind, names = "operator", node.OperName
	case *pg.TypeCast:
		kind, names = "cast", node.TypeName.GetNames()
	case *pg.ColumnRef:
		if len(node.Fields) > 1 {
			kind, names = "column", node.Fields
		}
	case *pg.A_Indirection:
		for _, field := range node.Indirection {
			invocations = append(invocations, invocation{kind: "field", name: field.GetString_().GetSval()})
		}
	case *pg.RangeVar:
		return []invocation{{kind: "relation", name: node.Relname}}
	}
	if len(names) == 0 {
		return invocations
	}
	_, name := syntax.SplitName(names)
	return []invocation{{kind: kind, name: name}}
}

// FindVolatileFunction returns the name of a volatile function that node can run at any depth, or else "".
// node is in the file's text. Its children are not searched.
func (n *NestedUses) FindVolatileFunction(node any) (name string) {
	for _, invoked := range listInvocations(node) {
		name = cmp.Or(name, n.volatileFunctions[invoked])
	}
	return name
}

// FindVolatileCastFunction returns the name of a volatile function that any implicit cast of the database can run, or else "".
func (n *NestedUses) FindVolatileCastFunction() string { return n.volatileFunctions[implicitCast] }

type volatileCallSearch struct {
	schema *schema
	// implementations has the result of implementationsQuery.
	implementations map[invocation][]string
}

// findVolatileFunctions returns the result of [NestedUses.FindVolatileFunction] for each invocation in file.
func (s *schema) findVolatileFunctions(ctx context.Context, file *proposal.File) (map[invocation]string, error) {
	search := volatileCallSearch{schema: s, implementations: map[invocation][]string{}}
	var implemented invocation
	var functionName string
	rows, _ := s.querier.Query(ctx, implementationsQuery)
	_, err := pgx.ForEachRow(rows, []any{&implemented.kind, &implemented.name, &functionName}, func() error {
		search.implementations[implemented] = append(search.implementations[implemented], functionName)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list the functions of operators and casts: %w", err)
	}
	found := map[invocation]string{implicitCast: search.findFunction(searchedInvocation{invocation: implicitCast}, map[searchedInvocation]bool{})}
	for _, sql := range listStepTexts(file) {
		statements, err := syntax.Parse(sql)
		if err != nil {
			return nil, err
		}
		for _, statement := range statements {
			syntax.Walk(statement.Node, func(node any) bool {
				for _, invoked := range listInvocations(node) {
					_, isSearched := found[invoked]
					if !isSearched {
						found[invoked] = search.findFunction(searchedInvocation{invocation: invoked}, map[searchedInvocation]bool{})
					}
				}
				return true
			})
		}
	}
	return found, s.err
}

func listStepTexts(file *proposal.File) (texts []string) {
	for _, statement := range file.Statements {
		texts = append(texts, statement.SQL)
	}
	for _, check := range file.Checks {
		texts = append(texts, check.SQL)
	}
	for _, effect := range file.Effects {
		texts = append(texts, effect.SQL)
	}
	return texts
}

type searchedInvocation struct {
	invocation
	// isImplicit is true below a relation, an aggregate, attribute notation or an implicit cast. VOLATILE
	// is the default of CREATE FUNCTION, so there a read-only body decides instead of the declaration.
	isImplicit bool
}

// findFunction returns the name of a volatile function that invoked can run, or else "".
func (s volatileCallSearch) findFunction(invoked searchedInvocation, isVisited map[searchedInvocation]bool) (name string) {
	if isVisited[invoked] {
		return ""
	}
	isVisited[invoked] = true
	isImplicit := invoked.isImplicit || !slices.Contains([]string{"function", "operator", "cast"}, invoked.kind)
	var callees []searchedInvocation
	for _, implementation := range s.implementations[invoked.invocation] {
		callees = append(callees, searchedInvocation{invocation{kind: "function", name: implementation}, isImplicit})
	}
	var nodes []*pg.Node
	switch invoked.kind {
	case "relation":
		nodes = s.schema.listRelationCode(invoked.name)
	case "function":
		for _, function := range s.schema.listFunctions(invoked.name) {
			if function.Volatility == "v" && (!isImplicit || !function.hasReadOnlyBody()) {
				return function.Name
			}
			nodes = append(nodes, function.listEvaluatedNodes()...)
			for _, component := range function.ComponentNames {
				callees = append(callees, searchedInvocation{invocation{kind: "function", name: component}, true})
			}
		}
	}
	syntax.Walk(nodes, func(node any) bool {
		for _, callee := range listInvocations(node) {
			callees = append(callees, searchedInvocation{callee, isImplicit})
		}
		return true
	})
	for _, callee := range callees {
		if name == "" {
			name = s.findFunction(callee, isVisited)
		}
	}
	return name
}

// listRelationCode returns the query of each view, and the policies of each table, that has this name.
func (s *schema) listRelationCode(name string) (nodes []*pg.Node) {
	for _, relation := range s.listRelations(name) {
		nodes = append(nodes, relation.viewQuery)
		table := s.getTable(relation.OID)
		if table == nil || !table.HasRowSecurity {
			continue
		}
		for _, policy := range table.Policies {
			nodes = append(nodes, syntax.ParseExpression(policy))
		}
	}
	return nodes
}

// hasReadOnlyBody reports whether the whole body of f is known, and writes only through the functions that it calls.
func (f *functionDefinition) hasReadOnlyBody() bool {
	body := cmp.Or(f.body, f.rowTypeBody)
	return body != nil && !body.HasDynamicSQL && !slices.ContainsFunc(body.Fragments, func(fragment syntax.Fragment) bool {
		isQuery := fragment.Node.GetSelectStmt() != nil || fragment.Node.GetReturnStmt() != nil
		return !isQuery || syntax.Contains(fragment.Node, func(node any) bool {
			common, isCommon := node.(*pg.CommonTableExpr)
			return isCommon && common.Ctequery.GetSelectStmt() == nil || isNodeOf[*pg.IntoClause](node)
		})
	})
}

// listEvaluatedNodes returns the parameters of f, with their defaults, and the fragments of its body.
func (f *functionDefinition) listEvaluatedNodes() []*pg.Node {
	nodes := slices.Clone(f.parameters)
	for _, fragment := range cmp.Or(f.body, f.rowTypeBody, &syntax.Procedure{}).Fragments {
		nodes = append(nodes, fragment.Node)
	}
	return nodes
}
