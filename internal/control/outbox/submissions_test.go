package outbox

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/model"
)

// pausedFixture has one email, which the server paused has claimed. The server other shares its state_directory.
type pausedFixture struct {
	*fixture
	receiver      *smtpReceiver
	paused, other *Outbox
	dispatcher    *dispatcher
	claim         *claim
}

func newPausedFixture(t *testing.T) *pausedFixture {
	f := &pausedFixture{receiver: &smtpReceiver{}}
	destination := f.receiver.startServer(t)
	destination.Timeout = duration.Duration(time.Hour)
	f.fixture = newFixture(t, map[string]Destination{"email": destination})
	f.config.StateDirectory = t.TempDir()
	f.landProposal(t, "a", "email", emailPayload, 1)
	config, err := f.pool.GetConnConfig()
	require.NoError(t, err)
	separate := connectFixture(t, config.ConnString(), nil)
	separate.config = f.config
	f.paused, f.other = separate.newOutbox(t), f.newOutbox(t)
	f.dispatcher, f.claim = claimEffect(t, f.paused)
	f.paused.leaseDuration = time.Hour // The submission must not time out on a loaded machine.
	return f
}

// expireSubmission records the submission of f.claim, and waits until it is in doubt.
func (f *pausedFixture) expireSubmission(t *testing.T) {
	require.NoError(t, f.dispatcher.recordSubmission(t.Context(), f.claim))
	_, err := f.pool.Exec(t.Context(), `UPDATE pgland.effects SET next_attempt_at = now()`)
	require.NoError(t, err)
	f.other.dispatchers[0].updateQueue(t.Context(), 0)
	waitForCounts(t, f.other, "a", model.DeliveryCounts{InDoubt: 1})
}

func (f *pausedFixture) requestResend(t *testing.T) error {
	require.NoError(t, f.other.releaseEndedSubmissions(t.Context()))
	_, err := f.other.ResolveDelivery(t.Context(), f.claim.id, f.claim.attemptCount, model.ResolutionResend, "operator")
	return err
}

func (f *pausedFixture) requireOneEmailAfterResend(t *testing.T) {
	require.NoError(t, f.requestResend(t))
	runOutbox(t, f.other)
	waitForCounts(t, f.other, "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 1, f.receiver.getCount("a-1"))
}

func TestResendIsRefusedWhileAPausedServerCanSendTheFinalDot(t *testing.T) {
	t.Parallel()
	f := newPausedFixture(t)
	outcome := f.dispatcher.sender.sendEffect(t.Context(), f.claim.effect, func(context.Context) error {
		f.expireSubmission(t)
		require.NoError(t, f.paused.releaseEndedSubmissions(t.Context()))
		require.ErrorIs(t, f.requestResend(t), ErrNotResolvable)
		f.paused.pool.Close() // as after a failover or a network timeout
		err := f.requestResend(t)
		require.ErrorIs(t, err, ErrNotResolvable)
		require.ErrorContains(t, err, fmt.Sprintf("process %s began delivery %d", f.paused.process.id, f.claim.id))
		return nil
	})
	f.paused.pool = f.pool
	recordResult(t, f.dispatcher, result{claim: f.claim, outcome: outcome})
	waitForCounts(t, f.other, "a", model.DeliveryCounts{Delivered: 1})
	assert.Equal(t, 1, f.receiver.getCount("a-1"))
}

func TestResendIsAllowedAfterTheServerHasExited(t *testing.T) {
	t.Parallel()
	f := newPausedFixture(t)
	f.expireSubmission(t)
	// A forked child of another test can hold the descriptor, so a close alone may not release the lock.
	require.NoError(t, syscall.Flock(int(f.paused.process.lock.Fd()), syscall.LOCK_UN))
	require.NoError(t, f.other.releaseEndedSubmissions(t.Context()))
	f.other.process.removeExpiredFiles(time.Now().Add(senderFileRetention))
	entries, err := os.ReadDir(f.other.process.directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	assert.Equal(t, f.other.process.id, entries[0].Name())
	f.requireOneEmailAfterResend(t)
}

func TestResendIsAllowedAfterAFailoverLostTheResult(t *testing.T) {
	t.Parallel()
	f := newPausedFixture(t)
	f.expireSubmission(t)
	recordResult(t, f.dispatcher, result{claim: f.claim, outcome: outcome{state: model.DeliveryInDoubt, err: io.EOF}})
	_, err := f.pool.Exec(t.Context(), `UPDATE pgland.effects SET claim_token = $1`, f.claim.token)
	require.NoError(t, err)
	require.ErrorIs(t, f.requestResend(t), ErrNotResolvable)
	require.NoError(t, f.paused.releaseEndedSubmissions(t.Context()))
	f.requireOneEmailAfterResend(t)
}

func TestResendIsAllowedAfterTheStatementOfItsRefusal(t *testing.T) {
	t.Parallel()
	f := newPausedFixture(t)
	f.expireSubmission(t)
	_, err := f.pool.Exec(t.Context(), strings.Split(f.requestResend(t).Error(), "`")[1])
	require.NoError(t, err)
	f.requireOneEmailAfterResend(t)
}

// The receiver stops reading after DATA, so the final dot stays in the sender's socket buffer.
func TestQueuedFinalDotIsDiscardedWhenTheAttemptEnds(t *testing.T) {
	t.Parallel()
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			assert.NoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1024))
		})
	}}
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := newSender(Destination{Type: TypeSMTP, Address: listener.Addr().String(), From: "payments@example.com", TLS: TLSNone})
	require.NoError(t, err)
	effect := model.Effect{IdempotencyKey: "a-1", Payload: []byte(strings.Replace(emailPayload, "Done.", strings.Repeat("x", 6000), 1))}
	outcomes := make(chan outcome, 1)
	go func() {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		outcomes <- sender.sendEffect(ctx, effect, func(context.Context) error {
			time.AfterFunc(200*time.Millisecond, cancel)
			return nil
		})
	}()

	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	reader := textproto.NewReader(bufio.NewReader(socket))
	for _, reply := range []string{"220 greeting", "250 EHLO", "250 MAIL", "250 RCPT"} {
		_, _ = fmt.Fprint(socket, reply, "\r\n")
		_, err = reader.ReadLine()
		require.NoError(t, err)
	}
	_, _ = fmt.Fprint(socket, "354 DATA\r\n")
	require.Equal(t, model.DeliveryInDoubt, (<-outcomes).state)
	_, err = reader.ReadDotBytes()
	require.Error(t, err, "the email arrived after its attempt had ended")
}
