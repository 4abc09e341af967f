package keyed

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/relational"
	"github.com/pgland/pgland/internal/shadow/obstacle"
)

// TermColumn is the name of the column that a Term's query returns.
const TermColumn = "pgland_value"

// Aggregation is a query that reads tables only through sum and count, without
// GROUP BY. Its result can be maintained by subtracting and adding the terms of
// the keys that change.
type Aggregation struct {
	Terms []Term

	statement Statement
}

// Term is one call of sum or count. Its Unit returns the argument of each row.
type Term struct {
	*Unit
	// Function is "sum" or "count". Both ignore rows whose TermColumn is NULL.
	Function string
}

// AnalyzeAggregation is Analyze for a query such as
//
//	SELECT 1 WHERE (SELECT sum(balance) FROM pgland_new.accounts) <> (SELECT sum(balance) FROM pgland_old.accounts)
func AnalyzeAggregation(statement Statement) (*Aggregation, error) {
	aggregation := &Aggregation{statement: statement}
	remainder, err := aggregation.extractTerms(func(function string, rows *pg.SelectStmt) (*pg.Node, error) {
		sql, err := relational.DeparseStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: rows}})
		if err != nil {
			return nil, err
		}
		term := statement
		term.SQL = sql
		term.Use = UseRows
		unit, err := Analyze(term)
		aggregation.Terms = append(aggregation.Terms, Term{unit, function})
		return pg.MakeAConstIntNode(0, 0), err
	})
	if err != nil {
		return nil, err
	}
	readsTable := syntax.Contains(remainder, func(node any) bool {
		_, isRelation := node.(*pg.RangeVar)
		return isRelation
	})
	if readsTable || len(aggregation.Terms) == 0 {
		return nil, obstacle.New("Make that a separate check.", "it reads a table outside a sum or count")
	}
	return aggregation, nil
}

// Combine returns the query with each term replaced by the SQL expression that
// getTotal returns for its index. That must have the type of the call's result.
func (a *Aggregation) Combine(getTotal func(index int) string) (string, error) {
	index := -1
	remainder, err := a.extractTerms(func(string, *pg.SelectStmt) (*pg.Node, error) {
		index++
		return syntax.ParseExpression(getTotal(index)), nil
	})
	if err != nil {
		return "", err
	}
	return relational.DeparseStatement(remainder)
}

// extractTerms replaces each call by what replaceTerm returns for the query of
// its arguments, and removes the FROM and WHERE clauses of the call's own query.
func (a *Aggregation) extractTerms(replaceTerm func(function string, rows *pg.SelectStmt) (*pg.Node, error)) (*pg.Node, error) {
	parsed, err := parseTree(a.statement)
	if err != nil {
		return nil, err
	}
	unmaintainable := obstacle.New("Use only plain sum and count, each over a query without GROUP BY.", "it has an aggregate that cannot be maintained by key")
	var queries []*pg.SelectStmt
	syntax.Walk(parsed.root, func(node any) bool {
		query, _ := node.(*pg.SelectStmt)
		if len(query.GetFromClause()) > 0 {
			queries = append(queries, query)
		}
		return len(query.GetFromClause()) == 0
	})
	for _, query := range queries {
		// A FROM clause that remained could correlate a term with its rows.
		calls := parsed.scopes[query].aggregates
		if len(calls) == 0 || len(query.GroupClause) > 0 || query.WithClause != nil {
			return nil, unmaintainable
		}
		replacements := map[*pg.FuncCall]*pg.Node{}
		for _, call := range calls {
			schema, function := syntax.SplitName(call.Funcname)
			if schema != "" || !slices.Contains([]string{"sum", "count"}, function) || call.AggDistinct || call.Over != nil {
				return nil, unmaintainable
			}
			replacements[call], err = replaceTerm(function, buildTermQuery(query, call))
			if err != nil {
				return nil, err
			}
		}
		query.FromClause = nil
		query.WhereClause = nil
		replaceNodes(query, func(node *pg.Node) *pg.Node { return replacements[node.GetFuncCall()] })
	}
	return parsed.root, nil
}

func buildTermQuery(query *pg.SelectStmt, call *pg.FuncCall) *pg.SelectStmt {
	value := pg.MakeAConstIntNode(1, 0)
	if len(call.Args) > 0 {
		value = call.Args[0]
	}
	rows := &pg.SelectStmt{
		TargetList:  []*pg.Node{pg.MakeResTargetNodeWithNameAndVal(TermColumn, value, 0)},
		FromClause:  query.FromClause,
		WhereClause: query.WhereClause,
	}
	if call.AggFilter != nil {
		(&scope{node: rows}).addCondition(call.AggFilter)
	}
	return rows
}
