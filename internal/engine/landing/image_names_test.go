package landing_test

import (
	"fmt"
	"testing"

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

const unvalidatedDomainSQL = `CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
	CREATE DOMAIN address AS varchar(80) COLLATE caseless; CREATE DOMAIN work_address AS address;
	CREATE TABLE users (id int PRIMARY KEY, email work_address, aliases address[], code char(3), "Note" text, score float8, flags bit(2), rank int DEFAULT 0);
	INSERT INTO users SELECT id, 'ann' || id, '{bob,"a,\"b"}', 'ab', (ARRAY[NULL, '', 'a "b", \c (d)'])[1 + id % 3], 0.1 * id::float8, '10' FROM generate_series(1, 300) id;
	CREATE TABLE original_users AS TABLE users;
	ALTER DOMAIN address ADD CHECK (VALUE COLLATE "C" LIKE '%@%') NOT VALID;`

func TestImagesHaveRowsThatViolateAnUnvalidatedDomain(t *testing.T) {
	f := newFixture(t, unvalidatedDomainSQL)
	const checks = `
		-- pgland:check old_rows_are_exact
		SELECT FROM pgland_old.users earlier JOIN original_users original USING (id)
		WHERE (earlier.email, earlier.aliases::text, earlier.code, earlier."Note", earlier.score, earlier.flags)
		  IS DISTINCT FROM (upper(original.email), original.aliases::text, original.code, original."Note", original.score, original.flags);
		-- pgland:check collation_is_kept
		SELECT FROM pgland_old.users WHERE email <> 'ANN' || id;
		-- pgland:check images_are_complete
		SELECT FROM pgland_new.users HAVING count(*) = 0 OR count(*) <> (SELECT count(*) FROM pgland_old.users)`
	for _, slowIndexes := range [][]int{nil, {0, 1}} {
		f.requireLanded(f.prepare(`UPDATE users SET rank = rank + 1 WHERE id <= 3;`+checks, slowIndexes...))
		f.requireLanded(f.prepare(`UPDATE users SET rank = rank + 1;`+checks, slowIndexes...))
	}
	const repair = `UPDATE users SET email = email || '@example.com';`
	f.requireRefused(f.prepare(repair+"\n-- pgland:check c\nSELECT FROM pgland_old.users WHERE email = 'ann7'"), model.ReasonCheckFailed)
	f.requireLanded(f.prepare(repair + checks))
}

// With the base type, the check would call the other function, and pass.
func TestImageKeepsAnUnvalidatedDomainThatOverloadsAFunction(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN address AS text; CREATE TABLE users (id int PRIMARY KEY, email address); INSERT INTO users VALUES (1, 'ann');
		ALTER DOMAIN address ADD CHECK (VALUE LIKE '%@%') NOT VALID;
		CREATE FUNCTION is_blocked(address) RETURNS boolean RETURN true; CREATE FUNCTION is_blocked(text) RETURNS boolean RETURN false;`)
	_, err := f.rehearse("DELETE FROM users;\n-- pgland:check c\nSELECT FROM pgland_old.users WHERE is_blocked(email)")
	requireRefusal(t, err, model.ReasonSQLError)
}

func TestImageKeepsItsTypesIfItsRowsSatisfyAnUnvalidatedDomain(t *testing.T) {
	f := newFixture(t, `CREATE DOMAIN address AS text; CREATE TYPE state AS ENUM ('unknown', 'active');
		CREATE FUNCTION parse_state(text) RETURNS state RETURN 'unknown'::state;
		CREATE TABLE users (id int PRIMARY KEY, visit_count int, email address, state state);
		INSERT INTO users VALUES (1, 0, 'a@b', 'active'), (2, 0, 'ann', 'active');
		ALTER DOMAIN address ADD CHECK (VALUE LIKE '%@%') NOT VALID;`)
	const update = "UPDATE users SET visit_count = visit_count + 1 WHERE id = %d;\n-- pgland:check c\nSELECT FROM pgland_new.users image JOIN users USING (id) WHERE %s"
	f.requireLanded(f.prepare(fmt.Sprintf(update, 1, "image IS DISTINCT FROM users OR pg_typeof(image.email) <> 'address'::regtype")))
	f.requireLanded(f.prepare(fmt.Sprintf(update, 2, "image.state <> users.state")))

	f.write(`CREATE CAST (text AS state) WITH FUNCTION parse_state(text)`)
	f.requireLanded(f.prepare(fmt.Sprintf(update, 1, "image.state <> users.state")))
	_, err := f.rehearse(fmt.Sprintf(update, 2, "image.state = 'active'"))
	requireRefusal(t, err, model.ReasonSQLError)
}
