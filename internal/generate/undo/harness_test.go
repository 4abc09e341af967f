package undo_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/encryption"
	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/generate/undo"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// fixture executes proposals in a runner's session, with no concurrent transaction.
type fixture struct {
	t        *testing.T
	admin    *pgx.Conn
	service  *pgx.Conn
	customer *pgx.Conn
	session  *execution.Session
	cipher   *encryption.Cipher
	// landings has the file and the times of each commit, by the table of its first write.
	landings map[*rowlog.Table]undo.Landing
	// auditTables are those that an operator has declared.
	auditTables []string
}

func newFixture(t *testing.T, schemaSQL string) *fixture {
	t.Helper()
	t.Parallel()
	database := installtest.NewDatabase(t, schemaSQL)
	// A landing's verdict does this.
	database.Exec(t, `CREATE FUNCTION allow_commit() RETURNS void LANGUAGE sql SECURITY DEFINER AS 'SELECT pgland.enable_functions()'`)
	f := &fixture{t: t, admin: database.Connect(t), service: pgtest.Connect(t, database.ServiceURL), customer: pgtest.Connect(t, database.AppURL)}
	f.landings = map[*rowlog.Table]undo.Landing{}
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	f.session, err = execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	t.Cleanup(f.session.Close)
	f.cipher, err = encryption.LoadCipher(t.Context(), f.service)
	require.NoError(t, err)
	return f
}

// commit rehearses source and, unless that is refused, executes and commits it. It
// returns the failing rows of the checks, as "table key".
func (f *fixture) commit(t require.TestingT, source string) (writes []rowlog.Write, failingKeys []string, refusal error) {
	ctx := f.t.Context()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err, source)
	rehearsed, err := rehearsal.Run(ctx, f.session, file, func(model.Effect) error { return nil })
	if err != nil {
		require.ErrorAs(t, err, new(*model.Refusal), source)
		return nil, nil, err
	}
	for _, check := range rehearsed.Result.Checks {
		for _, row := range check.FailingRows {
			if row["key"] != nil {
				failingKeys = append(failingKeys, *row["table"]+" "+*row["key"])
			}
		}
	}
	if rehearsed.FailedCheck != nil {
		undo.ExplainRefusal(rehearsed.FailedCheck, &rehearsed.Result)
		return nil, failingKeys, rehearsed.FailedCheck
	}
	defer f.session.Rollback(ctx)
	transaction, err := f.session.Begin(ctx, rehearsed.Program, execution.Options{KeptWriteLimit: execution.RowLogLimit})
	require.NoError(t, err)
	batch := &pgx.Batch{}
	transaction.QueueSteps(batch, rehearsed.Program.ListSteps())
	batch.Queue(`SELECT public.allow_commit()`)
	landing := undo.Landing{ID: "landed", Title: "A mistake", Source: source}
	batch.Queue(`RESET DateStyle`)
	batch.Queue(`SELECT now(), clock_timestamp()`).QueryRow(func(row pgx.Row) error { return row.Scan(&landing.StartedAt, &landing.EndedAt) })
	batch.Queue(`COMMIT`)
	batch.Queue(`DISCARD TEMP`)
	require.NoError(t, transaction.Send(ctx, batch))
	outcome := transaction.GetOutcome()
	for _, ciphertext := range rehearsed.Program.EncryptRowLog(f.cipher, outcome.RowWrites, nil) {
		chunk, err := f.cipher.Decrypt(ciphertext)
		require.NoError(t, err)
		writes, err = rowlog.DecodeChunk(writes, chunk, nil)
		require.NoError(t, err)
	}
	for _, write := range writes {
		write.Table.IsReadable = outcome.IsReadable[write.Table.OID] // As for a viewer with the proposal's role.
	}
	if len(writes) > 0 {
		f.landings[writes[0].Table] = landing
	}
	return writes, nil, nil
}

func (f *fixture) buildUndo(t require.TestingT, writes []rowlog.Write) (model.Undo, error) {
	schema, err := undo.LoadSchema(f.t.Context(), f.service, writes)
	require.NoError(t, err)
	var landing undo.Landing
	if len(writes) > 0 {
		landing = f.landings[writes[0].Table]
	}
	landing.Writes = writes
	landing.AuditTables = f.auditTables
	return undo.Build(schema, landing)
}

// dumpTables returns the text of every row.
func (f *fixture) dumpTables() (rows []string) {
	for _, table := range pgtest.QueryValue[[]string](f.t, f.admin, `SELECT array_agg(table_name ORDER BY table_name) FROM pgland.enrolment`) {
		rows = append(rows, table)
		rows = append(rows, pgtest.QueryValue[[]string](f.t, f.admin, `SELECT array_agg((r.*)::text ORDER BY (r.*)::text) FROM ONLY `+table+` r`)...)
	}
	return rows
}

// getAcceptLines returns the directives in the hint of refusal, or "".
func getAcceptLines(refusal error) string {
	explained, _ := errors.AsType[*model.Refusal](refusal)
	if explained == nil {
		return ""
	}
	_, lines, _ := strings.Cut(explained.Hint, "\n")
	return lines
}
