package landing_test

import (
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func newDDLAuditFixture(t *testing.T) *fixture {
	f := newFixture(t, `CREATE TABLE ddl_log (tag text);`)
	f.Exec(t, `CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log VALUES (TG_TAG); END';
		CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()`)
	return f
}

func TestOnlyTheDDLOfTheFileFiresEventTriggers(t *testing.T) {
	f := newDDLAuditFixture(t)
	f.requireLanded(f.prepare("COPY notes FROM STDIN CSV;\n3,third\n\\.\nCREATE TEMP VIEW first_notes AS TABLE notes"))
	assert.Equal(t, `{"CREATE VIEW"}`, f.queryText(`SELECT array_agg(tag) FROM ddl_log`))
	assert.Equal(t, "3", f.queryText(`SELECT count(*) FROM notes`))
}

func TestUpdateQueueFiresNoEventTrigger(t *testing.T) {
	f := newDDLAuditFixture(t)
	f.queuesUpdates = true
	random := rand.New(rand.NewPCG(1, 0))
	for isQueued := false; !isQueued; {
		request := f.prepare(formatLoop(`UPDATE accounts SET balance = balance + 1 WHERE id = n;`), 0)
		require.NotNil(t, request.Evidence.Queued, request.Evidence.QueueRestriction)
		var err error
		_, isQueued, err = f.landInBestForm(request, random)
		require.NoError(t, err)
	}
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM ddl_log`))
}

func TestCodeOfAProposalCannotDisableEventTriggers(t *testing.T) {
	session := newFixture(t, "").connectRunner()
	defer session.Close()
	_, err := session.GetConnection().Exec(t.Context(), `DO 'BEGIN PERFORM pgland.set_event_triggers(NULL, false); END'`)
	assert.Equal(t, pgerrcode.InsufficientPrivilege, sqlstate.GetCode(err))
	pgtest.Execute(t, session.GetConnection(), `BEGIN; SELECT pgland.begin_execution('secret', 1)`)
	_, err = session.GetConnection().Exec(t.Context(), execution.DisableEventTriggersSQL)
	assert.Equal(t, pgerrcode.InsufficientPrivilege, sqlstate.GetCode(err))
}
