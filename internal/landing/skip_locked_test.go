package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const skipLockedSchema = `CREATE VIEW unlocked_accounts AS SELECT id FROM accounts FOR UPDATE SKIP LOCKED;
	CREATE TABLE queries (sql text);
	INSERT INTO queries VALUES ('SELECT id FROM accounts FOR SHARE SKIP LOCKED');
	CREATE FUNCTION lock_rows(table_name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE format('SELECT FROM %1$I FOR UPDATE SKIP LOCKED', table_name); END $$;
	CREATE FUNCTION lock_accounts() RETURNS void LANGUAGE plpgsql AS $$ DECLARE account accounts%ROWTYPE; BEGIN
		account.id := 1; PERFORM FROM accounts FOR UPDATE SKIP LOCKED; END $$;
	GRANT SELECT, UPDATE ON unlocked_accounts, queries TO PUBLIC;`

func TestSkipLockedInAViewOrInDynamicSQLIsRefused(t *testing.T) {
	f := newFixture(t, skipLockedSchema)
	for name, source := range map[string]string{
		"view":          `UPDATE accounts SET balance = balance + 1 WHERE id IN (TABLE unlocked_accounts)`,
		"constant text": `DO $$ BEGIN EXECUTE 'SELECT id FROM accounts FOR UPDATE SKIP ' || 'LOCKED'; END $$`,
		"text that the rehearsal does not reach": `DO $$ BEGIN IF EXISTS (SELECT FROM accounts WHERE balance < 0) THEN
			EXECUTE 'SELECT id FROM accounts WHERE ''1'' = ''' || (SELECT count(*) FROM queries) || ''' FOR UPDATE SKIP LOCKED'; END IF; END $$`,
		"format with a position":   `SELECT lock_rows('accounts') FROM accounts WHERE balance < 0`,
		"body that does not parse": `SELECT lock_accounts() FROM accounts WHERE balance < 0`,
		"text from a table":        `DO $$ BEGIN EXECUTE (SELECT sql FROM queries); END $$`,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := f.rehearse(source)
			assert.Contains(t, requireRefusal(t, err, model.ReasonSQLError).Message, "SKIP LOCKED")
		})
	}
	f.requireLanded(f.prepare(`DO $$ BEGIN EXECUTE (SELECT replace(sql, 'SKIP LOCKED', '') FROM queries);
		UPDATE accounts SET balance = balance + 1 WHERE id = 1; END $$`))
}

// This test is expected to fail. The analysis does not know the view's name, and a plan does not show a wait policy.
func TestSkipLockedInAViewWithAComputedNameIsRefused(t *testing.T) {
	f := newFixture(t, skipLockedSchema+`UPDATE queries SET sql = 'TABLE unlocked_accounts';`)
	_, err := f.rehearse(`DO $$ BEGIN EXECUTE (SELECT sql FROM queries); END $$`)
	require.NoError(t, err)
	t.Skip("expected failure: the proposal is accepted, although it can omit a locked row")
}
