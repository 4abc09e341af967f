package shadow_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// appendStatement makes functionName execute statement before the final END of its body.
func (f *fixture) appendStatement(functionName, statement string) {
	f.Exec(f.t, f.queryText(fmt.Sprintf(`replace(pg_get_functiondef('%s'::regproc), 'END $function$', $added$%s; END $function$$added$)`, functionName, statement)))
}

// failFirstSwap rolls back the first swap after its last statement, as an interrupt of the watchdog can.
func (f *fixture) failFirstSwap() {
	f.Exec(f.t, `CREATE SEQUENCE swap_count`)
	f.appendStatement("pgland_shadow.finish_swap", `IF job IS NOT NULL THEN IF nextval('public.swap_count') = 1 THEN RAISE lock_not_available; END IF; END IF`)
}

func TestMirrorContinuesAfterASwapIsRolledBack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		write      string
		isMirrored bool
	}{
		"mirrored write":        {`UPDATE accounts SET points = 10 WHERE id = 1`, true},
		"write of a joined row": {`UPDATE customers SET risk = 12 WHERE id = 2`, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE FUNCTION read_points() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (`+readPointsSQL+`); END';`)
			f.failFirstSwap()
			var readers []*pgx.Conn
			openCursor := func() {
				readers = append(readers, pgtest.Connect(t, f.AppURL))
				pgtest.Execute(t, readers[len(readers)-1], `BEGIN; DECLARE points CURSOR FOR SELECT read_points()`)
			}
			var writeAfterRollback func()
			writeAfterRollback = func() {
				if f.queryText(`SELECT is_called FROM swap_count`) == "false" {
					f.afterFence = writeAfterRollback
					return
				}
				openCursor()
				f.write(test.write)
				openCursor()
			}
			f.afterFence = writeAfterRollback
			f.requireLanded(f.newLanding(f.submit("-- pgland:drift 100%\nUPDATE accounts SET points = points + risk FROM customers c WHERE c.id = customer_id")))
			require.Len(t, readers, 2)
			for index, expectedPoints := range []int{2, 12} {
				var points int
				err := readers[index].QueryRow(t.Context(), `FETCH points`).Scan(&points)
				if test.isMirrored {
					require.NoError(t, err)
					assert.Equal(t, expectedPoints, points)
				} else {
					assert.Equal(t, pgerrcode.SerializationFailure, sqlstate.GetCode(err), err)
				}
				require.NoError(t, readers[index].Close(t.Context()))
			}
			f.write(`UPDATE accounts SET points = points + 100 WHERE id = 1`)
			assert.Equal(t, "112", f.queryText(readPointsSQL))
			f.waitForCleanup()
		})
	}
}

// On a busy machine, the mirror's first call in a transaction takes several times as long as each further one.
func TestMirrorTrialExcludesTheSetupOfItsTransaction(t *testing.T) {
	f := newFixture(t, "")
	f.requireMirror()
	f.Exec(t, `CREATE SEQUENCE last_transaction_id`)
	f.Exec(t, `ALTER FUNCTION pgland_shadow.take_number RENAME TO take_next_number;
		CREATE FUNCTION pgland_shadow.take_number(job bigint) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
		  IF pg_sequence_last_value('public.last_transaction_id') IS DISTINCT FROM txid_current() THEN
		    PERFORM setval('public.last_transaction_id', txid_current()), pg_sleep(0.007);
		  END IF;
		  RETURN pgland_shadow.take_next_number(job); END$$`)
	f.afterMirrorStart = func() { assert.Empty(t, f.queryText(`SELECT obstacle FROM pgland_shadow.mirrors`)) }
	f.requireLanded(f.newLanding(f.submit(creditChange)))
	require.Nil(t, f.afterMirrorStart)
	assert.Equal(t, "true", f.queryText(`SELECT is_called FROM last_transaction_id`))
}
