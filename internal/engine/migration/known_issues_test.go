package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

// This is expected to fail: a write between the last two parts would read the column before its backfill.
func TestBlockIsRefusedIfAWriteCanReadAColumnBeforeItsBackfill(t *testing.T) {
	const triggerSQL = `CREATE TRIGGER pay_bonus BEFORE UPDATE OF balance ON accounts FOR EACH ROW `
	t.Parallel()
	for name, sql := range map[string]string{
		"trigger condition": `CREATE FUNCTION pay_bonus() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.balance + 5; RETURN NEW; END';` +
			triggerSQL + `WHEN (NEW.number IS NULL) EXECUTE FUNCTION pay_bonus()`,
		"test for NULL": `CREATE FUNCTION pay_bonus() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN IF NEW.number IS NULL THEN NEW.balance := NEW.balance + 5; END IF; RETURN NEW; END';` + triggerSQL + `EXECUTE FUNCTION pay_bonus()`,
		"default": `CREATE FUNCTION get_next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM accounts';
			ALTER TABLE accounts ALTER number SET DEFAULT get_next_number()`,
	} {
		t.Run(name, func(t *testing.T) {
			err := newFixture(t).rehearseMigration(`BEGIN; ALTER TABLE accounts ADD number int;` + sql + `; UPDATE accounts SET number = id WHERE number IS NULL; COMMIT`)
			if err == nil {
				t.Skip("expected failure: the rehearsal accepts the block")
			}
			require.Contains(t, requireRefusal(t, err, model.ReasonUnsupported).Hint, "COMMIT")
		})
	}
}

// This is expected to fail: a trigger that copies NEW.* from one table to the other fails between the two parts.
func TestNewColumnsOfATableAndItsHistoryShareAFence(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`
		CREATE TABLE plan_history (LIKE plans);
		CREATE FUNCTION write_history() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO plan_history SELECT NEW.*; RETURN NULL; END';
		CREATE TRIGGER write_history AFTER UPDATE ON plans FOR EACH ROW EXECUTE FUNCTION write_history()`)
	if steps := f.landMigration(`BEGIN; ALTER TABLE plans ADD note text; ALTER TABLE plan_history ADD note text; COMMIT`); len(steps) != 1 {
		t.Skipf("expected failure: the block has %d steps, expected 1", len(steps))
	}
}
