package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata" // The reference for the windows.

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/control/approval"
	"github.com/pgland/pgland/internal/control/auth"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	setLandedSQL     = `UPDATE pgland.proposals SET state = 'landed' WHERE state = 'sealing'`
	insertVerdictSQL = `INSERT INTO pgland.verdicts (proposal_id, state, decided_at) SELECT id, 'landed', now() + $1 FROM pgland.proposals WHERE state = 'landed'`
)

var dayNames = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}

// newHoldFixture needs no approval. Its reviewer can freeze and override.
func newHoldFixture(t *testing.T) *reviewFixture {
	t.Helper()
	f := newReviewFixture(t)
	f.Exec(t, `CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO pgland.approval_policy (is_required) VALUES (false)`)
	f.reviewer = f.createClient(t, "operator", auth.KindPerson, auth.ListScopes()...)
	return f
}

func (f *reviewFixture) setWindows(t *testing.T, windows ...model.Window) {
	t.Helper()
	require.NoError(t, approval.SetPolicy(t.Context(), f.Connect(t), approval.Change{Windows: &windows}))
}

// newDailyWindow returns a window whose bounds are hours from now.
func newDailyWindow(table string, startHour, endHour int) model.Window {
	now := time.Now().UTC()
	return model.Window{
		Name: table, Tables: []string{table}, Days: dayNames, TimeZone: "UTC",
		Start: now.Add(time.Duration(startHour) * time.Hour).Format("15:04"), End: now.Add(time.Duration(endHour) * time.Hour).Format("15:04"),
	}
}

// recheck takes the leader's periodic steps, and returns the proposal.
func (f *reviewFixture) recheck(t *testing.T, id string) *model.Proposal {
	t.Helper()
	require.NoError(t, f.store.RecheckLandings(t.Context(), rehearsedTimeout))
	_, err := f.store.ExpireProposals(t.Context())
	require.NoError(t, err)
	_, err = f.store.Confirm(t.Context(), id)
	require.NoError(t, err)
	return f.getProposal(t, id)
}

func TestOpenPeriodsAgreeWithTheLocalClock(t *testing.T) {
	t.Parallel()
	connection := newFixture(t).Connect(t)
	// The clocks change in these weeks, between 00:00 and 04:00. A bound in a skipped or repeated hour has no single reading.
	base := time.Date(2027, time.March, 10, 0, 0, 0, 0, time.UTC)
	rapid.Check(t, func(r *rapid.T) {
		zone := rapid.SampledFrom([]string{"UTC", "Europe/Berlin", "America/New_York", "Australia/Lord_Howe", "Asia/Kathmandu"}).Draw(r, "zone")
		days := rapid.SliceOfNDistinct(rapid.SampledFrom(dayNames), 1, 7, rapid.ID).Draw(r, "days")
		startHour := rapid.IntRange(4, 23).Draw(r, "start")
		endHour := rapid.IntRange(4, 23).Draw(r, "end")
		location, err := time.LoadLocation(zone)
		require.NoError(r, err)
		moment := base.Add(time.Duration(rapid.IntRange(0, 30*24*4).Draw(r, "quarter hours")) * 15 * time.Minute).In(location)

		opensToday := slices.Contains(days, dayNames[moment.Weekday()])
		openedYesterday := slices.Contains(days, dayNames[(moment.Weekday()+6)%7])
		expected := opensToday && moment.Hour() >= startHour && moment.Hour() < endHour
		if endHour <= startHour {
			expected = opensToday && moment.Hour() >= startHour || openedYesterday && moment.Hour() < endHour
		}
		var isOpen bool
		require.NoError(r, connection.QueryRow(t.Context(),
			`SELECT pgland.list_open_periods(ROW('', '{}', '{}', $1, make_time($2, 0, 0), make_time($3, 0, 0), $4), $5) @> $5::timestamptz`,
			days, startHour, endHour, zone, moment).Scan(&isOpen))
		require.Equal(r, expected, isOpen, moment)
	})
}

func TestEachWrittenTableNeedsAnOpenWindow(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	both := model.Result{Tables: []model.TableResult{{Table: "public.accounts", Updated: 1}, {Table: "public.ledger", Inserted: 1}}}
	for _, test := range []struct {
		name     string
		windows  []model.Window
		drift    string
		result   model.Result
		expected model.HoldCause
	}{
		{"open", []model.Window{newDailyWindow("accounts", -1, 1)}, "0%", both, ""},
		{"closed", []model.Window{newDailyWindow("ledger", 2, 3)}, "0%", both, model.HoldWindow},
		{"another table", []model.Window{newDailyWindow("ledger", 2, 3)}, "0%", newResult(1), ""},
		{"drift max", []model.Window{newDailyWindow("ledger", 2, 3)}, "max 5", newResult(1), model.HoldWindow},
		{"named before wildcard", []model.Window{newDailyWindow("*", -1, 1), newDailyWindow("accounts", 2, 3)}, "0%", newResult(1), model.HoldWindow},
		{"only effects", []model.Window{newDailyWindow("*", 2, 3)}, "0%", model.Result{}, model.HoldWindow},
		{"overlap", []model.Window{newDailyWindow("*", -1, 3), newDailyWindow("ledger", 2, 5)}, "0%", both, model.HoldWindow},
		{"disjoint", []model.Window{newDailyWindow("*", -1, 1), newDailyWindow("ledger", 2, 3)}, "0%", both, model.HoldNoWindow},
	} {
		f.setWindows(t, test.windows...)
		proposal := f.rehearse(t, client.Submission{Source: "-- pgland:drift " + test.drift + "\n" + validSource, Land: true}, test.result)
		if test.expected == "" {
			assert.Equal(t, model.StateSealing, proposal.State, test.name)
			continue
		}
		require.Equal(t, model.StateRehearsed, proposal.State, test.name)
		assert.Equal(t, test.expected, proposal.Hold.Cause, test.name)
		if test.expected == model.HoldWindow {
			assert.WithinDuration(t, time.Now().Add(2*time.Hour), proposal.Hold.Until, 10*time.Minute, test.name)
			assert.Contains(t, proposal.Progress, "waiting for a landing window", test.name)
		}
	}
}

func TestInvalidWindowIsRejected(t *testing.T) {
	t.Parallel()
	admin := newFixture(t).Connect(t)
	for message, adjust := range map[string]func(*model.Window){
		`time_zone is "CET"`: func(window *model.Window) { window.TimeZone = "CET" },
		`time_zone is ""`:    func(window *model.Window) { window.TimeZone = "" },
		`days ["monday"]`:    func(window *model.Window) { window.Days = []string{"monday"} },
		`end "24:00"`:        func(window *model.Window) { window.End = "24:00" },
		`table "acounts"`:    func(window *model.Window) { window.Tables = []string{"acounts"} },
	} {
		window := newDailyWindow("accounts", 1, 2)
		adjust(&window)
		assert.ErrorContains(t, approval.SetPolicy(t.Context(), admin, approval.Change{Windows: &[]model.Window{window}}), message)
	}
}

func TestVerdictsTransactionEnforcesThePolicy(t *testing.T) {
	t.Parallel()
	for name, restrict := range map[string]func(*testing.T, *reviewFixture, string){
		"freeze": func(t *testing.T, f *reviewFixture, _ string) {
			_, err := f.reviewer.Freeze(t.Context(), "incident")
			require.NoError(t, err)
		},
		"window": func(t *testing.T, f *reviewFixture, _ string) { f.setWindows(t, newDailyWindow("*", 2, 3)) },
		"time": func(t *testing.T, f *reviewFixture, id string) {
			_, err := f.client.RequestLandingAt(t.Context(), id, model.LandingTimes{At: time.Now().Add(time.Hour)})
			require.NoError(t, err)
		},
		"requirement": func(t *testing.T, f *reviewFixture, _ string) {
			f.setRequirement(t, approval.Requirement{Tables: []string{"*"}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newHoldFixture(t)
			proposal := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
			require.Equal(t, model.StateSealing, f.recheck(t, proposal.ID).State)
			restrict(t, f, proposal.ID)
			_, err := f.Connect(t).Exec(t.Context(), setLandedSQL)
			require.Equal(t, sqlstate.Held, sqlstate.GetCode(err), err)
			require.Equal(t, model.StateRehearsed, f.recheck(t, proposal.ID).State)
		})
	}
}

func TestVerdictAfterTheEndOfTheWindowIsRejected(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	f.setWindows(t, newDailyWindow("accounts", -1, 1))
	f.Exec(t, setLandedSQL)
	_, err := f.Connect(t).Exec(t.Context(), insertVerdictSQL, time.Hour)
	require.Equal(t, sqlstate.Held, sqlstate.GetCode(err), err)
	_, err = f.Connect(t).Exec(t.Context(), insertVerdictSQL, time.Minute)
	require.NoError(t, err)
}

func TestFreezeWaitsForALandingThatHasPassedItsCheck(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1))
	landing := f.Connect(t)
	pgtest.Execute(t, landing, `BEGIN; `+setLandedSQL)
	result := make(chan error, 1)
	go func() {
		_, err := f.reviewer.Freeze(t.Context(), "incident")
		result <- err
	}()
	pgtest.WaitUntilTrue(t, f.Connect(t), fmt.Sprintf(`SELECT EXISTS (SELECT FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid)))`, landing.PgConn().PID()))
	require.Empty(t, result)
	pgtest.Execute(t, landing, `COMMIT`)
	require.NoError(t, <-result)
}

func TestOverrideCoversOneFreezeAndIsAudited(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	f.setWindows(t, newDailyWindow("*", 2, 3))
	_, err := f.client.Freeze(t.Context(), "no scope")
	requireProblem(t, err, model.ErrorForbidden)
	first, err := f.reviewer.Freeze(t.Context(), "quarter end")
	require.NoError(t, err)
	id := f.rehearse(t, client.Submission{Source: validSource, Land: true}, newResult(1)).ID
	require.Regexp(t, `^waiting for the end of the freeze by operator: quarter end; then waiting for a landing window \(\*\), until `, f.recheck(t, id).Progress)

	_, err = f.client.Override(t.Context(), id, first.Freeze.ID, "no scope")
	requireProblem(t, err, model.ErrorForbidden)
	_, err = f.reviewer.Override(t.Context(), id, "", "unaware of the freeze")
	requireProblem(t, err, model.ErrorInvalidState)
	_, err = f.reviewer.Override(t.Context(), id, first.Freeze.ID, "urgent")
	require.NoError(t, err)
	require.Equal(t, model.StateSealing, f.recheck(t, id).State)

	second, err := f.reviewer.Freeze(t.Context(), "incident")
	require.NoError(t, err)
	_, err = f.reviewer.Unfreeze(t.Context(), first.Freeze.ID, "a delayed request")
	requireProblem(t, err, model.ErrorInvalidState)
	require.Equal(t, model.StateRehearsed, f.recheck(t, id).State)
	_, err = f.reviewer.Unfreeze(t.Context(), second.Freeze.ID, "resolved")
	require.NoError(t, err)
	require.Equal(t, model.StateSealing, f.recheck(t, id).State)

	page, err := f.client.ListAuditEvents(t.Context(), client.AuditOptions{Actor: "operator"})
	require.NoError(t, err)
	var events []string
	for _, event := range page.Events {
		events = append(events, fmt.Sprint(event.Action, ": ", event.Details["reason"]))
	}
	require.Equal(t, "unfrozen: resolved, frozen: incident, overridden: urgent, frozen: quarter end", strings.Join(events, ", "))
}

func TestHoldStopsTheDeadlinesButNotTheRequestedBound(t *testing.T) {
	t.Parallel()
	f := newHoldFixture(t)
	times := model.LandingTimes{At: time.Now().Add(30 * 24 * time.Hour)}
	held := f.rehearse(t, client.Submission{Source: validSource, Land: true, LandingTimes: times}, newResult(1))
	require.Contains(t, held.Progress, "waiting for its requested time")
	successor := f.rehearse(t, client.Submission{Source: validSource, Land: true, AfterID: held.ID}, newResult(1))
	f.Exec(t, `UPDATE pgland.proposals SET deadline = now() - interval '1 day', recheck_at = CASE WHEN held_since IS NOT NULL THEN now() END`)
	require.Equal(t, model.StateRehearsed, f.recheck(t, held.ID).State)
	require.Equal(t, model.StateRehearsed, f.recheck(t, successor.ID).State)

	for _, invalid := range []model.LandingTimes{{Before: time.Now().Add(time.Hour)}, {Before: time.Now().Add(-time.Hour)}, {At: time.Now().AddDate(2, 0, 0)}} {
		_, err := f.client.RequestLandingAt(t.Context(), held.ID, invalid)
		requireProblem(t, err, model.ErrorInvalidRequest)
	}
	repeated, err := f.client.RequestLanding(t.Context(), held.ID)
	require.NoError(t, err)
	require.Equal(t, model.StateRehearsed, repeated.State, "a request without times keeps them")
	started, err := f.client.RequestLandingAt(t.Context(), held.ID, model.LandingTimes{At: time.Now().Add(-time.Minute)})
	require.NoError(t, err)
	require.Equal(t, model.StateSealing, started.State)
	require.Greater(t, time.Until(started.Deadline), 50*time.Minute)

	f.Exec(t, `UPDATE pgland.proposals SET land_before = now()`)
	require.Equal(t, model.ReasonExpired, f.recheck(t, held.ID).Reason)
}
