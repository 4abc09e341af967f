package shadow_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/testing/pgtest"
)

func formatCutoffSchema(volatility string) string {
	return eventsSQL + `CREATE TABLE cutoffs (id int PRIMARY KEY, last_id int); INSERT INTO cutoffs VALUES (1, 990);
		CREATE FUNCTION get_cutoff() RETURNS int LANGUAGE sql ` + volatility + ` AS 'SELECT last_id FROM cutoffs WHERE id = 1';`
}

// The cutoff moves into another partition after the job's plan, and before its logs start.
func TestFunctionThatReadsATablePrunesNoPartition(t *testing.T) {
	t.Parallel()
	for _, volatility := range []string{"STABLE", "IMMUTABLE"} {
		t.Run(volatility, func(t *testing.T) {
			f := startScenario(t, scenario{schema: formatCutoffSchema(volatility)})
			request := f.submit(`UPDATE events SET amount = amount + 1 WHERE id <= get_cutoff()`)
			report := pgtest.Connect(t, f.AppURL)
			pgtest.Execute(t, report, `BEGIN; SELECT count(*), pg_sleep(0.1) FROM events`)
			f.afterProgress = func(progress string) {
				if strings.HasPrefix(progress, "waiting: ") && !report.IsClosed() {
					f.write(`UPDATE cutoffs SET last_id = 1005`)
					require.NoError(t, report.Close(t.Context()))
				}
			}
			f.requireLanded(f.newLanding(request))
			assert.Equal(t, "1005", f.queryText(`SELECT sum(amount) FROM events`))
		})
	}
}

func TestConstantPrunesAPartitionBesideAFunctionThatReadsATable(t *testing.T) {
	f := startScenario(t, scenario{schema: formatCutoffSchema("STABLE")})
	const fileSQL = `SELECT relfilenode FROM pg_class WHERE oid = 'old_events'::regclass`
	originalFile := f.queryText(fileSQL)
	f.requireLanded(f.newLanding(f.submit(`UPDATE events SET amount = amount + 1 WHERE id >= 1000 AND id > get_cutoff()`)))
	assert.Equal(t, "3501", f.queryText(`SELECT sum(amount) FROM events`))
	assert.Equal(t, originalFile, f.queryText(fileSQL))
}
