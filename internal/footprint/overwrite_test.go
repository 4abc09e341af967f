package footprint_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/footprint"
	"github.com/pgland/pgland/internal/proposal"
)

// What the rule then refuses is tested in package execution.
func TestBlindWrites(t *testing.T) {
	f := newFixture(t, "")
	const setBalance = "UPDATE accounts SET balance = 105 WHERE id = 1"
	for source, expected := range map[string]string{
		"SELECT set_balance(1, 105)":                                                                                    "0 accounts balance",
		"SELECT set_balance(id, 105) FROM accounts":                                                                     "0 accounts balance",
		"SELECT set_balance(1, balance + 5) FROM accounts WHERE id = 1":                                                 "0 accounts balance untraced",
		"SELECT set_balance(id, amount) FROM ledger":                                                                    "0 accounts balance untraced",
		"DO $$ BEGIN EXECUTE 'SELECT ' || 1; END $$":                                                                    "-1 *  untraced; 0 *  untraced",
		"UPDATE accounts SET status = random(); UPDATE accounts SET status = 'x'":                                       "0 accounts status preceding; 1 accounts status",
		"DELETE FROM events; INSERT INTO events VALUES (1, 'x')":                                                        "0 events kind untraced; 1 events kind untraced",
		"DELETE FROM ledger; INSERT INTO ledger (amount) VALUES (1)":                                                    "",
		"UPDATE accounts SET balance = CASE WHEN balance > 9 THEN 9 ELSE balance END, status = coalesce(status, 'x')":   "",
		setBalance + " AND (balance = 1 OR balance > 9)":                                                                "",
		"SELECT add_credit(1, 5)":                                                                                       "",
		setBalance:                                                                                                      "0 accounts balance",
		"SELECT 1; UPDATE accounts SET (balance, status) = (100 + 5, upper('x')), updated_at = now()":                   "1 accounts balance,status",
		"UPDATE accounts SET status = NULL, balance = DEFAULT, updated_at = DEFAULT":                                    "0 accounts status,balance",
		"UPDATE accounts SET balance = CASE id WHEN 1 THEN 5 WHEN 2 THEN 6 END WHERE id < 3":                            "0 accounts balance",
		"UPDATE accounts SET balance = v.b FROM (VALUES (1, 105)) v (id, b) WHERE accounts.id = v.id":                   "0 accounts balance",
		"UPDATE accounts SET balance = b FROM unnest('{1}'::int[], '{5}'::int[]) v (i, b) WHERE id = i":                 "0 accounts balance",
		"WITH v AS (SELECT 105 AS b) UPDATE accounts SET balance = v.b FROM v":                                          "0 accounts balance",
		"WITH u AS (" + setBalance + " RETURNING balance) INSERT INTO history TABLE u":                                  "0 accounts balance",
		"INSERT INTO accounts VALUES (1, 105) ON CONFLICT (id) DO UPDATE SET balance = excluded.balance":                "0 accounts balance",
		"MERGE INTO accounts a USING (VALUES (1, 5)) v (id, b) ON a.id = v.id WHEN MATCHED THEN UPDATE SET balance = b": "0 accounts balance",
		"DO $$ DECLARE b int := 105; BEGIN UPDATE accounts SET balance = b WHERE id = 1; END $$":                        "0 accounts balance",
		"CREATE TEMP TABLE w (i int, b int); INSERT INTO w VALUES (1, 5); UPDATE accounts SET balance = w.b FROM w":     "2 accounts balance",
		"UPDATE funds SET amount = 105 WHERE account = 1":                                                               "0 accounts balance",
		"UPDATE events_all SET kind = 'x'":                                                                              "0 events kind",
		"UPDATE accounts SET tags[1] = 'a'":                                                                             "0 accounts tags",
		// These reads are of another row, too late, or not in the change's text.
		"INSERT INTO ledger (amount) SELECT -balance FROM accounts WHERE id = 2;" + setBalance:     "1 accounts balance",
		"INSERT INTO ledger (amount) SELECT -balance FROM accounts WHERE id % 2 = 0;" + setBalance: "1 accounts balance",
		"INSERT INTO ledger (amount) SELECT -balance FROM accounts LIMIT 1;" + setBalance:          "1 accounts balance",
		setBalance + " AND EXISTS (SELECT FROM accounts o WHERE id = 2 AND o.balance > 0)":         "0 accounts balance",
		setBalance + "; SELECT balance FROM accounts":                                              "0 accounts balance",
		setBalance + ";\n-- pgland:check c\nSELECT FROM accounts WHERE balance < 0":                "0 accounts balance",
		setBalance + " AND get_balance(1) > 0":                                                     "0 accounts balance",

		"-- pgland:overwrite accounts.balance\n" + setBalance:                                                                             "",
		"-- pgland:overwrite public.events_all.kind\nUPDATE events SET kind = 'x'":                                                        "",
		"UPDATE accounts SET balance = balance + 5, status = status || 'x'":                                                               "",
		"UPDATE accounts SET balance = random(), updated_at = current_date, status = id":                                                  "",
		"UPDATE accounts SET balance = (SELECT sum(amount) FROM ledger)":                                                                  "",
		setBalance + " AND balance = 100":                                                                                                 "",
		"UPDATE funds SET amount = 105 WHERE amount = 100":                                                                                "",
		"INSERT INTO ledger (amount) SELECT -balance FROM accounts WHERE id BETWEEN 1 AND 5;" + setBalance:                                "",
		"INSERT INTO ledger (amount) SELECT -balance FROM accounts WHERE id % 2 = 0; UPDATE accounts SET balance = 1 WHERE id % 2 = 0":    "",
		"UPDATE accounts SET balance = 105 WHERE id IN (SELECT id FROM accounts WHERE balance = 100)":                                     "",
		"DO $$ DECLARE b int; BEGIN SELECT balance INTO b FROM accounts WHERE id = 1; IF b = 100 THEN " + setBalance + "; END IF; END $$": "",
		"DO $$ DECLARE b int; BEGIN SELECT sum(amount) INTO b FROM ledger; UPDATE accounts SET balance = b; END $$":                       "",
		"CREATE TEMP TABLE w AS SELECT amount FROM ledger; UPDATE accounts SET balance = amount FROM w":                                   "",
		"INSERT INTO accounts SELECT account_id, amount FROM ledger ON CONFLICT (id) DO UPDATE SET balance = excluded.balance":            "",
		"INSERT INTO accounts VALUES (30, 105)":                                                                                           "",
	} {
		analysis, err := f.analyze(source)
		require.NoError(t, err, source)
		var actual []string
		for _, write := range analysis.BlindWrites {
			if write.HasLiteralValues || write.IsOtherwiseCurrent || write.TransferNumber != 0 { // These refine another write.
				continue
			}
			mark := map[footprint.BlindKind]string{footprint.BlindPreceding: " preceding", footprint.BlindUntraced: " untraced"}[write.Kind]
			actual = append(actual, fmt.Sprint(write.StatementIndex, " ", cmp.Or(strings.TrimPrefix(write.Table, "public."), "*"), " ", strings.Join(write.Columns, ","), mark))
		}
		assert.Equal(t, expected, strings.Join(actual, "; "), source)
	}
}

func TestOverwriteOfUnknownColumnIsError(t *testing.T) {
	f := newFixture(t, "")
	for name, message := range map[string]string{"acounts.balance": "not a table", "accounts.balanse": "does not have"} {
		_, err := f.analyze("SELECT 1;\n-- pgland:overwrite " + name)
		var fileError *proposal.Error
		require.ErrorAs(t, err, &fileError)
		assert.Equal(t, 2, fileError.Line)
		assert.Contains(t, fileError.Message, message)
	}
}

func TestNestedConditionsAreAnalyzedOnce(t *testing.T) {
	const depth = 60
	f := newFixture(t, "")
	for _, parts := range [][2]string{{"CASE WHEN id > 0 AND ", " > 0 THEN 1 ELSE 0 END"}, {"coalesce(", ", 0)"}} {
		analysis, err := f.analyze("UPDATE accounts SET balance = " + strings.Repeat(parts[0], depth) + "balance" + strings.Repeat(parts[1], depth))
		require.NoError(t, err)
		assert.Equal(t, parts[0] == "coalesce(", len(analysis.BlindWrites) == 0, parts[0])
	}
}

func TestRecursiveFunctionWithReadArgumentIsAnalyzed(t *testing.T) {
	f := newFixture(t, `CREATE FUNCTION reduce_amount(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
		IF n > 0 THEN RETURN reduce_amount(n - 1); END IF; RETURN n; END $$`)
	analysis, err := f.analyze("SELECT reduce_amount(balance) FROM accounts WHERE id = 1")
	require.NoError(t, err)
	assert.False(t, analysis.IsOpaque())
}
