package httpserver_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/httpserver"
)

func TestValidateRefusesPlaintextOutsideLoopback(t *testing.T) {
	t.Parallel()
	for _, config := range []httpserver.Config{
		{Listen: "127.0.0.1:0"}, {Listen: "localhost:80"}, {Listen: "[::1]:80"},
		{Listen: ":80", AllowPlaintext: true}, {Listen: "0.0.0.0:443", TLSCertFile: "a", TLSKeyFile: "b"},
	} {
		assert.NoError(t, config.Validate())
	}
	for config, expected := range map[httpserver.Config]string{
		{Listen: ":80"}:                   "not a loopback address",
		{Listen: "0.0.0.0:80"}:            "not a loopback address",
		{Listen: "[::]:80"}:               "not a loopback address",
		{Listen: "localhost.example:80"}:  "not a loopback address",
		{Listen: "127.0.0.1"}:             "expected HOST:PORT",
		{Listen: "127.0.0.1:70000"}:       "expected HOST:PORT",
		{Listen: ":80", TLSCertFile: "a"}: "set together",
	} {
		assert.ErrorContains(t, config.Validate(), expected)
	}
}

// startServer returns the listener and a function that starts its shutdown.
func startServer(t *testing.T, config httpserver.Config, handler http.HandlerFunc) (*httpserver.Listener, func()) {
	t.Helper()
	config.Listen = "127.0.0.1:0"
	listener, err := httpserver.Listen(t.Context(), config)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		assert.NoError(t, listener.Serve(ctx, handler, slog.New(slog.DiscardHandler)))
	}()
	t.Cleanup(func() { <-stopped })
	return listener, cancel
}

func getBody(t *testing.T, client *http.Client, url string) string {
	t.Helper()
	response, err := client.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestServeUsesTheCertificateFiles(t *testing.T) {
	t.Parallel()
	source := httptest.NewTLSServer(nil) // It supplies a certificate and a client that trusts it.
	defer source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	config := httpserver.Config{TLSCertFile: filepath.Join(t.TempDir(), "cert.pem"), TLSKeyFile: filepath.Join(t.TempDir(), "key.pem")}
	require.NoError(t, os.WriteFile(config.TLSCertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(config.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))

	listener, _ := startServer(t, config, func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "encrypted") })
	assert.Equal(t, "encrypted", getBody(t, source.Client(), listener.URL))
	assert.NotContains(t, getBody(t, source.Client(), strings.Replace(listener.URL, "https", "http", 1)), "encrypted")
}

func TestShutdownFinishesRequestsInFlight(t *testing.T) {
	t.Parallel()
	stopFunctions := make(chan func(), 1)
	listener, stop := startServer(t, httpserver.Config{}, func(writer http.ResponseWriter, request *http.Request) {
		(<-stopFunctions)()
		for { // Wait until the socket is closed.
			connection, err := net.Dial("tcp", request.Host)
			if err != nil {
				break
			}
			_ = connection.Close()
		}
		_, _ = io.WriteString(writer, "finished")
	})
	stopFunctions <- stop
	assert.Equal(t, "finished", getBody(t, &http.Client{}, listener.URL))
}

func TestIncompleteHeadersTimeOut(t *testing.T) {
	t.Parallel()
	listener, _ := startServer(t, httpserver.Config{}, func(http.ResponseWriter, *http.Request) { t.Error("the handler was called") })
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET / HTTP/1.1\r\n")
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	assert.NoError(t, err, "the server closes the connection")
}
