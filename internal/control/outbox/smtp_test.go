package outbox

import (
	"context"
	"io"
	"mime/quotedprintable"
	"net/http"
	"testing"
	"time"

	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func newEmailFixture(t *testing.T, receiver *smtpReceiver, payload string) *fixture {
	t.Helper()
	f := newFixture(t, map[string]Destination{"email": receiver.startServer(t)})
	f.landProposal(t, "a", "email", payload, 1)
	return f
}

func TestEmailContent(t *testing.T) {
	t.Parallel()
	receiver := &smtpReceiver{}
	f := newEmailFixture(t, receiver, `{"to": ["Zoë <zoe@example.com>", "\"a b\"@example.com"], "subject": "Refund", "body": "5 €\n.\nQUIT\n"}`)
	waitForCounts(t, f.startOutbox(t), "a", model.DeliveryCounts{Delivered: 1})

	message := pgtest.ReceiveValue(t, receiver.messages)
	recipients, err := message.Header.AddressList("To")
	require.NoError(t, err)
	require.Len(t, recipients, 2)
	assert.Equal(t, "Zoë", recipients[0].Name)
	assert.Equal(t, "a b@example.com", recipients[1].Address)
	assert.Equal(t, `"Payments" <payments@example.com>`, message.Header.Get("From"))
	assert.Equal(t, "a-1", message.Header.Get("X-Pgland-Idempotency-Key"))
	body, err := io.ReadAll(quotedprintable.NewReader(message.Body))
	require.NoError(t, err)
	assert.Equal(t, "5 €\r\n.\r\nQUIT\r\n", string(body))
}

func TestEmailTLSAndAuthentication(t *testing.T) {
	t.Parallel()
	server, caFile := startTLSServer(t, http.NotFoundHandler())
	destinations := map[string]Destination{}
	for name, test := range map[string]struct{ tlsMode, caFile, password string }{
		"starttls": {"", caFile, "secret"}, "implicit": {TLSImplicit, caFile, "secret"},
		"untrusted": {"", "", "secret"}, "rejected": {"", caFile, "incorrect"},
	} {
		destination := (&smtpReceiver{tlsMode: test.tlsMode, tlsConfig: server.TLS, password: "secret"}).startServer(t)
		destination.CAFile, destination.Username, destination.Password = test.caFile, "user", test.password
		destinations[name] = destination
	}
	plainText := (&smtpReceiver{}).startServer(t)
	plainText.TLS = ""
	destinations["plain"] = plainText
	f := newFixture(t, destinations)
	for name := range destinations {
		f.landProposal(t, name, name, emailPayload, 1)
	}
	outbox := f.startOutbox(t)

	waitForCounts(t, outbox, "starttls", model.DeliveryCounts{Delivered: 1})
	waitForCounts(t, outbox, "implicit", model.DeliveryCounts{Delivered: 1})
	for name, expected := range map[string]string{"untrusted": "certificate", "rejected": "AUTH: 535", "plain": "STARTTLS: 502"} {
		delivery := waitForError(t, outbox, name)
		assert.Contains(t, delivery.LastError, expected)
		assert.Equal(t, model.DeliveryPending, delivery.State, "a configuration error is retried")
	}
}

func TestEmailRejections(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, payload        string
		firstReplyCode       int
		expectedCounts       model.DeliveryCounts
		expectedMessageCount int
	}{
		{"transient", emailPayload, 451, model.DeliveryCounts{Delivered: 1}, 2},
		{"permanent", emailPayload, 554, model.DeliveryCounts{Failed: 1}, 1},
		{"unknown recipient", `{"to": ["ada@example.com", "unknown@example.com"], "subject": "", "body": ""}`, 0, model.DeliveryCounts{Failed: 1}, 0},
		{"invalid payload", `{}`, 0, model.DeliveryCounts{Failed: 1}, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			receiver := &smtpReceiver{reply: func(_ *smtp.Conn, count int) error {
				if count == 1 {
					return &smtp.SMTPError{Code: test.firstReplyCode, Message: "rejected \xff"}
				}
				return nil
			}}
			waitForCounts(t, newEmailFixture(t, receiver, test.payload).startOutbox(t), "a", test.expectedCounts)
			assert.Equal(t, test.expectedMessageCount, receiver.getCount("a-1"))
		})
	}
}

func TestEmailWithoutAReplyIsInDoubtUntilResolved(t *testing.T) {
	t.Parallel()
	for resolution, expectedMessageCount := range map[model.Resolution]int{model.ResolutionDelivered: 1, model.ResolutionResend: 2} {
		t.Run(string(resolution), func(t *testing.T) {
			t.Parallel()
			receiver := &smtpReceiver{reply: func(conn *smtp.Conn, count int) error {
				if count == 1 {
					return conn.Conn().Close()
				}
				return nil
			}}
			outbox := newEmailFixture(t, receiver, emailPayload).startOutbox(t)
			delivery := waitForError(t, outbox, "a")
			require.Equal(t, model.DeliveryInDoubt, delivery.State)
			waitForCounts(t, outbox, "", model.DeliveryCounts{InDoubt: 1})

			_, err := outbox.ResolveDelivery(t.Context(), delivery.ID, delivery.AttemptCount-1, model.ResolutionResend, "operator")
			require.ErrorIs(t, err, ErrNotResolvable, "the request is about an earlier attempt")
			delivery, err = outbox.ResolveDelivery(t.Context(), delivery.ID, delivery.AttemptCount, resolution, "operator")
			require.NoError(t, err)
			assert.Equal(t, "operator", delivery.ResolvedBy)
			waitForCounts(t, outbox, "a", model.DeliveryCounts{Delivered: 1})
			require.Len(t, receiver.messages, expectedMessageCount)
			for range expectedMessageCount {
				assert.Equal(t, "<"+computeMessageID(delivery.Effect)+"@example.com>", (<-receiver.messages).Header.Get("Message-ID"))
			}
			_, err = outbox.ResolveDelivery(t.Context(), delivery.ID, delivery.AttemptCount, model.ResolutionResend, "operator")
			assert.ErrorIs(t, err, ErrNotResolvable)
		})
	}
}

func TestServerThatResumesAfterItsLeaseSendsNoFinalDot(t *testing.T) {
	t.Parallel()
	receiver := &smtpReceiver{}
	f := newEmailFixture(t, receiver, emailPayload)
	paused := f.newOutbox(t)
	paused.leaseDuration = 100 * time.Millisecond
	dispatcher, claim := claimEffect(t, paused)
	waitForCounts(t, f.startOutbox(t), "a", model.DeliveryCounts{Delivered: 1})

	paused.leaseDuration = defaultLeaseDuration
	finished := dispatcher.attemptDelivery(t.Context(), claim)
	assert.ErrorIs(t, finished.err, errClaimLost)
	recordResult(t, dispatcher, finished)
	pgtest.ReceiveValue(t, receiver.aborts)
	assert.Equal(t, 1, receiver.getCount("a-1"))
	waitForCounts(t, paused, "a", model.DeliveryCounts{Delivered: 1})
}

// A server stops after it has recorded the submission. When it resumes, it
// knows whether the email went out, and its result replaces the doubt.
func TestLateResultResolvesTheDoubt(t *testing.T) {
	t.Parallel()
	for name, lateError := range map[string]error{"final dot sent": nil, "final dot not sent": errClaimLost} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			receiver := &smtpReceiver{}
			f := newEmailFixture(t, receiver, emailPayload)
			dispatcher, claim := claimEffect(t, f.newOutbox(t))
			other := f.newOutbox(t)

			outcome := dispatcher.sender.sendEffect(t.Context(), claim.effect, func(ctx context.Context) error {
				require.NoError(t, dispatcher.recordSubmission(ctx, claim))
				runOutbox(t, other)
				waitForCounts(t, other, "a", model.DeliveryCounts{InDoubt: 1})
				assert.Zero(t, receiver.getCount("a-1"))
				return lateError
			})
			recordResult(t, dispatcher, result{claim: claim, outcome: outcome})
			waitForCounts(t, other, "a", model.DeliveryCounts{Delivered: 1})
			assert.Equal(t, 1, receiver.getCount("a-1"))
		})
	}
}

func TestFinalDotWaitsForAMajority(t *testing.T) {
	t.Parallel()
	receiver := &smtpReceiver{}
	f, cluster := newClusterFixture(t, map[string]Destination{"email": receiver.startServer(t)})
	f.landProposal(t, "a", "email", emailPayload, 1)
	for _, standby := range cluster.Standbys {
		cluster.Primary.WaitForStandby(t, standby)
		standby.Kill(t)
	}
	outbox := f.startOutbox(t)
	pgtest.ReceiveValue(t, receiver.aborts)
	assert.Zero(t, receiver.getCount("a-1"))

	// The failover loses the claim and the unconfirmed submission.
	cluster.Primary.Kill(t)
	for _, standby := range cluster.Standbys {
		standby.Start(t)
	}
	cluster.Standbys[1].Promote(t) // It was killed last, so it is not behind.
	cluster.Standbys[0].Follow(t, cluster.Standbys[1])
	waitForCounts(t, outbox, "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 1, receiver.getCount("a-1"))
}

// The primary and the pgland server both die between the final dot and the
// recording of its reply.
func TestFailoverAfterTheFinalDotDoesNotDuplicate(t *testing.T) {
	t.Parallel()
	receiver := &smtpReceiver{}
	f, cluster := newClusterFixture(t, map[string]Destination{"email": receiver.startServer(t)},
		map[string]string{"synchronous_standby_names": "node2", "wal_writer_delay": "10s"})
	f.landProposal(t, "a", "email", emailPayload, 1)
	dispatcher, claim := claimEffect(t, f.newOutbox(t))
	require.NoError(t, dispatcher.attemptDelivery(t.Context(), claim).err)
	cluster.Primary.Kill(t)
	cluster.Standbys[0].Promote(t)

	waitForCounts(t, f.startOutbox(t), "a", model.DeliveryCounts{InDoubt: 1})
	assert.Equal(t, 1, receiver.getCount("a-1"))
}

func TestEmailsShareASessionUntilTheServerClosesIt(t *testing.T) {
	t.Parallel()
	connections := make(chan *smtp.Conn, 1)
	receiver := &smtpReceiver{reply: func(conn *smtp.Conn, _ int) error { connections <- conn; return nil }}
	f := newFixture(t, map[string]Destination{"email": receiver.startServer(t)})
	outbox := f.startOutbox(t)
	deliver := func(proposalID string) *smtp.Conn {
		f.landProposal(t, proposalID, "email", emailPayload, 1)
		outbox.Wake()
		waitForCounts(t, outbox, proposalID, model.DeliveryCounts{Delivered: 1})
		page, err := outbox.ListDeliveries(t.Context(), Filter{ProposalID: proposalID})
		require.NoError(t, err)
		assert.Equal(t, 1, page.Deliveries[0].AttemptCount)
		return pgtest.ReceiveValue(t, connections)
	}
	first := deliver("first")
	require.Same(t, first, deliver("second"))
	require.NoError(t, first.Conn().Close())
	require.NotSame(t, first, deliver("third"))
}
