package analyzer_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

const walletSchemaSQL = `
	CREATE TABLE wallets (id int PRIMARY KEY, total int);
	CREATE FUNCTION get_total(wallet int) RETURNS int LANGUAGE sql STABLE AS 'SELECT total FROM wallets WHERE id = wallet';
	CREATE FUNCTION add_to_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET total = get_total(id) + 1 WHERE id = OLD.id; RETURN OLD; END';
	CREATE FUNCTION double_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE wallets SET total = total * 2 WHERE id = OLD.id; RETURN OLD; END';
	CREATE FUNCTION check_total() RETURNS trigger LANGUAGE plpgsql STABLE AS 'BEGIN ASSERT get_total(OLD.id) < 5; RETURN OLD; END';
	CREATE FUNCTION raise_neighbor() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = NEW.id + 1; RETURN NEW; END';
	CREATE TABLE entry_notes (entry_id int REFERENCES ledger ON DELETE CASCADE);
`

func TestDivisibilityDependsOnTheTimingOfInvokedCode(t *testing.T) {
	t.Parallel()
	const (
		afterUpdate = `CREATE TRIGGER a AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION add_to_total();`
		afterDelete = `CREATE TRIGGER a AFTER DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION add_to_total();`
		update      = `UPDATE accounts SET balance = balance * 2`
	)
	for name, test := range map[string]struct {
		schema, source string
		isDivisible    bool
	}{
		"one trigger":           {afterUpdate, update, true},
		"two AFTER triggers":    {afterUpdate + `CREATE TRIGGER b AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION double_total()`, update, true},
		"cascade of two levels": {"", `DELETE FROM accounts`, true},
		"function and trigger":  {afterUpdate, `UPDATE accounts SET balance = balance + get_total(id)`, false},
		"BEFORE and AFTER":      {afterUpdate + `CREATE TRIGGER b BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION double_total()`, update, false},
		"STABLE trigger":        {afterUpdate + `CREATE TRIGGER b AFTER UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION check_total()`, update, false},
		"WHEN clause":           {`CREATE TRIGGER a AFTER UPDATE ON accounts FOR EACH ROW WHEN (get_total(NEW.id) < 5) EXECUTE FUNCTION double_total()`, update, false},
		"trigger of a cascade":  {afterDelete + `CREATE TRIGGER b AFTER DELETE ON ledger FOR EACH ROW EXECUTE FUNCTION double_total()`, `DELETE FROM accounts`, false},
		"update of another row": {`CREATE TRIGGER a AFTER UPDATE ON accounts FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION raise_neighbor()`, update, false},
		"policy": {
			afterUpdate + `ALTER TABLE accounts ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (get_total(id) < 5)`, update, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, walletSchemaSQL+test.schema)
			assert.Equal(t, test.isDivisible, f.getFootprint(test.source).IndexUses().IsDivisible(getStatement(0)))
		})
	}
}

func TestInheritanceChildWithUniqueColumnOfItsOwn(t *testing.T) {
	f := newFixture(t, `
		CREATE TABLE payments (id int PRIMARY KEY, amount int);
		CREATE TABLE card_payments (code text UNIQUE, PRIMARY KEY (id)) INHERITS (payments);
		CREATE FUNCTION read_code() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM accounts WHERE status = NEW.code; NEW.code := 1; RETURN NEW; END';
		CREATE TRIGGER read_code BEFORE INSERT OR UPDATE OF code ON card_payments FOR EACH ROW EXECUTE FUNCTION read_code()`)
	for _, source := range []string{
		`INSERT INTO payments VALUES (1, 7)`, `INSERT INTO payments VALUES (1, 7) ON CONFLICT DO NOTHING`, `UPDATE payments SET id = 2 WHERE id = 1`,
	} {
		assert.True(t, f.getFootprint(source, f.getOID("payments")).ReadsTable(f.getOID("payments")), source)
	}
}
