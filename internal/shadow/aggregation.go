package shadow

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
	"github.com/pgland/pgland/model"
)

// aggregation is a check or an effect query whose terms are numbered from firstTerm.
type aggregation struct {
	execution.Step
	*keyed.Aggregation
	firstTerm int
}

// totalsSource is the source of the effects of aggregations. Its only key is "".
var totalsSource = &table{Table: &catalog.Table{}}

func (p *plan) getTerm(number int) keyed.Term {
	for _, sums := range p.aggregations {
		index := number - sums.firstTerm
		if index < len(sums.Terms) {
			return sums.Terms[index]
		}
	}
	return keyed.Term{}
}

// formatTermStore returns SQL that records the addends of a term in rows, a FROM item. Job 0, a
// comparison, only returns their totals. A sum has the largest scale of its addends, which no
// subtraction would lower again, so there is one total for each scale.
func (p *plan) formatTermStore(number int, rows, source string, jobID int64) string {
	addend := "q." + keyed.TermColumn
	if p.getTerm(number).Function == "count" {
		addend = "1"
	}
	addends := fmt.Sprintf(`SELECT %s, %d, %s::numeric AS value FROM %s WHERE num_nonnulls(q.%s) = 1`, source, number, addend, rows, keyed.TermColumn)
	if jobID == 0 {
		return fmt.Sprintf(`SELECT format('(%d, %%L, %%s)', sum(value), count(*)) FROM (%s) addends GROUP BY scale(value)`, number, addends)
	}
	return fmt.Sprintf(`WITH stored AS (INSERT INTO pgland_shadow.terms_%d %s RETURNING value)
		INSERT INTO pgland_shadow.totals_%[1]d SELECT %[3]d, sum(value), count(*) FROM stored GROUP BY scale(value)`, jobID, addends, number)
}

// findTermTypes returns the result type of each term, by number. It needs a
// workspace. Only exact sums can be maintained by subtraction.
func (p *plan) findTermTypes(ctx context.Context, connection *pgx.Conn) (map[int]string, error) {
	types := map[int]string{}
	for _, anchor := range p.tables {
		for _, step := range anchor.listSteps(func(step stagedStep) bool { return step.term > 0 }) {
			sql, err := p.retargetStep(anchor, step)
			if err != nil {
				return nil, err
			}
			var typeName string
			err = connection.QueryRow(ctx, fmt.Sprintf(`SELECT pg_typeof(pg_catalog.%s(%s))::text FROM (%s) q WHERE false`,
				p.getTerm(step.term).Function, keyed.TermColumn, sql)).Scan(&typeName)
			if err != nil {
				return nil, p.program.TranslateError(step.Step, err)
			}
			if typeName != "bigint" && typeName != "numeric" {
				return nil, p.explain(obstacle.New("Cast the addend to numeric.", "it has a sum of type %s", typeName), &step.Step)
			}
			types[step.term] = typeName
		}
	}
	return types, nil
}

// bindAggregations returns each aggregation as a query that reads totals, a FROM item, instead of tables.
func (j *job) bindAggregations(totals string) ([]boundStep, error) {
	var steps []boundStep
	for _, sums := range j.aggregations {
		sql, err := sums.Combine(func(index int) string {
			total := `sum(value)`
			if sums.Terms[index].Function == "count" {
				total = `coalesce(sum(value), 0)`
			}
			return fmt.Sprintf(`(SELECT %s FROM (SELECT sum(value) AS value FROM %s WHERE term = %d GROUP BY scale(value) HAVING sum(row_count) > 0) scales)::%s`,
				total, totals, sums.firstTerm+index, j.termTypes[sums.firstTerm+index])
		})
		if err != nil {
			return nil, j.explain(err, &sums.Step)
		}
		steps = append(steps, boundStep{stagedStep: stagedStep{Step: sums.Step}, sql: wrapQuery(sums.Step, j.routines.Rewrite(sql, temporarySchema))})
	}
	return steps, nil
}

// queueAggregations evaluates steps, a result of bindAggregations.
func (b *stagingBatch) queueAggregations(steps []boundStep) {
	result := &batchResult{source: totalsSource, keys: []string{""}, effects: map[string][]model.Effect{}}
	b.results = append(b.results, result)
	for _, step := range steps {
		b.queueQuery(step, result)
	}
}
