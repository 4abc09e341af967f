package proxy

import (
	"errors"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// raiseRoutine is the PostgreSQL routine that executes RAISE.
const raiseRoutine = "exec_stmt_raise"

// dataErrorClasses are the SQLSTATE classes of errors of triggers, CASE, cardinality, data, constraints, routines, views and PL/pgSQL.
var dataErrorClasses = []string{"09", "20", "21", "22", "23", "27", "2F", "38", "39", "44", "P0"}

// dataErrorRoutines raise such errors in other classes: for RAISE, and for a row security policy.
var dataErrorRoutines = []string{raiseRoutine, "ExecWithCheckOptions"}

// describeFailure returns nil unless err tells the client something about the data,
// as a violated constraint does. A misspelt name and malformed input to COPY do not.
func describeFailure(err error) *record.Failure {
	failure, isStatementError := errors.AsType[*statementError](err)
	switch {
	case !isStatementError, strings.HasPrefix(failure.Code, "22") && strings.HasPrefix(failure.Where, "COPY "):
		return nil
	case slices.Contains(dataErrorClasses, failure.Code[:2]), slices.Contains(dataErrorRoutines, failure.Routine):
		described := &record.Failure{SQLState: failure.Code, Constraint: failure.ConstraintName}
		if failure.ConstraintName == "" || failure.Routine == raiseRoutine {
			described.Message = failure.Message
		}
		return described
	}
	return nil
}

// recordFailure records what the client learns from a statement that ended with cause.
func (s *session) recordFailure(bound *portal, cause error) error {
	entry := &record.Entry{Connection: s.number, SQL: bound.SQL, Failure: describeFailure(cause)}
	failure, isStatementError := errors.AsType[*statementError](cause)
	switch {
	case isStatementError && bound.MayCommit && failure.Where != "" && s.server.TxStatus == 'I':
		entry.IsWrite = true
		entry.Problem = partialCommitMessage
		return s.storeNow(entry)
	case entry.Failure == nil || bound.Class != record.ClassWrite && !bound.inspection.ReadsData && failure.Where == "":
		return nil
	}
	bound.description = nil
	bound.rows = nil
	err := s.fillEntry(entry, bound)
	if err != nil {
		entry.Problem = err.Error()
	}
	entry.FinalSettings = entry.Settings
	entry.FinalTemporaryTables = entry.TemporaryTables
	return s.addEntry(entry)
}

// recordBindFailure is recordFailure for Bind, at which the planner calls stable functions and domains check parameters.
func (s *session) recordBindFailure(bound *portal, cause error) error {
	failure, isStatementError := errors.AsType[*statementError](cause)
	if !isStatementError || describeFailure(cause) == nil || bound.Class != record.ClassRead && bound.Class != record.ClassWrite {
		return nil
	}
	isMalformedParameter := strings.HasPrefix(failure.Code, "22") && (strings.HasPrefix(failure.Where, "unnamed portal ") || strings.HasPrefix(failure.Where, "portal "))
	if isMalformedParameter {
		return nil
	}
	// Nothing has been executed, so nothing has been committed.
	statement := *bound.Statement
	statement.MayCommit = false
	bound.prepared = &prepared{Statement: &statement, parameterOIDs: bound.parameterOIDs}
	return s.recordFailure(bound, cause)
}

// recordCommitFailure records a violated deferred constraint. The end of the transaction stores it.
func (s *session) recordCommitFailure(cause error) {
	failure := describeFailure(cause)
	if failure == nil || len(s.transaction.entries) == 0 {
		return
	}
	last := s.transaction.entries[len(s.transaction.entries)-1]
	s.transaction.entries = append(s.transaction.entries, &record.Entry{
		Connection: s.number, SQL: "SET CONSTRAINTS ALL IMMEDIATE", Failure: failure, Settings: last.FinalSettings, FinalSettings: last.FinalSettings,
		TemporaryTables: s.transaction.entries[0].TemporaryTables,
	})
}
