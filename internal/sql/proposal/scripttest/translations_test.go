package scripttest_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestTranslatedStatements(t *testing.T) {
	f := newFixture(t)
	t.Run("NOTIFY", f.testOnlyTheLandingNotifies)
	t.Run("TRUNCATE", f.testTruncateIsVerifiedAgainAfterASchemaChange)
	t.Run("DISABLE TRIGGER", f.testTriggerSwitchesSkipTheTrigger)
}

func (f *fixture) testOnlyTheLandingNotifies(t *testing.T) {
	f.resetSchema(t)
	listener := pgtest.Connect(t, f.AppURL)
	pgtest.Execute(t, listener, `LISTEN cache`)
	const script = `UPDATE accounts SET balance = 7 WHERE id = 2; NOTIFY cache, 'all'; SELECT pg_notify('cache', id::text) FROM accounts WHERE balance = 7`
	refused := f.rehearse(t, script)
	f.runPsql(t, `UPDATE accounts SET balance = 50 WHERE id = 2`)
	require.Equal(t, model.ReasonOverwrite, f.land(t, refused).Reason)
	require.Nil(t, f.land(t, f.rehearse(t, script)).Verdict.Refusal)
	f.runPsql(t, `NOTIFY cache, 'end'`)
	for _, expected := range []string{"all", "2", "end"} {
		notification, err := listener.WaitForNotification(t.Context())
		require.NoError(t, err)
		assert.Equal(t, expected, notification.Payload)
	}
}

func (f *fixture) testTruncateIsVerifiedAgainAfterASchemaChange(t *testing.T) {
	f.resetSchema(t)
	rehearsed := f.rehearse(t, `TRUNCATE list_items`)
	f.runPsql(t, `CREATE TRIGGER refresh AFTER TRUNCATE ON list_items EXECUTE FUNCTION refresh_tag_names()`)
	require.Equal(t, model.ReasonUnsupported, f.land(t, rehearsed).Reason)
}

func (f *fixture) testTriggerSwitchesSkipTheTrigger(t *testing.T) {
	f.resetSchema(t)
	const script = `UPDATE accounts SET balance = 0 WHERE id = 1;
		ALTER TABLE lists DISABLE TRIGGER count_revision; UPDATE lists SET revision = 10 WHERE id = 1; ALTER TABLE lists ENABLE TRIGGER count_revision;
		SELECT count(*) FROM lists;`
	f.runPsql(t, script)
	expected := f.describeDatabase(t)
	f.resetSchema(t)
	assert.Contains(t, f.rehearse(t, script).Verdict.Refusal.Hint, "pgland declare skippable shop.lists.count_revision")
	require.NoError(t, declaration.Add(t.Context(), f.Connect(t), declaration.Skippable, "shop.lists.count_revision"))
	assert.Contains(t, f.rehearse(t, script+"\nUPDATE lists SET id = id").Verdict.Refusal.Message, "line 4 can fire the trigger")
	require.Nil(t, f.land(t, f.rehearse(t, script)).Verdict.Refusal)
	assert.Equal(t, expected, f.describeDatabase(t))

	f.runPsql(t, `ALTER TABLE lists ENABLE ALWAYS TRIGGER count_revision`)
	assert.Contains(t, f.rehearse(t, script).Verdict.Refusal.Message, "in another state")
}
