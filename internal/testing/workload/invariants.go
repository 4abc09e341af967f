package workload

// Invariant is a condition that holds in every snapshot of the dataset, under
// the load and after any generated proposal.
type Invariant struct {
	Name string
	// SQL is one query without parameters. It returns one text column, and one
	// row for each violation.
	SQL string
	// IsCheap is true if the query's cost does not grow with the dataset.
	IsCheap bool
}

// Invariants lists the invariants of the dataset.
var Invariants = []Invariant{
	{
		Name:    "reserves_sum_to_zero",
		SQL:     "SELECT 'sum=' || sum(amount) FROM reserves HAVING sum(amount) <> 0",
		IsCheap: true,
	},
	{
		Name:    "markers_are_paired",
		SQL:     "SELECT 'name=' || name FROM proposal_markers GROUP BY name HAVING count(*) <> 2",
		IsCheap: true,
	},
	{
		Name: "balances_equal_ledger",
		SQL: `SELECT format('id=%s balance=%s ledger=%s', a.id, a.balance, l.total)
			FROM accounts a
			LEFT JOIN (SELECT account_id, sum(amount) AS total FROM ledger GROUP BY 1) l ON l.account_id = a.id
			WHERE a.id <> 1 AND a.balance <> coalesce(l.total, 0)`,
	},
}
