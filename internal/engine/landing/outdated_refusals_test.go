package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

func TestMigrationAfterTheRehearsalCanMakeAnIgnoredStatementMatter(t *testing.T) {
	t.Parallel()
	const increment = `UPDATE accounts SET balance = balance + 1 WHERE id = 1;`
	for expectedMessage, test := range map[string]struct{ source, trigger string }{
		"application_name": {`SET application_name = 'import'; ` + increment, `TRIGGER stamp BEFORE UPDATE ON accounts`},
		"deferred trigger": {`BEGIN; ` + increment + ` COMMIT; ` + increment, `CONSTRAINT TRIGGER stamp AFTER UPDATE ON accounts INITIALLY DEFERRED`},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			f := newFixture(t, "")
			request := f.prepare(test.source)
			f.write(`CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.status := current_setting('application_name'); RETURN NEW; END $$;
				CREATE ` + test.trigger + ` FOR EACH ROW EXECUTE FUNCTION stamp()`)
			assert.Contains(t, f.requireRefused(request, model.ReasonUnsupported).Message, expectedMessage)
		})
	}
}

func TestHarmlessMigrationKeepsAStatementIgnored(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION get_client() RETURNS text LANGUAGE sql AS $$ SELECT current_setting('application_name') $$;`)
	request := f.prepare(`SET application_name = 'import'; UPDATE accounts SET balance = balance + 1 WHERE id = 1`)
	f.write(`ALTER TABLE accounts ADD note text`)
	f.requireLanded(request)
}
