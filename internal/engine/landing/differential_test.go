package landing_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/plan"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var trialCount = flag.Int("landing.trials", 6, "landings per proposal in the differential test")

const (
	shopTablesSQL = `
		CREATE TABLE users (id int PRIMARY KEY, email text, points int NOT NULL);
		CREATE TABLE orders (id int PRIMARY KEY, user_id bigint, amount int NOT NULL);
		CREATE TABLE tiers (id int PRIMARY KEY, points int NOT NULL);
		CREATE TABLE vouchers (user_id int, amount int, PRIMARY KEY (user_id, amount));`
	resetShopSQL = `
		DELETE FROM users; DELETE FROM orders; DELETE FROM tiers; DELETE FROM vouchers;
		INSERT INTO users SELECT id, 'u' || least(id, 10), id % 5 FROM generate_series(1, 12) id;
		INSERT INTO orders SELECT id, 1 + id % 12, id % 3 FROM generate_series(1, 15) id;
		INSERT INTO tiers VALUES (1, 3), (2, 4);`
	dumpShopSQL = `SELECT concat_ws(E'\n', (SELECT array_agg(r ORDER BY r) FROM users r), (SELECT array_agg(r ORDER BY r) FROM orders r),
		(SELECT array_agg(r ORDER BY r) FROM vouchers r))`
	rankedOrdersSQL = `(SELECT id, amount, row_number() OVER (PARTITION BY user_id ORDER BY id) AS rank FROM orders)`
)

// drawShopWrite returns a statement on one row.
func drawShopWrite(random *rand.Rand) string {
	if random.IntN(30) == 0 {
		return fmt.Sprintf("UPDATE tiers SET points = %d WHERE id = 1", 2+random.IntN(3))
	}
	return fmt.Sprintf([]string{
		"INSERT INTO orders VALUES (%[1]d + 15, nullif(%[2]d, 0), %[3]d) ON CONFLICT DO NOTHING",
		"UPDATE orders SET user_id = nullif(%[2]d, 0), amount = %[3]d WHERE id = %[1]d",
		"DELETE FROM orders WHERE id = %d AND %d + %d > 0",
		"INSERT INTO users VALUES (%[1]d + 12, 'U' || nullif(%[2]d, 0), %[3]d) ON CONFLICT DO NOTHING",
		"UPDATE users SET email = 'u' || nullif(%[2]d, 0) WHERE id = %[1]d AND %[3]d >= 0",
		"UPDATE users SET points = %[3]d WHERE id = %[1]d AND %[2]d >= 0",
		"DELETE FROM users WHERE id = %d AND %d + %d > 0",
	}[random.IntN(7)], 1+random.IntN(15), random.IntN(15), random.IntN(6))
}

// attemptUnderWrites writes at random times until the fence, and just before it. It
// returns the writes that committed, all of which precede the attempt's commit.
func (f *fixture) attemptUnderWrites(current *landing.Landing, random *rand.Rand) (writes []string, err error) {
	write := func(sql string) {
		if _, err := f.customer.Exec(f.t.Context(), sql); sqlstate.GetCode(err) != pgerrcode.LockNotAvailable && assert.NoError(f.t, err) {
			writes = append(writes, sql)
		}
	}
	var writer sync.WaitGroup
	statements, delays := make([]string, random.IntN(5)), make([]time.Duration, 5)
	for index := range statements {
		statements[index], delays[index] = drawShopWrite(random), time.Duration(random.IntN(20))*time.Millisecond
	}
	writer.Go(func() {
		for index, sql := range statements {
			time.Sleep(delays[index])
			write(sql)
		}
	})
	lastWrites := []string{drawShopWrite(random), drawShopWrite(random)}[:random.IntN(3)]
	f.beforeFence = func() {
		writer.Wait()
		for _, sql := range lastWrites {
			write(sql)
		}
	}
	_, err = current.Attempt(f.t.Context())
	writer.Wait()
	return writes, err
}

func TestRewrittenStepsEqualPlainExecution(t *testing.T) {
	t.Parallel()
	const check = "INSERT INTO orders VALUES (100, 5, 1);\n-- pgland:check invariant\n"
	for name, source := range map[string]string{
		"row numbers":    `DELETE FROM orders WHERE id IN (SELECT id FROM ` + rankedOrdersSQL + ` r WHERE rank > 1);`,
		"group minimum":  `DELETE FROM users WHERE id NOT IN (SELECT min(id) FROM users GROUP BY lower(email));`,
		"cross join":     `INSERT INTO vouchers SELECT u.id, t.id FROM users u, tiers t WHERE u.points >= t.points;`,
		"grouped insert": `INSERT INTO vouchers SELECT user_id, sum(amount) FROM orders JOIN users u ON u.id = user_id GROUP BY 1 HAVING count(*) > 1 ON CONFLICT DO NOTHING;`,
		"ordered insert": `INSERT INTO vouchers SELECT id, 1 FROM users u WHERE NOT EXISTS (SELECT FROM orders WHERE user_id = u.id AND amount > 0) ORDER BY 1;`,
		"joined totals":  `UPDATE users u SET points = points + total FROM (SELECT user_id, sum(amount) total FROM orders GROUP BY 1) s WHERE user_id = u.id AND total > 1;`,
		"moved rows":     `UPDATE orders o SET user_id = user_id + 1 FROM ` + rankedOrdersSQL + ` r WHERE r.id = o.id AND rank > 1;`,
		"ranks":          `UPDATE orders o SET amount = rank FROM ` + rankedOrdersSQL + ` r WHERE r.id = o.id;`,
		"moves and ranks": `UPDATE orders SET user_id = user_id / 2;
			UPDATE orders o SET amount = rank FROM ` + rankedOrdersSQL + ` r WHERE r.id = o.id;`,
		"two keys": `DELETE FROM users a USING users b WHERE lower(a.email) = lower(b.email) AND a.id > b.id
			AND NOT EXISTS (SELECT FROM orders WHERE user_id = a.id AND amount = 2);`,
		"routed check": check + `SELECT FROM (SELECT rank() OVER (PARTITION BY email ORDER BY o.id) FROM users u JOIN orders o ON user_id = u.id) r WHERE rank > 3`,
		"earlier write": `UPDATE orders SET user_id = user_id + 2 WHERE id = 6;
			DELETE FROM orders a USING orders b WHERE a.user_id = b.user_id AND a.id > b.id;`,
		"restored write": `UPDATE orders SET user_id = user_id + 2 WHERE id = 6;
			INSERT INTO vouchers SELECT user_id, 0 FROM orders WHERE user_id > 0 GROUP BY 1 HAVING count(*) > 1;
			UPDATE orders SET user_id = user_id - 2 WHERE id = 6;
			INSERT INTO vouchers SELECT id, 9 FROM tiers;`,
		"temporary table": `CREATE TEMP TABLE pairs ON COMMIT DROP AS SELECT * FROM (SELECT id, min(id) OVER (PARTITION BY lower(email)) AS kept FROM users) r WHERE id <> kept;
			UPDATE orders SET user_id = kept FROM pairs WHERE user_id = pairs.id;
			DELETE FROM users USING pairs WHERE users.id = pairs.id;`,
		"window check":     check + `SELECT FROM ` + rankedOrdersSQL + ` r WHERE rank > 2 OR (rank = 2 AND amount > 2) LIMIT 1`,
		"distinct check":   check + `SELECT FROM orders HAVING count(DISTINCT user_id) % 2 = count(*) FILTER (WHERE amount > 0) % 2`,
		"audit and update": `INSERT INTO vouchers SELECT id, points FROM users WHERE points > 2; UPDATE users SET points = points - 3 WHERE points > 2;`,
		"two updates":      `UPDATE users SET points = points + 2 WHERE points < 3; UPDATE users SET points = points * 3 WHERE points > 3;`,
		"list of credits": `CREATE TEMP TABLE credits (id int, amount int) ON COMMIT DROP; INSERT INTO credits SELECT id, id * 2 FROM generate_series(1, 14) id;
			INSERT INTO vouchers TABLE credits; UPDATE users SET points = points + amount FROM credits WHERE credits.id = users.id;`,
		"around dynamic SQL": `UPDATE users SET points = points + 1 WHERE id IN (SELECT user_id FROM orders WHERE amount > 1);
			DO $$ BEGIN EXECUTE (SELECT 'UPDATE orders SET amount = amount + 1 WHERE id = ' || min(id) FROM tiers); END $$;
			INSERT INTO vouchers SELECT user_id, sum(amount) FROM orders WHERE user_id > 0 GROUP BY 1;`,
		"archive and delete": `INSERT INTO vouchers SELECT id, amount FROM orders WHERE amount > 1; DELETE FROM orders WHERE id IN (SELECT user_id FROM vouchers);`,
		"sum of new rows": `INSERT INTO orders SELECT id + 100, id, points FROM tiers;
			UPDATE users u SET points = total FROM (SELECT user_id, sum(amount) AS total FROM orders GROUP BY 1) s WHERE user_id = u.id;`,
		"writing CTE":    `WITH moved AS (DELETE FROM orders WHERE amount > 0 RETURNING id, amount) INSERT INTO vouchers TABLE moved;`,
		"top rows":       `UPDATE users SET points = points + 9 WHERE id IN (SELECT id FROM users ORDER BY points DESC, id LIMIT 3);`,
		"correlated sum": `UPDATE users u SET points = (SELECT coalesce(sum(amount) / 2, -1) FROM orders WHERE user_id = u.id AND id > 2) WHERE id = 2 OR id = 30;`,
		"ranges":         `INSERT INTO vouchers SELECT 1, (SELECT count(*) + 100 * count(user_id) FILTER (WHERE id > 3) FROM orders o WHERE o.amount < t.points) FROM tiers t WHERE id = 1;`,
		"groups": `UPDATE orders SET amount = amount + 1 WHERE id < 4;
			INSERT INTO vouchers SELECT amount, sum(user_id) FROM orders GROUP BY amount HAVING count(user_id) > 0 ORDER BY count(*) DESC, 1 LIMIT 2;`,
		"scales":    `UPDATE users SET email = s.sum::text FROM (SELECT sum(round(amount, amount)) FROM orders) s WHERE id = 1;`,
		"own table": `UPDATE orders SET amount = (SELECT count(*) FROM orders WHERE amount = 5) WHERE id = 1;`,
	} {
		t.Run(name, func(t *testing.T) {
			compareWithPlainExecution(t, source)
		})
	}
}

const allowShopOverwrites = "-- pgland:overwrite users.*\n-- pgland:overwrite orders.*\n"

// compareWithPlainExecution gives a second database the same customers' writes, and then source as plain SQL.
func compareWithPlainExecution(t *testing.T, source string) {
	t.Helper()
	f := newFixture(t, shopTablesSQL)
	reference := pgtest.Connect(t, pgtest.NewDatabase(t).URL)
	execute := func(sql string) {
		_, err := reference.Exec(t.Context(), sql)
		require.NoError(t, err, sql)
	}
	execute(shopTablesSQL)
	f.write(`SET lock_timeout = 20`)
	file, err := proposal.Parse([]byte(source + "\n"))
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(3, uint64(len(source))))
	usedView := false
	for trial := 0; trial < *trialCount || !usedView; trial++ {
		require.Less(t, trial, *trialCount+40, "no plan used a view")
		f.write(resetShopSQL)
		execute(resetShopSQL)
		current := f.lander.NewLanding(f.prepareSlowSearch(allowShopOverwrites + source))
		var err error
		for attemptCount := 0; attemptCount == 0 || errors.As(err, new(*landing.ContentionError)); attemptCount++ {
			require.Less(t, attemptCount, 200, "%v", err)
			var writes []string
			current.ForcePlan(random.Uint64())
			writes, err = f.attemptUnderWrites(current, random)
			t.Logf("trial %d, attempt %d: %v", trial, attemptCount, err)
			execute(strings.Join(writes, ";"))
		}
		usedView = usedView || slices.ContainsFunc(current.GetPlan().Steps, func(placement plan.Placement) bool { return placement.UsesView })
		if refusal, ok := errors.AsType[*model.Refusal](err); ok && refusal.Reason == model.ReasonDrift {
			continue // Customers removed every row of one kind of write.
		}
		execute("BEGIN;" + source)
		var fails bool
		for _, check := range file.Checks {
			require.NoError(t, reference.QueryRow(t.Context(), `SELECT EXISTS (`+check.SQL+`)`).Scan(&fails))
		}
		if fails {
			requireRefusal(t, err, model.ReasonCheckFailed)
			execute("ROLLBACK")
		} else {
			require.NoError(t, err, "trial %d", trial)
			execute("COMMIT")
		}
		var expected string
		require.NoError(t, reference.QueryRow(t.Context(), dumpShopSQL).Scan(&expected))
		require.Equal(t, expected, f.queryText(dumpShopSQL), "trial %d", trial)
	}
}

// prepareSlowSearch makes every step slow as written, and fast for its own keys.
func (f *fixture) prepareSlowSearch(source string) landing.Request {
	request := f.prepare("-- pgland:drift 1000%\n"+source, 0)
	request.Evidence.Rewrites[0].KeyedDuration = time.Millisecond
	for index := range request.Evidence.Durations {
		request.Evidence.Durations[index] = 10 * generousLimits.FenceTimeout
	}
	return request
}

func TestChangeOfATableJoinedByAnotherKeyIsRepaired(t *testing.T) {
	f := newFixture(t, shopTablesSQL+resetShopSQL)
	current := f.lander.NewLanding(f.prepareSlowSearch(allowShopOverwrites + `DELETE FROM users a USING users b WHERE a.email = b.email AND a.id > b.id
		AND NOT EXISTS (SELECT FROM orders WHERE user_id = a.id AND amount = 2);`))
	f.beforeFence = func() { f.write(`DELETE FROM orders WHERE user_id = 12`) }
	_, err := current.Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, "10", f.queryText(`SELECT max(id) FROM users`))
}

// The new order's user_id is no value of users.id, which the rewritten SQL compares with it.
func TestErrorOfARewrittenStatementIsNoRefusal(t *testing.T) {
	f := newFixture(t, shopTablesSQL+resetShopSQL)
	request := f.prepareSlowSearch(allowShopOverwrites + `DELETE FROM users u WHERE EXISTS (SELECT FROM orders WHERE user_id = u.id AND amount = 2);`)
	f.beforeFence = func() { f.write(`INSERT INTO orders SELECT max(id) + 1, 5000000000, 2 FROM orders`) }
	require.NoError(t, f.landWithin(request, 6))
}

func TestGroupWithoutAnIndexIsRepaired(t *testing.T) {
	f := newFixture(t, shopTablesSQL+`INSERT INTO users SELECT id, 'u' || least(id, 4999), 0 FROM generate_series(1, 5000) id; ANALYZE users;`)
	current := f.lander.NewLanding(f.prepareSlowSearch(allowShopOverwrites + `DELETE FROM users WHERE id NOT IN (SELECT min(id) FROM users GROUP BY md5(email));`))
	f.beforeFence = func() { f.write(`INSERT INTO users VALUES (0, 'u7', 0)`) }
	_, err := current.Attempt(t.Context())
	require.NoError(t, err)
	assert.Equal(t, "0", f.queryText(`SELECT string_agg(id::text, ' ') FROM users WHERE email = 'u7'`))
}
