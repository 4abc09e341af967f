package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

// teamsSQL has items that reference team 1. The foreign key is added by each test.
const teamsSQL = itemsSQL + `CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1), (2);
	ALTER TABLE items ADD team_id int DEFAULT 1, ADD fallback_id int DEFAULT 1; CREATE INDEX ON items (team_id);`

// orphanSQL makes item 7 violate a foreign key that is NOT VALID. Only that item has the value 0.
const orphanSQL = teamsSQL + `UPDATE items SET team_id = 9, fallback_id = 9, value = 0 WHERE id = 7;
	ALTER TABLE items ADD FOREIGN KEY (team_id) REFERENCES teams NOT VALID;`

func TestUnchangedReferenceOfARowThatIsUpdatedTwiceIsChecked(t *testing.T) {
	t.Parallel()
	const (
		restoreSQL       = `UPDATE items SET team_id = fallback_id WHERE team_id IS NULL`
		joinTeamSQL      = `UPDATE items SET team_id = 2, fallback_id = 2 WHERE id = 7`
		includeOrphanSQL = `UPDATE items SET value = 1 WHERE id = 7`
		appendNoteSQL    = `UPDATE items SET note = note || '!' WHERE value > 0;`
	)
	for name, s := range map[string]scenario{
		"cleared by the foreign key": {
			schema: teamsSQL + `UPDATE items SET team_id = 2 WHERE id = 1; ALTER TABLE items ADD FOREIGN KEY (team_id) REFERENCES teams ON DELETE SET NULL;`,
			change: `DELETE FROM teams WHERE id = 2;` + restoreSQL, staged: joinTeamSQL,
		},
		"orphan that is cleared": {schema: orphanSQL, change: `UPDATE items SET team_id = NULL WHERE value > 0;` + restoreSQL, staged: includeOrphanSQL},
		"orphan that is set first": {
			schema: orphanSQL, change: `UPDATE items SET team_id = fallback_id WHERE value > 0;` + appendNoteSQL, staged: includeOrphanSQL,
		},
		"other columns of an orphan": {schema: orphanSQL, change: appendNoteSQL + appendNoteSQL, staged: includeOrphanSQL},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, s)
			current := f.stage(f.submit("-- pgland:drift max 100000\n-- pgland:overwrite items.team_id\n" + s.change))
			f.write(s.staged)
			_, err := f.Connect(t).Exec(t.Context(), s.change)
			require.ErrorContains(t, err, "SQLSTATE 23503")
			_, err = f.finish(current)
			require.ErrorContains(t, err, "whose row in public.teams does not exist")
		})
	}
}

func TestOrphanThatPostgreSQLDoesNotCheckLands(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]string{
		"updated once": `UPDATE items SET note = note || '!' WHERE value > 0; UPDATE items SET team_id = fallback_id`,
		"repaired":     `UPDATE items SET team_id = team_id - 8 WHERE team_id = 9;` + incrementSQL + incrementSQL,
		"deleted":      incrementSQL + `UPDATE items SET note = note || '!' WHERE value > 1; DELETE FROM items WHERE value = 1`,
	} {
		t.Run(name, func(t *testing.T) {
			s := scenario{schema: orphanSQL, change: change, staged: `UPDATE items SET value = 5 WHERE id = 8`}
			startScenario(t, s).requireResultOfPlainSQL(s, false)
		})
	}
}

func TestOrphanOfAValidatedKeyThatIsUpdatedTwiceIsChecked(t *testing.T) {
	const appendNoteSQL = `UPDATE items SET note = note || '!' WHERE value > 0;`
	f := startScenario(t, scenario{schema: teamsSQL + `ALTER TABLE items ADD FOREIGN KEY (team_id) REFERENCES teams;`})
	f.Exec(t, `SET LOCAL session_replication_role = replica; UPDATE items SET team_id = 9, value = 0 WHERE id = 7`)
	current := f.stage(f.submit(appendNoteSQL + appendNoteSQL))
	f.write(`UPDATE items SET value = 1 WHERE id = 7`)
	_, err := f.Connect(t).Exec(t.Context(), appendNoteSQL+appendNoteSQL)
	require.ErrorContains(t, err, "SQLSTATE 23503")
	_, err = f.finish(current)
	require.ErrorContains(t, err, "whose row in public.teams does not exist")
}

func TestTwoUpdatesAreNotStagedWithoutPrivilegeOnTheParent(t *testing.T) {
	f := startScenario(t, scenario{schema: teamsSQL + `ALTER TABLE items ADD FOREIGN KEY (team_id) REFERENCES teams;`})
	f.Exec(t, `ALTER TABLE teams OWNER TO postgres; REVOKE ALL ON teams FROM `+installtest.AppRole)
	require.NotNil(t, f.rehearse(incrementSQL+incrementSQL).Evidence.Shadow.Restriction)
}
