package recording_test

// A random client program computes its writes from its responses. It runs on a recorded branch,
// customers then write to the primary, and the record lands. The oracle is the same program
// on a database without pgland, after the same customers' writes.

import (
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

var (
	firstSeed = flag.Uint64("recording.seed", 1, "the first seed of the random client programs")
	caseCount = flag.Uint64("recording.cases", 40, "their number")
)

const (
	shopSchemaSQL = `
		CREATE TABLE wallets (id int PRIMARY KEY, cents int CHECK (cents >= 0), visit_count int DEFAULT 0, note text, updated_at timestamptz DEFAULT now());
		CREATE VIEW wallet_profiles AS SELECT id, visit_count AS visits FROM wallets;
		CREATE TABLE carts (id serial PRIMARY KEY, code text UNIQUE, token uuid DEFAULT gen_random_uuid(), receipt text, created_at timestamptz DEFAULT now(), closed_at timestamptz);
		CREATE TABLE lines (id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT 5), cart_id int REFERENCES carts ON DELETE CASCADE, label text);
		CREATE TABLE audit (wallet_id int, cents int, tenant text DEFAULT nullif(current_setting('app.tenant', true), ''), logged_at timestamptz DEFAULT clock_timestamp());
		CREATE FUNCTION stamp_wallet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
		CREATE TRIGGER stamp_wallet BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION stamp_wallet();
		CREATE FUNCTION audit_wallet() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit SELECT id, cents FROM wallets WHERE id = NEW.id; RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER audit_wallet AFTER UPDATE OF cents ON wallets INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit_wallet();
		CREATE FUNCTION credit_wallet(target int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		  CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT DROP;
		  INSERT INTO batch VALUES (target);
		  UPDATE wallets SET cents = cents + 5 WHERE id IN (TABLE batch);
		END $$;
		CREATE TABLE passes (id uuid DEFAULT gen_random_uuid(), wallet_id int, issued_at timestamptz DEFAULT now(), is_active bool);
		CREATE FUNCTION check_pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ASSERT NEW.wallet_id > 0; RETURN NEW; END';
		CREATE TRIGGER check_pass BEFORE INSERT ON passes FOR EACH ROW EXECUTE FUNCTION check_pass();
		CREATE FUNCTION issue_passes() RETURNS void LANGUAGE sql AS 'INSERT INTO passes (wallet_id) SELECT id FROM wallets WHERE visit_count > 0';
		CREATE FUNCTION activate_passes() RETURNS void LANGUAGE sql AS 'UPDATE passes SET is_active = true WHERE issued_at < now()'`
	shopResetSQL = `DELETE FROM passes; DELETE FROM wallets; DELETE FROM carts; DELETE FROM lines; DELETE FROM audit;
		INSERT INTO wallets SELECT generate_series(1, 6), 40, 0, NULL, '2020-01-01'; INSERT INTO carts (code, created_at) VALUES ('1', '2020-01-01'), ('2', '2020-01-02')`
	// shopRowsQuery replaces generated keys by their order and their links, and generated values by their relations.
	shopRowsQuery = `SELECT concat_ws(E'\n',
		ARRAY(SELECT (id, cents, visit_count, note) FROM wallets ORDER BY id),
		ARRAY(SELECT (code, receipt = upper(id || '/' || token)) FROM carts ORDER BY id),
		ARRAY(SELECT (code, label) FROM lines LEFT JOIN carts ON carts.id = cart_id ORDER BY lines.id),
		ARRAY(SELECT (wallet_id, is_active) FROM passes ORDER BY 1),
		ARRAY(SELECT (wallet_id, cents, tenant) FROM audit ORDER BY 1))`
	shopTimesQuery = `SELECT json_object_agg(label, (extract(epoch FROM moment) * 1e6)::bigint) FROM (
		SELECT 'wallet ' || id, updated_at FROM wallets UNION ALL SELECT 'start of ' || code, created_at FROM carts
		UNION ALL SELECT 'end of ' || code, closed_at FROM carts) times (label, moment) WHERE moment IS NOT NULL`
)

// In a template, each # becomes a random digit. At run time, :state becomes a checksum of every earlier response,
// :cart the last returned key, :receipt a value that is computed from that key and its token, and :visits the last unasserted visit count.
var (
	programTemplates = []string{
		`SELECT * FROM wallets WHERE id = #`,
		`SELECT id, cents FROM wallets ORDER BY cents, id LIMIT 2`,
		`SELECT page.id FROM (SELECT id FROM wallets WHERE id <= 3 ORDER BY cents, id LIMIT 3) page LEFT JOIN LATERAL (SELECT FROM passes WHERE wallet_id = page.id LIMIT 1) first_pass ON true`,
		`SELECT count(*) FROM carts WHERE closed_at IS NULL`,
		`UPDATE wallets SET cents = cents + # WHERE id = #`,
		`UPDATE wallets SET cents = cents - #0 WHERE id = # AND cents >= 40 RETURNING cents`,
		`UPDATE wallets SET note = ':state' WHERE id = #`,
		`UPDATE wallets SET cents = :state % 100 WHERE id = #`,
		`UPDATE wallets SET cents = cents + 1 WHERE cents > #0`,
		`SELECT credit_wallet(#)`,
		`INSERT INTO carts (code) VALUES ('a####') RETURNING id AS cart, token, created_at; UPDATE carts SET receipt = ':receipt' WHERE id = :cart`,
		`INSERT INTO carts (code) VALUES ('b####') RETURNING id AS cart, token; INSERT INTO lines (cart_id, label) VALUES (:cart, ':state'), (:cart, 'b')`,
		`INSERT INTO lines (cart_id, label) SELECT id, ':state' FROM carts ORDER BY id DESC LIMIT 1`,
		`INSERT INTO lines (label) VALUES (':state')`,
		`INSERT INTO wallets (id, cents) VALUES (# + 3, 1) ON CONFLICT (id) DO UPDATE SET cents = wallets.cents + 1, updated_at = excluded.updated_at`,
		`UPDATE carts SET closed_at = now() WHERE closed_at IS NULL`,
		`DELETE FROM carts WHERE code = '#'`,
		`SELECT to_tsquery(CASE WHEN sum(cents + visit_count) = 240 THEN '(' END) FROM wallets`,
		`SET app.tenant = '#'`,
		`SET timezone = '#'`,
		`SAVEPOINT s; INSERT INTO wallets (id, cents) VALUES (# + 1, 0); ROLLBACK TO s`,
	}
	// hazardTemplates often mean something else in one transaction, or cannot be asserted.
	hazardTemplates = []string{
		`SELECT issue_passes(); SELECT activate_passes()`,
		`DELETE FROM carts WHERE created_at < now() AND code > 'a'`,
		`UPDATE wallets SET note = updated_at < now() WHERE id <= #`,
		`INSERT INTO carts (code) VALUES ('c####'); INSERT INTO lines (cart_id) VALUES (currval('carts_id_seq'))`,
		`INSERT INTO lines (cart_id) VALUES (currval('carts_id_seq'))`,
		`INSERT INTO carts (code, closed_at) VALUES ('#', now()) ON CONFLICT (code) DO UPDATE SET closed_at = excluded.closed_at`,
		`SAVEPOINT s; UPDATE wallets SET cents = cents * 2 WHERE id = #; SELECT sum(cents) FROM wallets; ROLLBACK TO s`,
		`SAVEPOINT s; UPDATE wallets SET cents = 0 WHERE id = # AND cents > 40; ROLLBACK TO s`,
		`SELECT visits FROM wallet_profiles WHERE id = 1; UPDATE wallets SET note = 'saved', visit_count = :visits WHERE id = 1`,
		`SELECT visit_count AS visits FROM wallets WHERE id = 1; TRUNCATE wallets; INSERT INTO wallets (id, visit_count) VALUES (1, :visits)`,
	}
	// endingTemplates are the last statements. A response can decide against the write that follows \if.
	endingTemplates = []string{
		`INSERT INTO lines (label) VALUES (':state')`,
		`INSERT INTO lines (label) VALUES (':state'); SELECT sum(cents + visit_count) FROM wallets; \if INSERT INTO lines (label) VALUES (':state')`,
		`INSERT INTO lines (label) VALUES (':state'); \if INSERT INTO passes (wallet_id) VALUES (#) RETURNING id AS pass`,
	}
	customerTemplates = []string{
		`UPDATE wallets SET visit_count = visit_count + 1`,
		`UPDATE wallets SET cents = #0 WHERE id = #`,
		`DELETE FROM wallets WHERE id = #`,
		`INSERT INTO wallets (id, cents) VALUES (# + 6, 30) ON CONFLICT DO NOTHING`,
		`INSERT INTO carts (code) VALUES ('#') ON CONFLICT DO NOTHING`,
	}
	// unusedColumns do not enter :state, so the author's declaration is true.
	unusedColumns = []string{"wallets.visit_count", "wallet_profiles.visits", "wallets.updated_at", "carts.created_at"}
)

type programStatement struct {
	connectionIndex int
	sql             string
}

func expandTemplate(random *rand.Rand, templates []string) string {
	sql := templates[random.IntN(len(templates))]
	for strings.Contains(sql, "#") {
		sql = strings.Replace(sql, "#", strconv.Itoa(1+random.IntN(6)), 1)
	}
	return sql
}

func generateProgram(random *rand.Rand) (program []programStatement) {
	for range 1 + random.IntN(4) {
		var parts []string
		for range 1 + random.IntN(3) {
			templates := programTemplates
			if random.IntN(7) == 0 {
				templates = hazardTemplates
			}
			parts = append(parts, expandTemplate(random, templates))
		}
		script := strings.Join(parts, "; ")
		switch mode := random.IntN(16); {
		case mode == 0:
			script = "BEGIN; " + script + "; ROLLBACK"
		case mode < 8 || strings.Contains(script, "SAVEPOINT"):
			script = "BEGIN; " + script + "; COMMIT"
		}
		connectionIndex := random.IntN(5) / 4
		for sql := range strings.SplitSeq(script, "; ") {
			program = append(program, programStatement{connectionIndex, sql})
		}
	}
	for sql := range strings.SplitSeq(expandTemplate(random, endingTemplates), "; ") {
		program = append(program, programStatement{sql: sql})
	}
	return program
}

// runProgram continues after errors, and returns the responses without generated and unused values, and the returned key of a pass or "".
func runProgram(t *testing.T, url string, program []programStatement) (responses, pass string) {
	connections := []*pgx.Conn{pgtest.Connect(t, url), pgtest.Connect(t, url)}
	generated := map[string]string{"cart": "0", "token": "", "pass": "", "visits": "0"}
	for _, statement := range program {
		sql := strings.NewReplacer(":state", fmt.Sprint(crc32.ChecksumIEEE([]byte(responses))), ":cart", generated["cart"], ":visits", generated["visits"],
			":receipt", strings.ToUpper(generated["cart"]+"/"+generated["token"])).Replace(statement.sql)
		sql, isConditional := strings.CutPrefix(sql, `\if `)
		if isConditional && crc32.ChecksumIEEE([]byte(responses))%2 == 0 {
			continue
		}
		result := connections[statement.connectionIndex].PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read()
		responses += fmt.Sprintf("\n%d: %s -> %s%s", statement.connectionIndex, statement.sql, result.CommandTag, sqlstate.GetCode(result.Err))
		for _, row := range result.Rows {
			for index, field := range result.FieldDescriptions {
				_, isGenerated := generated[field.Name]
				if isGenerated {
					generated[field.Name] = string(row[index])
				} else if !slices.ContainsFunc(unusedColumns, func(name string) bool { return strings.HasSuffix(name, "."+field.Name) }) {
					responses += " " + string(row[index])
				}
			}
		}
	}
	return responses, generated["pass"]
}

func readShopState(t *testing.T, url string) generatedState {
	connection := pgtest.Connect(t, url)
	return generatedState{pgtest.QueryValue[string](t, connection, shopRowsQuery), pgtest.QueryValue[map[string]int64](t, connection, shopTimesQuery)}
}

// landRecord returns "landed", or the stage and the kind of the refusal.
func (b *testBranch) landRecord() string {
	draft := b.getDraft(model.DraftOptions{Unasserted: unusedColumns})
	if len(draft.Problems) > 0 {
		cause := draft.Problems[0].Cause
		b.t.Log(draft.Problems[0])
		require.Regexp(b.t, "--omit|--literal|--unasserted|new branch", cause)
		for _, kind := range []string{"rolled back", "one now()", "draws a key", "currval", "generated value"} {
			if strings.Contains(cause, kind) {
				return "rejected: " + kind
			}
		}
		return "rejected: other"
	}
	proposal, err := b.fixture.api.Run(b.t.Context(), client.Submission{Source: draft.Source}, nil)
	require.NoError(b.t, err)
	if proposal.State == model.StateLanded {
		return "landed"
	}
	b.t.Log(proposal.Verdict.Refusal)
	return "refused: " + string(proposal.Reason)
}

func TestRandomProgramsLandWhatPlainSQLWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.Exec(t, `SET ROLE app;`+shopSchemaSQL)
	reference := pgtest.NewDatabase(t)
	reference.Exec(t, shopSchemaSQL)
	outcomeCounts := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*caseCount; seed++ {
		f.Exec(t, shopResetSQL)
		reference.Exec(t, shopResetSQL)
		f.run(fmt.Sprint("seed ", seed), func(t *testing.T, b *testBranch) {
			random := rand.New(rand.NewPCG(seed, 0))
			program := generateProgram(random)
			// The branch lacks these writes. They precede the program, whose reserved keys are then above the customers'.
			for range random.IntN(3) {
				sql := expandTemplate(random, customerTemplates)
				f.Exec(t, sql)
				reference.Exec(t, sql)
			}
			initial := readShopState(t, f.AppURL)
			responses, pass := runProgram(t, b.URL, program)
			t.Log(responses)
			referenceResponses, _ := runProgram(t, reference.URL, program)
			isValid := referenceResponses == responses
			outcome := b.landRecord()
			switch {
			case outcome == "landed":
				assertSameRelations(t, readShopState(t, reference.URL), readShopState(t, f.AppURL))
				assert.Contains(t, f.queryText(t, `ARRAY(SELECT id FROM passes)`), pass)
			case isValid:
				outcome = "falsely " + outcome
				fallthrough
			default:
				assert.Equal(t, initial, readShopState(t, f.AppURL))
			}
			t.Log("outcome:", outcome)
			outcomeCounts[outcome]++
		})
	}
	t.Log(outcomeCounts)
	assert.GreaterOrEqual(t, outcomeCounts["landed"], *caseCount/4)
}
