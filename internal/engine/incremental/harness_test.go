package incremental

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// changeLog makes triggers record what the change feed would deliver.
const changeLog = `
	CREATE TEMPORARY TABLE change_log (table_oid oid, operation text, row_text text);
	CREATE FUNCTION public.log_change() RETURNS trigger LANGUAGE plpgsql AS $$
	BEGIN
		INSERT INTO change_log SELECT TG_RELID, TG_OP, version FROM unnest(ARRAY[OLD::text, NEW::text]) version WHERE version IS NOT NULL;
		RETURN NULL;
	END $$;
	DO $$
	DECLARE name regclass;
	BEGIN
		FOR name IN SELECT oid FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace LOOP
			EXECUTE format('CREATE TRIGGER log_change AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION log_change()', name);
		END LOOP;
	END $$;
	SET jit = off; SET statement_timeout = '1min'`

// harness follows a statement through the states of one transaction, whose own writes stand for customers' commits.
type harness struct {
	t            *testing.T
	connection   *pgx.Conn
	sql          string
	tree         *relational.Tree
	view         *View
	cursor       *Cursor
	now          time.Time
	advanceCount int
}

func connectWithChangeLog(t *testing.T, schema string) *pgx.Conn {
	config, err := pgx.ParseConfig(installtest.NewDatabase(t, schema).URL)
	require.NoError(t, err)
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	connection, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	pgtest.Execute(t, connection, changeLog)
	return connection
}

// lowerStored lowers an analysis that has been stored as JSON.
func lowerStored(t *testing.T, analysis *relational.Analysis) *relational.Tree {
	encoded, err := json.Marshal(analysis)
	require.NoError(t, err)
	decoded := &relational.Analysis{}
	require.NoError(t, json.Unmarshal(encoded, decoded))
	tree, err := relational.Lower(decoded)
	require.NoError(t, err)
	return tree
}

// startHarness begins a transaction that ends with t, and scans sql as of some time before its now().
func startHarness(t *testing.T, connection *pgx.Conn, sql string, minTotalledRows int) *harness {
	pgtest.Execute(t, connection, "BEGIN; DELETE FROM change_log")
	t.Cleanup(func() { _, _ = connection.Exec(context.Background(), "ROLLBACK") })
	analysis, err := relational.Analyze(t.Context(), connection, sql)
	require.NoError(t, err, sql)
	h := &harness{t: t, connection: connection, sql: sql, tree: lowerStored(t, analysis), now: pgtest.QueryValue[time.Time](t, connection, "SELECT now()")}
	h.view = NewView(h.tree, h.now.Add(-[]time.Duration{50 * time.Minute, 24 * time.Hour}[minTotalledRows%2]))
	h.view.state.MinTotalledRows = minTotalledRows
	h.view.state.SpareCandidateCount = min(minTotalledRows-1, defaultThresholds.SpareCandidateCount)
	h.view.state.MaxUnindexedTotals = 2 * minTotalledRows
	h.view.state.MinIndexedRows = minTotalledRows / 3
	h.cursor = h.openCursor()
	require.NoError(t, h.view.Scan(t.Context(), NewSessionReader(connection)), sql)
	h.view = transferView(t, h.view)
	h.tree = h.view.tree
	return h
}

// transferView returns the view that another server decodes from the JSON of view.
func transferView(t *testing.T, view *View) *View {
	encoded, err := json.Marshal(view)
	require.NoError(t, err)
	decoded := &View{}
	require.NoError(t, json.Unmarshal(encoded, decoded))
	decoded.state.Thresholds = view.state.Thresholds
	return decoded
}

func (h *harness) openCursor() *Cursor {
	cursor, err := OpenCursor(h.t.Context(), h.connection)
	require.NoError(h.t, err)
	return cursor
}

func (h *harness) queryRows(sql string, arguments ...any) []relational.Row {
	rows, _ := h.connection.Query(h.t.Context(), sql, arguments...)
	collected, err := CollectRows(rows)
	require.NoError(h.t, err, "%s\nfor %s", sql, h.sql)
	return collected
}

func (h *harness) querySorted(sql string) []string {
	var encoded []string
	for _, row := range h.queryRows(sql) {
		encoded = append(encoded, row.Encode())
	}
	slices.Sort(encoded)
	return encoded
}

func (h *harness) drainChangeLog() map[uint32]relational.TableChanges {
	tables := map[uint32]relational.TableChanges{}
	for _, input := range h.tree.ListInputs() {
		if input.Kind != relational.InputTable {
			continue
		}
		var values []string
		for _, name := range input.KeyColumns {
			values = append(values, fmt.Sprintf("(row_text::%s).%s", input.Name, syntax.QuoteIdentifier(name)))
		}
		const condition = " FROM change_log WHERE table_oid = ANY ($1::oid[])"
		hasOnlyInserts := len(h.queryRows("SELECT"+condition+" AND operation <> 'INSERT'", input.LeafOIDs)) == 0
		changes := h.divideKeys(h.queryRows("SELECT "+strings.Join(values, ", ")+condition, input.LeafOIDs))
		changes.IsUnknown = input.Name == "public.keyless" && !hasOnlyInserts
		tables[input.OID] = changes
	}
	pgtest.Execute(h.t, h.connection, "DELETE FROM change_log")
	return tables
}

// divideKeys returns keys in batches of one, of two, or in one batch, depending on the round.
func (h *harness) divideKeys(keys []relational.Row) (changes relational.TableChanges) {
	isSeen := map[string]bool{}
	keys = slices.DeleteFunc(keys, func(key relational.Row) bool {
		defer func() { isSeen[key.Encode()] = true }()
		return isSeen[key.Encode()]
	})
	for batch := range slices.Chunk(keys, []int{2, len(keys) + 1, len(keys) + 1, 1}[h.advanceCount%4]) {
		if changes.Keys == nil {
			changes.Keys = batch
		} else {
			changes.LaterBatches = append(changes.LaterBatches, func() []relational.Row { return batch })
		}
	}
	return changes
}

// advance brings the view to the transaction's current state and time.
func (h *harness) advance() {
	tables := h.drainChangeLog()
	next := h.openCursor()
	after := []Reader{NewSessionReader(h.connection), next}[h.advanceCount%2]
	locals, err := h.view.ReadLocals(h.t.Context(), after, nil)
	require.NoError(h.t, err)
	earlier := h.view.Clone().result
	h.view.Compare(earlier)
	advance := h.view.Advance
	h.advanceCount++
	if h.advanceCount%3 == 0 {
		advance = h.view.Finish
	}
	require.NoError(h.t, advance(h.t.Context(), h.cursor, after, Changes{Tables: tables, Now: h.now, Locals: locals}), h.sql)
	require.NoError(h.t, h.cursor.Close(h.t.Context()))
	h.cursor = next
	missing, stale := h.view.CompareChanges(earlier)
	expectedMissing, expectedStale := h.view.Compare(earlier)
	require.ElementsMatch(h.t, expectedMissing, missing, h.sql)
	require.ElementsMatch(h.t, expectedStale, stale, h.sql)
}

// getOutcome returns the sorted rows of sql, or of contentsQuery after sql if the tree writes, and rolls sql back.
func (h *harness) getOutcome(contentsQuery string, statements ...string) []string {
	pgtest.Execute(h.t, h.connection, "SAVEPOINT outcome")
	var rows []string
	for _, sql := range statements {
		rows = append(rows, h.querySorted(sql)...)
	}
	slices.Sort(rows)
	if h.tree.IsWrite() {
		rows = h.querySorted(contentsQuery)
	}
	pgtest.Execute(h.t, h.connection, "ROLLBACK TO outcome; RELEASE outcome")
	return rows
}

// requireOutcomeOfOriginal compares every form of the restricted statement with the statement as written.
func (h *harness) requireOutcomeOfOriginal(contentsQuery string) {
	expected := h.getOutcome(contentsQuery, h.sql)
	keys := h.view.ListKeys()
	preparation := h.tree.GetPreparation()
	require.Equal(h.t, expected, h.getOutcome(contentsQuery, preparation, h.view.Restrict(keys)), h.sql)
	require.Equal(h.t, expected, h.getOutcome(contentsQuery, preparation, h.tree.Restrict(relational.State{}, relational.Keys{Rows: keys})), h.sql)

	fresh := NewView(h.tree, h.now)
	fresh.SetLocals(h.view.state.Locals)
	require.NoError(h.t, fresh.Scan(h.t.Context(), h.cursor))
	// Two evaluations may choose another text among equal keys.
	if strings.Contains(h.sql, "/* Any member gives the key its text. */") {
		require.Equal(h.t, countEntries(fresh.result), countEntries(h.view.result), h.sql)
	} else {
		h.requireEqualResult(fresh.result)
	}
	if h.tree.IsWrite() {
		require.Equal(h.t, expected, h.getOutcome(contentsQuery, preparation, h.view.FormatExecution(keys)), h.sql)
		pgtest.Execute(h.t, h.connection, "SAVEPOINT execution; "+preparation)
		var executed Result
		executed.Add(h.queryRows(h.view.FormatExecution(keys)))
		pgtest.Execute(h.t, h.connection, "ROLLBACK TO execution; RELEASE execution")
		h.requireEqualResult(executed)
		return
	}
	require.Equal(h.t, len(expected) == 0, len(keys) == 0, h.sql)
	part := relational.Keys{Rows: keys[:len(keys)/2]}
	complement := relational.Keys{Rows: part.Rows, IsComplement: true}
	require.Equal(h.t, expected, h.getOutcome("", h.view.Restrict(part.Rows), h.tree.Restrict(relational.State{}, complement)), h.sql)
}

func (h *harness) requireEqualResult(expected Result) {
	missing, stale := h.view.Compare(expected)
	require.Empty(h.t, missing, h.sql)
	require.Empty(h.t, stale, h.sql)
}

func countEntries(result Result) (count int) {
	for _, group := range result.groups {
		count += len(group.digests)
	}
	return count
}
