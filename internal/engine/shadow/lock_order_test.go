package shadow_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIdentifiersFollowThoseOfACustomerWhoLockedTheirRow(t *testing.T) {
	t.Parallel()
	const (
		update = `UPDATE accounts SET balance = balance + 1 WHERE id <= 1000`
		insert = ` INSERT INTO ledger (account_id, amount, kind) `
	)
	for name, test := range map[string]struct {
		source      string
		needsMirror bool
	}{
		"same key":      {source: update + `;` + insert + `SELECT id, 1, 'landed' FROM accounts WHERE id <= 1000`},
		"mirror":        {source: `WITH credited AS (` + update + ` RETURNING id)` + insert + `SELECT id, 1, 'landed' FROM credited`, needsMirror: true},
		"computed key":  {source: update + `;` + insert + `SELECT 1001 - id, 1, 'landed' FROM accounts WHERE id <= 1000`},
		"another table": {source: update + `;` + insert + `SELECT id, 1, 'landed' FROM customers`},
		"temporary table": {source: `CREATE TEMP TABLE credits (account_id int); INSERT INTO credits SELECT generate_series(1, 1000);
			UPDATE accounts SET balance = balance + 1 FROM credits WHERE id = account_id;` + insert + `SELECT account_id, 1, 'landed' FROM credits`},
		"COPY": {source: "CREATE TEMP TABLE credits (account_id int); COPY credits FROM STDIN;\n7\n8\n9\n\\.\n" +
			update + `;` + insert + `SELECT account_id, 1, 'landed' FROM credits`},
		"VALUES": {source: update + `;` + insert + `VALUES (7, 1, 'landed'), (8, 1, 'landed')`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "")
			if test.needsMirror {
				f.requireMirror()
			}
			appendEntry := func(accountID int) {
				f.write(fmt.Sprintf(`SELECT FROM accounts WHERE id = %d FOR NO KEY UPDATE;`+insert+`VALUES (%[1]d, 0, 'earlier')`, accountID))
			}
			request := f.submit(test.source)
			require.Empty(t, request.Evidence.Shadow.UnlinkedTables)
			current := f.stage(request)
			if test.needsMirror {
				f.afterMirrorStart = func() { appendEntry(7) }
			} else {
				appendEntry(7)
			}
			f.beforeSwap = func() { appendEntry(8) }
			f.requireLanded(current)
			assert.Equal(t, "{t,t}", f.queryText(`SELECT array_agg(landed.id > earlier.id ORDER BY account_id)
				FROM ledger landed JOIN ledger earlier USING (account_id) WHERE landed.kind = 'landed' AND earlier.kind = 'earlier'`))
		})
	}
}

func TestUnlinkedIdentifiersFollowEveryWriteOfTheUpdatedTable(t *testing.T) {
	f := newFixture(t, "")
	const insert = `INSERT INTO audit_log (account_id) `
	const update = `UPDATE accounts SET points = points + 1;`
	for _, source := range []string{insert + `VALUES (1);` + update + insert + `VALUES (-1)`, update + insert + `SELECT -id FROM customers`} {
		f.write(`DELETE FROM audit_log`)
		current := f.stage(f.submit(source))
		f.write(`UPDATE accounts SET points = points + 1 WHERE id = 7; INSERT INTO audit_log (account_id) VALUES (0)`)
		f.requireLanded(current)
		f.waitForCleanup()
		assert.Equal(t, "true", f.queryText(`SELECT min(id) FILTER (WHERE account_id < 0) > max(id) FILTER (WHERE account_id = 0) FROM audit_log`), source)
	}
}

func TestStagingStartsAgainIfGeneratedValuesWouldPrecedeThoseOfACustomer(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ definition, customerSQL string }{
		"clock":                   {definition: `timestamptz DEFAULT clock_timestamp()`},
		"sequence past its range": {`bigserial`, `SELECT setval('events_id_seq', 100000000);`},
		"sequence in its range":   {`bigserial`, `SELECT setval('events_id_seq', start_value) FROM pg_sequences WHERE starts_with(sequencename, 'range_');`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE events (id `+test.definition+` PRIMARY KEY, account_id int, peer_id bigint REFERENCES accounts)`)
			current := f.stage(f.submit(`UPDATE accounts SET balance = balance + 1 WHERE id <= 1000;
				INSERT INTO events (account_id, peer_id) SELECT 9 - id, id FROM accounts WHERE id = 2`))
			f.write(test.customerSQL + `SELECT FROM accounts WHERE id = 7 FOR NO KEY UPDATE; INSERT INTO events (account_id) VALUES (7)`)
			f.requireLanded(current)
			f.write(`INSERT INTO events (account_id, peer_id) VALUES (7, 3)`)
			assert.Equal(t, "{NULL,2,3}", f.queryText(`SELECT array_agg(peer_id ORDER BY id) FROM events`))
		})
	}
}

func TestGapOfARangeIsProportionalToTheSequenceAndItsColumn(t *testing.T) {
	t.Parallel()
	for columnType, position := range map[string]int{"bigint CHECK (id < 10000)": 1400, "numeric(6)": 950_000, "varchar(5)": 94_000} {
		t.Run(columnType, func(t *testing.T) {
			f := newFixture(t, fmt.Sprintf(`CREATE SEQUENCE event_ids START %d; CREATE TABLE events (id %s PRIMARY KEY DEFAULT nextval('event_ids'), account_id int)`, position, columnType))
			f.requireLanded(f.stage(f.submit(`UPDATE accounts SET balance = balance + 1 WHERE id <= 1000;
				INSERT INTO events (account_id) SELECT id FROM accounts WHERE id <= 1000`)))
			assert.Equal(t, "1000", f.queryText(`SELECT count(*) FROM events`))
		})
	}
}

func TestWorkUnderAnExplicitLockIsNotStaged(t *testing.T) {
	f := newFixture(t, "")
	const update = `UPDATE customers SET risk = risk + 1;`
	for source, isStaged := range map[string]bool{
		`LOCK customers;` + update: false,
		update + `LOCK customers`:  true,
		`WITH locked AS (SELECT id FROM accounts FOR UPDATE) INSERT INTO ledger (account_id, amount) SELECT id, 0 FROM locked`:                                    false,
		`UPDATE customers SET risk = risk + 1 WHERE id IN (SELECT id FROM customers FOR UPDATE)`:                                                                  true,
		`UPDATE customers SET risk = risk + 1 WHERE id IN (SELECT id FROM accounts FOR SHARE)`:                                                                    false,
		`CREATE TEMP TABLE target AS SELECT id FROM accounts FOR UPDATE;` + update:                                                                                false,
		`SELECT FROM accounts WHERE id = 7 FOR UPDATE;` + update:                                                                                                  false,
		`WITH locked AS (SELECT id FROM accounts FOR UPDATE) UPDATE customers SET risk = risk + 1 WHERE id IN (TABLE locked)`:                                     false,
		`DO $$ DECLARE locked_id int; BEGIN SELECT id INTO locked_id FROM accounts WHERE id = 7 FOR UPDATE; UPDATE customers SET risk = risk + locked_id; END $$`: false,
		`UPDATE customers SET risk = risk + 1 WHERE id IN (SELECT c.id FROM customers c JOIN accounts a USING (id) FOR UPDATE OF c)`:                              true,
		`UPDATE customers SET risk = risk + 1 WHERE id IN (SELECT c.id FROM customers c JOIN accounts a USING (id) FOR UPDATE OF c FOR SHARE OF a)`:               false,
		`UPDATE customers SET risk = risk + 1 WHERE id IN (SELECT c.id FROM customers c JOIN accounts a USING (id) FOR UPDATE OF c FOR SHARE)`:                    false,
		`SELECT pg_advisory_xact_lock(7);` + update:                                                                                                               false,
	} {
		restriction := f.rehearse(source).Evidence.Shadow.Restriction
		assert.Equal(t, isStaged, restriction == nil, "%s: %v", source, restriction)
	}
}
