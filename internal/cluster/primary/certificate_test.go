package primary_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestNodeReceivesTheClientCertificate(t *testing.T) {
	t.Parallel()
	certificate, key := createCertificate(t)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "client.crt"), filepath.Join(t.TempDir(), "client.key")
	require.NoError(t, os.WriteFile(certificatePath, certificate, 0o600))
	require.NoError(t, os.WriteFile(keyPath, key, 0o600))
	cluster := pgtest.NewCluster(t, 0)
	admin := cluster.Connect(t)
	dataDirectory := fmt.Sprintf("/proc/%d/cwd", admin.PgConn().PID())
	for name, content := range map[string][]byte{"server.crt": certificate, "server.key": key} {
		objectOID := pgtest.QueryValue[uint32](t, admin, `SELECT lo_from_bytea(0, $1)`, content)
		pgtest.QueryValue[int](t, admin, `SELECT lo_export($1, $2)`, objectOID, filepath.Join(dataDirectory, name))
		require.NoError(t, os.Chmod(filepath.Join(dataDirectory, name), 0o600))
	}
	for _, statement := range []string{`ALTER SYSTEM SET ssl = on`, `ALTER SYSTEM SET ssl_ca_file = 'server.crt'`, `SELECT pg_reload_conf()`} {
		pgtest.Execute(t, admin, statement)
	}
	pgtest.WaitUntilTrue(t, admin, `SELECT current_setting('ssl')::bool`)

	config := admin.Config()
	connection, err := primary.ConnectNode(t.Context(), fmt.Sprintf("host=%s port=%d user=%s password=%s dbname=%s sslmode=require sslcert=%s sslkey=%s",
		config.Host, config.Port, config.User, config.Password, config.Database, certificatePath, keyPath), "test")
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()
	require.True(t, pgtest.QueryValue[bool](t, connection, `SELECT client_dn IS NOT NULL FROM pg_stat_ssl WHERE pid = pg_backend_pid()`))
}

// createCertificate returns a self-signed certificate and its key in PEM.
func createCertificate(t *testing.T) (certificate, key []byte) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "pgland"}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err = x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	require.NoError(t, err)
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
}
