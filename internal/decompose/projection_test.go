package decompose_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/decompose"
)

func TestOnlyPlainStatementsHaveAProjection(t *testing.T) {
	t.Parallel()
	schema, _ := loadSchema(t)
	for sql, isExpected := range map[string]bool{
		`UPDATE accounts a SET balance = triple(a.balance), seen = now() WHERE id < 5 OR status IS NULL`: true,
		`DELETE FROM accounts WHERE id % 2 = 0`:                                                          true,
		`UPDATE accounts SET (balance, seen) = (1, now())`:                                               false,
		`UPDATE accounts SET balance = 1 WHERE random() < 0.5`:                                           false,
		`UPDATE accounts SET balance = 1 RETURNING 1 / id`:                                               false,
		`UPDATE accounts a SET balance = length(a::text)`:                                                false,
		`UPDATE accounts a SET balance = risk FROM customers c WHERE c.id = a.customer_id`:               false,
		`DELETE FROM accounts USING (VALUES (1), (2)) v (id) WHERE v.id = accounts.id`:                   false,
		`INSERT INTO ledger SELECT id, balance FROM accounts`:                                            false,
	} {
		unit, err := schema.Analyze(sql, isAccounts)
		require.NoError(t, err, sql)
		projection, err := unit.Project(nil, time.Now())
		require.NoError(t, err, sql)
		assert.Equal(t, isExpected, projection != nil, sql)
	}
}

func TestTriggerIsATimestampOnlyIfItDoesNothingElse(t *testing.T) {
	t.Parallel()
	schema, connection := loadSchema(t)
	const always, stamp = `BEFORE UPDATE ON accounts FOR EACH ROW`, `BEGIN NEW.seen := now(); RETURN NEW; END`
	for trigger, expected := range map[[2]string][]string{
		{always, stamp}: {"seen"},
		{always, `begin /* c */ new."seen" = NOW(); return new; end;`}:        {"seen"},
		{always, `BEGIN NEW.seen := now(); RETURN OLD; END`}:                  nil,
		{always, `BEGIN NEW.seen := now() - interval '1 s'; RETURN NEW; END`}: nil,
		{always, `BEGIN NEW.seen := now(); NEW.id := 1; RETURN NEW; END`}:     nil,
		{always + ` WHEN (NEW.id > 1)`, stamp}:                                nil,
		{`AFTER UPDATE ON accounts FOR EACH ROW`, stamp}:                      nil,
		{`BEFORE UPDATE OF balance ON accounts FOR EACH ROW`, stamp}:          nil,
	} {
		_, err := connection.Exec(t.Context(), `CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$`+trigger[1]+`$$;
			CREATE OR REPLACE TRIGGER stamp `+trigger[0]+` EXECUTE FUNCTION stamp()`)
		require.NoError(t, err)
		schema, err = decompose.LoadSchema(t.Context(), connection, schema.Catalog)
		require.NoError(t, err)
		triggers, err := schema.AnalyzeTriggers(schema.Catalog.FindTable("", "accounts"), decompose.Writes{Updates: true, AssignedColumns: []string{"balance"}})
		require.NoError(t, err)
		require.Len(t, triggers, 1)
		assert.Equal(t, expected, triggers[0].TimestampColumns, trigger)
	}
}
