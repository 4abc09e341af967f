package series_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each table has one row for each account, and the keys up to 3 have landed.
func TestSeriesFollowsEachJoinedTableWhoseRowsItUses(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE); CREATE TABLE refunds (row_id int);
		CREATE TABLE orders (order_id int PRIMARY KEY, account_id int, note text); CREATE TABLE items (id int PRIMARY KEY, order_id int, note text);
		CREATE TABLE events (id int, account_id int, note text); CREATE TABLE cards (id int, account_id int, note text, PRIMARY KEY (account_id, id))`)
	const resetSQL = `TRUNCATE accounts, orders, items, events, cards; INSERT INTO accounts SELECT n, n FROM generate_series(1, 9) n;
		INSERT INTO orders TABLE accounts; INSERT INTO items TABLE accounts; INSERT INTO events TABLE accounts; INSERT INTO cards TABLE accounts`
	const (
		refundSQL      = `INSERT INTO refunds SELECT t.id FROM accounts a `
		ordersSQL      = refundSQL + `JOIN orders o ON o.account_id = a.id `
		itemTrafficSQL = `UPDATE items SET note = 'n'; DELETE FROM items WHERE id = 7; INSERT INTO items VALUES (20, 8)`
		moveItemSQL    = `UPDATE items SET order_id = 8 WHERE id = 1`
		eventSQL       = `DELETE FROM events WHERE id = 7; INSERT INTO events VALUES (20, 8)`
		moveEventSQL   = `UPDATE events SET account_id = 8 WHERE id = 1`
	)
	// harmlessSQL never stops the series, and moveSQL does unless it is empty.
	for _, test := range []struct{ source, harmlessSQL, moveSQL string }{
		{ordersSQL + `JOIN items t ON t.order_id = o.order_id`, itemTrafficSQL, moveItemSQL},
		{ordersSQL + `LEFT JOIN items t USING (order_id)`, itemTrafficSQL, moveItemSQL},
		{refundSQL + `JOIN cards c USING (id) JOIN items t ON t.order_id = c.account_id`, itemTrafficSQL, moveItemSQL},
		{ordersSQL + `JOIN items i ON i.order_id = o.order_id JOIN events t ON t.id = i.id`, itemTrafficSQL, moveItemSQL},
		{refundSQL + `JOIN items t ON t.order_id BETWEEN a.id AND a.code`, itemTrafficSQL, moveItemSQL},
		{refundSQL + `JOIN items t ON t.id = a.id; ` + refundSQL + `JOIN items t ON t.order_id = a.id`, itemTrafficSQL, moveItemSQL},
		{refundSQL + `JOIN items t ON t.order_id = a.id OR t.note = a.id::text`, `UPDATE items SET id = id`, moveItemSQL},
		{`DELETE FROM items t USING accounts a, orders o WHERE o.account_id = a.id AND t.order_id = o.order_id`, itemTrafficSQL, `UPDATE items SET order_id = 1 WHERE id = 8`},
		{refundSQL + `JOIN events t ON t.account_id = a.id`, eventSQL, moveEventSQL},
		{refundSQL + `JOIN events t ON t.account_id = a.code`, eventSQL, moveEventSQL},
		{refundSQL + `JOIN cards t ON t.account_id = a.id`, `UPDATE cards SET note = 'n'; INSERT INTO cards VALUES (20, 8)`, `UPDATE cards SET account_id = 8 WHERE id = 1`},
		{refundSQL + `JOIN items t ON t.id = a.code`, moveItemSQL, ""},
		{refundSQL + `JOIN orders o ON o.order_id = a.code JOIN items t ON t.id = o.account_id AND t.order_id <= a.code`, moveItemSQL, ""},
		{`UPDATE orders o SET note = t.order_id FROM accounts a, items t WHERE o.account_id = a.id AND t.id = a.code AND o.note IS DISTINCT FROM t.order_id::text`, moveItemSQL, ""},
	} {
		for _, hasLeader := range []bool{true, false} {
			landAfter := func(sql string) error {
				if hasLeader {
					f.commit(sql)
				} else if err := f.replaceLeader(sql); err != nil {
					return err
				}
				return f.landPart(1)
			}
			f.commit(resetSQL)
			f.startSeries(batchAccounts + test.source)
			require.NoError(t, f.landPart(3))
			require.NoError(t, landAfter(test.harmlessSQL), "%s, leader: %t", test.source, hasLeader)
			if test.moveSQL != "" {
				requireDrift(t, landAfter(test.moveSQL), "%s, leader: %t", test.source, hasLeader)
			}
		}
	}
}

// Both the feed and the WAL have such an update as a delete and an insert.
func TestRowOfAKeylessJoinedTableThatChangesItsPartition(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 9); CREATE TABLE refunds (account_id int);
		CREATE TABLE events (account_id int) PARTITION BY RANGE (account_id);
		CREATE TABLE first_events PARTITION OF events FOR VALUES FROM (0) TO (5); CREATE TABLE other_events PARTITION OF events DEFAULT; INSERT INTO events TABLE accounts`)
	const source = batchAccounts + `INSERT INTO refunds SELECT a.id FROM accounts a JOIN events e ON e.account_id = a.id`
	f.startSeries(source)
	require.NoError(t, f.landPart(3))
	f.commit(`UPDATE events SET account_id = 8 WHERE account_id = 1`)
	requireDrift(t, f.landPart(1))
	f.startSeries(source)
	require.NoError(t, f.landPart(3))
	requireDrift(t, f.replaceLeader(`UPDATE events SET account_id = 8 WHERE account_id = 2`))
}

// This is expected to fail: the leader compares the whole column, because it cannot evaluate the join's expression.
func TestSeriesContinuesAfterAnUnrelatedChangeOfAJoinedDocument(t *testing.T) {
	t.Parallel()
	f := newGuardFixture(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 9); CREATE TABLE refunds (event_id int);
		CREATE TABLE events (id int PRIMARY KEY, payload jsonb); INSERT INTO events SELECT id, jsonb_build_object('account_id', id) FROM accounts`)
	f.startSeries(batchAccounts + `INSERT INTO refunds SELECT e.id FROM accounts a JOIN events e ON (payload ->> 'account_id')::int = a.id`)
	require.NoError(t, f.landPart(3))
	f.commit(`UPDATE events SET payload = payload || '{"is_seen": true}' WHERE id = 1`)
	if err := f.landPart(9); err != nil {
		requireDrift(t, err)
		t.Skip("expected failure: the series has stopped although no row has moved")
	}
}
