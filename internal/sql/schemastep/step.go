package schemastep

import (
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// Statement is a schema statement of a file.
type Statement struct {
	SQL  string
	Line int
	// Settings has the SET statements that precede it in the file.
	Settings []string
	// TransactionNumber increases at each BEGIN and COMMIT. IsInBlock is true if the statements with that number are one transaction.
	TransactionNumber int
	IsInBlock         bool
	// PostponedPastLine is 0, or that of a data change which follows this DROP CONSTRAINT in the file, but lands before it.
	PostponedPastLine int

	// completedColumns are those of [CompleteColumns].
	completedColumns []string
}

// Step is a schema change that either commits with its verdict or leaves nothing. Its JSON form is stored.
type Step struct {
	Line int `json:"line"`
	// LastLine is 0 unless the step combines several.
	LastLine    int      `json:"last_line,omitempty"`
	Description string   `json:"description"`
	Settings    []string `json:"settings,omitempty"`
	Builds      []Build  `json:"builds,omitempty"`
	// Commit follows the builds, in the transaction of the verdict.
	Commit Transaction `json:"commit"`
	// Dependencies must be unchanged when the step runs.
	Dependencies []Dependencies `json:"dependencies,omitempty"`
	// Changed has the objects through which the steps of its statements can affect tables that they do not alter.
	Changed ChangedObjects `json:"changed,omitzero"`

	effect effect
}

// Dependencies has the arguments of pgland.describe_step_dependencies, and its result in the rehearsal.
type Dependencies struct {
	Names         []string `json:"names"`
	CompleteNames []string `json:"complete_names,omitempty"`
	Objects       []string `json:"objects"`
}

// ChangedObjects is [IndirectChanges] in a form that does not depend on OIDs. It has the arguments of pgland.list_affected_tables.
type ChangedObjects struct {
	// Identities has the result of pg_identify_object for each function, type and view that existed before.
	Identities []string `json:"identities,omitempty"`
	Names      []string `json:"names,omitempty"`
	// AlteredTables has the quoted names of the existing tables that the statements alter. InheritingTables has those of their descendants, except partitions.
	AlteredTables    []string `json:"altered_tables,omitempty"`
	InheritingTables []string `json:"inheriting_tables,omitempty"`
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
	// ExclusiveTables are those of [Transaction.ListTables] that the rehearsal has locked in ACCESS EXCLUSIVE mode.
	ExclusiveTables []string `json:"exclusive_tables,omitempty"`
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
	// Violation, unless it is nil, finds the rows for which Scan would fail.
	Violation *Violation `json:"violation,omitempty"`
	// Add precedes Scan. It is empty for an index.
	Add Transaction `json:"add"`
	// Scan runs outside a transaction block.
	Scan string `json:"scan"`
	// IndexExpressions has the SQL of an index's expressions and of its predicate.
	IndexExpressions []string `json:"index_expressions,omitempty"`
	// Implication is known only during the rehearsal, and can be nil.
	Implication *Implication `json:"-"`
}

// Violation is the negation of a check constraint.
type Violation struct {
	// Alias is the quoted name by which Condition can refer to the table.
	Alias            string `json:"alias"`
	IncludesChildren bool   `json:"includes_children"`
	Condition        string `json:"condition"`
}

// FormatClauses returns the FROM and WHERE clauses of a query on source, which is a quoted name.
func (v Violation) FormatClauses(source string) string {
	if !v.IncludesChildren {
		source = "ONLY " + source
	}
	return fmt.Sprintf("FROM %s AS %s WHERE (%s) IS FALSE", source, v.Alias, v.Condition)
}

// ListEvaluatedSQL returns SQL that has the name of everything that the scans of b evaluate or query.
func (b Build) ListEvaluatedSQL() []string {
	if b.Kind == BuildIndex {
		return b.IndexExpressions
	}
	return append([]string{b.Scan}, b.Add.Statements...)
}

// HasMarker reports whether one of the step's builds has marker.
func (s Step) HasMarker(marker string) bool {
	return slices.ContainsFunc(s.Builds, func(build Build) bool { return build.Marker == marker })
}

// ListTables returns the quoted names of the tables that the step locks.
func (s Step) ListTables() []string {
	tables := s.Commit.ListTables()
	for _, build := range s.Builds {
		tables = append(append(tables, build.Table), build.Add.ListTables()...)
	}
	return slices.Compact(slices.Sorted(slices.Values(tables)))
}

// ListTables returns Table, unless that is empty, and ReferencedTables.
func (t Transaction) ListTables() []string {
	if t.Table == "" {
		return slices.Clone(t.ReferencedTables)
	}
	return append([]string{t.Table}, t.ReferencedTables...)
}

// NewConstraintDrop drops the constraint name of table. referencedTable is nil except for a foreign key.
func NewConstraintDrop(table, name string, referencedTable *string) Transaction {
	drop := Transaction{Statements: []string{formatAlterTable(table, "DROP CONSTRAINT", name)}, Table: table, ReferenceLockMode: lockAccessExclusive}
	if referencedTable != nil {
		drop.ReferencedTables = []string{*referencedTable}
	}
	return drop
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
