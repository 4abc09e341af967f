package execution_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func connectRunner(t testing.TB, database *installtest.Database) *execution.Session {
	t.Helper()
	config, err := pgx.ParseConfig(database.RunnerURL)
	require.NoError(t, err)
	session, err := execution.Connect(t.Context(), config, installtest.AppRole, "test")
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session
}

func acceptEffect(model.Effect) error { return nil }

func tryRehearsal(t testing.TB, session *execution.Session, source string) (*rehearsal.Rehearsal, error) {
	t.Helper()
	file, err := proposal.Parse([]byte(source))
	require.NoError(t, err)
	return rehearsal.Run(t.Context(), session, file, acceptEffect)
}

func rehearseSource(t testing.TB, session *execution.Session, source string) *rehearsal.Rehearsal {
	t.Helper()
	rehearsed, err := tryRehearsal(t, session, source)
	require.NoError(t, err, source)
	return rehearsed
}

// beginExecution starts an execution that keeps all its writes.
func beginExecution(t testing.TB, session *execution.Session, program *execution.Program) *execution.Transaction {
	t.Helper()
	transaction, err := session.Begin(t.Context(), program, execution.Options{
		ValidateEffect: acceptEffect, KeptWriteLimit: execution.WriteLimit{Count: 100_000, Bytes: 64 << 20},
	})
	require.NoError(t, err)
	return transaction
}

func sendSteps(t testing.TB, transaction *execution.Transaction, steps []execution.Step) error {
	batch := &pgx.Batch{}
	transaction.QueueSteps(batch, steps)
	return transaction.Send(t.Context(), batch)
}
