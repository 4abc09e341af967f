package decompose

import (
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

// TermColumn is the name of the column that a Term's query returns.
const TermColumn = "pgland_value"

// Aggregation is a query that reads tables only through sum and count, without
// GROUP BY. Its result can be maintained by subtracting and adding the terms of
// the keys that change.
type Aggregation struct {
	Terms []Term

	schema *Schema
	sql    string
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
func (s *Schema) AnalyzeAggregation(sql string, isWritten func(*catalog.Table) bool) (*Aggregation, error) {
	aggregation := &Aggregation{schema: s, sql: sql}
	remainder, err := aggregation.extractTerms(func(function string, rows *pg.SelectStmt) (*pg.Node, error) {
		termSQL, err := syntax.FormatStatement(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: rows}})
		if err != nil {
			return nil, err
		}
		unit, err := s.Analyze(termSQL, isWritten)
		aggregation.Terms = append(aggregation.Terms, Term{unit, function})
		return pg.MakeAConstIntNode(0, 0), err
	})
	if err != nil {
		return nil, err
	}
	if _, err := s.newPurityChecker().checkTree(remainder); err != nil {
		return nil, err
	}
	return aggregation, walkUntilError(remainder, func(node any) error {
		if relation, ok := node.(*pg.RangeVar); ok {
			return NewObstacle("Make that a separate check.", "it reads %s outside a sum or count", relation.Relname)
		}
		return nil
	})
}

// Combine returns the query with each term replaced by the SQL expression that
// getTotal returns for its index. That must have the type of the call's result.
func (a *Aggregation) Combine(now time.Time, getTotal func(index int) string) (string, error) {
	index := -1
	remainder, err := a.extractTerms(func(string, *pg.SelectStmt) (*pg.Node, error) {
		index++
		return parseExpression(getTotal(index))
	})
	if err != nil {
		return "", err
	}
	if err := replaceTime(remainder, now); err != nil {
		return "", err
	}
	return syntax.FormatStatement(remainder)
}

// extractTerms replaces each call by what replaceTerm returns for the query of
// its arguments, and removes the FROM and WHERE clauses of the call's own query.
func (a *Aggregation) extractTerms(replaceTerm func(function string, rows *pg.SelectStmt) (*pg.Node, error)) (*pg.Node, error) {
	parsed, err := a.schema.parseTree(a.sql)
	if err != nil {
		return nil, err
	}
	if err := checkDeparsing(parsed.root); err != nil {
		return nil, err
	}
	obstacle := NewObstacle("Use only plain sum and count, each over a query without GROUP BY.", "it has an aggregate that cannot be maintained by key")
	replacements := map[*pg.FuncCall]*pg.Node{}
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
		calls := parsed.listAggregates(query)
		if len(calls) == 0 || len(query.GroupClause) > 0 || query.WithClause != nil {
			return nil, obstacle
		}
		for _, candidate := range calls {
			call, _ := candidate.(*pg.FuncCall)
			_, function := syntax.SplitName(call.GetFuncname())
			if !slices.Contains([]string{"sum", "count"}, function) || call.AggDistinct || call.Over != nil {
				return nil, obstacle
			}
			if replacements[call], err = replaceTerm(function, buildTermQuery(query, call)); err != nil {
				return nil, err
			}
		}
		query.FromClause, query.WhereClause = nil, nil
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
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithNameAndVal(TermColumn, value, 0)},
		FromClause: query.FromClause, Op: pg.SetOperation_SETOP_NONE, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT,
	}
	if conditions := slices.Concat(listConjuncts(query.WhereClause), listConjuncts(call.AggFilter)); len(conditions) == 1 {
		rows.WhereClause = conditions[0]
	} else if len(conditions) > 1 {
		rows.WhereClause = pg.MakeBoolExprNode(pg.BoolExprType_AND_EXPR, conditions, 0)
	}
	return proto.CloneOf(rows)
}
