package series_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestTableInInaccessibleSchemaIsNotSuggested(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE items (id int PRIMARY KEY); CREATE VIEW visible_items AS TABLE items`)
	database.Exec(t, `CREATE SCHEMA hidden; ALTER TABLE items SET SCHEMA hidden`)
	connection := pgtest.Connect(t, database.RunnerURL)
	tables, err := catalog.Load(t.Context(), connection)
	require.NoError(t, err)
	file, err := proposal.Parse([]byte(`DELETE FROM visible_items`))
	require.NoError(t, err)
	name, err := series.SuggestTable(t.Context(), connection, tables, *file, model.Result{Tables: []model.TableResult{{Table: "hidden.items", Deleted: 100_000}}})
	require.NoError(t, err)
	require.Empty(t, name)
}
