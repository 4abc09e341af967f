package installtest

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

//go:embed schema_19.sql.gz
var version19Schema []byte

// ReadVersion19Schema returns the SQL with which the first release created the schema pgland.
func ReadVersion19Schema(t testing.TB) string {
	t.Helper()
	reader, err := gzip.NewReader(bytes.NewReader(version19Schema))
	require.NoError(t, err)
	script, err := io.ReadAll(reader)
	require.NoError(t, err)
	return string(script)
}
