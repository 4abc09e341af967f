package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/branch/branchtest"
	"github.com/pgland/pgland/internal/branch/storage"
)

func TestClonesAreIndependent(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{storage.Pages, storage.Btrfs, storage.Reflink, storage.Copy} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			driver, directory := branchtest.OpenStorage(t, kind)

			source, target := filepath.Join(directory, "source"), filepath.Join(directory, "target")
			require.NoError(t, driver.Create(source))
			require.NoError(t, os.Mkdir(filepath.Join(source, "base"), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(source, "base", "page"), []byte("before"), 0o600))
			require.NoError(t, driver.Clone(t.Context(), source, target))
			require.NoError(t, driver.Sync(t.Context(), target))
			require.NoError(t, os.WriteFile(filepath.Join(source, "base", "page"), []byte("after"), 0o600))
			require.NoError(t, driver.Remove(source))
			require.NoError(t, driver.Remove(source))
			assert.NoDirExists(t, source)

			content, err := os.ReadFile(filepath.Join(target, "base", "page"))
			require.NoError(t, err)
			assert.Equal(t, "before", string(content))
			assert.EqualValues(t, len("before"), driver.GetSize(target))
			info, err := os.Stat(target)
			require.NoError(t, err)
			assert.Equal(t, os.FileMode(0o700), info.Mode().Perm(), "PostgreSQL requires this mode")
			assert.Error(t, driver.Clone(t.Context(), source, filepath.Join(directory, "other")))
		})
	}
}
