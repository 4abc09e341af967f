package shadow_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	serialEventsSQL = `CREATE TABLE events (id bigserial PRIMARY KEY, account_id int)`
	insertEventSQL  = `UPDATE accounts SET balance = balance + 1 WHERE id <= 1000; INSERT INTO events (account_id) SELECT id FROM accounts WHERE id <= 1000`
	// newestRangeSQL selects the sequence of the newest job's range.
	newestRangeSQL = ` FROM pg_sequences WHERE sequencename ^@ (SELECT 'range_' || max(id) || '_' FROM pgland_shadow.jobs)`
)

func TestStagingStopsAsSoonAsCustomersReachTheRange(t *testing.T) {
	f := newFixture(t, serialEventsSQL)
	request := f.submit(insertEventSQL)
	f.setPaused(request, true)
	var reachRange sync.Once
	f.afterProgress = func(progress string) {
		switch {
		case strings.Contains(progress, "reached the identifiers"):
			f.setPaused(request, false)
		case strings.Contains(progress, "paused by"):
			reachRange.Do(func() {
				f.Exec(t, `SELECT setval('events_id_seq', nextval('pgland_shadow.' || sequencename))`+newestRangeSQL)
			})
		}
	}
	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "1000", f.queryText(`SELECT count(*) FROM events`))
}

func TestRangeAfterAnOutageFollowsTheRateOfReconnectedCustomers(t *testing.T) {
	f := newFixture(t, serialEventsSQL)
	current := f.stage(f.submit(insertEventSQL))
	defer current.Close(t.Context())
	ctx, stopCustomer := context.WithCancel(t.Context())
	var customer sync.WaitGroup
	defer customer.Wait()
	defer stopCustomer()
	connection := pgtest.Connect(t, f.AppURL)
	var startCustomer sync.Once
	f.afterProgress = func(progress string) {
		if strings.Contains(progress, "waiting for customers to use the sequences") {
			startCustomer.Do(func() {
				customer.Go(func() {
					for ctx.Err() == nil {
						_, _ = connection.Exec(ctx, `SELECT nextval('events_id_seq'), pg_sleep(0.001)`) // Only the end of ctx fails it.
					}
				})
			})
		}
	}
	f.Exec(t, `UPDATE pgland_shadow.jobs SET secret_hash = ''`)
	_, err := current.Prepare(t.Context())
	require.NoError(t, err)
	// One value in the sample's 0.3 s predicts 800. The range of an unused sequence starts at 1.
	assert.Equal(t, "true", f.queryText(`SELECT start_value > 800`+newestRangeSQL))
}

func TestSequenceThatWasNeverCalledIsClaimedAtOnce(t *testing.T) {
	f := startScenario(t, scenario{schema: itemsSQL + `CREATE TABLE entries (id bigserial PRIMARY KEY, item_id int);`})
	request := f.submit(incrementSQL + `INSERT INTO entries (item_id) SELECT id FROM items`)
	f.Exec(t, `SELECT setval('entries_id_seq', 1, false)`) // The rehearsal has used this database.
	f.requireLanded(f.newLanding(request))
	assert.Equal(t, "1", f.queryText(`SELECT last_job_id FROM pgland_shadow.counter`), "staging started again")
	assert.Equal(t, "true", f.queryText(`SELECT nextval('entries_id_seq') > max(id) FROM entries`))
}
