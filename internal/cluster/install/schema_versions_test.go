package install_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

const (
	versionSchemaSQL = `
		CREATE SCHEMA other;
		CREATE TYPE status AS ENUM ('open');
		CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0 CONSTRAINT positive CHECK (balance >= 0), status status);
		CREATE UNIQUE INDEX by_balance ON accounts (balance);
		CREATE POLICY visible ON accounts USING (true);
		CREATE TABLE ledger (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE VIEW rich AS TABLE accounts;
		CREATE FUNCTION compute_fee(int) RETURNS int RETURN 1;
		CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
		CREATE TRIGGER keep BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row();
		CREATE TABLE unrelated (id int PRIMARY KEY, account_id int REFERENCES accounts);
		CREATE INDEX by_account ON unrelated (account_id);
		CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM accounts;
		CREATE UNIQUE INDEX ON totals (count)`
	versionObjectsSQL = `SELECT ARRAY['accounts'::regclass::oid, 'ledger'::regclass::oid, 'rich'::regclass::oid, 'compute_fee'::regproc::oid]`
	objectVersionSQL  = `SELECT pgland.get_object_version($1)`
)

func TestObjectVersionChangesOnlyWithRelatedDDL(t *testing.T) {
	t.Parallel()
	customer := pgtest.Connect(t, installtest.NewDatabase(t, versionSchemaSQL).AppURL)
	objects := pgtest.QueryValue[[]uint32](t, customer, versionObjectsSQL)
	initialVersion := pgtest.QueryValue[int64](t, customer, objectVersionSQL, objects)
	for isRelated, commands := range map[bool][]string{
		false: {
			`ALTER TABLE unrelated ADD note text DEFAULT ''; ALTER TABLE unrelated DROP note`,
			`CREATE INDEX ON unrelated (id); DROP INDEX by_account`,
			`CREATE TABLE created (id serial PRIMARY KEY, note text); DROP TABLE created`,
			`CREATE TABLE copied AS TABLE accounts`,
			`REFRESH MATERIALIZED VIEW totals`,
			`REFRESH MATERIALIZED VIEW CONCURRENTLY totals`,
			`CREATE VIEW poor AS TABLE accounts; DROP VIEW poor`,
			`CREATE FUNCTION other_function() RETURNS int RETURN 1; DROP FUNCTION other_function`,
			`CREATE SCHEMA created; CREATE TYPE created.kind AS ENUM ('a'); DROP SCHEMA created CASCADE`,
			`COMMENT ON TABLE accounts IS 'text'`,
			`GRANT SELECT ON unrelated TO PUBLIC; REVOKE SELECT ON unrelated FROM PUBLIC`,
			`CREATE TEMPORARY TABLE accounts ()`,
		},
		true: {
			`ALTER TABLE accounts ADD note text`,
			`ALTER TABLE accounts RENAME balance TO amount`,
			`ALTER TABLE accounts RENAME CONSTRAINT positive TO valid`,
			`ALTER TABLE accounts DISABLE TRIGGER keep; ALTER TABLE accounts ENABLE TRIGGER keep`,
			`ALTER TABLE accounts SET SCHEMA other`,
			`CREATE UNIQUE INDEX ON accounts (status)`,
			`DROP INDEX by_balance`,
			`DROP FUNCTION keep_row CASCADE`,
			`CREATE TRIGGER second BEFORE INSERT ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row()`,
			`ALTER POLICY visible ON accounts USING (false)`,
			`DROP POLICY visible ON accounts`,
			`CREATE RULE ignore AS ON DELETE TO accounts DO INSTEAD NOTHING`,
			`CREATE TABLE cards (account_id int REFERENCES accounts ON DELETE CASCADE)`,
			`ALTER TABLE unrelated ADD FOREIGN KEY (id) REFERENCES ledger`,
			`CREATE TABLE child () INHERITS (accounts)`,
			`CREATE TABLE ledger_1 PARTITION OF ledger DEFAULT`,
			`CREATE TABLE other.accounts ()`,
			`CREATE OR REPLACE VIEW rich AS SELECT * FROM accounts WHERE false`,
			`DROP VIEW rich`,
			`CREATE OR REPLACE FUNCTION compute_fee(int) RETURNS int RETURN 2`,
			`CREATE FUNCTION compute_fee(bigint) RETURNS int RETURN 2`,
			`CREATE FUNCTION lower(status) RETURNS int RETURN 2`,
			`CREATE OPERATOR ! (FUNCTION = compute_fee, RIGHTARG = int)`,
			`ALTER TYPE status RENAME VALUE 'open' TO 'closed'`,
			`REVOKE UPDATE ON accounts FROM app`,
			`REVOKE EXECUTE ON FUNCTION compute_fee FROM PUBLIC`,
			`ALTER SCHEMA other RENAME TO app`,
		},
	} {
		for _, command := range commands {
			pgtest.Execute(t, customer, `BEGIN; `+command)
			assert.Equal(t, isRelated, pgtest.QueryValue[int64](t, customer, objectVersionSQL, objects) != initialVersion, command)
			pgtest.Execute(t, customer, `ROLLBACK`)
		}
	}
}

func TestMergeKeepsVersionsAndForgetsDroppedObjects(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, versionSchemaSQL)
	admin := database.Connect(t)
	objects := pgtest.QueryValue[[]uint32](t, admin, versionObjectsSQL)
	pgtest.Execute(t, admin, `DELETE FROM pgland.object_changes; ALTER TABLE accounts ADD a int; ALTER TABLE accounts ADD b int; DROP MATERIALIZED VIEW totals`)
	const versionsSQL = `SELECT ARRAY[pgland.get_object_version($1), pgland.get_schema_version()]`
	expected := pgtest.QueryValue[[]int64](t, admin, versionsSQL, objects)
	pgtest.Execute(t, pgtest.Connect(t, database.ServiceURL), `SELECT pgland.merge_schema_changes()`)
	assert.Equal(t, expected, pgtest.QueryValue[[]int64](t, admin, versionsSQL, objects))
	assert.Equal(t, 1, pgtest.QueryValue[int](t, admin, `SELECT count(*) FROM pgland.object_changes`))
}
