package syntax

import (
	"encoding/json"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Evaluator returns the value of condition, if isKnown.
type Evaluator func(condition *pg.Node) (value, isKnown bool)

// PruneBranches returns the SQL of p, the body of the function definition, that is reachable given the results of
// evaluate. In the result, IsCondition marks the expressions of unknown value that decide whether or how
// often a statement other than RAISE runs. Branch and Guard have no meaning.
func (p *Procedure) PruneBranches(definition string, evaluate Evaluator) (*Procedure, error) {
	if !p.IsPLpgSQL {
		return p, nil
	}
	tree, err := parseTree(definition)
	if err != nil {
		return nil, err
	}
	pruner := branchPruner{evaluate: evaluate, hasExceptionHandler: p.HasExceptionHandler}
	function := getField[map[string]any](tree[0], "PLpgSQL_function")
	function["action"], _ = pruner.pruneStatements([]any{function["action"]})
	pruned := &Procedure{Source: p.Source, IsPLpgSQL: true, FetchTargets: map[string][][]string{}}
	return pruned, pruned.collect("", tree, 1)
}

// parseTree returns the decoded JSON tree of the PL/pgSQL function definition.
func parseTree(definition string) ([]any, error) {
	text, err := pg.ParsePlPgSqlToJSON(definition)
	if err != nil {
		return nil, fmt.Errorf("parse PL/pgSQL: %w", err)
	}
	var tree []any
	if err := json.Unmarshal([]byte(text), &tree); err != nil {
		return nil, fmt.Errorf("decode PL/pgSQL tree: %w", err)
	}
	if len(tree) != 1 {
		return nil, fmt.Errorf("parse PL/pgSQL: found %d functions, expected 1", len(tree))
	}
	return tree, nil
}

type branchPruner struct {
	evaluate            Evaluator
	hasExceptionHandler bool
}

// conditionalBranch is one alternative of IF or CASE. The condition of ELSE is empty.
type conditionalBranch struct {
	condition  string
	statements []any
}

// pruneStatements returns the reachable statements, and whether each path through them returns from the function.
func (b branchPruner) pruneStatements(statements []any) (reachable []any, alwaysReturns bool) {
	for _, statement := range statements {
		for kind, fields := range getField[map[string]any](statement) {
			replacement := []any{statement}
			switch object := getField[map[string]any](fields); kind {
			case "PLpgSQL_stmt_if", "PLpgSQL_stmt_case":
				replacement, alwaysReturns = b.pruneAlternatives(listBranches(object))
			case "PLpgSQL_stmt_return":
				alwaysReturns = true
			case "PLpgSQL_stmt_block":
				object["body"], alwaysReturns = b.pruneStatements(getField[[]any](object, "body"))
				alwaysReturns = alwaysReturns && object["exceptions"] == nil && object["label"] == nil
			case "PLpgSQL_stmt_fori", "PLpgSQL_stmt_foreach_a":
				replacement = append(replacement, map[string]any{"cond": []any{object["lower"], object["upper"], object["expr"]}})
			}
			reachable = append(reachable, replacement...)
		}
		if alwaysReturns {
			break
		}
	}
	return reachable, alwaysReturns
}

// pruneAlternatives is pruneStatements for the branches of one IF or CASE.
func (b branchPruner) pruneAlternatives(branches []conditionalBranch) (reachable []any, alwaysReturns bool) {
	var conditions []any
	alwaysReturns = true
	for _, branch := range branches {
		value, isKnown := b.evaluateCondition(branch.condition)
		if isKnown && !value {
			continue
		}
		statements, returns := b.pruneStatements(branch.statements)
		reachable, alwaysReturns = append(reachable, statements...), alwaysReturns && returns
		if isKnown {
			break
		}
		conditions = append(conditions, map[string]any{"PLpgSQL_expr": map[string]any{"query": branch.condition, "parseMode": float64(parseModeExpression)}})
	}
	isNotRaise := func(statement any) bool { return getField[any](statement, "PLpgSQL_stmt_raise") == nil }
	if b.hasExceptionHandler || slices.ContainsFunc(reachable, isNotRaise) {
		return append([]any{map[string]any{"cond": conditions}}, reachable...), alwaysReturns
	}
	return append(conditions, reachable...), alwaysReturns
}

func (b branchPruner) evaluateCondition(condition string) (value, isKnown bool) {
	if condition == "" {
		return true, true
	}
	statements, err := Parse("SELECT " + condition)
	if err != nil || len(statements) != 1 {
		return false, false
	}
	query := statements[0].Node.GetSelectStmt()
	if len(query.GetTargetList()) != 1 || query.FromClause != nil || query.WhereClause != nil {
		return false, false
	}
	return b.evaluate(query.TargetList[0].GetResTarget().GetVal())
}

// listBranches returns the alternatives of an IF or CASE statement. The last one is ELSE.
func listBranches(statement map[string]any) (branches []conditionalBranch) {
	getQuery := func(object any, key string) string { return getField[string](object, key, "PLpgSQL_expr", "query") }
	if condition := getQuery(statement, "cond"); condition != "" {
		branches = append(branches, conditionalBranch{condition, getField[[]any](statement, "then_body")})
	}
	for _, element := range getField[[]any](statement, "elsif_list") {
		branch := getField[any](element, "PLpgSQL_if_elsif")
		branches = append(branches, conditionalBranch{getQuery(branch, "cond"), getField[[]any](branch, "stmts")})
	}
	for _, element := range getField[[]any](statement, "case_when_list") {
		branch := getField[any](element, "PLpgSQL_case_when")
		condition := getQuery(branch, "expr")
		// The parser rewrites WHEN values to "variable IN (values)", where variable holds the operand of CASE.
		if tokens, _ := Scan(condition); len(tokens) > 0 && statement["t_expr"] != nil {
			condition = "(" + getQuery(statement, "t_expr") + "\n)" + condition[tokens[0].End:]
		}
		branches = append(branches, conditionalBranch{condition, getField[[]any](branch, "stmts")})
	}
	return append(branches, conditionalBranch{statements: slices.Concat(getField[[]any](statement, "else_body"), getField[[]any](statement, "else_stmts"))})
}
