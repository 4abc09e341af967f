package execution_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
)

func TestSessionAcceptsOnlyDDLThatNoFunctionCanDependOn(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `
		CREATE TABLE unrelated (id int);
		CREATE TABLE prices (amount int);
		CREATE TABLE "Tax ""Rates""" (rate int);
		CREATE TYPE color AS ENUM ('red');
		CREATE TYPE pair AS (first int);
		CREATE SCHEMA other;
		CREATE FUNCTION convert_price() RETURNS text LANGUAGE plpgsql AS $$
		DECLARE
		  amount PRICES.amount%TYPE := 1.5;
		  rate "Tax ""Rates""".rate%TYPE := 1.5;
		BEGIN
		  RETURN concat(amount, rate, NULL::pair);
		END $$`)
	for _, test := range []struct {
		command    string
		isAccepted bool
	}{
		{`ALTER TABLE unrelated ADD value int`, true},
		{`CREATE TABLE imports (id int PRIMARY KEY)`, true},
		{`DROP TABLE imports`, true},
		{`ALTER TABLE prices ALTER amount TYPE numeric`, false},
		{`ALTER TABLE "Tax ""Rates""" ALTER rate TYPE numeric`, false},
		{`CREATE TABLE other.prices ()`, false},
		{`ALTER TABLE prices RENAME TO costs`, false},
		{`ALTER TABLE unrelated RENAME TO prices`, false},
		{`DROP TYPE color; CREATE TYPE color AS ENUM ('blue')`, false},
		{`DROP TYPE pair`, false},
		{`CREATE FUNCTION other.convert_price() RETURNS text LANGUAGE sql RETURN ''`, false},
		{`ALTER ROLE app IN DATABASE ` + database.Name + ` SET app.tenant = 'b'`, false},
		{`CREATE FUNCTION count_costs() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM U&"\0063osts"'`, false},
		{`ALTER TABLE costs ADD id int`, false},
	} {
		session := connectRunner(t, database)
		codeVersion := session.ReadCodeVersion(t.Context())
		require.NotEmpty(t, codeVersion)
		database.Exec(t, test.command)
		require.False(t, session.IsCurrent(t.Context()), test.command)
		assert.Equal(t, test.isAccepted, session.AcceptSchemaChanges(t.Context(), codeVersion), test.command)
		assert.Equal(t, test.isAccepted, session.IsCurrent(t.Context()), test.command)
		session.Close()
	}
}
