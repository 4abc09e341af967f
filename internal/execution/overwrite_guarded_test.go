package execution_test

// These tests cover relative and guarded updates of a row that a customer inserts after the rehearsal.

import "testing"

const (
	createCharges = `CREATE TABLE charges (tenant_id int DEFAULT 1, id int PRIMARY KEY, parent_id int, status text DEFAULT 'pending',
		  amount numeric DEFAULT 100, currency text DEFAULT 'USD', settings jsonb DEFAULT '{"plan": "trial"}');
		INSERT INTO charges (id, parent_id, currency) VALUES (1, 2, 'USD'), (2, 1, 'EUR')`
	insertCharge = `INSERT INTO charges (id) SELECT max(id) + 1 FROM charges`
)

func formatChargeLoop(statements string) string {
	return formatBlock(`r record; d jsonb;`, `FOR r IN SELECT * FROM charges LOOP `+statements+`; END LOOP`)
}

func TestOverwriteRuleAcceptsIndirectKeyJoins(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges+`; CREATE TABLE bills (LIKE charges INCLUDING DEFAULTS, PRIMARY KEY (tenant_id, id));
		INSERT INTO bills (tenant_id, id) VALUES (1, 1), (2, 1)`)
	const (
		createDue = `CREATE TEMP TABLE due AS SELECT id, parent_id FROM charges WHERE status = 'pending'; `
		setPaid   = `UPDATE charges c SET status = 'paid' `
	)
	formatJoins := func(name string) []string {
		return []string{
			createDue + setPaid + `WHERE id = ANY ((SELECT array_agg(` + name + `) FROM due)::int[])`,
			createDue + setPaid + `WHERE id = ANY ((SELECT array_agg(` + name + ` ORDER BY id) FROM due)::int[])`,
			createDue + setPaid + `WHERE id = ANY (ARRAY(SELECT ` + name + ` FROM due)::bigint[])`,
			createDue + setPaid + `WHERE ctid IN (SELECT o.ctid FROM charges o JOIN due ON due.` + name + ` = o.id)`,
			createDue + setPaid + `FROM charges o JOIN due ON due.` + name + ` = o.id WHERE c.ctid = o.ctid`,
		}
	}
	f.verifySources(insertCharge, "", nil, append(formatJoins("id"), createDue+formatBlock(`ids int[];`,
		`SELECT array_agg(id) INTO ids FROM due; FOR i IN 1..cardinality(ids) LOOP `+setPaid+`WHERE id = ids[i]; END LOOP`)))
	f.verifySources(`UPDATE charges SET status = random() WHERE id = 2`, "charges.status", formatJoins("parent_id"), nil)

	formatBills := func(tested, written string) string {
		return `CREATE TEMP TABLE due AS SELECT id FROM bills WHERE status = 'pending' AND tenant_id ` + tested +
			`; UPDATE bills SET status = 'paid' WHERE id IN (SELECT id FROM due) AND tenant_id ` + written
	}
	f.verifySources(`INSERT INTO bills (id) SELECT max(id) + 1 FROM bills; UPDATE bills SET status = random() WHERE tenant_id = 2`, "bills.status", []string{
		formatBills(`= 1`, `= 2`),
		formatBills(`= 1`, `> 0`),
		formatBills(`> 0`, `> 0`),
		formatBills(`IN (1, 2)`, `= 2`),
		formatBills(`= ANY ('{1,2}')`, `= ANY ('{1,2}')`),
	}, []string{formatBills(`= 1`, `= 1`)})
}

func TestOverwriteRuleAcceptsFunctionWithNullBranch(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges+`; CREATE FUNCTION to_minor_units(a numeric, c text) RETURNS numeric
		LANGUAGE sql AS $$ SELECT CASE c WHEN 'USD' THEN a * 100 WHEN 'JPY' THEN a END $$`)
	const setZero = `UPDATE charges SET amount = 0 WHERE `
	conversions := []string{
		`UPDATE charges SET amount = round(to_minor_units(amount, currency), 2)`,
		`UPDATE charges SET amount = 1 + to_minor_units(amount, currency)::bigint`,
		formatChargeLoop(`UPDATE charges SET amount = to_minor_units(r.amount, r.currency) WHERE id = r.id`),
	}
	f.verifySources(insertCharge, "", nil, append([]string{
		setZero + `to_minor_units(amount, currency) < 50000`,
		formatChargeLoop(`UPDATE charges SET amount = to_minor_units(r.amount, 'USD') WHERE id = r.id`),
	}, conversions...))
	f.verifySources(`UPDATE charges SET amount = amount + 1 WHERE currency = 'EUR'`, "charges.amount", append([]string{
		setZero + `to_minor_units(amount, currency) IS NULL`,
		setZero + `to_minor_units(amount, currency) IS DISTINCT FROM 1`,
		setZero + `coalesce(to_minor_units(amount, currency), 0) < 50000`,
		setZero + `concat(to_minor_units(amount, currency)) = ''`,
		setZero + `to_minor_units(amount, currency) < 50000 OR id = 2`,
	}, conversions...), nil)
}

func TestOverwriteRuleAcceptsEditedCopyAfterFieldTest(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, createCharges)
	formatEdit := func(initialization string) string {
		return formatChargeLoop(`IF r.settings ->> 'plan' = 'trial' THEN ` + initialization +
			`; d['plan'] := '"basic"'; UPDATE charges SET settings = d WHERE id = r.id; END IF`)
	}
	f.verifySources(insertCharge, "", nil, []string{formatEdit(`d := r.settings`)})
	f.verifySources(`UPDATE charges SET settings['theme'] = to_jsonb(random())`, "charges.settings", []string{
		formatEdit(`d := '{}'`),
		formatEdit(`d := r.settings -> 'limits'`),
		formatEdit(`d := r.settings; IF r.id = 1 THEN d := '{}'; END IF`),
	}, nil)
}
