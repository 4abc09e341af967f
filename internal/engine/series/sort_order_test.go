package series_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

const sortOrderSchemaSQL = schemaSQL + `
	CREATE TABLE events (account_id int, created_at timestamptz DEFAULT clock_timestamp());
	CREATE DOMAIN receipt_number AS bigint DEFAULT nextval('entries_id_seq');
	CREATE TABLE receipts (account_id int, number receipt_number);
	CREATE TABLE payouts (account_id int);
	CREATE TRIGGER log_insert AFTER INSERT ON payouts FOR EACH ROW EXECUTE FUNCTION log_write();
	CREATE TRIGGER log_update AFTER UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION log_write();`

const (
	insertEntries   = batchAccounts + `INSERT INTO entries (account_id) `
	insertOddValues = `-- pgland:batch public."Odd %s"` + "\n" + `INSERT INTO entries (account_id) SELECT value FROM "Odd %s" `
)

func TestGeneratedValuesInAnotherOrderThanTheKeysAreRefused(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, sortOrderSchemaSQL)
	for _, source := range []string{
		insertEntries + `SELECT id FROM accounts ORDER BY balance, id`,
		insertEntries + `SELECT id FROM accounts ORDER BY id DESC`,
		insertEntries + `SELECT id FROM accounts ORDER BY id USING >`,
		insertEntries + `SELECT balance AS id FROM accounts ORDER BY id`,
		insertEntries + `SELECT balance FROM accounts ORDER BY 1`,
		insertEntries + `SELECT id FROM (SELECT id FROM accounts ORDER BY balance) sorted`,
		insertEntries + `WITH sorted AS (SELECT id FROM accounts ORDER BY balance) SELECT id FROM sorted`,
		insertEntries + `SELECT id FROM accounts UNION ALL SELECT balance FROM accounts ORDER BY 1`,
		insertOddValues + `ORDER BY day`,
		insertOddValues + `ORDER BY "a""%d", value`,
		batchAccounts + `CREATE TEMP TABLE sorted AS SELECT id FROM accounts ORDER BY balance; CREATE TEMP TABLE copied AS TABLE sorted;
			INSERT INTO entries (account_id) TABLE copied`,
		batchAccounts + `INSERT INTO ledger SELECT id, nextval('entries_id_seq') FROM accounts ORDER BY balance`,
		batchAccounts + `INSERT INTO payouts SELECT id FROM accounts ORDER BY balance`,
		batchAccounts + `INSERT INTO receipts SELECT id FROM accounts ORDER BY balance`,
		batchAccounts + `INSERT INTO events SELECT id FROM accounts ORDER BY balance`,
	} {
		assert.ErrorContains(t, rehearseSource(t, database, source), "ORDER BY", source)
	}
}

func TestOrderThatThePartsPreserveIsAccepted(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, sortOrderSchemaSQL)
	for _, source := range []string{
		insertEntries + `SELECT id FROM accounts`,
		insertEntries + `SELECT id FROM accounts ORDER BY id`,
		insertEntries + `SELECT id FROM accounts ORDER BY 1`,
		insertEntries + `SELECT * FROM (SELECT id FROM accounts) selected ORDER BY id`,
		insertEntries + `SELECT id AS key FROM accounts ORDER BY key ASC NULLS FIRST`,
		insertEntries + `SELECT a.id FROM accounts a JOIN cards c ON c.account_id = a.id ORDER BY c.account_id, fee DESC`,
		insertEntries + `SELECT DISTINCT ON (id) fee FROM accounts, cards WHERE account_id = id ORDER BY id, fee`,
		insertEntries + `SELECT (SELECT fee FROM cards WHERE account_id = id ORDER BY fee DESC LIMIT 1) FROM accounts`,
		insertOddValues + `ORDER BY "a""%d"`,
		insertOddValues + `ORDER BY "a""%d", day, value DESC`,
		batchAccounts + `UPDATE cards SET fee = fee + 1 WHERE account_id IN (SELECT id FROM accounts ORDER BY balance)`,
		batchAccounts + `INSERT INTO ledger SELECT id, 1 FROM accounts ORDER BY balance; INSERT INTO entries (account_id) SELECT id FROM accounts`,
		batchAccounts + `CREATE TEMP TABLE sorted AS SELECT id FROM accounts ORDER BY balance; INSERT INTO entries (account_id) TABLE sorted ORDER BY id`,
	} {
		assert.NoError(t, rehearseSource(t, database, source), source)
	}
}
