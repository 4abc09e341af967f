package conventions

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	repository        = os.DirFS("../../..")
	sourceDirectories = []string{"client", "cmd", "docs", "examples", "internal", "model", "packaging", "scripts", "test"}
)

// readFiles returns the contents of the files under roots by their paths. With
// extensions, it returns only the files that have one of them.
func readFiles(t *testing.T, roots []string, extensions ...string) map[string]string {
	t.Helper()
	contents := map[string]string{}
	for _, root := range roots {
		require.NoError(t, fs.WalkDir(repository, root, func(filePath string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || (len(extensions) > 0 && !slices.Contains(extensions, path.Ext(filePath))) {
				return err
			}
			content, err := fs.ReadFile(repository, filePath)
			contents[filePath] = string(content)
			return err
		}))
	}
	require.NotEmpty(t, contents)
	return contents
}
