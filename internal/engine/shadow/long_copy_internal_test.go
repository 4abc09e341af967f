package shadow

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinedRangesCoverTheSameKeys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var ranges []keyRange
		expected := map[string]string{}
		first := ""
		for bound := range 12 {
			next := keyRange{through: new(strconv.Itoa(bound + 1))}
			if bound > 0 {
				next.after = new(strconv.Itoa(bound))
			}
			if random.IntN(3) == 0 {
				first = *next.through
				continue
			}
			ranges = append(ranges, next)
			expected[first] = *next.through
		}
		random.Shuffle(len(ranges), func(left, right int) { ranges[left], ranges[right] = ranges[right], ranges[left] })
		actual := map[string]string{}
		for _, joined := range joinRanges(ranges) {
			if joined.after == nil {
				joined.after = new("")
			}
			actual[*joined.after] = *joined.through
		}
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func TestKeyCounterAllowsRangesBetweenRepairs(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	counter := &keyCounter{repaired: map[int64]int64{}}
	expected := map[int64]int64{}
	var expectedTotal int64
	for range 300 {
		for range 1 + random.IntN(8) {
			// All hashes are in one shard.
			hash := random.Int64() << 8
			expected[hash] = 1 + random.Int64N(3)
			expectedTotal += expected[hash]
			counter.add(slices.Repeat([]int64{hash}, int(expected[hash])))
		}
		hash := slices.Sorted(maps.Keys(expected))[random.IntN(len(expected))]
		count := random.Int64N(3)
		counter.set(hash, count)
		expectedTotal += count - expected[hash]
		expected[hash] = count
		require.Equal(t, expectedTotal, counter.total)
	}
}
