package seal_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// The moments of a live execution at which customers commit.
const (
	beforeBaseline = iota
	beforeChange
	beforeSeal
)

// sealLive executes source as an optimistic landing does, seals it, and rolls it
// back. The error is that of the proposal's SQL.
func (f *fixture) sealLive(t require.TestingT, source string, maxProbeRows int, commitWrites func(moment int)) (execution.Outcome, []model.Conflict, error) {
	ctx, connection := f.t.Context(), f.session.GetConnection()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err, source)
	program, err := execution.NewProgram(file, f.tables)
	require.NoError(t, err, source)
	defer f.session.Rollback(ctx)
	transaction, err := f.session.Begin(ctx, program, execution.Options{RecordsAccesses: true, RecordsRows: true, ValidateEffect: func(model.Effect) error { return nil }})
	require.NoError(t, err)
	since, err := f.index.GetPresent(ctx, connection)
	require.NoError(t, err)
	commitWrites(beforeBaseline)
	analysis, err := analyzer.Analyze(ctx, connection, file, f.tables)
	require.NoError(t, err, source)
	analysis.Limits = analyzer.Limits{MaxProbeRows: maxProbeRows, ProbeTimeout: time.Hour, TotalTimeout: time.Hour}
	analysis.IsLivePart = func(footprint.Origin) bool { return true }
	require.NoError(t, analysis.RecordBaseline(ctx, connection), source)
	if f.method == footprint.MethodObserved {
		require.NoError(t, transaction.StartTrace(ctx, analysis))
	}
	preliminary := f.index.Watch(analysis.Complete(nil, nil).WithoutLockedReads(), since)
	defer preliminary.Close()
	commitWrites(beforeChange)
	batch := &pgx.Batch{}
	transaction.QueueSteps(batch, program.ListSteps())
	if err := transaction.Send(ctx, batch); err != nil {
		return execution.Outcome{}, nil, err
	}
	outcome := transaction.GetOutcome()
	watch := f.index.ContinueWatch(preliminary, f.finishFootprint(t, transaction, analysis).WithoutLockedReads(), since)
	defer watch.Close()
	commitWrites(beforeSeal)
	result, err := watch.SealInSession(ctx, connection)
	require.NoError(t, err)
	return outcome, result.Conflicts, nil
}

// If the seal passes, the execution must equal one that runs after all the commits.
func TestLiveSealMissesNoConflict(t *testing.T) {
	runForEachMethod(t, oracleSchema, checkLiveSeals)
}

func checkLiveSeals(t *testing.T, f *fixture) {
	f.commit(t, "SET synchronous_commit = off; SET lock_timeout = '5ms'")
	var counts trialCounts
	rapid.Check(t, func(t *rapid.T) {
		g, maxProbeRows := drawGenerator(t)
		source := g.generateProposal(f.method)
		f.commit(t, "SET LOCAL lock_timeout = 0; CALL reset_tables()")
		for range 5 {
			var history []string
			outcome, conflicts, err := f.sealLive(t, source, maxProbeRows, func(moment int) {
				for range g.drawIndex(2 + 2*(moment/beforeSeal)) {
					sql := g.generateCustomerWrite(append(listUsedTables(source), g.tables...))
					if _, err := f.customer.Exec(f.t.Context(), sql); err == nil { // It fails if it meets a lock or a constraint.
						history = append(history, fmt.Sprint(moment, ": ", sql))
					}
				}
			})
			if err != nil {
				require.ErrorAs(t, err, new(*model.Refusal))
				return
			}
			if actual, expected := f.describeOutcome(outcome, nil), f.describeOutcome(f.execute(t, source, nil)); !isSameOutcome(actual, expected) {
				counts.conflicting++
				require.NotEmpty(t, conflicts, "%s\n%s\nexecuted: %q\nserial: %q\n%s", source, strings.Join(history, "\n"), actual, expected, formatJSON(t, f.latest.Reads))
			} else if counts.independent++; len(conflicts) > 0 {
				counts.falseConflicts++
			}
		}
	})
	t.Log(counts)
	f.requireTraces(t)
	require.Greater(t, counts.conflicting, 5, "too few conflicts to prove anything")
}

// The probes are limited to 5 rows, so these stand for tables of any size.
func TestLiveConflicts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, paymentsSchema+`;
		CREATE MATERIALIZED VIEW totals AS SELECT sum(balance) AS total FROM accounts; CREATE UNIQUE INDEX ON totals (total);
		CREATE MATERIALIZED VIEW kinds AS SELECT kind FROM ledger;
		CREATE TABLE profiles (id int PRIMARY KEY, settings jsonb, name text COLLATE "C", seen_at timestamptz);
		ALTER TABLE profiles ALTER settings SET STORAGE EXTERNAL;
		INSERT INTO profiles SELECT id, jsonb_build_object('plan', id, 'text', repeat('x', 9000)), 'n', '2027-01-01 20:00+00' FROM generate_series(1, 20) id`)
	_, err := f.session.GetConnection().Exec(t.Context(), "SET timezone = 'Asia/Tokyo'")
	require.NoError(t, err)
	const busyAccounts = "UPDATE accounts SET balance = balance + 1 WHERE id > 10; INSERT INTO accounts (id, email) SELECT max(id) + 1, max(id) + 1 FROM accounts;" +
		"INSERT INTO ledger (account_id, amount) VALUES (15, 1)"
	const otherHistory = "INSERT INTO history VALUES (9); DELETE FROM history WHERE account_id = 9"
	for _, test := range []struct{ source, independent, conflicting string }{
		{"UPDATE accounts SET credit = 1 WHERE email ILIKE '3@%'", busyAccounts, "UPDATE accounts SET email = '3@other' WHERE id = 20"},
		{
			"UPDATE ledger SET kind = 'x' WHERE account_id = (SELECT id FROM accounts WHERE lower(email) = '4@example.com')",
			busyAccounts, "INSERT INTO ledger (account_id, amount) VALUES (4, 1)",
		},
		{"INSERT INTO history SELECT id FROM accounts WHERE id % 9 = 0 AND balance::text = '100'", busyAccounts, "UPDATE accounts SET balance = 7 WHERE id = 9"},
		{
			"UPDATE accounts SET credit = 1 WHERE id IN (SELECT id FROM accounts WHERE status = 'open' ORDER BY id LIMIT 3)",
			busyAccounts, "INSERT INTO accounts VALUES (0)",
		},
		{"UPDATE accounts SET credit = 1 WHERE balance = 100", busyAccounts, "UPDATE accounts SET balance = 100 WHERE id = 11"},
		{
			`DELETE FROM profiles WHERE settings @> '{"plan": 1}'`,
			`UPDATE profiles SET name = 'o' WHERE id > 1; INSERT INTO profiles VALUES (30, jsonb_build_object('plan', repeat('y', 900)))`,
			`INSERT INTO profiles VALUES (31, '{"plan": 1}')`,
		},
		{"INSERT INTO members SELECT delta FROM history WHERE account_id = 1", otherHistory, "DELETE FROM history WHERE account_id = 1"},
		{"DELETE FROM history WHERE account_id = 1", otherHistory, "INSERT INTO history VALUES (2); UPDATE history SET account_id = 1"},
		{"INSERT INTO members SELECT total FROM totals", busyAccounts + "; REFRESH MATERIALIZED VIEW kinds", "REFRESH MATERIALIZED VIEW CONCURRENTLY totals"},
		{
			"DELETE FROM visits WHERE at = timestamptz '2027-01-01 00:00+00'",
			"INSERT INTO visits VALUES (1, '2027-01-01 00:00')", "INSERT INTO visits VALUES (2, '2027-01-01 09:00')",
		},
		{"DELETE FROM profiles WHERE name < 'a'", "UPDATE profiles SET name = 'b'", "UPDATE profiles SET name = 'Z' WHERE id = 5"},
		{"DELETE FROM profiles WHERE name::int = 1 AND name ~ '^1' AND id > 90", "INSERT INTO profiles VALUES (91, NULL, '2')", "INSERT INTO profiles VALUES (92, NULL, '1')"},
		{
			"INSERT INTO history SELECT extract(hour FROM seen_at) FROM profiles WHERE seen_at::date = '2027-01-02' AND id < 4",
			"UPDATE profiles SET name = 'p'; UPDATE profiles SET seen_at = seen_at", "INSERT INTO profiles (id, seen_at) VALUES (0, '2027-01-01 16:00+00')",
		},
	} {
		for _, write := range []string{test.independent, test.conflicting} {
			f.tables, err = catalog.Load(t.Context(), f.session.GetConnection())
			require.NoError(t, err)
			_, conflicts, err := f.sealLive(t, test.source, 5, func(moment int) {
				if moment == beforeSeal {
					f.commit(t, write)
				}
			})
			require.NoError(t, err, test.source)
			assert.Equal(t, write == test.conflicting, len(conflicts) > 0, "%s\n%s\n%v", test.source, write, conflicts)
		}
	}
}

// The probe for the residual exceeds its limit of 5 rows, so nothing records that row 20 satisfies the residual.
func TestUpdateBesideAnUnchangedToastValueConflictsAfterAFailedProbe(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE profiles (id int PRIMARY KEY, settings jsonb, credits int, bonus int);
		ALTER TABLE profiles ALTER settings SET STORAGE EXTERNAL;
		INSERT INTO profiles SELECT id, jsonb_build_object('plan', 'free', 'text', repeat('x', 9000)), id, 0 FROM generate_series(1, 20) id;
		CREATE FUNCTION get_threshold() RETURNS int LANGUAGE sql RETURN (SELECT 3 + random()::int)`)
	for _, analyzeSQL := range []string{`SELECT`, `ANALYZE profiles`} {
		f.commit(t, analyzeSQL)
		for _, condition := range []string{`credits < threshold`, `credits < 3`, `credits < get_threshold()`, `credits IN (SELECT generate_series(0, threshold))`} {
			f.commit(t, `UPDATE profiles SET credits = id`)
			source := `DO $$ DECLARE threshold int := (SELECT 3); BEGIN UPDATE profiles SET bonus = 5 WHERE settings @> '{"plan": "free"}' AND ` + condition + `; END $$`
			_, conflicts, err := f.sealLive(t, source, 5, func(moment int) {
				if moment == beforeSeal {
					f.commit(t, `UPDATE profiles SET credits = 0 WHERE id = 20`)
				}
			})
			require.NoError(t, err)
			assert.NotEmpty(t, conflicts, "%s; %s", analyzeSQL, condition)
		}
	}
}

// The change feed qualifies the name in a regclass, and the session that probes does not.
func TestUpdateOfARowWhoseKeyTextDependsOnTheSearchPathConflicts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE totals (total int); CREATE TABLE limits (target regclass PRIMARY KEY, amount int); INSERT INTO limits VALUES ('totals', 5)`)
	_, conflicts, err := f.sealLive(t, `INSERT INTO totals SELECT sum(amount) FROM limits WHERE amount > 0`, 5, func(moment int) {
		if moment == beforeSeal {
			f.commit(t, `UPDATE limits SET amount = 0`)
		}
	})
	require.NoError(t, err)
	assert.NotEmpty(t, conflicts)
}
