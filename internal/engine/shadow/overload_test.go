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
	assert.Equal(t, "0", f.queryText(`SELECT sum(points) FROM accounts`))
	f.waitForCleanup()
}
