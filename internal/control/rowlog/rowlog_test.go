package rowlog_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/model"
)

func TestChunksKeepEveryWriteAndNoUnreadableValue(t *testing.T) {
	t.Parallel()
	tables := []*rowlog.Table{{Name: "public.a", Columns: []string{"id"}, Key: []string{"id"}, IsReadable: true}, {Name: "public.b"}}
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.Ptr(rapid.StringMatching(`([aéè]{0,2},?){0,5}`), true)
		var rehearsed []rowlog.Write
		for range 6 {
			rehearsed = append(rehearsed, rowlog.Write{Table: tables[0], Before: records.Draw(t, "before"), After: records.Draw(t, "after")})
		}
		encoder := rowlog.Encoder{Dictionary: rowlog.NewDictionary(rehearsed)}
		var expected []rowlog.Write
		var actual []rowlog.Write
		for range rapid.IntRange(1, 3).Draw(t, "chunkCount") {
			for range rapid.IntRange(0, 5).Draw(t, "writeCount") {
				write := rowlog.Write{
					Table: rapid.SampledFrom(tables).Draw(t, "table"), IsFromTrigger: rapid.Bool().Draw(t, "isFromTrigger"),
					Before: records.Draw(t, "before"), After: records.Draw(t, "after"),
					StartsStatement: rapid.Bool().Draw(t, "startsStatement"),
				}
				encoder.Append(write)
				for _, record := range []*string{write.Before, write.After} {
					if record != nil && !write.Table.IsReadable {
						*record = ""
					}
				}
				expected = append(expected, write)
			}
			var err error
			actual, err = rowlog.DecodeChunk(actual, encoder.TakeChunk(), rehearsed)
			require.NoError(t, err)
		}
		require.Equal(t, expected, actual)
	})
}

func TestFieldsThatTheRehearsalHasAreNotStoredAgain(t *testing.T) {
	t.Parallel()
	table := &rowlog.Table{Name: "public.a", IsReadable: true}
	encoder := rowlog.Encoder{Dictionary: rowlog.NewDictionary([]rowlog.Write{
		{Table: table, After: new("(7,inserted text,0)")}, {Table: table, Before: new("(1,100,live text)"), After: new("(1,101,live text)")},
	})}
	encoder.Append(rowlog.Write{Table: table, Before: new("(1,5,live text)"), After: new("(1,6,live text)")})
	encoder.Append(rowlog.Write{Table: table, After: new("(1234,inserted text,1)")})
	assert.NotContains(t, string(encoder.TakeChunk()), "text")
}

func TestKeyMatchesWithOrWithoutColumnNames(t *testing.T) {
	t.Parallel()
	table := rowlog.Table{Columns: []string{"a", "b", "c"}, Key: []string{"a", "b"}}
	for key, expected := range map[string]bool{
		"a=1, b=x": true, "a=1,b=x": true, "1,x": true, "1, x": true, "x,1": false,
		"1": true, " A = '1' ": true, "b=X,a=1": true, "c=7": true, "7": false, "a=1,b=y": false,
	} {
		assert.Equal(t, expected, table.MatchesKey(model.Row{"a": new("1"), "b": new("x"), "c": new("7")}, key), key)
	}
}
