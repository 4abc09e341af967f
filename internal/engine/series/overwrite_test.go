package series_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/overwrite/overwritetest"
	"github.com/pgland/pgland/internal/engine/series"
)

// Each part is compared with the rehearsal of the whole file, after the earlier parts have committed.
func TestOverwriteGuaranteeInASeries(t *testing.T) {
	t.Parallel()
	f := overwritetest.NewFixture(t, installtest.NewDatabase(t, overwritetest.SchemaSQL))
	f.VerifyPlan(overwritetest.Plan{Forms: overwritetest.PlainForms, NeedsKey: true, DefaultCaseCount: 60, Land: func(current overwritetest.Case) error {
		whole := f.Rehearse("-- pgland:batch " + current.Table + "\n" + current.Source)
		division, err := series.Bind(t.Context(), f.Session.GetConnection(), whole.Program.Catalog, whole.Program.File)
		require.NoError(t, err)
		current.CommitCustomerWrites()
		bounds := [][]string{nil, {"1"}, {"4"}, nil}
		for index, upper := range bounds[1:] {
			source, err := division.FormatPart(series.KeyRange{Key: series.Key{Table: current.Table, Columns: []string{"id"}}, Lower: bounds[index], Upper: upper})
			require.NoError(t, err)
			err = f.Execute(f.BindLanding(f.Rehearse(source), whole.Evidence.Baseline, current.OldestRunningXID), 0).CheckOverwrites()
			if err != nil {
				return err
			}
			change, _, _ := strings.Cut(source, "-- pgland:check")
			f.Commit(change)
		}
		return nil
	}})
}
