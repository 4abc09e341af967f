package shadow_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestDividedRoundsGiveTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	for name, composition := range compositions {
		t.Run(name, func(t *testing.T) {
			s := scenario{schema: familySQL + totalsSQL + composition[0], change: composition[1], staged: moveChildrenSQL, mirrored: lastWritesSQL}
			s.overwrites = composedOverwrites[name]
			f := startScenario(t, s)
			f.stager.DivideRounds()
			f.requireResultOfPlainSQL(s, false)
		})
	}
}

func TestWorkersRepairWhileTheFenceWaitsForItsLocks(t *testing.T) {
	f := newFixture(t, "")
	f.declareNoIncrementalReaders() // A rewrite would change xmin.
	f.stager.DivideRounds()
	current := f.stage(f.submit(addPoint))
	f.beforeSwap = func() { f.write(`UPDATE accounts SET balance = 7 WHERE id <= 10`) }
	f.requireLanded(current)

	assert.Equal(t, "10", f.queryText(`SELECT count(*) FROM accounts WHERE balance = 7 AND points = 1`))
	assert.Equal(t, "true", f.queryText(`SELECT count(DISTINCT a.xmin::text) = 4 AND bool_and(a.xmin <> c.xmin)
		FROM accounts a, pg_class c WHERE balance = 7 AND c.oid = a.tableoid`), "the three workers and an added one, and not the swap, wrote the rows")
}

func TestCheckThatFailsInOnePartRefusesTheProposal(t *testing.T) {
	t.Parallel()
	for _, isInLockingRound := range []bool{false, true} {
		t.Run(fmt.Sprint("isInLockingRound=", isInLockingRound), func(t *testing.T) {
			f := newFixture(t, "")
			f.stager.DivideRounds()
			current := f.stage(f.submit(addPoint + "-- pgland:check is_solvent\nSELECT id, balance FROM pgland_new.accounts WHERE balance < 0"))
			writeViolation := func() { f.write(`UPDATE accounts SET balance = 9 - id WHERE id <= 10`) }
			if isInLockingRound {
				f.beforeSwap = writeViolation
			} else {
				writeViolation()
			}
			result, err := f.finish(current)

			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, []model.Row{{"id": new("10"), "balance": new("-1")}}, result.Checks[0].FailingRows)
			assert.Equal(t, "0", f.queryText(`SELECT sum(points) FROM accounts`))
		})
	}
}

func TestSumsFollowKeysThatLeaveAndEnterTheChange(t *testing.T) {
	f := newFixture(t, "")
	f.stager.DivideRounds()
	current := f.stage(f.submit(`-- pgland:drift 100%
		UPDATE accounts SET points = points + 1 WHERE balance > 0;
		-- pgland:effect webhook
		SELECT 'total' AS idempotency_key, jsonb_build_array(count(*), sum(balance)) AS payload FROM pgland_new.accounts`))
	random := rand.New(rand.NewPCG(1, 2))
	for range 8 {
		f.write(fmt.Sprintf(`UPDATE accounts SET balance = hashint4(id + %d) %% 100 WHERE id <= 30`, random.IntN(1e6)))
		_, err := current.Prepare(t.Context())
		require.NoError(t, err)
	}
	result := f.requireLanded(current)

	assert.JSONEq(t, f.queryText(`SELECT jsonb_build_array(count(*), sum(balance)) FROM accounts WHERE points = 1`), string(result.Effects[0].Samples[0].Payload))
}

func TestUnchangedRowThatIsInsertedInPlaceKeepsItsIdentifier(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(fewCreditsChange))
	f.beforeSwap = func() {
		f.write(`UPDATE accounts SET handle = -id, balance = CASE id WHEN 4 THEN 7 ELSE balance END WHERE id IN (1, 4)`)
	}
	f.requireLanded(current)

	assert.Equal(t, "1:100 2:100 3:100 4:7", f.queryText(`SELECT string_agg(account_id || ':' || amount, ' ' ORDER BY id) FROM ledger WHERE kind = 'credit'`))
}

func TestSnapshotFromAfterTheFirstRangeDoesNotDelayTheSwap(t *testing.T) {
	f := newFixture(t, "")
	reader := pgtest.Connect(t, f.AppURL)
	beginSnapshot := sync.OnceFunc(func() {
		// The transactions of other tests' databases also make a snapshot old.
		f.waitUntil(`pg_snapshot_xmin(pg_current_snapshot()) > '` + f.queryText(`pg_current_xact_id()`) + `'`)
		pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM customers`)
	})
	f.afterProgress = func(progress string) {
		if progress == "building the indexes" {
			beginSnapshot()
		}
	}
	f.requireLanded(f.newLanding(f.submit(addPoint)))

	_, err := reader.PgConn().CopyTo(t.Context(), io.Discard, `COPY accounts TO STDOUT`)
	assert.Equal(t, "XX000", sqlstate.GetCode(err))
}

func TestBacklogIsRepairedInSlices(t *testing.T) {
	f := newFixture(t, "")
	f.declareNoIncrementalReaders() // A rewrite would change xmin.
	f.stager.SliceBacklogs()
	current := f.stage(f.submit(addPoint))
	for id := 1; id <= 20; id++ {
		f.write(fmt.Sprintf(`UPDATE accounts SET balance = 7 WHERE id = %d`, id))
	}
	// This transaction has an ID in a slice, but commits after it.
	f.commitDuringLockWait(`UPDATE accounts SET balance = 7 WHERE id = 21`)
	f.requireLanded(current)

	assert.Equal(t, "21", f.queryText(`SELECT count(*) FROM accounts WHERE balance = 7 AND points = 1`))
	assert.Equal(t, "true", f.queryText(`SELECT count(DISTINCT xmin::text) > 1 FROM accounts WHERE id <= 20`), "several rounds repaired the backlog")
}
