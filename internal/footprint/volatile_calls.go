package footprint

// This file finds the calls of volatile functions inside functions, whatever volatility those declare.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// implementationsQuery lists the function of each user-defined operator and cast, after the fields of its [invocation].
const implementationsQuery = `
	SELECT 'operator', oprname::pg_catalog.text, proname::pg_catalog.text
	FROM pg_catalog.pg_operator o JOIN pg_catalog.pg_proc p ON p.oid = oprcode::pg_catalog.oid WHERE o.oid >= 16384
	UNION SELECT 'cast', typname::pg_catalog.text, proname::pg_catalog.text
	FROM pg_catalog.pg_cast c JOIN pg_catalog.pg_proc p ON p.oid = castfunc JOIN pg_catalog.pg_type t ON t.oid = casttarget WHERE c.oid >= 16384
	ORDER BY 3`

// invocation has the kind "function", "operator" or "cast". Its name has no schema, and for a cast is that of the target type.
type invocation struct{ kind, name string }

// getInvocation returns the zero value if node names no function, operator or cast.
func getInvocation(node any) invocation {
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
	}
	if len(names) == 0 {
		return invocation{}
	}
	_, name := syntax.SplitName(names)
	return invocation{kind: kind, name: name}
}

// FindVolatileFunction returns the name of a volatile function that node can run at any depth, or else "".
// node is a call, an operator or a cast in the file's text. Its operands are not searched.
func (n *NestedUses) FindVolatileFunction(node any) string {
	return n.volatileFunctions[getInvocation(node)]
}

type volatileCallSearch struct {
	schema *schema
	// implementations has the function names of each operator and cast.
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
	found := map[invocation]string{}
	for _, sql := range listStepTexts(file) {
		statements, err := syntax.Parse(sql)
		if err != nil {
			return nil, err
		}
		for _, statement := range statements {
			syntax.Walk(statement.Node, func(node any) bool {
				invoked := getInvocation(node)
				_, isSearched := found[invoked]
				if !isSearched {
					found[invoked] = search.findFunction(invoked, map[invocation]bool{})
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

// findFunction returns the name of a volatile function that invoked can run, or else "".
func (s volatileCallSearch) findFunction(invoked invocation, isVisited map[invocation]bool) (name string) {
	if invoked.name == "" || isVisited[invoked] {
		return ""
	}
	isVisited[invoked] = true
	for _, implementation := range s.implementations[invoked] {
		if name == "" {
			name = s.findFunction(invocation{kind: "function", name: implementation}, isVisited)
		}
	}
	if invoked.kind != "function" {
		return name
	}
	for _, function := range s.schema.listFunctions(invoked.name) {
		if function.Volatility == "v" {
			return function.Name
		}
		syntax.Walk(function.listEvaluatedNodes(), func(node any) bool {
			if name == "" {
				name = s.findFunction(getInvocation(node), isVisited)
			}
			return name == ""
		})
	}
	return name
}

// listEvaluatedNodes returns the parameters of f, with their defaults, and the fragments of its body.
func (f *functionDefinition) listEvaluatedNodes() []*pg.Node {
	nodes := slices.Clone(f.parameters)
	for _, fragment := range cmp.Or(f.body, f.rowTypeBody, &syntax.Procedure{}).Fragments {
		nodes = append(nodes, fragment.Node)
	}
	return nodes
}
