// Package sqlstate classifies PostgreSQL errors by their SQLSTATE, and names the
// codes that the package pgerrcode lacks.
package sqlstate

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// TransactionTimeout ends a session whose transaction exceeds transaction_timeout.
const TransactionTimeout = "25P04"

// The codes that pgland's own SQL functions raise.
const (
	LeaseLost        = "PL001"
	Unsupported      = "PL002"
	EffectConflict   = "PL003"
	InvalidShadowJob = "PL004"
	Paused           = "PL005"
	Held             = "PL006"
	StaleRead        = "PL010"
	StaleCopy        = "PL020"
	RangeConflict    = "PL021"
	ForeignFunction  = "PL022"

	RevisionLanded      = "PL040"
	RevisionForbidden   = "PL041"
	RevisionUnconfirmed = "PL042"
)

var transientPrefixes = []string{
	"08",                             // connection exception
	pgerrcode.ReadOnlySQLTransaction, // a former primary
	"40",                             // serialization failure, deadlock
	"53",                             // insufficient resources
	pgerrcode.LockNotAvailable,
	"57", // operator intervention
	"58", // system error
}

// GetCode returns the SQLSTATE of a server error, and "" for any other error.
func GetCode(err error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](err); ok {
		return serverError.Code
	}
	return ""
}

// IsTransient reports whether code depends on other sessions or on the server's
// condition, not on the statement and the data, so that a retry can succeed.
func IsTransient(code string) bool {
	return slices.ContainsFunc(transientPrefixes, func(prefix string) bool { return strings.HasPrefix(code, prefix) })
}

// RemoveMessage returns the text of err for a log, without the message of a server error, which can quote a row's values.
// It also finds one that has crossed a process boundary as text. The message of an error that ends the session stays.
func RemoveMessage(err error) string {
	text := fmt.Sprint(err)
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	if ok && serverError.SeverityUnlocalized != "ERROR" {
		return text
	}
	end := strings.LastIndex(text, " (SQLSTATE ")
	if end < 0 {
		return text
	}
	start := max(strings.Index(text[:end], "ERROR: "), 0)
	return text[:start] + "a database error" + text[end:]
}
