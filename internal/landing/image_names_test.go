package landing_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/model"
)

func TestImageNameInSeveralSchemasDenotesTheWrittenTable(t *testing.T) {
	f := newFixture(t, `CREATE SCHEMA crm; CREATE TABLE crm.clients (id int PRIMARY KEY); CREATE SCHEMA "Shop"; CREATE TABLE "Shop".clients (id int PRIMARY KEY);`)
	const check = "\n-- pgland:check c\nSELECT FROM pgland_new.clients WHERE pgland_new.clients.id < 0"
	f.requireLanded(f.prepare(`INSERT INTO "Shop".clients VALUES (1);`+check, 1))
	for _, change := range []string{`INSERT INTO crm.clients VALUES (-1);`, `DO $$ BEGIN UPDATE "Shop".clients SET id = -1; END $$;`} {
		f.requireRefused(f.prepare(change+check), model.ReasonCheckFailed)
	}
	_, err := f.rehearse(`DELETE FROM crm.clients; DELETE FROM "Shop".clients;` + check)
	assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, `"Shop".clients`)
}

// PostgreSQL runs this join only because the strict conditions reduce it to an inner join.
func TestFullJoinOfImagesNeedsNoEquality(t *testing.T) {
	f := newFixture(t, "")
	const check = `
		-- pgland:check no_balance_falls
		SELECT FROM pgland_old.accounts earlier FULL JOIN pgland_new.accounts later ON earlier.balance > later.balance WHERE earlier.id > 0 AND later.id > 0`
	f.requireLanded(f.prepare(`UPDATE accounts SET balance = balance + 1 WHERE id = 1;` + check))
}

func TestImageNameMustNotDependOnTheFilesSearchPath(t *testing.T) {
	f := newFixture(t, `CREATE SCHEMA tenant; CREATE TABLE tenant.accounts (LIKE accounts INCLUDING ALL);`)
	const source = `SET search_path = tenant; UPDATE accounts SET balance = balance - 10;
		-- pgland:check no_negative_balance
		SELECT id FROM pgland_new.accounts WHERE balance < 0`
	request := f.prepare("-- pgland:drift max 100\n-- pgland:overwrite tenant.accounts.balance\n" + source)
	f.write(`INSERT INTO tenant.accounts VALUES (1, 5)`)
	f.requireRefused(request, model.ReasonSQLError)

	_, err := f.rehearse(`UPDATE accounts SET balance = balance + 1 WHERE id = 1;` + source)
	assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "tenant.accounts")
}

// This test is expected to fail. A row image is cast to its table's row type, which evaluates the domain's constraint.
func TestOldImageHasRowsThatViolateAnUnvalidatedDomain(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN address AS text; CREATE TABLE users (id int PRIMARY KEY, email address); INSERT INTO users VALUES (1, 'ann');
		ALTER DOMAIN address ADD CHECK (VALUE LIKE '%@%') NOT VALID;`)
	_, err := f.rehearse("UPDATE users SET email = email || '@example.com';\n-- pgland:check c\nSELECT FROM pgland_old.users WHERE email = ''")
	assert.Equal(t, pgerrcode.CheckViolation, requireRefusal(t, err, model.ReasonSQLError).SQLState)
	t.Skip("expected failure: the valid proposal is refused")
}
