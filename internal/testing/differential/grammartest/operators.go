package grammartest

import "fmt"

// operatorSchema has enough rows for kept totals, for an index in the server's memory, and
// for PostgreSQL to choose among its plans. No index has items.code.
var operatorSchema = []string{
	"CREATE TABLE owners (id integer PRIMARY KEY, region integer, quota integer)",
	"CREATE TABLE items (id integer PRIMARY KEY, owner_id integer, kind integer, code integer, amount numeric)",
	"CREATE TABLE notes (owner_id integer, weight integer)",
	"CREATE TABLE results (case_number integer, c1 text, c2 text)",
	"INSERT INTO owners SELECT id, id % 4, id * 7 % 50 FROM generate_series(1, 40) id",
	"INSERT INTO items SELECT id, id % 400, id % 5, id % 3000, id * 37 % 1000 / 10.0 FROM generate_series(1, 12000) id",
	"INSERT INTO notes SELECT id % 45, id FROM generate_series(1, 60) id",
	"CREATE INDEX ON items (owner_id)",
	"ANALYZE owners, items, notes",
}

// operatorQueries have two columns and few rows, and together have every relational operator.
var operatorQueries = []string{
	"SELECT i.id, i.amount + o.quota FROM items i JOIN owners o ON o.id = i.code WHERE o.id <= 12",
	"SELECT o.id, i.amount FROM owners o LEFT JOIN items i ON i.id = o.id AND i.amount > o.quota",
	"SELECT o.quota, n.weight FROM owners o FULL JOIN notes n ON n.owner_id = o.id",
	"SELECT o.id, i.id FROM owners o, LATERAL (SELECT id FROM items WHERE code = o.id ORDER BY amount DESC, id LIMIT 2) i",
	"SELECT id, quota FROM owners o WHERE NOT EXISTS (SELECT FROM items WHERE code = o.id AND amount < o.quota)",
	"SELECT id, quota FROM owners o WHERE quota * 60 < (SELECT sum(amount) FROM items WHERE owner_id = o.id)",
	"SELECT kind, sum(amount) FROM items GROUP BY ROLLUP (kind)",
	"SELECT max(amount), count(*) FROM items",
	"SELECT DISTINCT kind, amount > 99 FROM items WHERE id <= 20",
	"SELECT id, rank() OVER (PARTITION BY region ORDER BY quota) FROM owners",
	"SELECT id, amount FROM items ORDER BY amount DESC NULLS LAST, id LIMIT 8",
	"SELECT id, quota FROM owners ORDER BY quota, id",
	"SELECT id, region FROM owners UNION SELECT id, kind FROM items WHERE id <= 20",
	"SELECT id, quota % 2 FROM owners INTERSECT SELECT code, kind % 2 FROM items WHERE id <= 20",
	"SELECT id, quota % 2 FROM owners EXCEPT SELECT code, kind % 2 FROM items WHERE id <= 20",
	"WITH RECURSIVE chain AS (SELECT id, quota FROM owners WHERE id <= 12 UNION SELECT o.id, o.quota FROM chain c JOIN owners o ON o.id = c.quota) TABLE chain",
}

// GenerateOperatorScenario returns one case for each of operatorQueries. Its change stores
// the query's rows, its effects have them too, and customers write what the query reads.
func GenerateOperatorScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	scenario := Scenario{Seed: seed, Setup: operatorSchema}
	for index, query := range operatorQueries {
		from := " FROM (" + query + ") AS q (c1, c2)"
		generated := Case{
			PlanSeed: g.random.Uint64(),
			Statements: []Statement{
				{SQL: fmt.Sprintf("INSERT INTO results SELECT %d, c1::text, c2::text", index) + from},
				{SQL: fmt.Sprintf("UPDATE owners SET quota = quota + 1 WHERE id = %d", g.drawInteger(13, 40))},
			},
			Effects: []string{"SELECT DISTINCT '" + KeyPlaceholder + "-' || md5(ROW(c1, c2)::text) AS idempotency_key, '{}'::jsonb AS payload" + from},
		}
		for pointIndex, phase := range []Phase{PhaseBeforeFence, PhaseBeforeFence, PhaseBeforeFence, PhaseBeforeLanding, PhaseBeforeLanding} {
			generated.Transactions = append(generated.Transactions, Transaction{Phase: phase, PointIndex: pointIndex, Statements: g.generateOperatorWrites()})
		}
		scenario.Cases = append(scenario.Cases, generated)
	}
	return scenario
}

func (g *generator) generateOperatorWrites() []string {
	drawID := func() int { return g.drawInteger(1, 12) }
	drawAmount := func() string { return g.pickText("NULL", "0.125", "3", fmt.Sprint(100+g.allocateNumber())) }
	return []string{
		fmt.Sprintf("UPDATE owners SET quota = %d, region = %d WHERE id = %d", g.drawInteger(0, 49), g.drawInteger(0, 3), drawID()),
		fmt.Sprintf("INSERT INTO items VALUES (%d, %d, %d, %d, %s) ON CONFLICT (id) DO UPDATE SET (owner_id, kind, code, amount) = "+
			"(excluded.owner_id, excluded.kind, excluded.code, excluded.amount)", drawID(), drawID(), g.drawInteger(0, 5), drawID(), drawAmount()),
		fmt.Sprintf("DELETE FROM items WHERE id = %d", drawID()+3000*g.drawInteger(0, 1)),
		fmt.Sprintf("INSERT INTO notes VALUES (%d, %d)", g.drawInteger(35, 50), drawID()),
	}
}
