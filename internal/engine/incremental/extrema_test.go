package incremental

import "testing"

func TestGroupsOfExtremaEqualTheirRepairedForms(t *testing.T) {
	t.Parallel()
	for name, extrema := range map[string]string{
		"filtered minimum":       `min(id) FILTER (WHERE b > 1), count(*)`,
		"expression of a filter": `coalesce(max(id) FILTER (WHERE b > 1), -1), count(*)`,
		"filter prevents error":  `min(12 / b) FILTER (WHERE b <> 0), count(*)`,
		"minimum and maximum":    `min(id), max(id)`,
		"minima of two columns":  `min(id), min(b)`,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 12, func(int) string {
				return `SELECT x, y, count(*), max(total) FROM (SELECT ` + extrema + `, sum(id) FROM plain GROUP BY a) g (x, y, total) GROUP BY x, y`
			})
		})
	}
}

func TestExtremumIsNotEvaluatedForOtherRows(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"filter":     `SELECT max(12 / b) FILTER (WHERE abs(abs(abs(b))) <> 0) FROM plain`,
		"expression": `SELECT k.id, g.a FROM keyless k JOIN (SELECT a, max(id - 1) m FROM plain GROUP BY a HAVING max(id) > 1) g ON 4 / g.m = k.a`,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 12, func(int) string { return statement })
		})
	}
}
