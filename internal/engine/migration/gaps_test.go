package migration_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var (
	gapSeed      = flag.Uint64("gaps.seed", 1, "the first seed of TestWriteBetweenPartsEqualsOneBeforeOrAfterTheBlock")
	gapSeedCount = flag.Uint64("gaps.seeds", 2, "its number of seeds, each with 8 blocks")
)

const (
	gapSchemaSQL = `
		CREATE TABLE wallets (id int PRIMARY KEY, balance int CONSTRAINT covered CHECK (balance >= 0), kind text DEFAULT 'old');
		CREATE TABLE entries (wallet_id int, source text);
		INSERT INTO wallets VALUES (1, 10), (2, 20);
		CREATE FUNCTION add_entry() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS
		  'BEGIN INSERT INTO entries VALUES (NEW.id, TG_ARGV[0]); RETURN NULL; END';
		CREATE TRIGGER add_entry AFTER INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION add_entry('old');`
	centsBackfillSQL = `UPDATE wallets SET cents = balance * 100`
	tierBackfillSQL  = `UPDATE wallets SET tier = 'basic'`
	customerWriteSQL = `INSERT INTO wallets (id, balance) VALUES (3, 30); UPDATE wallets SET balance = balance + 1 WHERE id = 1`
	// gapStateSQL returns the rows of the schema $1, and its constraints and triggers.
	gapStateSQL = `
		SELECT concat_ws(E'\n', (
		  SELECT string_agg(relname || query_to_xml(format('SELECT r::text FROM %s r ORDER BY 1', oid::regclass), true, true, ''), '' ORDER BY relname)
		  FROM pg_class WHERE relnamespace = $1::text::regnamespace AND relkind = 'r'),
		  (SELECT string_agg(conname || ' ' || convalidated, ', ' ORDER BY conname, convalidated) FROM pg_constraint WHERE connamespace = $1::text::regnamespace),
		  (SELECT string_agg(tgname || tgargs::text, ', ' ORDER BY tgname) FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
		   WHERE relnamespace = $1::text::regnamespace AND tgname NOT LIKE 'pgland%' AND NOT tgisinternal))`
)

// blockFragments each keep their order in a generated block.
var blockFragments = [][]string{
	{`DROP TRIGGER add_entry ON wallets`, `CREATE TRIGGER add_entry AFTER INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION add_entry('new')`},
	{`ALTER TABLE wallets DROP CONSTRAINT covered`, `ALTER TABLE wallets ADD CONSTRAINT covered CHECK (balance > -5)`},
	{`ALTER TABLE wallets ALTER kind DROP DEFAULT`, `ALTER TABLE wallets ALTER kind SET DEFAULT 'new'`},
	{`ALTER TABLE wallets ADD cents int`, centsBackfillSQL},
	{`ALTER TABLE wallets ADD tier text`, tierBackfillSQL, `ALTER TABLE wallets ALTER tier SET DEFAULT 'basic'`},
	{`CREATE TABLE ranks (id int PRIMARY KEY)`, `INSERT INTO ranks VALUES (1)`, `ALTER TABLE wallets ADD rank_id int DEFAULT 1 REFERENCES ranks`},
	{`CREATE TABLE archive (id int, balance int)`, `INSERT INTO archive SELECT id, balance FROM wallets`, `UPDATE wallets SET balance = 0`},
	{`CREATE TABLE new_entries (LIKE entries)`, `INSERT INTO new_entries TABLE entries`, `ALTER TABLE entries RENAME TO old_entries`, `ALTER TABLE new_entries RENAME TO entries`},
	{`ALTER TABLE entries RENAME TO earlier_entries`, `CREATE TABLE entries (wallet_id int, source text)`},
	{`CREATE INDEX ON wallets (balance)`},
	{`ALTER TABLE wallets ALTER balance SET NOT NULL`},
}

// generateBlock interleaves one or two fragments.
func generateBlock(random *rand.Rand) string {
	var fragments [][]string
	for _, index := range random.Perm(len(blockFragments))[:1+random.IntN(2)] {
		fragments = append(fragments, blockFragments[index])
	}
	statements := []string{"BEGIN"}
	for len(fragments) > 0 {
		index := random.IntN(len(fragments))
		statements = append(statements, fragments[index][0])
		fragments[index] = fragments[index][1:]
		fragments = slices.DeleteFunc(fragments, func(fragment []string) bool { return len(fragment) == 0 })
	}
	return strings.Join(statements, ";\n") + ";\nCOMMIT;"
}

// resetGapSchema returns a connection of the application to database, whose schema gaps is new.
func resetGapSchema(t *testing.T, database *installtest.Database) *pgx.Conn {
	connection := pgtest.Connect(t, database.AppURL)
	pgtest.Execute(t, connection, `DROP SCHEMA IF EXISTS gaps CASCADE; CREATE SCHEMA gaps; SET search_path = gaps;`+gapSchemaSQL)
	return connection
}

// planParts returns nil for each data change, whose SQL is in changes. parts is empty if the rehearsal refuses to divide the block.
func (f *fixture) planParts(sql string) (parts []*schemastep.Step, changes []string) {
	rehearser := f.newRehearser()
	for _, section := range f.parseMigration(sql).Sections {
		steps, err := rehearser.Apply(f.t.Context(), section.SchemaStatements)
		if err == nil {
			err = rehearser.CheckChange(section.BlockStatements)
		}
		if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal && strings.Contains(refusal.Hint, "COMMIT") {
			return nil, nil
		}
		require.NoError(f.t, err, sql)
		for _, step := range steps {
			parts = append(parts, &step)
		}
		if section.ChangeSource != "" {
			runPsql(f.t, f.branch, section.ChangeSource)
			parts = append(parts, nil)
			changes = append(changes, section.ChangeSource)
		}
	}
	return parts, changes
}

func TestWriteBetweenPartsEqualsOneBeforeOrAfterTheBlock(t *testing.T) {
	t.Parallel()
	const blockCount = 8
	for seed := *gapSeed; seed < *gapSeed+*gapSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f := newFixture(t)
			random := rand.New(rand.NewPCG(seed, 0))
			landedCount := 0
			for range blockCount {
				if f.checkBlock("SET search_path = gaps;\n"+generateBlock(random), random) {
					landedCount++
				}
			}
			t.Logf("%d of %d blocks landed", landedCount, blockCount)
		})
	}
}

// checkBlock lands sql with a customer's write after a random part, unless psql rejects it or the rehearsal refuses it.
func (f *fixture) checkBlock(sql string, random *rand.Rand) (isLanded bool) {
	t := f.t
	var connections []*pgx.Conn
	reset := func(database *installtest.Database) *pgx.Conn {
		connections = append(connections, resetGapSchema(t, database))
		return connections[len(connections)-1]
	}
	defer func() {
		for _, connection := range connections {
			_ = connection.Close(t.Context())
		}
	}()
	var expected []string
	// A write after the block's trigger can also get the backfill of a new column.
	backfills := slices.DeleteFunc([]string{centsBackfillSQL, tierBackfillSQL}, func(backfill string) bool { return !strings.Contains(sql, backfill) })
	for _, order := range []string{customerWriteSQL + ";" + sql, sql + customerWriteSQL, sql + customerWriteSQL + ";" + strings.Join(backfills, ";")} {
		reference := reset(f.branch)
		if _, err := reference.Exec(t.Context(), order); err != nil {
			_, _ = reference.Exec(t.Context(), "ROLLBACK")
			return false
		}
		expected = append(expected, pgtest.QueryValue[string](t, reference, gapStateSQL, "gaps"))
	}
	reset(f.branch)
	parts, changes := f.planParts(sql)
	if len(parts) == 0 {
		return false
	}
	customer := reset(f.primary)
	writeIndex := random.IntN(max(len(parts)-1, 1))
	for index, step := range parts {
		if step == nil {
			runPsql(t, f.primary, changes[0])
			changes = changes[1:]
		} else {
			require.NoError(t, f.lander.Land(t.Context(), f.newRequest(*step)), sql)
		}
		if index == writeIndex {
			_, err := customer.Exec(t.Context(), customerWriteSQL)
			require.NoError(t, err, "after part %d of\n%s", index+1, sql)
		}
	}
	require.Contains(t, expected, pgtest.QueryValue[string](t, customer, gapStateSQL, "gaps"), "after part %d of\n%s", writeIndex+1, sql)
	return true
}
