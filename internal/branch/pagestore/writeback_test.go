package pagestore_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/pagestore"
)

func TestWritebackPausesOnlyForPagesThatNoCloneNeeded(t *testing.T) {
	t.Parallel()
	const pageCount = 1000
	client := startStore(t, t.TempDir())
	require.NoError(t, client.Create("source", ""))
	writePages := func() pagestore.WriteCounts {
		file, err := os.OpenFile(filepath.Join(client.GetPath(pagestore.BulkQueue, "source"), "table"), os.O_WRONLY|os.O_CREATE, 0o600)
		require.NoError(t, err)
		_, err = file.Write(generateBytes(2, pageCount*pageSize))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		counts, err := client.TakeWriteCounts("source")
		require.NoError(t, err)
		return counts
	}
	assert.Equal(t, 20*time.Millisecond, writePages().ComputeWritebackDelay(), "new pages")
	assert.GreaterOrEqual(t, writePages().ComputeWritebackDelay(), 200*time.Millisecond, "the same pages again")
	require.NoError(t, client.Create("clone", "source"))
	assert.Equal(t, 20*time.Millisecond, writePages().ComputeWritebackDelay(), "pages that a clone keeps")
}
