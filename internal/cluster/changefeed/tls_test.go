package changefeed_test

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/changefeed"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestFeedStreamsOverVerifiedTLS(t *testing.T) {
	t.Parallel()
	// The server is only a source of a certificate for 127.0.0.1.
	server := httptest.NewTLSServer(http.NotFoundHandler())
	server.Close()
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, certificate, 0o600))

	cluster := installCluster(t, 0, itemsSchema)
	node := cluster.Primary
	node.Stop(t)
	require.NoError(t, node.Instance.WriteFile("server.crt", string(certificate)))
	require.NoError(t, node.Instance.WriteFile("server.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))))
	require.NoError(t, node.Instance.Configure(postgres.Settings{"ssl": "on"}))
	node.Start(t)

	baseURL, _, _ := strings.Cut(getServiceURL(cluster), "?")
	f := &fixture{recorder: newRecorder(), cluster: cluster}
	f.feed = runFeed(t, baseURL+"?sslmode=verify-full&sslrootcert="+caFile, f.recorder, changefeed.Config{})
	waitForCoverage(t, f.feed)
	pgtest.WaitUntilTrue(t, node.Connect(t), `SELECT count(flush_lsn) = 1 FROM pg_stat_replication`)
	node.Exec(t, `INSERT INTO items VALUES (1)`)

	assert.Equal(t, []string{"insert items new(*id=1 note=<null>)"}, f.syncChanges(t))
	assert.True(t, pgtest.QueryValue[bool](t, node.Connect(t), `SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE usename = 'pgland'`))
}
