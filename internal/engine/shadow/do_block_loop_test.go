package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const (
	walletsSQL = `CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL, name text UNIQUE);
		INSERT INTO wallets SELECT i, 1000 + i, 'w' || i * 7 % 1201 FROM generate_series(1, 1200) i;
		CREATE TABLE entries (serial_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, wallet_id bigint NOT NULL REFERENCES wallets, amount bigint, balance_after bigint);
		ALTER TABLE entries ALTER serial_id RESTART 1000000;
		CREATE TABLE fees (id int PRIMARY KEY, wallet_id int, fee numeric); CREATE INDEX ON fees (wallet_id);
		INSERT INTO fees SELECT i, 2 * i, i / 4.0 FROM generate_series(1, 500) i;
		CREATE FUNCTION post_entry(target_id bigint, amount bigint) RETURNS void LANGUAGE plpgsql AS $$
		DECLARE new_balance bigint;
		BEGIN
		  UPDATE wallets SET balance = balance + amount WHERE id = target_id RETURNING balance INTO STRICT new_balance;
		  IF new_balance < 0 THEN RAISE 'wallet % has insufficient funds', target_id; END IF;
		  INSERT INTO entries (wallet_id, amount, balance_after) VALUES (target_id, amount, new_balance);
		END $$;
		CREATE FUNCTION charge_fee(id int, fee numeric) RETURNS int LANGUAGE plpgsql AS $$
		DECLARE rounded int := fee;
		BEGIN PERFORM post_entry($1, -rounded); rounded := rounded + charge_fee.fee; RETURN rounded; END $$;`
	postingLoopSQL = `DO $$DECLARE wallet record; BEGIN
		FOR wallet IN SELECT id FROM wallets WHERE id % 2 = 1 ORDER BY name DESC LOOP PERFORM post_entry(wallet.id, 25); END LOOP; END$$`
	feeLoopSQL = `DO $$DECLARE fee record; BEGIN FOR fee IN SELECT * FROM fees ORDER BY id LOOP PERFORM charge_fee(fee.wallet_id, fee.fee); END LOOP; END$$`
	// customerPostingsSQL changes the balances that the loops have read.
	customerPostingsSQL = `SELECT post_entry(id, 3) FROM generate_series(1, 40) id`
)

func TestLoopGivesTheResultOfPlainSQL(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]scenario{
		"posting function":  {change: postingLoopSQL, staged: customerPostingsSQL + `; INSERT INTO wallets VALUES (1201, 5, 'a')`},
		"nested calls":      {change: feeLoopSQL, staged: customerPostingsSQL + `; UPDATE fees SET fee = 9.5, wallet_id = 7 WHERE id = 3; DELETE FROM fees WHERE id = 4`},
		"call for each row": {change: `SELECT post_entry(wallet_id, '25') FROM fees WHERE fee > 9 ORDER BY fee`, staged: customerPostingsSQL + `; UPDATE fees SET fee = 10 WHERE id = 3`},
		"statements in the body": {
			change: `DO $$DECLARE wallet_key int; old_balance numeric(9, 1); half int; bonus int := 7; BEGIN
				FOR wallet_key, old_balance IN SELECT id, balance FROM wallets WHERE balance % 3 = 0 LOOP
				  half := old_balance / 2;
				  INSERT INTO entries (wallet_id, amount, balance_after) VALUES (wallet_key, '4', half);
				  UPDATE wallets w SET balance = half + bonus WHERE wallet_key = w.id AND balance > 0;
				  IF NOT FOUND THEN RAISE 'no wallet'; END IF;
				  RAISE NOTICE 'halved %', wallet_key;
				END LOOP; END$$`,
			staged: `UPDATE wallets SET balance = balance + 1 WHERE id < 50`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s.schema = walletsSQL
			s.overwrites = []string{"public.wallets.balance"}
			s.mirrored = `SELECT post_entry(id, 2) FROM generate_series(1, 4) id`
			startScenario(t, s).requireResultOfPlainSQL(s, false)
		})
	}
}

func TestLoopDrawsIdentifiersInItsOrderAndAfterCustomers(t *testing.T) {
	f := startScenario(t, scenario{schema: walletsSQL})
	current := f.stage(f.submit("-- pgland:drift 100%\n" + postingLoopSQL))
	f.write(customerPostingsSQL + `; UPDATE wallets SET name = 'z' WHERE id = 501`)
	f.beforeSwap = func() { f.write(customerPostingsSQL) }
	f.requireLanded(current)
	assert.Equal(t, f.queryText(`SELECT array_agg(id ORDER BY name DESC) FROM wallets WHERE id % 2 = 1`),
		f.queryText(`SELECT array_agg(wallet_id ORDER BY serial_id) FROM entries WHERE amount = 25`))
	assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM (
		SELECT balance_after - 1000 - wallet_id - sum(amount) OVER (PARTITION BY wallet_id ORDER BY serial_id) AS error FROM entries) q WHERE error <> 0`))
}

// Each write follows the rehearsal, and makes the loop fail or differ from its staged statements.
func TestLoopIsNotSwappedAfterAWriteThatBreaksItsGuard(t *testing.T) {
	t.Parallel()
	for cause, staged := range map[string]string{
		"its loop raises an error":      `UPDATE wallets SET balance = 0 WHERE id = 100`,
		"two iterations of its loop":    `UPDATE fees SET wallet_id = 2 WHERE id = 9`,
		"of its loop updates no row of": `DELETE FROM wallets WHERE id = 100`,
	} {
		t.Run(cause, func(t *testing.T) {
			f := startScenario(t, scenario{schema: walletsSQL})
			current := f.stage(f.submit(feeLoopSQL))
			f.write(staged)
			_, err := f.finish(current)
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, model.ReasonUnsupported, refusal.Reason)
			assert.Contains(t, refusal.Message, cause)
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM entries`))
		})
	}
}

func TestLoopWhoseIterationsCanInteractIsARestriction(t *testing.T) {
	f := startScenario(t, scenario{schema: walletsSQL + `
		CREATE FUNCTION get_total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(balance)::bigint FROM wallets';
		CREATE FUNCTION post_as_owner(target_id bigint) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN PERFORM post_entry(target_id, 1); END';
		CREATE TABLE links (id bigint PRIMARY KEY, parent_id bigint REFERENCES links);
		CREATE TABLE audited (id bigint PRIMARY KEY);
		CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO entries (wallet_id) VALUES (NEW.id); RETURN NEW; END';
		CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit_row();`})
	for _, test := range []struct{ body, cause string }{
		{`PERFORM post_entry(w.id, 1); PERFORM post_entry(w.id + 1, -1)`, "twice in one iteration"},
		{`UPDATE wallets SET balance = w.id WHERE id = 1`, "without equating its key"},
		{`UPDATE wallets SET balance = 1 WHERE id = w.id OR id = 1`, "without equating its key"},
		{`UPDATE wallets SET name = 'n' || id WHERE id = w.id`, "sets a unique column"},
		{`total := total + 1; PERFORM post_entry(w.id, total)`, "keeps its value between iterations"},
		{`total := get_total(); PERFORM post_entry(w.id, total)`, "a function that reads a table"},
		{`PERFORM post_entry(w.id, (SELECT max(balance) FROM wallets))`, "has a subquery"},
		{`PERFORM post_entry(w.id, nextval('entries_serial_id_seq'))`, "a clock or a sequence"},
		{`PERFORM post_entry(w.id, 1); total := count(*)`, "is an aggregate"},
		{`PERFORM post_entry(w.id, 1) WHERE w.id > 2`, "not one call"},
		{`PERFORM post_as_owner(w.id)`, "not a plain VOLATILE function"},
		{`PERFORM post_entry(w.id, 1); EXIT WHEN w.id > 30`, "a statement other than"},
		{`INSERT INTO links (id, parent_id) VALUES (w.id, 1)`, "its other rows can reference"},
		{`INSERT INTO audited (id) VALUES (w.id)`, "fires trigger audit"},
		{`total := w.id; END LOOP; FOR w IN SELECT id FROM fees LOOP PERFORM post_entry(w.id, total)`, "read after it"},
	} {
		rehearsed := f.rehearse(`DO $$DECLARE w record; total bigint := 0; BEGIN
			FOR w IN SELECT id FROM wallets WHERE id < 9 ORDER BY id LOOP ` + test.body + `; END LOOP; END$$`)
		require.NotNil(t, rehearsed.Evidence.Shadow.Restriction, test.body)
		assert.Contains(t, rehearsed.Evidence.Shadow.Restriction.Message, test.cause, test.body)
	}
}

func TestLoopIsNotSwappedAfterItsFunctionChanges(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{
		"replaced": `CREATE OR REPLACE FUNCTION post_entry(target_id bigint, amount bigint) RETURNS void LANGUAGE plpgsql AS $$BEGIN RAISE 'disabled'; END$$`,
		"revoked":  `REVOKE EXECUTE ON FUNCTION post_entry FROM PUBLIC, app`,
	} {
		t.Run(name, func(t *testing.T) {
			f := startScenario(t, scenario{schema: walletsSQL})
			current := f.stage(f.submit(postingLoopSQL))
			f.beforeSwap = func() { f.write(command) }
			_, err := f.finish(current)
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			assert.Equal(t, "0", f.queryText(`SELECT count(*) FROM entries`))
		})
	}
}
