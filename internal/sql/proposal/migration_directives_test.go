package proposal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/proposal"
)

func TestOverwriteDirectiveEndsWithTheNameOfItsColumn(t *testing.T) {
	t.Parallel()
	const directive = "-- pgland:overwrite wallets.level"
	file, err := proposal.Parse([]byte("-- pgland:migration\n" + directive + `
		UPDATE wallets SET level = 'high';
		ALTER TABLE wallets RENAME level TO grade;
		UPDATE wallets SET label = label || grade;`))
	require.NoError(t, err)
	sources := file.Migration.ListChangeSources()
	require.Contains(t, sources[0], directive)
	require.NotContains(t, sources[1], directive)
}
