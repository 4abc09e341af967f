package shadow

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
)

func (p *plan) getTerm(number int) decompose.Term {
	for _, sums := range p.aggregations {
		if index := number - sums.firstTerm; index < len(sums.Terms) {
			return sums.Terms[index]
		}
	}
	return decompose.Term{}
}

// findTermTypes returns the result type of each term, by number. It needs a
// workspace. Only exact sums can be maintained by subtraction.
func (p *plan) findTermTypes(ctx context.Context, connection *pgx.Conn) (map[int]string, error) {
	types := map[int]string{}
	for _, anchor := range p.tables {
		for _, step := range anchor.steps {
			if step.term == 0 {
				continue
			}
			sql, err := p.retargetStep(anchor, step)
			if err != nil {
				return nil, err
			}
			var typeName string
			if err := connection.QueryRow(ctx, fmt.Sprintf(`SELECT pg_typeof(%s(%s))::text FROM (%s) q WHERE false`,
				p.getTerm(step.term).Function, decompose.TermColumn, sql)).Scan(&typeName); err != nil {
				return nil, p.program.TranslateError(step.Step, err)
			}
			if types[step.term] = typeName; typeName != "bigint" && typeName != "numeric" {
				return nil, p.explain(decompose.NewObstacle("Cast the addend to numeric.", "it has a sum of type %s", typeName), &step.Step)
			}
		}
	}
	return types, nil
}

// bindAggregations returns each check that reads totals, a FROM item, instead of tables.
func (j *job) bindAggregations(totals string) (checks []boundStep, err error) {
	for _, sums := range j.aggregations {
		sql, err := sums.Combine(j.now, func(index int) string {
			total := `CASE WHEN sum(row_count) > 0 THEN sum(value) END`
			if sums.Terms[index].Function == "count" {
				total = `coalesce(sum(row_count), 0)`
			}
			return fmt.Sprintf(`(SELECT %s AS %s FROM %s WHERE term = %d)::pg_catalog.%s`, total, sums.Terms[index].Function, totals, sums.firstTerm+index,
				map[string]string{"bigint": "int8", "numeric": "numeric"}[j.termTypes[sums.firstTerm+index]])
		})
		if err != nil {
			return nil, err
		}
		checks = append(checks, boundStep{stagedStep{Step: sums.Step}, execution.WrapCheck(sql)})
	}
	return checks, nil
}
