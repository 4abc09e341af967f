package rowlog

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

func TestSearchAcceptsListsDecimalsNullAndQualifiedColumns(t *testing.T) {
	t.Parallel()
	table := Table{Name: "public.accounts", Columns: []string{"id", "balance", "name", "note"}, Key: []string{"id"}}
	row := model.Row{"id": new("40"), "balance": new("397.50"), "name": nil, "note": new("a, b")}
	for key, expected := range map[string]bool{
		"40, 8": true, "id=8,id=40": true, "accounts.id=40": true, "balance=397.5": true, "name=NULL": true, "note=a, b": true,
		"4, 8": false, "id=40,balance=1": false, "ledger.id=40": false, "name='NULL'": false, "note=NULL": false,
	} {
		assert.Equal(t, expected, table.MatchesKey(row, key), key)
	}
	assert.False(t, table.MatchesKey(nil, "name=NULL"))
}
