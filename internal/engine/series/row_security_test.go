package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/series"
)

func TestRangesHaveTheKeysThatTheFilesSettingsShow(t *testing.T) {
	t.Parallel()
	const (
		tablesSQL = `CREATE TABLE templates (id int PRIMARY KEY, tenant_id int, version int DEFAULT 1);
			INSERT INTO templates SELECT id, (id - 1) / 4 FROM generate_series(1, 16) id;
			ALTER TABLE templates ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;`
		update = `UPDATE templates SET version = version + 1;`
	)
	for name, policy := range map[string]string{
		"optional setting": `tenant_id = nullif(current_setting('app.tenant_id', true), '')::int`,
		"required setting": `tenant_id = current_setting('app.tenant_id')::int`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database := installtest.NewDatabase(t, tablesSQL+`CREATE POLICY tenant ON templates USING (`+policy+`)`)
			for statements, expected := range map[string][]string{
				`SET app.tenant_id = 1;` + update: {"id <= '7'", "id > '7' AND id <= '8'"},
				`CREATE TEMP TABLE constants (id int); SET LOCAL app.tenant_id = 1;` + update + `RESET app.tenant_id`: {"id <= '7'", "id > '7' AND id <= '8'"},
				`SET app.tenant_id = 2;` + update + `SET app.tenant_id = 0;` + update:                                 {"id <= '3'", "id > '3' AND id <= '11'", "id > '11' AND id <= '12'"},
				`SET app.tenant_id = 0;` + update + `SET app.tenant_id = 2;` + update:                                 {"id <= '3'", "id > '3' AND id <= '11'", "id > '11' AND id <= '12'"},
			} {
				source := "-- pgland:batch templates\n" + statements
				require.NoError(t, rehearseSource(t, database, source), source)
				connection := connectRunner(t, database).GetConnection()
				division, err := bindSource(t, connection, source)
				require.NoError(t, err)
				var descriptions []string
				for previous := (*series.KeyRange)(nil); previous == nil || !previous.IsLast; {
					next, err := division.FindNextRange(t.Context(), connection, previous, 3)
					require.NoError(t, err, source)
					descriptions = append(descriptions, next.Describe())
					previous = &next
				}
				assert.Equal(t, expected, descriptions, source)
			}
		})
	}
}

func TestPolicyThatWritesIsRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY, points int DEFAULT 0);
		INSERT INTO accounts SELECT generate_series(1, 100);
		CREATE TABLE access_log (account_id int);
		CREATE FUNCTION log_access(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN INSERT INTO access_log VALUES ($1); RETURN true; END';
		ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY logged ON accounts USING (log_access(id))`)
	require.ErrorContains(t, rehearseSource(t, database, "-- pgland:batch accounts\nUPDATE accounts SET points = points + 1"), "unsupported: a policy of public.accounts writes")
}
