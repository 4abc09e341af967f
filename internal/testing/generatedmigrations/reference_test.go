package generatedmigrations

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/sqlstate"
)

// database is the subject's or the reference's, as the application's role.
type database struct {
	url        string
	binaries   postgres.Binaries
	connection *pgx.Conn
	schema     string
}

func (d *database) execute(ctx context.Context, sql string) error {
	_, err := d.connection.Exec(ctx, sql)
	if err != nil {
		return fmt.Errorf("%s: %w", sql, err)
	}
	return nil
}

func (d *database) resetSchema(ctx context.Context, schema string) error {
	err := d.dropSchema(ctx)
	if err != nil {
		return err
	}
	d.schema = schema
	return d.execute(ctx, fmt.Sprintf(`CREATE SCHEMA %[1]s; SET search_path = %[1]s;`, schema)+schemaSQL)
}

func (d *database) dropSchema(ctx context.Context) error {
	if d.schema == "" {
		return nil
	}
	return d.execute(ctx, "DROP SCHEMA IF EXISTS "+d.schema+" CASCADE")
}

// runPsql runs script in the current schema.
func (d *database) runPsql(ctx context.Context, script string) (output string, err error) {
	command := exec.CommandContext(ctx, d.binaries.GetPath("psql"), "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", "--dbname="+d.url)
	command.Stdin = strings.NewReader("SET search_path = " + d.schema + ";\n" + script + ";\n")
	combined, err := command.CombinedOutput()
	return string(combined), err
}

// dumpSchema omits pgland's triggers and publications, which the reference lacks.
func (d *database) dumpSchema(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, d.binaries.GetPath("pg_dump"),
		"--schema-only", "--no-publications", "--no-privileges", "--restrict-key=test", "--schema="+d.schema, "--dbname="+d.url).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("pg_dump: %w: %s", err, output)
	}
	body, _, _ := strings.Cut(string(output), "--\n-- PostgreSQL database dump complete")
	entries := slices.DeleteFunc(strings.Split(body, "--\n-- Name: ")[1:], func(entry string) bool {
		header, _, _ := strings.Cut(entry, "\n")
		return strings.Contains(header, " pgland_") && strings.Contains(header, "Type: TRIGGER")
	})
	return strings.Join(entries, ""), nil
}

// ruleCounts are those of the table wallets.
type ruleCounts struct{ checkCount, triggerCount int }

func (d *database) countRules(ctx context.Context) (counts ruleCounts, err error) {
	err = d.connection.QueryRow(ctx, `SELECT (SELECT count(*) FROM pg_constraint WHERE conrelid = 'wallets'::regclass AND contype = 'c' AND convalidated),
		(SELECT count(*) FROM pg_trigger WHERE tgrelid = 'wallets'::regclass AND NOT tgisinternal AND tgname NOT LIKE 'pgland%')`).Scan(&counts.checkCount, &counts.triggerCount)
	return counts, err
}

// readRows returns the text of all rows by the absolute value of their ID, which it replaces by its sign. Rows without one have the ID 0.
func (d *database) readRows(ctx context.Context) (rowsByID map[int]string, err error) {
	var union string
	err = d.connection.QueryRow(ctx, `SELECT string_agg(format('SELECT %L, to_jsonb(r) FROM %I r', relname, relname), ' UNION ALL ')
		FROM pg_class WHERE relnamespace = current_schema()::regnamespace AND relkind = 'r'`).Scan(&union)
	if err != nil {
		return nil, err
	}
	err = d.connection.QueryRow(ctx, `
		WITH texts AS (
		  SELECT coalesce(abs((content -> 'id')::int), 0) AS id, concat(name, ' ', sign((content -> 'id')::int), ' ', content - 'id') AS text FROM (`+union+`) contents (name, content))
		SELECT jsonb_object_agg(id, text) FROM (SELECT id, string_agg(text, '; ' ORDER BY text COLLATE "C") AS text FROM texts GROUP BY id) grouped`).Scan(&rowsByID)
	return rowsByID, err
}

// write is one of the customer's transactions.
type write struct {
	kind, id int
	// code is the SQLSTATE, or "" after a commit.
	code string
	// isLate is true if the write began after the file had landed.
	isLate bool
}

// runWrite plans the triggers' statements as a new session would. A cached plan keeps the columns of NEW.* after ADD COLUMN.
func runWrite(ctx context.Context, connection *pgx.Conn, kind, id int) (write, error) {
	_, err := connection.Exec(ctx, "DISCARD PLANS;"+strings.ReplaceAll(writeKinds[kind], "$id", strconv.Itoa(id)))
	result := write{kind: kind, id: id, code: sqlstate.GetCode(err)}
	if result.code != "" {
		err = nil
	}
	return result, err
}

func (w write) describeOutcome(rowsByID map[int]string) string {
	return fmt.Sprintf("kind %d, SQLSTATE %q: %s", w.kind, w.code, rowsByID[w.id])
}

// expectation is what psql allows.
type expectation struct {
	schemaDump string
	// outcomes has each result of describeOutcome, and whether a late write can have it.
	outcomes map[string]bool
	// unwrittenRows is that of a wallet that no write uses, and otherRows that of the ID 0.
	unwrittenRows, otherRows string
	minRuleCounts            ruleCounts
}

var errInvalidFile = errors.New("psql rejects the file")

// buildExpectation runs the file of current once for each of submissionCount.
func (d *database) buildExpectation(ctx context.Context, current testCase, submissionCount int) (*expectation, error) {
	err := d.resetSchema(ctx, current.schema)
	if err == nil && current.otherDDL != "" {
		err = d.execute(ctx, current.otherDDL)
	}
	if err != nil {
		return nil, err
	}
	expected := &expectation{outcomes: map[string]bool{}, minRuleCounts: ruleCounts{walletCount, walletCount}}
	var writes []write
	transactions := slices.Concat([]string{""}, slices.Repeat(current.transactions, submissionCount))
	for index, sql := range transactions {
		output, err := d.runPsql(ctx, sql)
		if err != nil {
			return expected, fmt.Errorf("%w: %s", errInvalidFile, output)
		}
		counts, err := d.countRules(ctx)
		if err != nil {
			return nil, err
		}
		expected.minRuleCounts = ruleCounts{min(expected.minRuleCounts.checkCount, counts.checkCount), min(expected.minRuleCounts.triggerCount, counts.triggerCount)}
		writes, err = d.appendWrites(ctx, writes, sql, index == len(transactions)-1)
		if err != nil {
			return nil, err
		}
	}
	rowsByID, err := d.readRows(ctx)
	if err != nil {
		return nil, err
	}
	for _, made := range writes {
		outcome := made.describeOutcome(rowsByID)
		expected.outcomes[outcome] = expected.outcomes[outcome] || made.isLate
	}
	expected.unwrittenRows = rowsByID[walletCount]
	expected.otherRows = rowsByID[0]
	expected.schemaDump, err = d.dumpSchema(ctx)
	return expected, err
}

// appendWrites makes each kind of write after the transaction sql. If that is a block with backfills, it also makes writes that get them.
func (d *database) appendWrites(ctx context.Context, writes []write, sql string, isLast bool) ([]write, error) {
	variants := []string{""}
	for _, backfill := range backfills {
		if strings.HasPrefix(sql, "BEGIN") && strings.Contains(sql, backfill) {
			for _, earlier := range variants {
				variants = append(variants, earlier+backfill+" AND abs(id) = $id;")
			}
		}
	}
	for _, variant := range variants {
		for kind := range writeKinds {
			made, err := runWrite(ctx, d.connection, kind, len(writes)+2)
			if err == nil && variant != "" {
				err = d.execute(ctx, strings.ReplaceAll(variant, "$id", strconv.Itoa(made.id)))
			}
			if err != nil {
				return nil, err
			}
			made.isLate = isLast && variant == ""
			writes = append(writes, made)
		}
	}
	return writes, nil
}
