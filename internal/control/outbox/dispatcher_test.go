package outbox

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestConcurrentServersSendEachEffectOnce(t *testing.T) {
	t.Parallel()
	const webhookCount, emailCount = 1000, 100
	webhook, webhookKeys := startWebhook(t, nil)
	receiver := &smtpReceiver{}
	f := newFixture(t, map[string]Destination{"webhook": webhook, "email": receiver.startServer(t)})
	outboxes := []*Outbox{f.newOutbox(t), f.newOutbox(t), f.newOutbox(t)}
	f.landProposal(t, "a", "webhook", `{}`, webhookCount)
	f.landProposal(t, "b", "email", emailPayload, emailCount)
	for _, outbox := range outboxes {
		runOutbox(t, outbox)
	}

	waitForCounts(t, outboxes[0], "a", model.DeliveryCounts{Delivered: webhookCount})
	waitForCounts(t, outboxes[0], "b", model.DeliveryCounts{Delivered: emailCount})
	for keys, expected := range map[*keyLog]int{webhookKeys: webhookCount, &receiver.keyLog: emailCount} {
		distinctCount, totalCount := keys.countKeys()
		assert.Equal(t, expected, distinctCount)
		assert.Equal(t, expected, totalCount)
	}
}

func TestUnconfirmedEffectsAreNeitherSentNorShown(t *testing.T) {
	t.Parallel()
	destination, keys := startWebhook(t, nil)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.commitLanding(t, "unconfirmed", "webhook", `{}`, 1)
	f.landProposal(t, "confirmed", "webhook", `{}`, 2)
	outbox := f.newOutbox(t)
	outbox.pollInterval = time.Hour
	runOutbox(t, outbox)

	waitForCounts(t, outbox, "confirmed", model.DeliveryCounts{Delivered: 2})
	assert.Zero(t, keys.getCount("unconfirmed-1"))
	waitForCounts(t, outbox, "", model.DeliveryCounts{})
	page, err := outbox.ListDeliveries(t.Context(), Filter{ProposalID: "unconfirmed"})
	require.NoError(t, err)
	assert.Empty(t, page.Deliveries)

	f.confirmLanding(t, "unconfirmed")
	outbox.Wake()
	waitForCounts(t, outbox, "unconfirmed", model.DeliveryCounts{Delivered: 1})
}

func TestWebhookOfADeadServerIsSentByAnother(t *testing.T) {
	t.Parallel()
	destination, keys := startWebhook(t, nil)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)
	dead := f.newOutbox(t)
	dead.leaseDuration = 100 * time.Millisecond
	dispatcher, claim := claimEffect(t, dead)

	waitForCounts(t, f.startOutbox(t), "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 1, keys.getCount("a-1"))
	recordResult(t, dispatcher, result{claim: claim, outcome: newRetryOutcome(io.EOF)})
	waitForCounts(t, dead, "a", model.DeliveryCounts{Delivered: 1})
}

func TestLeaseIsRenewedAndShutdownRecordsTheResult(t *testing.T) {
	t.Parallel()
	received, released := make(chan struct{}, 10), make(chan struct{})
	destination, keys := startWebhook(t, func(http.ResponseWriter, *http.Request, int) {
		received <- struct{}{}
		<-released
	})
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)
	outbox := f.newOutbox(t)
	stop := runOutbox(t, outbox)
	pgtest.ReceiveValue(t, received)

	getLeaseEnd := func() time.Time {
		page, err := outbox.ListDeliveries(t.Context(), Filter{})
		require.NoError(t, err)
		return page.Deliveries[0].NextAttemptAt
	}
	firstLeaseEnd := getLeaseEnd()
	assert.Eventually(t, func() bool { return getLeaseEnd().After(firstLeaseEnd) }, waitTimeout, testPollInterval)

	time.AfterFunc(100*time.Millisecond, func() { close(released) })
	stop()
	waitForCounts(t, outbox, "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 1, keys.getCount("a-1"))
}

// Fairness is asserted as an order of delivery, which does not depend on speed.
func TestLargeProposalDoesNotDelayOthers(t *testing.T) {
	t.Parallel()
	const concurrency = 4
	arrivals := make(chan string)
	destination, _ := startWebhook(t, func(writer http.ResponseWriter, request *http.Request, count int) {
		key := request.Header.Get("Idempotency-Key")
		select {
		case arrivals <- key:
		case <-t.Context().Done():
		}
		if key == "small-1" && count == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	destination.Concurrency = concurrency
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.config.MaxRetryDelay = 1
	f.landProposal(t, "large", "webhook", `{}`, 20_000)
	f.startOutbox(t)
	for range 10 {
		pgtest.ReceiveValue(t, arrivals)
	}

	f.landProposal(t, "small", "webhook", `{}`, 1)
	for _, attempt := range []string{"first attempt", "retry"} {
		overtakingCount := 0
		for pgtest.ReceiveValue(t, arrivals) != "small-1" {
			overtakingCount++
			require.Less(t, overtakingCount, 200*concurrency, attempt)
		}
	}
}

func TestSlowAttemptsOfALargeProposalLeaveSlotsForOthers(t *testing.T) {
	t.Parallel()
	blocked := make(chan struct{}, 1000)
	destination, _ := startWebhook(t, func(_ http.ResponseWriter, request *http.Request, _ int) {
		if ordinal, _ := strconv.Atoi(strings.TrimPrefix(request.Header.Get("Idempotency-Key"), "large-")); ordinal > 100 {
			blocked <- struct{}{}
			<-t.Context().Done()
		}
	})
	destination.Timeout = duration.Duration(time.Hour)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "large", "webhook", `{}`, 1000)
	outbox := f.startOutbox(t)
	for range DefaultWebhookConcurrency * 3 / 4 {
		pgtest.ReceiveValue(t, blocked)
	}

	f.landProposal(t, "small", "webhook", `{}`, 50)
	waitForCounts(t, outbox, "small", model.DeliveryCounts{Delivered: 50})
}

func TestDeadDestinationsDoNotDelayOthers(t *testing.T) {
	t.Parallel()
	hanging, hangingKeys := startWebhook(t, func(http.ResponseWriter, *http.Request, int) { <-t.Context().Done() })
	failing, failingKeys := startWebhook(t, func(writer http.ResponseWriter, _ *http.Request, _ int) {
		writer.WriteHeader(http.StatusBadGateway)
	})
	healthy, _ := startWebhook(t, nil)
	f := newFixture(t, map[string]Destination{"hanging": hanging, "failing": failing, "healthy": healthy})
	f.landProposal(t, "a", "hanging", `{}`, 1000)
	f.landProposal(t, "b", "failing", `{}`, 1000)
	outbox := f.newOutbox(t)
	outbox.pollInterval = time.Hour
	runOutbox(t, outbox)
	require.Eventually(t, func() bool {
		return hangingKeys.getCount("a-1") > 0 && failingKeys.getCount("b-1") > 0
	}, waitTimeout, testPollInterval)

	f.landProposal(t, "c", "healthy", `{}`, 500)
	outbox.Wake()
	waitForCounts(t, outbox, "c", model.DeliveryCounts{Delivered: 500})
	_, failedCount := failingKeys.countKeys()
	assert.LessOrEqual(t, failedCount, 3*DefaultWebhookConcurrency, "a failing destination waits for the next poll or wakeup")
}

// BenchmarkLatency measures the time from a confirmed verdict to the arrival of
// its effect, on three nodes with fsync on.
func BenchmarkLatency(b *testing.B) {
	for _, test := range []struct{ destination, backlogDestination string }{
		{"webhook", "none"}, {"email", "none"}, {"webhook", "webhook"}, {"webhook", "failing"}, {"webhook", "uncommitted"}, {"webhook", "unconfirmed"}, {"email", "email"},
	} {
		b.Run(fmt.Sprintf("%s/backlog=%s", test.destination, test.backlogDestination), func(b *testing.B) {
			arrivals := make(chan struct{}, 1)
			webhook, webhookKeys := startWebhook(b, func(_ http.ResponseWriter, request *http.Request, _ int) {
				if strings.HasPrefix(request.Header.Get("Idempotency-Key"), "small") {
					arrivals <- struct{}{}
				}
			})
			failing, _ := startWebhook(b, func(writer http.ResponseWriter, _ *http.Request, _ int) { writer.WriteHeader(http.StatusBadGateway) })
			receiver := &smtpReceiver{}
			f, _ := newClusterFixture(b, map[string]Destination{"webhook": webhook, "failing": failing, "email": receiver.startServer(b)},
				postgres.Settings{"fsync": "on"})
			go func() {
				for message := range receiver.messages {
					if strings.HasPrefix(message.Header.Get("X-Pgland-Idempotency-Key"), "small") {
						arrivals <- struct{}{}
					}
				}
			}()
			outbox := f.startOutbox(b)
			const backlogCount = 100_000
			switch test.backlogDestination {
			case "none":
			case "uncommitted":
				landing, err := f.pool.Begin(b.Context())
				require.NoError(b, err)
				defer func() { _ = landing.Rollback(b.Context()) }()
				_, err = landing.Exec(b.Context(), `SET LOCAL idle_in_transaction_session_timeout = 0`)
				require.NoError(b, err)
				columns := f.encryptEffects(b, "large", emailPayload, backlogCount)
				_, err = landing.Exec(b.Context(), landingSQL, "large", "webhook", columns.KeyDigests, columns.Contents)
				require.NoError(b, err)
			case "unconfirmed":
				f.commitLanding(b, "large", "webhook", emailPayload, backlogCount)
			default:
				f.landProposal(b, "large", test.backlogDestination, emailPayload, backlogCount)
			}
			var durations []time.Duration
			for b.Loop() {
				proposalID := fmt.Sprintf("small%d", len(durations))
				f.commitLanding(b, proposalID, test.destination, emailPayload, 1)
				startedAt := time.Now()
				f.confirmLanding(b, proposalID)
				outbox.Wake()
				pgtest.ReceiveValue(b, arrivals)
				durations = append(durations, time.Since(startedAt))
			}
			slices.Sort(durations)
			webhookCount, _ := webhookKeys.countKeys()
			emailCount, _ := receiver.countKeys()
			require.Less(b, webhookCount+emailCount, backlogCount, "the backlog ran out: lower -benchtime")
			b.ReportMetric(float64(durations[len(durations)/2].Microseconds())/1000, "p50-ms")
			b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds())/1000, "p99-ms")
			b.ReportMetric(float64(webhookCount+emailCount)/b.Elapsed().Seconds(), "effects/s")
		})
	}
}

func TestEveryEffectOfLargeLandingsIsDelivered(t *testing.T) {
	t.Parallel()
	destination, keys := startWebhook(t, nil)
	database := installtest.NewDatabase(t, "")
	f := connectFixture(t, database.ServiceURL, map[string]Destination{"webhook": destination})
	outbox := f.startOutbox(t)
	for _, proposalID := range []string{"a", "b"} {
		f.commitLanding(t, proposalID, "webhook", `{}`, 0)
		// A landing adds its effects in parts, of which only the last passes 100.
		columns := f.encryptEffects(t, proposalID, `{}`, 140)
		batch := &pgx.Batch{}
		batch.Queue(`SELECT pgland.begin_execution('secret', 1)`)
		batch.Queue(`SELECT pgland.insert_effects('secret', $1, 'webhook', array_agg(key), array_agg(content), min(n)::int - 1)
			FROM unnest($2::text[], $3::jsonb[]) WITH ORDINALITY e (key, content, n) GROUP BY n > 70`, proposalID, columns.KeyDigests, columns.Contents)
		require.NoError(t, pgtest.Connect(t, database.RunnerURL).SendBatch(t.Context(), batch).Close())
		f.confirmLanding(t, proposalID)
	}
	waitForCounts(t, outbox, "a", model.DeliveryCounts{Delivered: 140})
	waitForCounts(t, outbox, "b", model.DeliveryCounts{Delivered: 140})
	_, totalCount := keys.countKeys()
	assert.Equal(t, 280, totalCount)
	require.Eventually(t, func() bool {
		var isEmpty bool
		return f.pool.QueryRow(t.Context(), `SELECT count(*) = 0 FROM pgland.effect_backlogs`).Scan(&isEmpty) == nil && isEmpty
	}, waitTimeout, testPollInterval)
}
