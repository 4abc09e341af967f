package decompose_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/install/installtest"
	"github.com/pgland/pgland/internal/pgtest"
)

func TestLinkRequiresTheEqualityOfTheAnchorColumn(t *testing.T) {
	t.Parallel()
	const columns = `small int, big bigint, exact numeric, inexact float8, plain text, varying varchar(9), padded char(9),
		caseless text COLLATE caseless, local timestamp, zoned timestamptz`
	connection := pgtest.Connect(t, installtest.NewDatabase(t, `
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
		CREATE TABLE accounts (id int PRIMARY KEY, `+columns+`); CREATE TABLE details (`+columns+`)`).AppURL)
	tables, err := catalog.Load(t.Context(), connection)
	require.NoError(t, err)
	schema, err := decompose.LoadSchema(t.Context(), connection, tables)
	require.NoError(t, err)

	for link, isExpected := range map[decompose.Link]bool{
		{Column: "big", AnchorColumn: "small"}:         true,
		{Column: "exact", AnchorColumn: "big"}:         true,
		{Column: "varying", AnchorColumn: "plain"}:     true,
		{Column: "padded", AnchorColumn: "padded"}:     true,
		{Column: "plain", AnchorColumn: "caseless"}:    true,
		{Column: "caseless", AnchorColumn: "caseless"}: true,
		{Column: "caseless", AnchorColumn: "plain"}:    false,
		{Column: "padded", AnchorColumn: "plain"}:      false,
		{Column: "zoned", AnchorColumn: "local"}:       false,
		{Column: "inexact", AnchorColumn: "exact"}:     false,
	} {
		sql := fmt.Sprintf(`SELECT FROM accounts a WHERE EXISTS (SELECT FROM details d WHERE d.%s = a.%s)`, link.Column, link.AnchorColumn)
		unit, err := schema.Analyze(sql, isAccounts)
		require.NoError(t, err, sql)
		require.Len(t, unit.Lookups, 1)
		assert.Equal(t, isExpected, len(unit.Lookups[0].Links) > 0, sql)
	}
}
