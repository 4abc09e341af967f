package install_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// A scan from each occurrence to the end of its statement takes hours.
func TestDataThatResemblesCommandsIsScannedOnce(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE notes (body text); CREATE TABLE sessions (id int PRIMARY KEY)`)
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `SET statement_timeout = '2min'`)
	pgtest.Execute(t, customer, `INSERT INTO notes VALUES `+strings.Repeat(`('Walter'), ('an alternative'), ('alter it'), ('alter table notes'), `, 3000)+`('');
		ALTER TABLE sessions ADD note text DEFAULT 'alter table', ALTER note SET NOT NULL, SET UNLOGGED`)
	assert.Equal(t, "u", pgtest.QueryValue[string](t, customer, `SELECT relpersistence::text FROM pg_class WHERE relname = 'sessions'`))
}

func TestReindexWorksInAReadOnlyTransaction(t *testing.T) {
	t.Parallel()
	customer := pgtest.Connect(t, installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY)`).AppURL)
	pgtest.Execute(t, customer, `SET default_transaction_read_only = on`)
	pgtest.Execute(t, customer, `REINDEX TABLE accounts`)
	pgtest.Execute(t, customer, `REINDEX TABLE CONCURRENTLY accounts`)
	assert.Zero(t, pgtest.QueryValue[int](t, customer, countUnenrolledSQL))
}

func TestTablesCanBeAlteredWhileFunctionBodiesAreHidden(t *testing.T) {
	t.Parallel()
	database := installtest.NewDatabase(t, `CREATE TABLE accounts (id int PRIMARY KEY); CREATE INDEX extra ON accounts (id)`)
	database.Exec(t, `REVOKE SELECT ON pg_proc FROM PUBLIC`)
	customer := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, customer, `DROP INDEX extra; DO $$ BEGIN ALTER TABLE accounts ADD note text; END $$; ALTER TABLE accounts SET UNLOGGED`)
	assert.Equal(t, "u", pgtest.QueryValue[string](t, customer, `SELECT relpersistence::text FROM pg_class WHERE relname = 'accounts'`))
}
