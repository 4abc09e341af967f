package series_test

import (
	"fmt"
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

// A part would insert the rollup of an account again after a customer had deleted it.
func TestSeriesThatRebuildsRowsUnderOtherKeysNeedsTheDirective(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 50);
		CREATE TABLE rollups (id serial PRIMARY KEY, account_id int); INSERT INTO rollups (account_id) TABLE accounts;
		CREATE TABLE totals (account_id int PRIMARY KEY); INSERT INTO totals TABLE accounts`)
	const rebuildFormat = "DELETE FROM %s USING accounts a WHERE a.id = account_id; INSERT INTO %[1]s (account_id) SELECT id FROM accounts"
	const directive = "-- pgland:overwrite public.rollups.*"
	require.ErrorContains(t, rehearseSource(t, database, batchAccounts+fmt.Sprintf(rebuildFormat, "rollups")), "could restore a row")
	require.NoError(t, rehearseSource(t, database, directive+"\n"+batchAccounts+fmt.Sprintf(rebuildFormat, "rollups")))
	require.NoError(t, rehearseSource(t, database, batchAccounts+fmt.Sprintf(rebuildFormat, "totals")))
	require.ErrorContains(t, rehearseSource(t, database, batchAccounts+`DELETE FROM rollups USING accounts a WHERE a.id = account_id;
		INSERT INTO rollups (id, account_id) SELECT CASE id WHEN 1 THEN 1 ELSE -id END, id FROM accounts`), "could restore a row")
}
