package shadow

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHarmlessStatements(t *testing.T) {
	for sql, expected := range map[string]struct{ ifBlocked, ifTrapping bool }{
		`/* c */ select * FROM accounts`:             {true, true},
		`SELECT * FROM "accounts" WHERE a = 'trunc`:  {true, true},
		`BEGIN; INSERT INTO ledger VALUES (1); END`:  {true, true},
		`COPY accounts FROM STDIN`:                   {true, true},
		`COPY (TABLE accounts) TO STDOUT`:            {true, true},
		`SELECT read_points(), '; COPY t TO STDOUT'`: {true, false},
		`(TABLE a_view)`:                             {true, false},
		`COPY accounts (id) TO STDOUT`:               {},
		`SELECT 1; copy accounts to stdout`:          {},
		`LOCK accounts`:                              {},
		`PREPARE p AS TABLE accounts`:                {},
		`<insufficient privilege>`:                   {},
		``:                                           {},
	} {
		rules := statementRules{tableNames: []string{"accounts"}}
		assert.False(t, rules.isHarmless(openSnapshot{Statement: sql}), sql)
		assert.Equal(t, expected.ifBlocked, rules.isHarmless(openSnapshot{Statement: sql, IsBlocked: true}), sql)
		rules.canTrap = true
		assert.Equal(t, expected.ifTrapping, rules.isHarmless(openSnapshot{Statement: sql, IsBlocked: true}), sql)
	}
	assert.True(t, statementRules{}.isHarmless(openSnapshot{Statement: `COPY accounts TO STDOUT`, IsFirst: true}))
	assert.False(t, statementRules{}.isHarmless(openSnapshot{Statement: `CALL export()`, IsFirst: true}))
	assert.False(t, hasExceptionHandler(`BEGIN RAISE EXCEPTION 'exception when'; END`))
}
