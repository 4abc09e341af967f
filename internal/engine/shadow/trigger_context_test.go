package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// The rehearsed rows give the same result under either search path, so the comparison finds none of these.
func TestTriggerWriteThatDependsOnTheContextOfItsFunctionIsDeclined(t *testing.T) {
	t.Parallel()
	const (
		schemaSQL = extensionsSQL + billingSQL + `ALTER TABLE wallets ADD email extensions.citext, ADD author name; ALTER TABLE bills ADD email extensions.citext;
			UPDATE wallets SET email = 'a' || id; UPDATE bills SET email = 'a' || id;
			CREATE FUNCTION get_fee(id int) RETURNS int LANGUAGE sql IMMUTABLE RETURN id;
			CREATE FUNCTION extensions.get_fee(id int) RETURNS int LANGUAGE sql IMMUTABLE RETURN least(id, 100);
			CREATE FUNCTION get_total(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN get_fee(id); END';`
		otherPathSQL = `ALTER FUNCTION pay SET search_path = extensions, public;`
		pathError    = "the search path of"
	)
	formatPayment := func(amount, condition string) string {
		return formatRowTrigger("pay", "AFTER UPDATE ON bills", `UPDATE public.wallets SET balance = balance - `+amount+` WHERE `+condition+`;`)
	}
	debitSQL := formatPayment(`1`, `id = NEW.wallet_id`)
	nestedSQL := formatRowTrigger("charge", "BEFORE UPDATE ON wallets", `NEW.balance := get_fee(NEW.balance);`)
	for name, test := range map[string]struct{ triggers, expectedRestriction string }{
		"operator":                 {formatPayment(`1`, `email = NEW.email`) + otherPathSQL, pathError},
		"function":                 {formatPayment(`get_fee(NEW.id)`, `id = NEW.wallet_id`) + otherPathSQL, pathError},
		"body of a function":       {formatPayment(`public.get_total(NEW.id)`, `id = NEW.wallet_id`) + otherPathSQL, pathError},
		"the role's schemas":       {formatPayment(`get_total(NEW.id)`, `id = NEW.wallet_id`) + `ALTER FUNCTION pay SET search_path = public, pg_temp;`, ""},
		"built-in operators":       {debitSQL + `ALTER FUNCTION pay SET search_path = '';`, ""},
		"nested trigger":           {debitSQL + otherPathSQL + nestedSQL, pathError},
		"nested trigger with path": {debitSQL + otherPathSQL + nestedSQL + `ALTER FUNCTION charge() SET search_path = public;`, ""},
		"nested trigger's user": {
			debitSQL + `ALTER FUNCTION pay SECURITY DEFINER SET search_path = public;` +
				formatRowTrigger("sign", "BEFORE UPDATE ON wallets", `IF NEW.balance < 0 THEN NEW.author := current_user; END IF;`), "reads the current user",
		},
	} {
		t.Run(name, func(t *testing.T) {
			startScenario(t, scenario{schema: schemaSQL + test.triggers}).requireRestrictions(map[string]string{`UPDATE bills SET is_paid = true`: test.expectedRestriction})
		})
	}
}

func TestTriggerQueryUnderAnotherSearchPathSeesALaterInsert(t *testing.T) {
	f := startScenario(t, scenario{schema: extensionsSQL + itemsSQL + `DELETE FROM items WHERE id > 100; ALTER TABLE items ALTER note TYPE extensions.citext;
		CREATE TABLE tags (id int PRIMARY KEY, note extensions.citext);` +
		formatRowTrigger("count_tags", "BEFORE UPDATE ON items", `NEW.value := NEW.value + (SELECT count(*) FROM tags WHERE note = NEW.note);`) +
		`ALTER FUNCTION count_tags SET search_path = public, extensions;`})
	current := f.stage(f.submit(incrementSQL))
	f.write(`INSERT INTO tags VALUES (1, 'N7')`)
	f.requireLanded(current)
	assert.Equal(t, "9", f.queryText(`SELECT value FROM items WHERE id = 7`))
}

// Each function of citext calls the built-in function of the same name.
func TestOverloadOfABuiltInFunctionIsNotTakenForRecursion(t *testing.T) {
	f := startScenario(t, scenario{schema: `CREATE EXTENSION citext;` + itemsSQL +
		formatRowTrigger("set_slug", "BEFORE UPDATE ON items", `NEW.note := regexp_replace(split_part(NEW.note, ' ', 1), 'n', '-', 'g');`)})
	f.requireRestrictions(map[string]string{incrementSQL: ""})
}

func TestCodeThatACascadeRunsDifferentlyIsDeclined(t *testing.T) {
	t.Parallel()
	const (
		schemaSQL = billingSQL + `DELETE FROM bills WHERE id > 50; ALTER TABLE bills ADD FOREIGN KEY (wallet_id) REFERENCES wallets ON DELETE CASCADE;
			CREATE TABLE history (id int, author name DEFAULT current_user);
			CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';`
		otherOwnerSQL = `ALTER TABLE bills OWNER TO pg_checkpoint; GRANT ALL ON bills, history TO PUBLIC`
		cascadeSQL    = `DELETE FROM wallets`
		noCascadeSQL  = `DELETE FROM wallets WHERE id > 50`
	)
	formatRecord := func(values string) string {
		return formatRowTrigger("record_author", "BEFORE DELETE ON bills", `IF OLD.id > 50 THEN INSERT INTO history VALUES (`+values+`); END IF; RETURN OLD;`)
	}
	for name, test := range map[string]struct{ schema, ownerChange, change, expectedRestriction string }{
		"user in a trigger":      {formatRecord(`OLD.id, current_user`), otherOwnerSQL, cascadeSQL, "reads the current user"},
		"user in a default":      {formatRecord(`OLD.id`), otherOwnerSQL, cascadeSQL, "reads the current user"},
		"the role's own table":   {formatRecord(`OLD.id, current_user`), `SELECT`, cascadeSQL, ""},
		"statement trigger":      {`CREATE TRIGGER pass BEFORE DELETE ON bills EXECUTE FUNCTION pass();`, `SELECT`, noCascadeSQL, "statement trigger"},
		"trigger of other event": {`CREATE TRIGGER pass BEFORE UPDATE ON bills EXECUTE FUNCTION pass();`, `SELECT`, noCascadeSQL, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: schemaSQL + test.schema})
			f.Exec(t, test.ownerChange)
			f.requireRestrictions(map[string]string{test.change: test.expectedRestriction})
		})
	}
}
