package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
)

// An offset makes the comparison fail if, and only if, it uses the early digests.
func TestEarlyStagingCountsOnlyUnderTheFinalPlan(t *testing.T) {
	f := newFixture(t, `CREATE SEQUENCE risks`)
	const update = `UPDATE customers SET risk = risk + 1;`
	for _, test := range []struct {
		source                   string
		offset                   int64
		isStaged, hasRestriction bool
	}{
		{source: update, isStaged: true},
		{source: update, offset: 1, isStaged: true, hasRestriction: true},
		{source: update + "\n-- pgland:check fenced\nSELECT 1 WHERE false", offset: 1, isStaged: true},
		{source: `UPDATE customers SET risk = nextval('risks')`},
	} {
		file, err := proposal.Parse([]byte(test.source))
		require.NoError(t, err)
		whole := f.connectRunner()
		tables, err := catalog.Load(t.Context(), whole.GetConnection())
		require.NoError(t, err)
		assessor := f.newAssessor()
		assess := func(rehearsed *rehearsal.Rehearsal) (err error) {
			assert.Equal(t, test.isStaged, assessor.OffsetEarlyDigests(test.offset), test.source)
			clear(rehearsed.Evidence.Durations[1:])
			rehearsed.Evidence.Shadow, err = assessor.Assess(t.Context(), whole, rehearsed)
			return err
		}
		rehearsed, err := rehearsal.RunWithCatalog(t.Context(), whole, tables, file, rehearsal.Hooks{
			StartBesideFile: assessor.StartStaging, Inspectors: []func(*rehearsal.Rehearsal) error{assess}, IsUnplanned: true,
		})
		whole.Close()
		require.NoError(t, err)
		assert.Equal(t, test.hasRestriction, rehearsed.Evidence.Shadow.Restriction != nil, "%s: %v", test.source, rehearsed.Evidence.Shadow.Restriction)
	}
}
