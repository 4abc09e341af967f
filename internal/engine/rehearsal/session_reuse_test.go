package rehearsal_test

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// reuseSources can leave state in a session, or observe it.
var reuseSources = []string{
	`UPDATE accounts SET balance = balance + (SELECT rate FROM current_rate) WHERE id = 1`,
	`DELETE FROM accounts WHERE id = 3`,
	`SELECT nextval('numbers') > 0; INSERT INTO rates VALUES (3)`,
	`INSERT INTO rates VALUES (currval('numbers'))`,
	`SELECT set_config('custom.value', '1', false); INSERT INTO rates VALUES (4)`,
	`INSERT INTO rates SELECT 5 WHERE current_setting('custom.value', true) IS NULL`,
	`SET search_path = audit; INSERT INTO rates VALUES (6)`,
	`CREATE TEMP TABLE rates AS SELECT 7 AS rate; UPDATE accounts SET balance = (SELECT max(rate) FROM rates) WHERE id = 2`,
	`SELECT run('UPDATE cards SET id = id + 10')`,
	`SELECT count_rates(); UPDATE accounts SET note = 'called' WHERE id = 2`,
	`INSERT INTO rates VALUES (8); UPDATE accounts SET balance = count_rates_once() WHERE id = 1`,
	`UPDATE accounts SET balance = count_rates_once() WHERE id = 1`,
	`UPDATE accounts SET balance = -5000 WHERE id = 1`,
}

const reuseSchemaSQL = `
	CREATE FUNCTION count_rates() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM rates); END';
	CREATE FUNCTION fold_rate_count() RETURNS bigint IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN count_rates(); END';
	CREATE FUNCTION count_rates_once() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN fold_rate_count(); END';`

// describeRehearsal returns the parts of the outcome of source that depend on no clock.
func describeRehearsal(t *testing.T, session *execution.Session, source string) string {
	t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	rehearsed, err := rehearsal.Run(t.Context(), session, file, func(model.Effect) error { return nil })
	if err != nil {
		require.ErrorAs(t, err, new(*model.Refusal))
		return err.Error()
	}
	evidence := rehearsed.Evidence
	session.RecordRehearsal(evidence.Dependencies)
	encoded, err := json.Marshal([]any{rehearsed.Result.Tables, rehearsed.ReadTables, evidence.Footprint, evidence.Dependencies, evidence.AccessedTables})
	require.NoError(t, err)
	return string(encoded)
}

func TestReusedSessionGivesTheRehearsalOfANewOne(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, reuseSchemaSQL+schemaSQL)
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	connect := func() *execution.Session {
		session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
		require.NoError(t, err)
		t.Cleanup(session.Close)
		return session
	}
	expected := map[string]string{}
	for _, source := range reuseSources {
		session := connect()
		expected[source] = describeRehearsal(t, session, source)
		session.Close()
	}

	random := rand.New(rand.NewPCG(1, 2))
	session := connect()
	var history []string
	reuseCount := 0
	for range 80 {
		source := reuseSources[random.IntN(len(reuseSources))]
		require.Equal(t, expected[source], describeRehearsal(t, session, source), "%s after %q", source, history)
		history = append(history, source)
		if session.ResetAfterRehearsal(t.Context()) == nil {
			reuseCount++
			continue
		}
		session.Close()
		session = connect()
		history = nil
	}
	require.Greater(t, reuseCount, 20)
}
