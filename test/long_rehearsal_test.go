package test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

var (
	rehearsalDuration = flag.Duration("rehearsal.duration", 6*time.Second, "time that the long rehearsal runs")
	rehearsalRate     = flag.Int("rehearsal.rate", 1000, "customers' row writes per second during the long rehearsal")
)

// With -rehearsal.duration 3m -rehearsal.rate 60000, the branch point leaves the index's history.
func TestLongRehearsalSealsWithoutFalseConflict(t *testing.T) {
	t.Parallel()
	const rowCount, customerCount, batchSize = 100_000, 4, 100
	h := newConfiguredHarness(t, longFenceTOML+"\nscheduler.transaction_timeout = '10m'")
	h.execute(fmt.Sprintf(`CREATE TABLE cards (id integer PRIMARY KEY, use_count bigint NOT NULL, credit bigint NOT NULL, note text) WITH (fillfactor = 50);
		INSERT INTO cards SELECT id, 0, 100, md5(id::text) FROM generate_series(0, %d) id`, rowCount))
	require.NoError(t, h.Install(h.ctx))

	ctx, stopCustomers := context.WithCancel(h.ctx)
	var customers sync.WaitGroup
	var writeCount atomic.Int64
	defer customers.Wait()
	defer stopCustomers()
	for index := range customerCount {
		customers.Go(func() {
			ticker := time.NewTicker(time.Second * customerCount * batchSize / time.Duration(*rehearsalRate))
			defer ticker.Stop()
			for first := index * batchSize; ctx.Err() == nil; first = (first + customerCount*batchSize) % rowCount {
				tag, err := h.database.Exec(h.ctx, `UPDATE cards SET use_count = use_count + 1 WHERE id >= $1 AND id < $2`, first, first+batchSize)
				assert.NoError(t, err)
				writeCount.Add(tag.RowsAffected())
				<-ticker.C
			}
		})
	}

	// Customers write other columns of these rows.
	source := fmt.Sprintf(`UPDATE cards SET credit = credit * 2 WHERE id < 50 AND credit > 0;
		SELECT pg_sleep(%f) WHERE current_setting('application_name') = 'pgland_rehearsal'`, rehearsalDuration.Seconds())
	startedAt := time.Now()
	landed := make(chan *model.Proposal, 1)
	go func() {
		proposal, err := h.api.Run(h.ctx, client.Submission{Source: source}, nil)
		assert.NoError(t, err)
		landed <- proposal
	}()
	h.waitForSQL(`SELECT EXISTS (SELECT FROM pgland.running_rehearsals)`)
	proposal := <-landed
	require.NotNil(t, proposal)
	t.Logf("%d writes in %s; attempts: %+v", writeCount.Load(), time.Since(startedAt), proposal.Attempts)
	require.Equal(t, model.StateLanded, proposal.State)
	for _, attempt := range proposal.Attempts {
		assert.Empty(t, attempt.Conflicts, "%s", attempt.Stage)
	}
	h.waitForSQL(`SELECT NOT EXISTS (SELECT FROM pgland.running_rehearsals)`)
}
