package overwrite_test

import (
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/overwrite/overwritetest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestRowAgeIsComparedIn64Bits(t *testing.T) {
	t.Parallel()
	// It exceeds 2^31, and is the first ID of a page of pg_xact, which PostgreSQL then creates.
	nextXID := strconv.Itoa(67138 * 32768)
	primary := pgtest.NewCluster(t, 0, postgres.Settings{"autovacuum": "off"}).Primary
	database := installtest.InstallInto(t, primary.Database, `
		CREATE TABLE offers (id int PRIMARY KEY, status text);
		INSERT INTO offers VALUES (1, 'open'), (2, 'open');
		CREATE TABLE cutoff (last_id int PRIMARY KEY);
		INSERT INTO cutoff VALUES (1)`)
	f := overwritetest.NewFixture(t, database)
	earlyXID := f.AssignXID()
	rehearsed := f.Rehearse(`UPDATE offers SET status = 'expired' WHERE id <= (SELECT last_id FROM cutoff)`)
	f.Commit(`UPDATE cutoff SET last_id = 2`)
	primary.Exec(t, `VACUUM FREEZE`)
	primary.Stop(t)
	command := exec.CommandContext(t.Context(), primary.Instance.Binaries.GetPath("pg_resetwal"), "-x", nextXID, "-u", nextXID, ".")
	release, err := postgres.RunInDirectory(command, primary.Instance.DataDirectory)
	require.NoError(t, err)
	defer release()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	primary.Start(t)

	f = overwritetest.NewFixture(t, database)
	checkLanding := func(oldestRunningXID string) error {
		return f.Execute(f.BindLanding(rehearsed, rehearsed.Evidence.Baseline, oldestRunningXID), 0).CheckOverwrites()
	}
	frozenRowError := checkLanding(f.AssignXID())
	f.Commit(`UPDATE offers SET status = 'accepted' WHERE id = 2`)
	assert.NoError(t, frozenRowError)
	require.ErrorContains(t, checkLanding(earlyXID), "row id=2 has 'accepted'")
}
