package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestLandingIsRefusedIfItsCapturedRowsExceedTheFreeSpace(t *testing.T) {
	f := newFixture(t, `CREATE TABLE "Notes" (id int PRIMARY KEY)`)
	request := f.prepare(`INSERT INTO "Notes" VALUES (1)`)
	for rowCount, isRefused := range map[int64]bool{20_000: false, 1e14: true} {
		request.AuthorResult.Tables[0].Inserted = rowCount
		current := f.lander.NewLanding(request)
		_, err := current.Prepare(t.Context())
		current.Close(t.Context())
		if !isRefused {
			require.NoError(t, err)
			continue
		}
		var refusal *model.Refusal
		require.ErrorAs(t, err, &refusal)
		assert.Contains(t, refusal.Message, "default tablespace")
	}
}
