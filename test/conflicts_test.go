package test

import (
	"context"
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/checker"
	"github.com/pgland/pgland/model"
)

var (
	conflictSeed          = flag.Uint64("conflict-seed", 1, "seed of TestProposalsUnderConflictingWrites")
	conflictProposalCount = flag.Int("conflict-proposals", 60, "number of proposals in TestProposalsUnderConflictingWrites")
)

const conflictSchemaSQL = `
	CREATE TABLE groups (id integer PRIMARY KEY, total bigint NOT NULL DEFAULT 0, factor integer NOT NULL DEFAULT 1);
	CREATE TABLE items (id integer PRIMARY KEY, group_id integer NOT NULL REFERENCES groups, amount bigint NOT NULL, code integer UNIQUE);
	CREATE TABLE notes (id integer PRIMARY KEY, item_id integer REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE, amount bigint NOT NULL) PARTITION BY RANGE (id);
	CREATE TABLE notes_low PARTITION OF notes FOR VALUES FROM (MINVALUE) TO (7);
	CREATE TABLE notes_high PARTITION OF notes FOR VALUES FROM (7) TO (MAXVALUE);
	CREATE TABLE orders (item_id integer NOT NULL, price bigint);
	CREATE VIEW weighted AS SELECT i.id, i.amount * g.factor AS amount FROM items i JOIN groups g ON g.id = i.group_id;
	CREATE FUNCTION get_amount(item integer) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN coalesce((SELECT amount FROM items WHERE id = item), -1); END $$;
	CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.price := get_amount(NEW.item_id); RETURN NEW; END $$;
	CREATE TRIGGER set_price BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_price();
	INSERT INTO groups SELECT generate_series(1, 12);
	INSERT INTO items SELECT id, id, id, id FROM generate_series(1, 12) id;
	INSERT INTO notes SELECT id, id, id FROM generate_series(1, 12) id`

// In each template, every # stands for its own number from 1 to 12.
var (
	customerTemplates = []string{
		"UPDATE items SET amount = amount + 1 WHERE id = #",
		"UPDATE items SET group_id = # WHERE id = #",
		"UPDATE items SET code = nullif(#, #) WHERE id = #",
		"UPDATE items SET id = # WHERE id = #",
		"DELETE FROM items WHERE id = #",
		"INSERT INTO items VALUES (#, #, #, NULL) ON CONFLICT DO NOTHING",
		"INSERT INTO items VALUES (#, #, #, NULL) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 2",
		"INSERT INTO notes VALUES (#, #, #) ON CONFLICT (id) DO UPDATE SET amount = notes.amount + 1, item_id = excluded.item_id",
		"UPDATE notes SET id = # WHERE id = #",
		"UPDATE groups SET factor = # WHERE id = #",
		"UPDATE groups SET total = total + 1 WHERE id = #",
		"INSERT INTO orders VALUES (#)",
	}
	// Each statement writes something that depends on what it read, so a stale
	// read shows in the rows that land.
	statementTemplates = []string{
		"INSERT INTO totals SELECT coalesce(sum(amount), 0) FROM items WHERE group_id = #",
		"INSERT INTO totals SELECT count(*) FROM items WHERE id = #",
		"INSERT INTO totals SELECT count(*) FROM items WHERE code = #",
		"INSERT INTO totals SELECT count(*) FROM items WHERE code IS NULL AND id BETWEEN # AND #",
		"INSERT INTO totals SELECT count(*) FROM items WHERE amount % 2 = 0 AND id IN (#, #)",
		"INSERT INTO totals SELECT count(*) FROM orders WHERE item_id = #",
		"INSERT INTO totals SELECT coalesce((SELECT amount FROM weighted WHERE id = #), -1)",
		"INSERT INTO totals SELECT coalesce((SELECT id FROM items WHERE id > # ORDER BY amount, id LIMIT 1), -1)",
		"INSERT INTO totals SELECT coalesce((SELECT length(items::text) FROM items WHERE id = #), -1)",
		"INSERT INTO totals SELECT count(*) FROM groups g LEFT JOIN items i ON i.group_id = g.id WHERE g.id = # AND i.id IS NULL",
		"INSERT INTO totals SELECT count(*) FROM groups g WHERE g.id = # AND NOT EXISTS (SELECT FROM items WHERE id = g.factor)",
		"INSERT INTO totals SELECT coalesce(sum(amount), 0) FROM notes_high WHERE item_id = #",
		"INSERT INTO totals VALUES (get_amount(#))",
		"INSERT INTO orders VALUES (#)",
		"UPDATE groups SET total = total + get_amount(factor) WHERE id = #",
		"UPDATE groups g SET total = total + (SELECT count(*) FROM items WHERE group_id = g.id) WHERE id = #",
		"UPDATE groups g SET total = g.total + other.total FROM groups other WHERE g.id = # AND other.id = #",
		"UPDATE items SET amount = amount + 3 WHERE group_id = #",
		"UPDATE items SET amount = amount + 3 WHERE id IN (#, #)",
		"UPDATE items SET amount = amount + 3 WHERE id = # AND amount % 2 = 0",
		"UPDATE notes SET amount = amount + 3 WHERE id = #",
		"DELETE FROM items WHERE id = #",
		"INSERT INTO items VALUES (#, #, 0, #) ON CONFLICT DO NOTHING",
		"MERGE INTO items i USING (VALUES (#)) s (id) ON i.id = s.id WHEN MATCHED THEN UPDATE SET amount = i.amount + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, 0, NULL)",
		"WITH removed AS (DELETE FROM notes WHERE item_id = # RETURNING amount) INSERT INTO totals SELECT coalesce(sum(amount), 0) FROM removed",
	}
	checkTemplates = []string{
		"SELECT id FROM items WHERE id = # AND amount % 3 = 0",
		"SELECT 1 FROM items WHERE group_id > # HAVING sum(amount) % 3 = 0",
		"SELECT 1 FROM notes HAVING count(*) % 3 = 0",
	}
)

func drawSQL(random *rand.Rand, templates []string) string {
	sql := templates[random.IntN(len(templates))]
	for strings.Contains(sql, "#") {
		sql = strings.Replace(sql, "#", strconv.Itoa(1+random.IntN(12)), 1)
	}
	return sql
}

// drawSource makes every other proposal too slow for the fence, so that its
// reads are validated against the change feed.
func drawSource(random *rand.Rand) string {
	statements := []string{drawSQL(random, statementTemplates)}
	if random.IntN(2) == 0 {
		statements = append(statements, "SELECT pg_sleep(0.03)")
	}
	if random.IntN(3) == 0 {
		statements = append(statements, drawSQL(random, statementTemplates))
	}
	source := "-- pgland:drift 100%\n" + strings.Join(statements, ";\n") + ";\n"
	if random.IntN(5) == 0 {
		source += "-- pgland:check drawn\n" + drawSQL(random, checkTemplates)
	}
	return source
}

// P2: customers and proposals insert, move and delete the same few rows. Many
// proposals are refused, and each one that lands must equal its re-execution.
func TestProposalsUnderConflictingWrites(t *testing.T) {
	t.Parallel()
	const customerCount, authorCount, customerPause = 2, 3, 5 * time.Millisecond
	h := newConfiguredHarness(t, "scheduler.contention_timeout = '5s'")
	h.execute(conflictSchemaSQL)
	require.NoError(t, h.Install(h.ctx))
	h.startChecker(checker.DefaultProbeInterval)

	ctx, stopCustomers := context.WithCancel(h.ctx)
	var customers sync.WaitGroup
	defer customers.Wait()
	defer stopCustomers()
	for index := range uint64(customerCount) {
		random := rand.New(rand.NewPCG(*conflictSeed, index+1))
		customers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(customerPause) {
				// Constraint violations are expected.
				_, _ = h.database.Exec(h.ctx, drawSQL(random, customerTemplates))
			}
		})
	}
	var authors errgroup.Group
	authors.SetLimit(authorCount)
	random := rand.New(rand.NewPCG(*conflictSeed, 0))
	for range *conflictProposalCount {
		source := drawSource(random)
		authors.Go(func() error {
			proposal, err := h.api.Run(h.ctx, client.Submission{Source: source}, h.newRecorder(source))
			if err == nil && (proposal.Reason == model.ReasonContention || proposal.Reason == model.ReasonUnsupported) {
				t.Logf("%v\n%s", proposal.Verdict.Refusal, source)
			}
			return err
		})
	}
	require.NoError(t, authors.Wait())
	stopCustomers()
	customers.Wait()

	report := h.finishChecker()
	t.Log(report)
	require.NoError(t, report.Err())
	require.GreaterOrEqual(t, report.LandedCount, *conflictProposalCount/4)
}
