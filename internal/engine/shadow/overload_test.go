package shadow_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/primaryload"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const hasAttachmentsSQL = `EXISTS (TABLE pgland_shadow.attachments)`

// simulatedCustomers gives a monitor the samples of customers that do not exist.
type simulatedCustomers struct {
	monitor *primaryload.Monitor
	last    primaryload.Sample
}

func (f *fixture) simulateCustomers() *simulatedCustomers {
	customers := &simulatedCustomers{monitor: f.stager.Load, last: primaryload.Sample{TakenAt: time.Now()}}
	customers.addUsualSamples()
	return customers
}

func (c *simulatedCustomers) addSamples(duration time.Duration, activeSessionCount int, commitCount int64) {
	for range duration / primaryload.SampleInterval {
		c.last.TakenAt = c.last.TakenAt.Add(primaryload.SampleInterval)
		c.last.TransactionCount += commitCount
		c.last.ActiveSessionCount = activeSessionCount
		c.monitor.AddSample(c.last)
	}
}

func (c *simulatedCustomers) addUsualSamples() { c.addSamples(time.Minute, 100, 30) }

func (c *simulatedCustomers) addOverloadSamples() { c.addSamples(5*time.Second, 300, 20) }

func (f *fixture) waitForProgress(expected string) {
	f.t.Helper()
	require.EventuallyWithT(f.t, func(t *assert.CollectT) { assert.Contains(t, f.progress.Load(), expected) }, testTimeout, time.Millisecond)
}

// simulateSaturation adds samples in which 10,000 transactions a second fall 200 ms behind within half a second.
func (c *simulatedCustomers) simulateSaturation() { c.addSamples(500*time.Millisecond, 300, 600) }

func TestSaturationRemovesTheTriggersUntilThePrimaryHasHeadroom(t *testing.T) {
	f := newFixture(t, "")
	current := f.newLanding(f.submit(addPoint))
	customers := f.simulateCustomers()
	customers.addSamples(time.Minute, 100, 1000)
	_, err := current.Prepare(t.Context())
	require.NoError(t, err)
	customers.simulateSaturation()
	f.waitUntil(`NOT ` + hasAttachmentsSQL)

	customers.addSamples(10*time.Second, 100, 1000)
	prepared := make(chan error, 1)
	go func() {
		_, err := current.Prepare(t.Context())
		prepared <- err
	}()
	f.waitForProgress("waiting: the primary has no headroom")
	assert.Equal(t, "false", f.queryText(hasAttachmentsSQL))

	customers.addSamples(time.Minute, 100, 1000)
	require.NoError(t, <-prepared)
	f.requireLanded(current)
	f.waitForCleanup()
}

func TestRepairWaitsForCustomersWhoLag(t *testing.T) {
	f := newFixture(t, "")
	current := f.stage(f.submit(addPoint))
	customers := f.simulateCustomers()
	customers.addSamples(time.Minute, 100, 1000)
	customers.addSamples(primaryload.SampleInterval, 300, 700)
	startedAt := time.Now()
	_, err := current.Prepare(t.Context())
	require.NoError(t, err)
	assert.GreaterOrEqual(t, time.Since(startedAt), 2*time.Second, "the timeout of one round's wait")
	customers.addSamples(time.Second, 100, 1000)
	f.requireLanded(current)
}

func TestLogHasItsFreeSpaceMapBeforeItsFirstWriter(t *testing.T) {
	f := newFixture(t, "")
	f.stage(f.submit(addPoint))
	assert.Equal(t, "true", f.queryText(`SELECT bool_and(pg_relation_size(oid, 'fsm') > 0) FROM pg_class
		WHERE relnamespace = 'pgland_shadow'::regnamespace AND relkind = 'r' AND relname LIKE 'log\_%'`))
}

func TestOverloadRemovesTheTriggersOfAWaitingLanding(t *testing.T) {
	f := newFixture(t, `CREATE TABLE rates (amount int); INSERT INTO rates VALUES (1);`)
	current := f.newLanding(f.submit(`UPDATE accounts SET points = points + (SELECT amount FROM rates)`))
	customers := f.simulateCustomers()
	// Staging does not begin until this writer has ended.
	writer := f.Connect(t)
	pgtest.Execute(t, writer, `BEGIN; UPDATE rates SET amount = 2`)
	prepared := make(chan error, 1)
	go func() {
		_, err := current.Prepare(t.Context())
		prepared <- err
	}()
	f.waitUntil(hasAttachmentsSQL)

	customers.addOverloadSamples()
	f.waitUntil(`NOT ` + hasAttachmentsSQL)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Contains(t, f.progress.Load(), "waiting: customers fell behind")
	}, testTimeout, time.Millisecond)
	pgtest.Execute(t, writer, `COMMIT`)
	f.write(`UPDATE accounts SET points = 100 WHERE id = 2`)

	customers.addUsualSamples()
	require.NoError(t, <-prepared)
	f.requireLanded(current)
	assert.Equal(t, "10100", f.queryText(`SELECT sum(points) FROM accounts`))
	f.waitForCleanup()
}

func TestRepeatedOverloadRefusesAStagedLanding(t *testing.T) {
	f := newFixture(t, "")
	current := f.newLanding(f.submit(addPoint))
	customers := f.simulateCustomers()
	for range 4 {
		_, err := current.Prepare(t.Context())
		require.NoError(t, err)
		customers.addOverloadSamples()
		f.waitUntil(`NOT ` + hasAttachmentsSQL)
		_, err = current.Attempt(t.Context())
		require.Error(t, err)
		customers.addUsualSamples()
	}
	_, err := current.Prepare(t.Context())
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	assert.Equal(t, model.ReasonContention, refusal.Reason)
	assert.Contains(t, refusal.Message, "customers fell behind")
	assert.True(t, current.ForbidsLandingInPlace())
	assert.Equal(t, "0", f.queryText(`SELECT sum(points) FROM accounts`))
	f.waitForCleanup()
}
