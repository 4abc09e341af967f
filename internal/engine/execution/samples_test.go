package execution

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestSamplesIncludeEveryOperation(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	changes := []model.RowChange{{After: model.Row{}}, {Before: model.Row{}, After: model.Row{}}, {Before: model.Row{}}}
	for range 500 {
		var samples []model.RowChange
		expected := map[model.Operation]bool{}
		for range 1 + random.IntN(4) {
			change := changes[random.IntN(len(changes))]
			expected[change.GetOperation()] = true
			for range 1 + random.IntN(8) {
				samples = addSample(samples, change)
			}
		}
		actual := map[model.Operation]bool{}
		for _, sample := range samples {
			actual[sample.GetOperation()] = true
		}
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, len(samples), maxSampleRows)
	}
}
