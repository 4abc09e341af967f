package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// recordRestartSQL is the first probe of a primary that no server saw start.
const recordRestartSQL = `UPDATE pgland.origin SET primary_started_at = '2000-01-01'; SELECT pgland.record_restart(NULL, 'server')`

// The restart can have been the restore of a disk snapshot from before the proposal's cancellation.
func TestUnattendedRestartHoldsRequestedLandings(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	started := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	require.Equal(t, model.StateSealing, started.State)
	unrequested := f.rehearse(t, client.Submission{Source: validSource}, newResult(1))
	f.Exec(t, recordRestartSQL)

	admin := f.Connect(t)
	_, err := admin.Exec(t.Context(), setLandedSQL)
	require.ErrorContains(t, err, "PL006")
	_, err = admin.Exec(t.Context(), `SELECT pgland.recheck_landing($1, $2, $2)`, started.ID, time.Hour)
	require.NoError(t, err)
	held := f.recheck(t, started.ID)
	require.Equal(t, model.StateRehearsed, held.State)
	assert.Contains(t, held.Progress, "pgland land")
	_, status := f.sendRequest(t, http.MethodGet, "/v1/status", f.token)
	assert.Contains(t, status, "these landings wait: "+started.ID)

	for _, id := range []string{unrequested.ID, started.ID} {
		_, err = f.store.RequestLanding(t.Context(), id, "author", model.LandingTimes{})
		require.NoError(t, err)
		assert.Equal(t, model.StateSealing, f.recheck(t, id).State)
	}
	_, err = admin.Exec(t.Context(), setLandedSQL)
	assert.NoError(t, err)
}

func TestLateObserverOfARestartEndsItsHold(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	started := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	f.Exec(t, recordRestartSQL)
	f.Exec(t, `SELECT pgland.recheck_landing(id, '1 hour', '1 hour') FROM pgland.proposals`)
	require.Equal(t, model.StateRehearsed, f.recheck(t, started.ID).State)

	f.Exec(t, `SELECT pgland.record_restart(now(), 'observer')`)
	assert.Equal(t, model.StateSealing, f.recheck(t, started.ID).State)
}

// A concurrent index build commits before the verdict's transaction tests the hold.
func TestUnattendedRestartSuspendsASchemaStep(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	started := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	f.Exec(t, `UPDATE pgland.proposals SET strategy = 'schema'; `+recordRestartSQL)
	assert.Equal(t, model.StateRehearsed, f.getProposal(t, started.ID).State)
}

func TestObserverOfTwoRestartsReportsBoth(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	started := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	f.Exec(t, recordRestartSQL)
	f.Exec(t, `UPDATE pgland.unattended_restarts SET primary_started_at = primary_started_at - interval '1 second'`)
	f.Exec(t, `SELECT pgland.record_restart(detected_at - interval '1 second', 'observer') FROM pgland.unattended_restarts`)
	assert.Nil(t, f.recheck(t, started.ID).Hold)
}
