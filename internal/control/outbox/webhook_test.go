package outbox

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestWebhookIsSignedAndVerifiesTheCertificate(t *testing.T) {
	t.Parallel()
	verifier, err := standardwebhooks.NewWebhook(testSecret)
	require.NoError(t, err)
	requests := make(chan string, 1)
	server, caFile := startTLSServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		assert.NoError(t, verifier.Verify(body, request.Header))
		requests <- strings.Join([]string{request.Method, request.Header.Get("Idempotency-Key"), request.Header.Get("Content-Type"), string(body)}, " ")
	}))
	f := newFixture(t, map[string]Destination{
		"trusted":   {Type: TypeWebhook, URL: server.URL, Secret: testSecret, CAFile: caFile},
		"untrusted": {Type: TypeWebhook, URL: server.URL + "/credential", Secret: testSecret},
	})
	f.landProposal(t, "a", "trusted", `{"amount": 12345678901234567890.10, "note": "<é>"}`, 1)
	f.landProposal(t, "b", "untrusted", `{}`, 1)
	outbox := f.startOutbox(t)

	assert.Equal(t, `POST a-1 application/json {"note": "<é>", "amount": 12345678901234567890.10}`, pgtest.ReceiveValue(t, requests))
	lastError := waitForError(t, outbox, "b").LastError
	assert.Contains(t, lastError, "certificate")
	assert.NotContains(t, lastError, "credential")
}

func TestWebhookIsRetriedUntilAcknowledged(t *testing.T) {
	t.Parallel()
	redirectTarget, redirectedKeys := startWebhook(t, nil)
	messageIDs := make(chan string, 100)
	destination, keys := startWebhook(t, func(writer http.ResponseWriter, request *http.Request, count int) {
		messageIDs <- request.Header.Get("Webhook-Id")
		switch count {
		case 1:
			http.Error(writer, "binary \x00\xff", http.StatusInternalServerError)
		case 2:
			http.Redirect(writer, request, redirectTarget.URL, http.StatusTemporaryRedirect)
		case 3:
			http.NotFound(writer, request)
		case 4:
			panic(http.ErrAbortHandler)
		case 5:
			_, _ = io.ReadAll(request.Body)
			<-request.Context().Done()
		}
	})
	destination.Timeout = duration.Duration(2 * time.Second)
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)

	waitForCounts(t, f.startOutbox(t), "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 6, keys.getCount("a-1"))
	assert.Zero(t, redirectedKeys.getCount("a-1"))
	firstID := <-messageIDs
	for range 5 {
		assert.Equal(t, firstID, <-messageIDs)
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	t.Parallel()
	destination, _ := startWebhook(t, func(writer http.ResponseWriter, _ *http.Request, _ int) {
		writer.Header().Set("Retry-After", "600")
		http.Error(writer, "slow down", http.StatusTooManyRequests)
	})
	f := newFixture(t, map[string]Destination{"webhook": destination})
	f.landProposal(t, "a", "webhook", `{}`, 1)
	outbox := f.startOutbox(t)

	delivery := waitForError(t, outbox, "a")
	assert.Equal(t, `HTTP status 429: "slow down"`, delivery.LastError)
	assert.WithinDuration(t, time.Now().Add(10*time.Minute), delivery.NextAttemptAt, waitTimeout)

	delivery, err := outbox.ResolveDelivery(t.Context(), delivery.ID, delivery.AttemptCount, model.ResolutionDelivered, "operator")
	require.NoError(t, err)
	assert.Equal(t, model.DeliveryDelivered, delivery.State)
}
