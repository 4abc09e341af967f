package shadow_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const invoicesSQL = itemsSQL + `CREATE SEQUENCE numbers; CREATE TABLE invoices (id int PRIMARY KEY, number bigint);
	CREATE TABLE invoice_log (number bigserial PRIMARY KEY, id int);
	CREATE FUNCTION assign_number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.number := nextval('numbers'); RETURN NEW; END$$;
	CREATE FUNCTION log_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO invoice_log (id) VALUES (NEW.id); RETURN NULL; END';`

func TestTriggerDrawsFromASequenceInTheOrderOfOrderBy(t *testing.T) {
	t.Parallel()
	for tableName, trigger := range map[string]string{
		"invoices":    `BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION assign_number()`,
		"invoice_log": `AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION log_invoice()`,
	} {
		t.Run(tableName, func(t *testing.T) {
			f := startScenario(t, scenario{schema: invoicesSQL + `CREATE TRIGGER numbered ` + trigger + `;`})
			current := f.stage(f.submit(incrementSQL + `INSERT INTO invoices (id) SELECT id FROM items ORDER BY note DESC`))
			f.write(`UPDATE items SET note = 'z' WHERE id = 7`)
			f.requireLanded(current)
			assert.Equal(t, f.queryText(`SELECT md5(array_agg(id ORDER BY note DESC)::text) FROM items`), f.queryText(`SELECT md5(array_agg(id ORDER BY number)::text) FROM `+tableName))
		})
	}
}

// The rehearsed order is that of the key, so the comparison finds none of these.
func TestStepsThatDependOnAnEarlierOrderAreDeclined(t *testing.T) {
	const (
		sortSQL   = `CREATE TEMP TABLE sorted AS SELECT id, value FROM items ORDER BY value;`
		windowSQL = `CREATE TEMP TABLE sorted AS SELECT id, row_number() OVER (ORDER BY value) FROM items;`
		unionSQL  = `CREATE TEMP TABLE sorted AS SELECT id FROM items WHERE value = 7 UNION ALL SELECT id FROM items WHERE value <> 7;`
		updateSQL = `UPDATE items SET note = 'chosen' WHERE id IN `
	)
	f := startScenario(t, scenario{schema: invoicesSQL + `
		CREATE TABLE totals (id int PRIMARY KEY, checked bigint CHECK (checked >= 0), unchecked bigint); INSERT INTO totals VALUES (1, 0, 0);
		CREATE TABLE checked_entries (id int PRIMARY KEY); CREATE TABLE unchecked_entries (id int PRIMARY KEY); CREATE TABLE forwarded_entries (id int PRIMARY KEY);
		CREATE FUNCTION add_checked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE totals SET checked = checked + NEW.id WHERE id = 1; RETURN NULL; END';
		CREATE FUNCTION add_unchecked() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE totals SET unchecked = unchecked + NEW.id WHERE id = 1; RETURN NULL; END';
		CREATE FUNCTION forward_entry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO checked_entries VALUES (NEW.id); RETURN NULL; END';
		CREATE TRIGGER added AFTER INSERT ON checked_entries FOR EACH ROW EXECUTE FUNCTION add_checked();
		CREATE TRIGGER added AFTER INSERT ON unchecked_entries FOR EACH ROW EXECUTE FUNCTION add_unchecked();
		CREATE TRIGGER added AFTER INSERT ON forwarded_entries FOR EACH ROW EXECUTE FUNCTION forward_entry();
		CREATE TRIGGER numbered BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION assign_number(); DELETE FROM items WHERE id > 200;`})
	const sortedRestriction, triggerRestriction = "the order of an earlier ORDER BY", "can depend on the order of"
	for change, expectedRestriction := range map[string]string{
		sortSQL + updateSQL + `(SELECT id FROM sorted LIMIT 50)`:                                                        sortedRestriction,
		sortSQL + updateSQL + `(SELECT id FROM (SELECT id, row_number() OVER () AS n FROM sorted) q WHERE n < 9)`:       sortedRestriction,
		sortSQL + updateSQL + `(SELECT DISTINCT ON (value / 10) id FROM sorted)`:                                        sortedRestriction,
		sortSQL + updateSQL + `(SELECT (array_agg(id))[1] FROM sorted)`:                                                 sortedRestriction,
		sortSQL + updateSQL + `(SELECT array_position(ARRAY(SELECT id FROM sorted), 5))`:                                sortedRestriction,
		sortSQL + `CREATE TEMP VIEW top AS SELECT id FROM sorted LIMIT 5;` + updateSQL + `(TABLE top)`:                  sortedRestriction,
		sortSQL + `INSERT INTO invoices (id) SELECT id FROM sorted`:                                                     sortedRestriction,
		`INSERT INTO checked_entries SELECT id FROM items ORDER BY value`:                                               triggerRestriction,
		`INSERT INTO forwarded_entries SELECT id FROM items ORDER BY value`:                                             triggerRestriction,
		incrementSQL + `INSERT INTO checked_entries VALUES (9), (-5)`:                                                   triggerRestriction,
		windowSQL + updateSQL + `(SELECT id FROM sorted LIMIT 50)`:                                                      sortedRestriction,
		windowSQL + `CREATE TEMP TABLE copied AS TABLE sorted;` + updateSQL + `(SELECT id FROM copied LIMIT 50)`:        sortedRestriction,
		sortSQL + updateSQL + `(WITH chosen AS (TABLE sorted) SELECT id FROM chosen LIMIT 50)`:                          sortedRestriction,
		sortSQL + updateSQL + `(SELECT row_number() OVER w FROM sorted WINDOW w AS (PARTITION BY value))`:               sortedRestriction,
		unionSQL + updateSQL + `(SELECT id FROM sorted LIMIT 50)`:                                                       sortedRestriction,
		unionSQL + updateSQL + `(SELECT id FROM sorted)`:                                                                "",
		windowSQL + `INSERT INTO invoices (id) SELECT id FROM sorted`:                                                   "",
		sortSQL + updateSQL + `(SELECT row_number() OVER w FROM sorted WINDOW w AS (PARTITION BY value ORDER BY id))`:   "",
		sortSQL + `UPDATE items SET value = (SELECT unchecked FROM totals LIMIT 1) WHERE id IN (SELECT id FROM sorted)`: "",
		sortSQL + updateSQL + `(SELECT id FROM sorted WHERE value > 5)`:                                                 "",
		sortSQL + updateSQL + `(SELECT id FROM sorted ORDER BY value, id LIMIT 50)`:                                     "",
		sortSQL + updateSQL + `(SELECT max(id) FROM sorted GROUP BY value / 10)`:                                        "",
		sortSQL + updateSQL + `(SELECT DISTINCT id FROM sorted)`:                                                        "",
		sortSQL + updateSQL + `(SELECT (array_agg(id ORDER BY id))[1] FROM sorted)`:                                     "",
		sortSQL + updateSQL + `(SELECT row_number() OVER (ORDER BY id) FROM sorted)`:                                    "",
		sortSQL + updateSQL + `(SELECT count(*) OVER () FROM sorted)`:                                                   "",
		`INSERT INTO checked_entries SELECT id FROM items`:                                                              "several times",
		`INSERT INTO unchecked_entries SELECT id FROM items ORDER BY value`:                                             "",
		incrementSQL + `INSERT INTO checked_entries VALUES (9); INSERT INTO unchecked_entries VALUES (9), (-5), (1)`:    "",
	} {
		restriction := f.rehearse(change).Evidence.Shadow.Restriction
		if expectedRestriction == "" {
			assert.Nil(t, restriction, change)
		} else if assert.NotNil(t, restriction, change) {
			assert.Contains(t, restriction.Message, expectedRestriction, change)
		}
	}
}

// Staging evaluates each subquery for every row. After the customer's insert, it returns two rows for item 5.
func TestErrorOfAConditionalSubqueryIsNotTheProposals(t *testing.T) {
	t.Parallel()
	const subquery = `(SELECT email FROM contacts WHERE item_id = items.id)`
	for value, expectedReason := range map[string]model.Reason{
		`coalesce(note, ` + subquery + `)`:                         model.ReasonUnsupported,
		`CASE WHEN note IS NULL THEN ` + subquery + ` ELSE '' END`: model.ReasonUnsupported,
		`note || ` + subquery:                                      model.ReasonSQLError,
	} {
		t.Run(value, func(t *testing.T) {
			f := newFixture(t, itemsSQL+`CREATE TABLE contacts (id serial PRIMARY KEY, item_id int, email text);
				INSERT INTO contacts (item_id, email) SELECT id, note FROM items; CREATE INDEX ON contacts (item_id);`)
			current := f.stage(f.submit(`UPDATE items SET note = ` + value))
			f.write(`INSERT INTO contacts (item_id, email) VALUES (5, 'second')`)
			refusal, _ := f.requireRefused(current, expectedReason)
			require.Contains(t, refusal.Message, "more than one row")
		})
	}
}
