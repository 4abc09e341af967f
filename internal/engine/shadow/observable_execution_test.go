package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestStagingFiresNoEventTrigger(t *testing.T) {
	f := newFixture(t, `; CREATE TABLE ddl_log (tag text)`)
	f.Exec(t, `CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log VALUES (TG_TAG); END';
		CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()`)
	const update = `UPDATE accounts SET points = points + 1;`
	f.requireLanded(f.stage(f.submit(`INSERT INTO ledger (account_id, amount) VALUES (1, 0);` + update)))
	f.waitForCleanup()
	assert.Empty(t, f.queryText(`SELECT array_agg(tag) FROM ddl_log`))
	assert.NotNil(t, f.rehearse(`CREATE TEMP TABLE unused (id int);`+update).Evidence.Shadow.Restriction, "the file's own DDL must fire the event trigger")
}

func TestTriggerThatReadsXminIsNotStaged(t *testing.T) {
	f := newFixture(t, `; CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.visits := NEW.visits + 1; RETURN NEW; END';
		CREATE FUNCTION count_first_version() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN IF OLD.xmin::text::bigint > 2 THEN NEW.visits := NEW.visits + 1; END IF; RETURN NEW; END'`)
	for action, isStaged := range map[string]bool{
		`EXECUTE FUNCTION count_version()`:                                   true,
		`EXECUTE FUNCTION count_first_version()`:                             false,
		`WHEN (OLD.xmin::text::bigint > 2) EXECUTE FUNCTION count_version()`: false,
	} {
		f.write(`CREATE OR REPLACE TRIGGER count_version BEFORE UPDATE ON customers FOR EACH ROW ` + action)
		restriction := f.rehearse(`UPDATE customers SET risk = risk + 1`).Evidence.Shadow.Restriction
		assert.Equal(t, isStaged, restriction == nil, "%s: %v", action, restriction)
	}
}
