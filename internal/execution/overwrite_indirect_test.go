package execution_test

import "testing"

const (
	selectAmount = `CASE WHEN EXISTS (SELECT FROM events WHERE amount > 50) THEN 110 ELSE 105 END`
	changeBoth   = addDeposit + `; UPDATE events SET amount = 70`
)

func TestOverwriteRuleCoversInexactUniqueKeys(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE members (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text NOT NULL, plan text);
		CREATE UNIQUE INDEX ON members (lower(email));
		CREATE TABLE quotas (region text UNIQUE NULLS NOT DISTINCT, amount int);
		INSERT INTO members (email, plan) VALUES ('ada', 'trial'), ('bob', 'trial');
		CREATE TABLE tags (id serial PRIMARY KEY, name text, color text);
		CREATE UNIQUE INDEX ON tags (length(name));
		INSERT INTO tags (name, color) VALUES ('red', 'red');
		INSERT INTO quotas VALUES (NULL, 1)`)
	const (
		replaceMember = `DELETE FROM members WHERE lower(email) = 'ada'; INSERT INTO members (email, plan) VALUES ('Ada', 'free')`
		changePlan    = `UPDATE members SET plan = plan || 'x' WHERE email = 'ada'`
	)
	f.verifyCases([]overwriteCase{
		{replaceMember, changePlan, "members.plan"},
		{formatDynamic(replaceMember), changePlan, "members.plan"},
		{`DELETE FROM quotas; INSERT INTO quotas VALUES (NULL, 0)`, `UPDATE quotas SET amount = amount + 1`, "quotas.amount"},
		{`DELETE FROM tags; INSERT INTO tags (name, color) VALUES ('rot', 'red')`, `UPDATE tags SET color = color || 'x'`, "tags.color"},

		{`DELETE FROM members WHERE email = 'ada'; INSERT INTO members (email, plan) VALUES ('Zoë', 'free')`, changePlan, ""},
		{`DELETE FROM quotas; INSERT INTO quotas VALUES ('west', 0)`, `UPDATE quotas SET amount = amount + 1`, ""},
		{replaceMember, `UPDATE members SET plan = plan || 'x' WHERE email = 'bob'`, ""},
		{formatDynamic(`DELETE FROM members WHERE email = 'ada'`), changePlan, ""},
		{"-- pgland:overwrite members.plan\n" + replaceMember, changePlan, ""},
	})
}

func TestOverwriteRuleCoversLaterIterations(t *testing.T) {
	formatLoop := func(prefix, body string) string {
		return "DO $$ BEGIN " + prefix + " FOR i IN 1..2 LOOP " + body + "; END LOOP; END $$"
	}
	const (
		copyAmount = `UPDATE subscriptions SET plan = (SELECT amount FROM events WHERE id = 1) WHERE i = 2`
		changePlan = `UPDATE subscriptions SET plan = 'paid'`
	)
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{formatLoop("", copyAmount+`; UPDATE events SET amount = 105`), changePlan, "subscriptions.plan"},
		{formatLoop(`ASSERT NOT EXISTS (SELECT FROM subscriptions WHERE email = 'x' AND plan = '');`,
			`UPDATE subscriptions SET plan = 'free' WHERE email = 'x'; UPDATE subscriptions SET email = 'x'`), changePlan, "subscriptions.plan"},

		{formatLoop("", copyAmount+`; UPDATE events SET amount = amount + 1; UPDATE subscriptions SET seats = NULL`), changePlan, ""},
		{formatLoop(`ASSERT (SELECT plan FROM subscriptions WHERE email = 'ada') <> '';`, `UPDATE subscriptions SET plan = 'free' WHERE email = 'ada'`), changePlan, ""},
		{`DO $$ DECLARE r record; BEGIN FOR r IN SELECT id, points FROM accounts LOOP
		  UPDATE accounts SET balance = r.points, points = 0 WHERE id = r.id; END LOOP; END $$`, addDeposit, ""},
	})
}

func TestOverwriteRuleRejectsCopiesAsReads(t *testing.T) {
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{`INSERT INTO corrections (id, amount) SELECT id, balance FROM accounts WHERE id = 1; ` + replaceBalance, addDeposit, "accounts.balance"},
		{`INSERT INTO corrections VALUES (1, (SELECT balance FROM accounts WHERE id = 1)); ` + replaceBalance, addDeposit, "accounts.balance"},
		{`INSERT INTO audit SELECT to_jsonb(a) FROM accounts a; ` + replaceBalance, addDeposit, "accounts.balance"},
		{`INSERT INTO audit SELECT id + 1 || ': ' || balance FROM accounts; ` + replaceBalance, addDeposit, "accounts.balance"},
		{`WITH previous AS (SELECT id, balance FROM accounts), saved AS (INSERT INTO corrections SELECT id, balance FROM previous)
		  UPDATE accounts SET balance = 105 FROM previous WHERE previous.id = accounts.id`, addDeposit, "accounts.balance"},

		{`INSERT INTO corrections SELECT id, 105 - balance FROM accounts WHERE id = 1; ` + replaceBalance, addDeposit, ""},
		{`INSERT INTO corrections SELECT 0, sum(balance) FROM accounts; UPDATE accounts SET balance = 0`, addDeposit, ""},
		{`INSERT INTO corrections SELECT id, balance FROM accounts WHERE balance > 0; UPDATE accounts SET balance = 0 WHERE balance > 0`, addDeposit, ""},
	})
}

func formatRecordUpdate(typeText, statements string) string {
	return `DO $$ DECLARE r ` + typeText + `; BEGIN SELECT * INTO r FROM accounts WHERE id = 1; ` + statements + `; END $$`
}

func TestFieldThatIsAssignedBeforeItsUseIsNoRead(t *testing.T) {
	const storeField = `; UPDATE accounts SET balance = r.balance WHERE id = 1`
	f := newOverwriteFixture(t)
	for _, typeText := range []string{"record", "accounts%ROWTYPE"} {
		f.verifyCases([]overwriteCase{
			{formatRecordUpdate(typeText, `r.balance := 105`+storeField), addDeposit, "accounts.balance"},
			{formatRecordUpdate(typeText, `IF found THEN r.balance = 105; END IF`+storeField), addDeposit, "accounts.balance"},
			{formatRecordUpdate(typeText, `SELECT 105 INTO r.balance`+storeField), addDeposit, "accounts.balance"},

			{formatRecordUpdate(typeText, `r.balance := r.balance + 5`+storeField), addDeposit, ""},
		})
	}
}

func TestOverwriteRuleFollowsSearchPath(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `CREATE TABLE tenant.accounts (id serial PRIMARY KEY, balance int NOT NULL); INSERT INTO tenant.accounts (balance) VALUES (1)`)
	const (
		setPath       = `SET search_path = tenant, public; `
		insertAccount = `INSERT INTO tenant.accounts (balance) VALUES (7)`
		addToTenant   = `UPDATE tenant.accounts SET balance = balance + 1`
	)
	f.verifyCases([]overwriteCase{
		{setPath + `UPDATE accounts SET balance = balance + 5`, insertAccount, ""},
		{setPath + `DO $$ BEGIN UPDATE accounts SET balance = 0 WHERE balance > 0; END $$`, insertAccount, ""},

		{setPath + replaceBalance, addToTenant, "tenant.accounts.balance"},
		{setPath + `SELECT balance FROM public.accounts; ` + replaceBalance, addToTenant, "tenant.accounts.balance"},
		{setPath + `RESET search_path; ` + replaceBalance, addDeposit, "public.accounts.balance"},
		{setPath + `SELECT set_config('search_path', 'public', true); ` + replaceBalance, addDeposit, "public.accounts.balance"},
		{setPath + formatDynamic(`SET search_path = public`) + `; ` + replaceBalance, addDeposit, "public.accounts.balance"},
		{formatDynamic(`SET search_path = tenant`) + `; ` + replaceBalance, addToTenant, "tenant.accounts.balance"},
	})
}

func TestOverwriteRuleCoversChangedDynamicConstants(t *testing.T) {
	newOverwriteFixture(t).verifyCases([]overwriteCase{
		{`DO $$ BEGIN EXECUTE format('UPDATE accounts SET balance = %L WHERE id = 1', ` + selectAmount + `); END $$`, changeBoth, "accounts.balance"},
		{`DO $$ BEGIN EXECUTE 'UPDATE accounts SET balance = $1 WHERE id = 1' USING ` + selectAmount + `; END $$`, changeBoth, "accounts.balance"},
		{`SELECT run(format('UPDATE accounts SET balance = %s WHERE id = 1', ` + selectAmount + `))`, changeBoth, "accounts.balance"},

		{`SELECT run(format('UPDATE accounts SET balance = balance + %s WHERE id = 1', ` + selectAmount + `))`, changeBoth, ""},
		{formatDynamic(`UPDATE accounts SET balance = balance * 2`), changeBoth, ""},
		{`SELECT run(format('UPDATE accounts SET balance = %s WHERE id = 1 AND balance > 0', ` + selectAmount + `))`, changeBoth, ""},
	})
}

func TestOverwriteRuleRejectsUnusedReads(t *testing.T) {
	formatLoop := func(body string) string {
		return `DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM accounts ORDER BY id LOOP ` + body + `; END LOOP; END $$`
	}
	const createTargets = `CREATE TEMP TABLE targets AS SELECT * FROM accounts WHERE id = 1; `
	var cases []overwriteCase
	for _, source := range []string{
		formatLoop(`UPDATE accounts SET balance = 105 WHERE id = r.id`),
		`DO $$ BEGIN PERFORM * FROM accounts WHERE id = 1 FOR UPDATE; ` + replaceBalance + `; END $$`,
		`SELECT count(a.*) FROM accounts a; ` + replaceBalance,
		`SELECT * FROM accounts WHERE id = 1 FOR UPDATE; ` + replaceBalance,
		createTargets + `INSERT INTO archived_accounts SELECT * FROM targets; ` + replaceBalance,
		`UPDATE accounts SET balance = 105 WHERE NOT (id <> 1 AND balance <> 5)`,
		`UPDATE accounts SET balance = 105 WHERE 1 IN (id, balance)`,
		`MERGE INTO accounts a USING (VALUES (2)) s (id) ON a.id = s.id AND a.balance > 0 WHEN NOT MATCHED BY SOURCE THEN UPDATE SET balance = 105`,
	} {
		cases = append(cases, overwriteCase{source, addDeposit, "accounts.balance"})
	}
	for _, source := range []string{
		formatLoop(`IF r.balance > 0 THEN UPDATE accounts SET balance = 105 WHERE id = r.id; END IF`),
		createTargets + `UPDATE accounts a SET balance = 0 FROM targets t WHERE t.id = a.id AND t.balance > 0`,
		`UPDATE accounts SET balance = 105 WHERE NOT (id <> 1 OR balance = 5)`,
		`UPDATE accounts SET balance = 105 WHERE balance IN (100, 1000)`,
	} {
		cases = append(cases, overwriteCase{source, addDeposit, ""})
	}
	newOverwriteFixture(t).verifyCases(cases)
}

const (
	insertCoupon  = `INSERT INTO coupons VALUES (gen_random_uuid())`
	rowTypeUpdate = `DECLARE r public.coupons%ROWTYPE; BEGIN r.amount := 1; UPDATE coupons SET amount = r.amount`
)

func TestOverwriteRulePassesGuardedBackfills(t *testing.T) {
	f := newOverwriteFixture(t)
	f.execute(t, `
		CREATE TABLE articles (id serial PRIMARY KEY, name text, title text, search tsvector, updated_at timestamptz);
		CREATE FUNCTION maintain_article() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		  NEW.title := lower(NEW.title); NEW.search := to_tsvector('english', NEW.title); SELECT now() INTO NEW.updated_at; RETURN NEW; END $$;
		CREATE TRIGGER maintain BEFORE INSERT OR UPDATE ON articles FOR EACH ROW EXECUTE FUNCTION maintain_article()`)
	const insertArticle = `INSERT INTO articles (name) VALUES ('report')`
	f.verifyCases([]overwriteCase{
		{`UPDATE articles SET title = name WHERE title IS NULL`, insertArticle, ""},
		{`UPDATE articles SET title = 'none' WHERE title IS NULL`, insertArticle, ""},
		{`UPDATE coupons SET amount = 1 WHERE ctid IN (SELECT ctid FROM coupons WHERE amount IS NULL LIMIT 10)`, insertCoupon, ""},
		{`DO $$` + rowTypeUpdate + ` WHERE amount IS NULL; END $$`, insertCoupon, ""},

		{`DO $$` + rowTypeUpdate + `; END $$`, insertCoupon, "coupons.amount"},
		{`UPDATE articles SET title = 'none'`, insertArticle, "articles.title"},
		{`UPDATE coupons SET amount = 1 WHERE ctid IN (SELECT ctid FROM coupons LIMIT 10)`, insertCoupon, "coupons.amount"},
	})
}
