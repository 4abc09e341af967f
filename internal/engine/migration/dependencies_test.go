package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestStepIsRefusedIfItsObjectsChangedAfterTheRehearsal(t *testing.T) {
	f := newFixture(t)
	f.runPsqlOnBoth(`CREATE TABLE rates (rate numeric(10, 2)); CREATE FUNCTION reject_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE $$no$$; END'`)
	for _, test := range []struct{ sql, laterSQL, object string }{
		{`ALTER TABLE rates ALTER rate TYPE numeric(14, 2)`, `ALTER TABLE rates ALTER rate TYPE numeric(14, 6)`, "the column public.rates.rate"},
		{`DROP TRIGGER IF EXISTS append_only ON events`, `CREATE TRIGGER append_only BEFORE DELETE ON events EXECUTE FUNCTION reject_write()`, "the trigger append_only"},
		{`ALTER TABLE events DROP CONSTRAINT IF EXISTS paid`, `ALTER TABLE events ADD CONSTRAINT paid CHECK (amount > 0)`, "the constraint paid"},
		{`DROP INDEX IF EXISTS by_name`, `CREATE UNIQUE INDEX by_name ON plans (name)`, "public.by_name"},
		{`ALTER TABLE IF EXISTS offers ADD note text`, `CREATE TABLE offers ()`, "public.offers"},
		{`CREATE OR REPLACE FUNCTION get_fee() RETURNS int RETURN 0`, `CREATE FUNCTION get_fee() RETURNS int RETURN 5`, "the function public.get_fee()"},
		{`CREATE INDEX ON ledger (amount)`, `CREATE TABLE ledger_3 PARTITION OF ledger FOR VALUES FROM (10) TO (20)`, "public.ledger_3"},
		{`ALTER TABLE ledger ADD FOREIGN KEY (account_id) REFERENCES accounts`, `ALTER TABLE ledger DETACH PARTITION ledger_1`, "public.ledger_1"},
	} {
		request := f.newRequest(f.planStep(test.sql))
		runPsql(t, f.primary, test.laterSQL)
		expected := dumpDatabase(t, f.primary)
		require.Contains(t, requireRefusal(t, f.lander.Land(t.Context(), request), model.ReasonDrift).Message, test.object, test.sql)
		require.Equal(t, expected, dumpDatabase(t, f.primary), test.sql)
		if test.object == "public.ledger_3" {
			f.branch.Exec(t, `DROP INDEX ledger_amount_idx`)
			runPsql(t, f.branch, test.laterSQL)
		}
	}
}

func TestStepLandsAfterUnrelatedChangesOfItsTable(t *testing.T) {
	f := newFixture(t)
	runPsql(t, f.primary, `
		ALTER TABLE accounts ADD note text CHECK (note <> ''); CREATE INDEX ON accounts (kind);
		CREATE TABLE ledger_3 PARTITION OF ledger FOR VALUES FROM (10) TO (20)`)
	f.landMigration(`ALTER TABLE accounts ADD tier text, ALTER balance SET NOT NULL; CREATE INDEX ON accounts (tier); ALTER TABLE ledger ADD note text CHECK (note <> '')`)
}
