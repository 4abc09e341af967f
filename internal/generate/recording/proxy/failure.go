package proxy

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

// raiseRoutine is the PostgreSQL routine that executes RAISE.
const raiseRoutine = "exec_stmt_raise"

// dataErrorClasses are the SQLSTATE classes of errors of triggers, CASE, cardinality, data, constraints, routines, views and PL/pgSQL.
var dataErrorClasses = []string{"09", "20", "21", "22", "23", "27", "2F", "38", "39", "44", "P0"}

// dataErrorRoutines raise such errors in other classes: for RAISE, and for a row security policy.
var dataErrorRoutines = []string{raiseRoutine, "ExecWithCheckOptions"}

// transientErrors are the SQLSTATE prefixes of errors that come from the connection, the transaction, a cursor, other sessions or the server's resources.
var transientErrors = []string{"08", "24", "25", "26", "2D", "34", "40", "53", "55006", "55P03", "57", "58", "XX"}

// describeFailure returns nil unless err can tell the client something about the data. Any error of an
// execution can, apart from transientErrors, a missing privilege and malformed input to COPY. If isUtility, the statement
// resolves its names when it executes, so an error outside the code that it calls must be of a data class.
func describeFailure(err error, isUtility bool) *record.Failure {
	failure, isStatementError := errors.AsType[*statementError](err)
	if !isStatementError || strings.HasPrefix(failure.Code, "22") && strings.HasPrefix(failure.Where, "COPY ") {
		return nil
	}
	isDataError := slices.Contains(dataErrorClasses, failure.Code[:2]) || slices.Contains(dataErrorRoutines, failure.Routine)
	isTransient := slices.ContainsFunc(transientErrors, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
	isFromProxy := failure.Routine == ""
	isFromSchema := failure.Where == "" && (isUtility || failure.Code == pgerrcode.InsufficientPrivilege)
	if !isDataError && (isTransient || isFromProxy || isFromSchema) {
		return nil
	}
	described := &record.Failure{SQLState: failure.Code, Constraint: failure.ConstraintName}
	if failure.ConstraintName == "" || failure.Routine == raiseRoutine {
		described.Message = failure.Message
	}
	return described
}

// recordParseFailure records the error of a domain's check in an array or row literal, which PostgreSQL evaluates while it parses.
func (s *session) recordParseFailure(statement *record.Statement, cause error) error {
	failure, isStatementError := errors.AsType[*statementError](cause)
	if !isStatementError || failure.Code != pgerrcode.CheckViolation && failure.Routine != raiseRoutine {
		return nil
	}
	return s.addEntry(&record.Entry{
		Connection: s.number, SQL: statement.SQL, Failure: describeFailure(cause, false),
		Problem: "a domain rejected one of its literals before it ran, and that error cannot be asserted",
	})
}

// recordFailure records what the client learns from a statement that ended with cause.
func (s *session) recordFailure(bound *portal, cause error) error {
	entry := &record.Entry{Connection: s.number, SQL: bound.SQL, Failure: describeFailure(cause, bound.IsUtility)}
	failure, isStatementError := errors.AsType[*statementError](cause)
	switch {
	case isStatementError && bound.MayCommit && failure.Where != "" && s.server.TxStatus == 'I':
		entry.IsWrite = true
		entry.Problem = partialCommitMessage
		return s.storeNow(entry)
	case entry.Failure == nil:
		return nil
	case bound.Class != record.ClassWrite && !bound.inspection.ReadsData && failure.Where == "" && failure.Code != pgerrcode.CheckViolation:
		return nil // A query without tables and functions can still read data in the check of a domain.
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
	if !isStatementError || describeFailure(cause, bound.IsUtility) == nil || bound.Class != record.ClassRead && bound.Class != record.ClassWrite {
		return nil
	}
	isInParameter := strings.HasPrefix(failure.Where, "unnamed portal ") || strings.HasPrefix(failure.Where, "portal ")
	// A prepared statement whose result type has changed fails with FeatureNotSupported, and the client prepares it again.
	if isInParameter && !strings.HasPrefix(failure.Code, "23") || failure.Code == pgerrcode.FeatureNotSupported && failure.Where == "" {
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
	failure := describeFailure(cause, true)
	if failure == nil || len(s.transaction.entries) == 0 {
		return
	}
	last := s.transaction.entries[len(s.transaction.entries)-1]
	s.transaction.entries = append(s.transaction.entries, &record.Entry{
		Connection: s.number, SQL: "SET CONSTRAINTS ALL IMMEDIATE", Failure: failure, Settings: last.FinalSettings, FinalSettings: last.FinalSettings,
		TemporaryTables: s.transaction.entries[0].TemporaryTables,
	})
}
