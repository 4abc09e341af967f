package receiver_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/smtp"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/dev/receiver"
)

const testEmail = "X-Pgland-Idempotency-Key: key-1\r\nSubject: =?utf-8?q?Caf=C3=A9?=\r\n" +
	"Content-Transfer-Encoding: quoted-printable\r\n\r\n5 =E2=82=AC\r\n.refunded"

func startReceiver(t *testing.T) receiver.Config {
	reserveAddress := func() string {
		port, err := postgres.ReservePort()
		require.NoError(t, err)
		return "127.0.0.1:" + strconv.Itoa(port)
	}
	config := receiver.Config{
		HTTPAddress: reserveAddress(), SMTPAddress: reserveAddress(),
		WebhookSecret: "whsec_c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0", ControlToken: "token",
		EffectsPath: filepath.Join(t.TempDir(), "effects.jsonl"),
	}
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan error)
	go func() { exited <- receiver.Run(ctx, config, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { cancel(); require.NoError(t, <-exited) })
	require.Eventually(t, func() bool {
		return receiver.SetBehavior(ctx, config, receiver.DestinationEmail, receiver.Behavior{}) == nil
	}, time.Minute, 5*time.Millisecond)
	return config
}

func sendWebhook(config receiver.Config) error {
	const body = "{\n\"account\": 12345678901234567890}"
	signer, err := standardwebhooks.NewWebhook(config.WebhookSecret)
	if err != nil {
		return err
	}
	now := time.Now()
	signature, err := signer.Sign("message-1", now, []byte(body))
	if err != nil {
		return err
	}
	request, err := http.NewRequest(http.MethodPost, "http://"+config.HTTPAddress+receiver.WebhookPath, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Idempotency-Key", "key-1")
	request.Header.Set("Webhook-Id", "message-1")
	request.Header.Set("Webhook-Timestamp", strconv.FormatInt(now.Unix(), 10))
	request.Header.Set("Webhook-Signature", signature)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d", response.StatusCode)
	}
	return nil
}

func sendEmail(config receiver.Config) error {
	return smtp.SendMail(config.SMTPAddress, nil, "pgland@example.com", []string{"ada@example.com"}, []byte(testEmail))
}

func readDeliveries(t *testing.T, config receiver.Config) []receiver.Delivery {
	deliveries, err := receiver.ReadDeliveries(config.EffectsPath)
	require.NoError(t, err)
	return deliveries
}

func TestBehaviors(t *testing.T) {
	t.Parallel()
	for destination, test := range map[string]struct {
		send            func(receiver.Config) error
		expectedPayload string
		expectedFailure string
	}{
		receiver.DestinationWebhook: {sendWebhook, `{"account":12345678901234567890}`, "500"},
		receiver.DestinationEmail:   {sendEmail, `{"body":"5 €\n.refunded","subject":"Café","to":"ada@example.com"}`, "451"},
	} {
		t.Run(destination, func(t *testing.T) {
			t.Parallel()
			config := startReceiver(t)
			setBehavior := func(behavior receiver.Behavior) {
				require.NoError(t, receiver.SetBehavior(t.Context(), config, destination, behavior))
			}
			setBehavior(receiver.Behavior{Mode: receiver.ModeFailing})
			require.ErrorContains(t, test.send(config), test.expectedFailure)
			require.Empty(t, readDeliveries(t, config))

			setBehavior(receiver.Behavior{Mode: receiver.ModeAmbiguous, DeliveryCount: 1})
			require.ErrorContains(t, test.send(config), "EOF")
			require.NoError(t, test.send(config))

			const delay = 50 * time.Millisecond
			setBehavior(receiver.Behavior{Mode: receiver.ModeSlow, Delay: delay})
			startTime := time.Now()
			require.NoError(t, test.send(config))
			require.GreaterOrEqual(t, time.Since(startTime), delay)

			deliveries := readDeliveries(t, config)
			require.Len(t, deliveries, 3)
			for _, delivery := range deliveries {
				require.Equal(t, destination, delivery.Destination)
				require.Equal(t, "key-1", delivery.IdempotencyKey)
				require.Equal(t, test.expectedPayload, string(delivery.Payload))
				require.False(t, delivery.ReceivedAt.IsZero())
			}
		})
	}
}

func TestWrongCredentialsAreRejected(t *testing.T) {
	t.Parallel()
	config := startReceiver(t)
	config.WebhookSecret, config.ControlToken = "whsec_b3RoZXJvdGhlcm90aGVyb3RoZXJvdGhl", "other"
	require.ErrorContains(t, sendWebhook(config), "401")
	require.ErrorContains(t, receiver.SetBehavior(t.Context(), config, receiver.DestinationEmail, receiver.Behavior{}), "401")
	require.Empty(t, readDeliveries(t, config))
}

func TestEmailWithoutFinalDotIsNotRecorded(t *testing.T) {
	t.Parallel()
	config := startReceiver(t)
	client, err := smtp.Dial(config.SMTPAddress)
	require.NoError(t, err)
	require.NoError(t, client.Mail("pgland@example.com"))
	require.NoError(t, client.Rcpt("abandoned@example.com"))
	_, err = client.Data()
	require.NoError(t, err)
	require.NoError(t, client.Text.PrintfLine("%s", testEmail))
	require.NoError(t, client.Close())

	require.NoError(t, sendEmail(config))
	deliveries := readDeliveries(t, config)
	require.Len(t, deliveries, 1)
	require.NotContains(t, string(deliveries[0].Payload), "abandoned")
}
