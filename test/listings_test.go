package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

func TestRehearsedRowsOfASeriesAreNotExportedAsLanded(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.createWallets()
	landedID := h.rehearseAfter("", pointSource).ID
	_, err := h.api.ExportRows(h.ctx, landedID, client.RowFilter{})
	require.NoError(t, err)
	h.landWithReason(landedID, "")
	_, err = h.api.ExportRows(h.ctx, landedID, client.RowFilter{})
	require.ErrorContains(t, err, "is a series")
	_, err = h.api.ListRows(h.ctx, landedID, client.RowOptions{})
	require.ErrorContains(t, err, "is a series")

	stoppedID := h.rehearseAfter("", pointSource).ID
	h.execute(`UPDATE wallets SET status = 'frozen' WHERE id = (SELECT max(id) FROM wallets)`)
	require.True(t, h.landWithReason(stoppedID, model.ReasonCheckFailed).HasLandedParts())
	_, err = h.api.ExportRows(h.ctx, stoppedID, client.RowFilter{})
	require.ErrorContains(t, err, "is a series")
	page, err := h.api.ListRows(h.ctx, stoppedID, client.RowOptions{})
	require.NoError(t, err)
	assert.Equal(t, model.StageRehearsal, page.Stage)
}

func TestListFindsATableWithOrWithoutQuotes(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.execute(`CREATE TABLE "Orders" (id int)`)
	h.rehearseAfter("", `INSERT INTO "Orders" VALUES (1)`)
	for name, expectedCount := range map[string]int{
		`Orders`: 1, `"Orders"`: 1, `public.Orders`: 1, `public."Orders"`: 1, `"public"."Orders"`: 1, `orders`: 1, `order`: 0, `pgland.Orders`: 0, `""`: 0,
	} {
		page, err := h.api.ListProposals(h.ctx, client.ListOptions{Table: name})
		require.NoError(t, err)
		assert.Len(t, page.Proposals, expectedCount, name)
	}
}
