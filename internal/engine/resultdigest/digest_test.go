package resultdigest

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

var ledger = &catalog.Table{QualifiedName: "ledger", Key: []string{"id"}, Columns: []catalog.Column{{Name: "id"}, {Name: "amount"}}}

// digestInserts returns the digest of one insert for each of amounts. Their identifiers begin at firstID.
func digestInserts(firstID int, amounts []int) Digest {
	sums := NewColumnSums(ledger)
	for index, amount := range amounts {
		sums.AddWrite(nil, model.Row{"id": new(strconv.Itoa(firstID + index)), "amount": new(strconv.Itoa(amount))})
	}
	digest := Digest{}
	digest.AddColumnSums(sums)
	digest.AddCounts([]model.TableResult{{Table: "ledger", Inserted: int64(len(amounts))}}, nil)
	return digest
}

func TestGeneratedKeyExemptsNoOtherColumnAndNoCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		amounts := rapid.SliceOfN(rapid.IntRange(0, 9), 1, 20).Draw(t, "amounts")
		expected := digestInserts(100, amounts)
		compare := func(actual, repeated []int) []Feature {
			differences, err := ExemptGenerated(expected.ListDifferences(digestInserts(200, actual)), expected,
				func() (Digest, error) { return digestInserts(300, repeated), nil })
			require.NoError(t, err)
			return differences
		}
		require.Empty(t, compare(rapid.Permutation(amounts).Draw(t, "order"), amounts))
		require.Equal(t, []Feature{{"the column ledger.amount", true}}, compare(append([]int{10}, amounts[1:]...), amounts))
		require.Equal(t, []Feature{{Description: "the number of inserts into ledger"}}, compare(amounts[1:], amounts[1:]))
	})
}
