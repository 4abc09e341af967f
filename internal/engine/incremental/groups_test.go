package incremental

import "testing"

func TestReferencesToGroupsEqualTheirRepairedForms(t *testing.T) {
	t.Parallel()
	for name, sql := range map[string]string{
		"subquery on a subtotal":    `SELECT b, (SELECT o.b FROM plain o WHERE o.id = k.a), sum(id) FROM keyless k GROUP BY b, ROLLUP (a)`,
		"subquery on the empty set": `SELECT (SELECT max(o.b) FROM plain o WHERE o.id = k.a), sum(id) FROM keyless k GROUP BY ROLLUP (a)`,
		"grouped comparison":        `SELECT a > 0, sum(id) FROM plain GROUP BY 1 HAVING a > 0 AND sum(id) > 3`,
		"grouped conjunction":       `SELECT sum(id) FROM plain GROUP BY a BETWEEN 1 AND 3 HAVING a BETWEEN 1 AND 3`,
		"comparison of another set": `SELECT a, sum(id) FROM plain GROUP BY GROUPING SETS ((a), (a > 1)) HAVING a > 1`,
		"dependent column":          `SELECT p.a, p.b, sum(k.id) FROM plain p JOIN keyless k USING (a) GROUP BY p.id, p.b > 1`,
		"filter prevents error":     `SELECT max(12 / b) FILTER (WHERE lower(trim(b::text)) <> '0') FROM plain`,
	} {
		t.Run(name, func(t *testing.T) { runSeeds(t, 4, func(int) string { return sql }) })
	}
}
