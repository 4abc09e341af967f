package landing_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	eventSchemaSQL = `
		CREATE TABLE events (id bigserial, account_id bigint REFERENCES accounts, is_landed boolean);
		CREATE TABLE unlinked_events (id bigserial, account_id int, is_landed boolean);
		CREATE TABLE transfers (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int, peer_id bigint REFERENCES accounts, is_landed boolean);
		CREATE TABLE timed_events (id timestamptz DEFAULT clock_timestamp(), account_id int, is_landed boolean);
		CREATE TABLE numbered_events (number int GENERATED ALWAYS AS IDENTITY, id int GENERATED ALWAYS AS IDENTITY, account_id int, is_landed boolean);
		CREATE TABLE fees (id int PRIMARY KEY, account_id int);
		INSERT INTO fees SELECT id, 1 + id * 7 % 30 FROM generate_series(1, 60) id;`
	bulkCreditSQL = `UPDATE accounts SET balance = balance + 1 WHERE id <= 30;`
)

// Before each fence, a customer appends an event for each account that it can lock. The landing commits later, so its events must follow those.
func TestGeneratedValuesFollowTheLocksOfTheFile(t *testing.T) {
	t.Parallel()
	const insertForFees = `INSERT INTO events (account_id, is_landed) SELECT account_id, true FROM fees`
	for name, test := range map[string]struct {
		table, source string
		// isReordered means that some plan must start the last statement before the previous one has finished.
		isReordered bool
	}{
		"same key":       {"events", bulkCreditSQL + `INSERT INTO events (account_id, is_landed) SELECT id, true FROM accounts WHERE id <= 30`, true},
		"referenced key": {"events", bulkCreditSQL + insertForFees, true},
		"temporary table": {"events", `CREATE TEMP TABLE credits AS SELECT generate_series(1, 30) AS account_id;
			UPDATE accounts SET balance = balance + 1 FROM credits WHERE id = account_id;
			INSERT INTO events (account_id, is_landed) SELECT account_id, true FROM credits`, true},
		"computed key":           {"events", bulkCreditSQL + `INSERT INTO events (account_id, is_landed) SELECT 31 - id, true FROM accounts WHERE id <= 30`, true},
		"no foreign key":         {"unlinked_events", bulkCreditSQL + `INSERT INTO unlinked_events (account_id, is_landed) SELECT account_id, true FROM fees`, true},
		"second identity column": {"numbered_events", bulkCreditSQL + `INSERT INTO numbered_events (account_id, is_landed) SELECT account_id, true FROM fees`, true},
		"foreign key to a peer": {"transfers", bulkCreditSQL + `INSERT INTO transfers (account_id, peer_id, is_landed)
			SELECT 31 - id, id, true FROM accounts WHERE id <= 30`, true},
		"clock": {"timed_events", bulkCreditSQL + `INSERT INTO timed_events (account_id, is_landed) SELECT account_id, true FROM fees`, false},
		"clock in a temporary default": {"timed_events", bulkCreditSQL + `CREATE TEMP TABLE pending (id timestamptz DEFAULT clock_timestamp(), account_id int);
			INSERT INTO pending (account_id) SELECT account_id FROM fees; INSERT INTO timed_events SELECT id, account_id, true FROM pending`, false},
		"clock in a domain of a temporary table": {"timed_events", bulkCreditSQL + `CREATE TEMP TABLE pending (id event_time, account_id int);
			INSERT INTO pending (account_id) SELECT account_id FROM fees; INSERT INTO timed_events SELECT id, account_id, true FROM pending`, false},
		"FOR UPDATE": {"events", `SELECT FROM accounts WHERE id <= 30 FOR NO KEY UPDATE;` + insertForFees, false},
		"LOCK":       {"events", `INSERT INTO notes VALUES (1); LOCK accounts IN EXCLUSIVE MODE;` + insertForFees, false},
	} {
		t.Run(name, func(t *testing.T) {
			schemaSQL := eventSchemaSQL
			if strings.Contains(test.source, "event_time") {
				schemaSQL += `CREATE DOMAIN event_time AS timestamptz DEFAULT clock_timestamp();`
			}
			f := newFixture(t, schemaSQL)
			f.beforeFence = func() {
				f.write(`INSERT INTO ` + test.table + ` (account_id, is_landed) SELECT id, false FROM accounts FOR NO KEY UPDATE SKIP LOCKED`)
			}
			wasReordered := false
			for seed := range uint64(8) {
				f.write(`DELETE FROM ` + test.table)
				current := f.lander.NewLanding(f.prepare(test.source, 0))
				current.ForcePlan(seed)
				_, err := f.attemptUntilVerdict(current)
				current.Close(t.Context())
				require.NoError(t, err)
				chosen := current.GetPlan()
				placements := chosen.Steps
				wasReordered = wasReordered || !chosen.FinishesBefore(len(placements)-2, len(placements)-1)
				require.Equal(t, "0", f.queryText(`WITH rows AS (TABLE `+test.table+`) SELECT count(*) FROM rows landed JOIN rows earlier USING (account_id)
					WHERE landed.is_landed AND NOT earlier.is_landed AND landed.id < earlier.id`), "seed %d: %+v", seed, placements)
			}
			assert.Equal(t, test.isReordered, wasReordered)
		})
	}
}

func TestCodeThatReadsTheClockUnderALockGetsNoQueue(t *testing.T) {
	f := newFixture(t, eventSchemaSQL+`
		CREATE FUNCTION count_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE accounts SET balance = balance + 1 WHERE id = NEW.account_id; RETURN NEW; END';
		CREATE TRIGGER count_event AFTER INSERT ON unlinked_events FOR EACH ROW EXECUTE FUNCTION count_event();
		CREATE TRIGGER count_event BEFORE INSERT ON timed_events FOR EACH ROW EXECUTE FUNCTION count_event()`)
	f.queuesUpdates = true
	const update = `UPDATE accounts SET balance = balance + 1 WHERE id = 1;`
	const countedInsert = `INSERT INTO unlinked_events (account_id) SELECT account_id FROM fees;`
	for source, isQueued := range map[string]bool{
		formatLoop(update + `INSERT INTO notes VALUES (n);`):                     true,
		formatLoop(update + `INSERT INTO events (account_id) VALUES (1);`):       true,
		formatLoop(update + `INSERT INTO timed_events (account_id) VALUES (1);`): false,
		countedInsert:                 true,
		countedInsert + countedInsert: true,
		formatLoop(countedInsert):     true,
		`INSERT INTO timed_events (account_id) SELECT account_id FROM fees`: false,
	} {
		evidence := f.prepare(source, 0).Evidence
		assert.Equal(t, isQueued, evidence.Queued != nil, "%s: %s", source, evidence.QueueRestriction)
		if !isQueued {
			assert.Contains(t, evidence.QueueRestriction, "generates identifiers", source)
		}
	}
}

func TestQueuedLoopGetsIdentifiersAfterThoseOfEveryEarlierCustomer(t *testing.T) {
	for name, customerSQL := range map[string]string{
		"below the range": ``,
		"past the range":  `SELECT setval('transfers_id_seq', 100000000);`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, eventSchemaSQL)
			f.queuesUpdates = true
			const insert = `INSERT INTO transfers (account_id, is_landed) VALUES `
			request := f.prepare(formatLoop(`UPDATE accounts SET balance = balance + 1 WHERE id = 1;`+insert+`(1, true);`), 0)
			require.NotNil(t, request.Evidence.Queued, request.Evidence.QueueRestriction)
			fenceCount := 0
			f.beforeFence = func() {
				fenceCount++
				if fenceCount == 1 {
					f.write(customerSQL + insert + `(1, false)`)
				}
			}
			current := f.lander.NewLanding(request).NewQueuedLanding()
			defer current.Close(t.Context())
			current.ForcePlan(1)
			_, err := f.attemptUntilVerdict(current)
			require.NoError(t, err)
			f.write(insert + `(1, NULL)`)
			assert.Equal(t, "{f,t,NULL}", f.queryText(`SELECT array_agg(is_landed ORDER BY id) FROM (
				SELECT *, lag(is_landed, 1, true) OVER (ORDER BY id) FROM transfers) t WHERE lag IS DISTINCT FROM is_landed`))
		})
	}
}
