package shadow_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// The mirror does not follow a joined row, so the cursor's snapshot has a staged row that was never committed.
func TestSnapshotWithOutdatedMirroredRowsIsRejected(t *testing.T) {
	t.Parallel()
	const joinChange = `UPDATE accounts a SET points = c.risk FROM customers c WHERE c.id = a.customer_id`
	for name, test := range map[string]struct{ change, write, expectedCode string }{
		"joined row":    {joinChange, `UPDATE customers SET risk = 9 WHERE id = 2`, pgerrcode.SerializationFailure},
		"unread column": {joinChange, `UPDATE customers SET visits = 9 WHERE id = 2`, ""},
		"source of inserts": {
			addPoint + `INSERT INTO markers SELECT id || ' ' || risk FROM customers`, `UPDATE customers SET risk = 9 WHERE id = 2`, pgerrcode.SerializationFailure,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(trappingSQL, "VOLATILE"))
			session := pgtest.Connect(t, f.AppURL)
			f.beforeSwap = func() {
				f.write(test.write)
				pgtest.Execute(t, session, `BEGIN; DECLARE points CURSOR FOR SELECT read_points()`)
			}
			f.requireLanded(f.newLanding(f.submit(test.change)))
			_, err := session.Exec(t.Context(), `FETCH points`)
			assert.Equal(t, test.expectedCode, sqlstate.GetCode(err), err)
			f.write(`UPDATE accounts SET balance = 1 WHERE id = 1; INSERT INTO markers VALUES ('later')`)
		})
	}
}

// A dump takes its snapshot before it locks any table.
func TestSwapWaitsForADumpThatHasNoLocksYet(t *testing.T) {
	t.Parallel()
	for _, isInFence := range []bool{false, true} {
		t.Run(fmt.Sprint("inside the fence: ", isInFence), func(t *testing.T) {
			f := newFixture(t, "")
			var dumps []*pgx.Conn
			startDump := func() { dumps = append(dumps, beginBareSnapshot(t, f.AppURL+"&application_name=pg_dump")) }
			if isInFence {
				f.onFence = startDump
			}
			current := f.stage(f.submit(addPoint))
			if !isInFence {
				startDump()
			}
			f.stager.Config.SnapshotTimeout = duration.Duration(100 * time.Millisecond)
			expectedRows := f.queryText(dumpRowsSQL)
			_, err := f.finish(current)
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, model.ReasonContention, refusal.Reason)
			assert.Contains(t, refusal.Message, "pg_dump")
			assert.Equal(t, expectedRows, f.queryText(dumpRowsSQL))
			for _, dump := range dumps {
				require.NoError(t, dump.Close(t.Context())) // The cleanup waits for it too.
			}
			f.waitForCleanup()
		})
	}
}

// The cluster's size does not count the standby, so only its physical slot shows that it has a logical one.
func TestSlotOfAnUnknownStandbyDelaysTheSwap(t *testing.T) {
	t.Parallel()
	f, cluster := startLeaderOfCluster(t, 1, "")
	standby := cluster.Standbys[0]
	f.Exec(t, `UPDATE pgland.settings SET cluster_size = 1`)
	f.Exec(t, `ALTER SYSTEM SET synchronous_standby_names = ''`)
	f.Exec(t, `SELECT pg_reload_conf(), pg_create_physical_replication_slot('analytics')`)
	standby.Exec(t, `ALTER SYSTEM SET primary_slot_name = 'analytics'`)
	standby.Exec(t, `ALTER SYSTEM SET hot_standby_feedback = on`)
	require.NoError(t, standby.Instance.Reload())
	current := f.stage(f.submit(addPoint))
	f.createLogicalSlot(standby)
	f.waitUntil(`SELECT catalog_xmin IS NOT NULL FROM pg_replication_slots WHERE slot_name = 'analytics'`)
	standby.Stop(t)
	f.waitUntil(`SELECT NOT active FROM pg_replication_slots WHERE slot_name = 'analytics'`)
	f.stager.Config.SnapshotTimeout = duration.Duration(time.Second)
	refusal, _ := f.requireRefused(current, model.ReasonContention)
	assert.Contains(t, refusal.Message, "analytics")
}
