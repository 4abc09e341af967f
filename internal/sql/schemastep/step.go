package schemastep

import (
	"fmt"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Statement is a schema statement of a file.
type Statement struct {
	SQL  string
	Line int
	// Settings has the SET statements that precede it in the file.
	Settings []string
}

// Step is a schema change that either commits with its verdict or leaves nothing. Its JSON form is stored.
type Step struct {
	Line        int      `json:"line"`
	Description string   `json:"description"`
	Settings    []string `json:"settings,omitempty"`
	Builds      []Build  `json:"builds,omitempty"`
	// Commit follows the builds, in the transaction of the verdict.
	Commit Transaction `json:"commit"`
}

// LockMode is a mode of LOCK TABLE.
type LockMode string

const (
	lockShareRowExclusive LockMode = "SHARE ROW EXCLUSIVE"
	lockAccessExclusive   LockMode = "ACCESS EXCLUSIVE"
)

// Transaction changes only the catalog, and can block customers.
type Transaction struct {
	Statements []string `json:"statements,omitempty"`
	// Table is empty unless the statements block the writers of an existing table.
	Table string `json:"table,omitempty"`
	// ReferencedTables are locked after Table, in ReferenceLockMode.
	ReferencedTables  []string `json:"referenced_tables,omitempty"`
	ReferenceLockMode LockMode `json:"reference_lock_mode,omitempty"`
}

// BuildKind says how a [Build] is found in the catalog.
type BuildKind string

const (
	// BuildIndex is an index whose name is the marker, until the commit renames it.
	BuildIndex BuildKind = "index"
	// BuildConstraint is a constraint whose comment is the marker, until the commit removes that.
	BuildConstraint BuildKind = "constraint"
	// BuildValidation validates an existing constraint, and has nothing to remove.
	BuildValidation BuildKind = "validation"
)

// Build is work that scans a table while customers write it.
type Build struct {
	Kind BuildKind `json:"kind"`
	// Table is a quoted name. Name and Marker are not quoted.
	Table  string `json:"table"`
	Name   string `json:"name"`
	Marker string `json:"marker,omitempty"`
	// Probe, unless it is empty, is a query that returns a row if Scan would fail.
	Probe string `json:"probe,omitempty"`
	// Add precedes Scan. It is empty for an index.
	Add Transaction `json:"add"`
	// Scan runs outside a transaction block.
	Scan string `json:"scan"`
	// Drop is the cleanup. That of an index is one statement, which runs outside a transaction block.
	Drop Transaction `json:"drop"`
}

// ListStatements returns the SQL of a step that succeeds, in its order.
func (s Step) ListStatements() (statements []string) {
	for _, build := range s.Builds {
		statements = append(append(statements, build.Add.Statements...), build.Scan)
	}
	return append(statements, s.Commit.Statements...)
}

func formatAlterTable(table, command, name string) string {
	return fmt.Sprintf("ALTER TABLE %s %s %s", table, command, syntax.QuoteIdentifier(name))
}
