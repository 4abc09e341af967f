package outbox

import (
	"cmp"
	"crypto/x509"
	_ "embed"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"mime"
	"mime/quotedprintable"
	"net/http"
	"net/mail"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/testing/pgtest/servertest"
	"github.com/pgland/pgland/model"
)

//go:embed testdata/exim.conf
var eximConfiguration string

// startExim returns a destination for each TLS mode and one with a wrong password, and Exim's directory.
func startExim(t *testing.T) (destinations map[string]Destination, directory string) {
	t.Helper()
	program := servertest.FindRoot(t) + "/usr/sbin/exim4"
	certificateSource, caFile := startTLSServer(t, http.NotFoundHandler())
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	port := servertest.ReservePort(t)
	implicitPort := servertest.ReservePort(t)
	account := cmp.Or(postgres.GetAccount().Credential, &syscall.Credential{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())})
	directory = servertest.NewDirectory(t)
	macros := fmt.Sprintf("DIRECTORY = %s\nSUBMISSION_PORT = %d\nIMPLICIT_PORT = %d\nUSER_ID = %d\nGROUP_ID = %d\n", directory, port, implicitPort, account.Uid, account.Gid)
	servertest.Start(t, directory, port, map[string]string{
		"exim.conf":       macros + eximConfiguration,
		"certificate.pem": string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw})),
		"key.pem":         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})),
	}, program, "-C", directory+"/exim.conf", "-bdf")
	newDestination := func(port int, tlsMode, password string) Destination {
		return Destination{
			Type: TypeSMTP, Address: fmt.Sprint("127.0.0.1:", port), From: "Payments <payments@example.com>",
			TLS: tlsMode, CAFile: caFile, Username: "user", Password: password,
		}
	}
	return map[string]Destination{
		"starttls": newDestination(port, TLSStartTLS, "secret"),
		"implicit": newDestination(implicitPort, TLSImplicit, "secret"),
		"rejected": newDestination(port, TLSStartTLS, "incorrect"),
	}, directory
}

// readMailbox waits until a maildir has messageCount messages, and returns them by their idempotency keys.
func readMailbox(t *testing.T, directory string, messageCount int) map[string]*mail.Message {
	t.Helper()
	var paths []string
	require.Eventually(t, func() bool {
		paths, _ = filepath.Glob(filepath.Join(directory, "new", "*"))
		return len(paths) == messageCount
	}, waitTimeout, testPollInterval)
	messages := map[string]*mail.Message{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		message, err := mail.ReadMessage(strings.NewReader(string(content)))
		require.NoError(t, err)
		messages[message.Header.Get("X-Pgland-Idempotency-Key")] = message
	}
	return messages
}

func TestEximDeliversEachEmailOnce(t *testing.T) {
	t.Parallel()
	destinations, directory := startExim(t)
	f := newFixture(t, destinations)
	subject := strings.Repeat("Rückerstattung ", 30)
	body := "5 €\n.\nQUIT\nFrom here\n" + strings.Repeat("long line ", 300) + "\n"
	payload, err := json.Marshal(map[string]string{"to": "Zoë <customer@example.com>", "subject": subject, "body": body})
	require.NoError(t, err)
	const bulkCount = 40
	f.landProposal(t, "content", "implicit", string(payload), 1)
	f.landProposal(t, "bulk", "starttls", emailPayload, bulkCount)
	f.landProposal(t, "unknown", "starttls", `{"to": ["customer@example.com", "unknown@example.com"], "subject": "", "body": ""}`, 1)
	f.landProposal(t, "full", "starttls", `{"to": "full@example.com", "subject": "", "body": ""}`, 1)
	f.landProposal(t, "rejected", "rejected", emailPayload, 1)
	outbox := f.startOutbox(t)

	waitForCounts(t, outbox, "content", model.DeliveryCounts{Delivered: 1})
	waitForCounts(t, outbox, "bulk", model.DeliveryCounts{Delivered: bulkCount})
	waitForCounts(t, outbox, "unknown", model.DeliveryCounts{Failed: 1})
	for proposalID, expected := range map[string]string{"full": "451", "rejected": "AUTH: 535"} {
		delivery := waitForError(t, outbox, proposalID)
		assert.Contains(t, delivery.LastError, expected)
		assert.Equal(t, model.DeliveryPending, delivery.State)
	}
	messages := readMailbox(t, filepath.Join(directory, "mailbox"), bulkCount+1)
	require.Len(t, messages, bulkCount+1)
	actualSubject, err := new(mime.WordDecoder).DecodeHeader(messages["content-1"].Header.Get("Subject"))
	require.NoError(t, err)
	assert.Equal(t, subject, actualSubject)
	actualBody, err := io.ReadAll(quotedprintable.NewReader(messages["content-1"].Body))
	require.NoError(t, err)
	assert.Equal(t, body, string(actualBody))
}
