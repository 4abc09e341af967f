package rowlog

import (
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestSampleShowsAnEditAtAnyOffsetOfALongValue(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		prefix := strings.Repeat("aé", random.IntN(1000))
		suffix := strings.Repeat("€", random.IntN(2)*random.IntN(1000))
		before := prefix + suffix
		sample := TruncateChange(model.RowChange{
			Before: model.Row{"edited": &before, "unchanged": &before},
			After:  model.Row{"edited": new(prefix + "EDIT" + suffix), "unchanged": &before},
		})
		require.Contains(t, *sample.After["edited"], "EDIT")
		require.Equal(t, sample.Before["unchanged"], sample.After["unchanged"])
		for _, excerpt := range []*string{sample.Before["edited"], sample.After["edited"], sample.After["unchanged"]} {
			require.Less(t, len(*excerpt), maxSampleValueBytes+50)
			require.True(t, utf8.ValidString(*excerpt))
		}
	}
}
