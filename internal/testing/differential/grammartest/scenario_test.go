package grammartest

import (
	"strings"
	"testing"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSeedCount = 300

func TestSeedDeterminesTheScenario(t *testing.T) {
	t.Parallel()
	for seed := range uint64(testSeedCount) {
		first := GenerateScenario(seed)
		require.Equal(t, first, GenerateScenario(seed))
		firstStaging := GenerateStagingScenario(seed)
		require.Equal(t, firstStaging, GenerateStagingScenario(seed))
		require.NotEqual(t, first.Setup, GenerateScenario(seed+1).Setup)
	}
}

func TestStagingScenariosHaveValidSyntax(t *testing.T) {
	t.Parallel()
	for seed := range uint64(testSeedCount) {
		for _, generated := range GenerateStagingScenario(seed).Cases {
			sources := append([]string{generated.FormatFile()}, generated.Setup...)
			for _, transaction := range generated.Transactions {
				sources = append(sources, transaction.Statements...)
			}
			_, err := pg_query.Parse(strings.Join(sources, ";\n"))
			require.NoError(t, err, "seed %d", seed)
		}
	}
}

// The differential test removes SQL that fails, so it would not notice a production with a syntax error.
func TestProposalsHaveValidSyntax(t *testing.T) {
	t.Parallel()
	for seed := range uint64(testSeedCount) {
		for _, generated := range GenerateScenario(seed).Cases {
			source := strings.ReplaceAll(generated.FormatFile(), ValuesPlaceholder, "'0'")
			_, err := pg_query.Parse(source)
			assert.NoError(t, err, "seed %d:\n%s", seed, source)
		}
	}
}
