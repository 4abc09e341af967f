// Package grammartest generates the inputs of the differential test from a seed: a
// schema with rows, proposals, and the transactions that commit beside them.
//
// The grammar is typed and compositional. An expression can contain a query, a
// query is built from relational operators over other queries, and statements,
// triggers, policies, functions and checks all use those two. Each seed enables a
// random subset of the named productions (swarm testing), so that rare features
// meet each other without all the others.
//
// The SQL is meant to have one result, whatever the plans and the physical order of
// rows are. It need not be free of errors, because errors are compared too.
package grammartest

// Columns with these names hold generated values. No expression depends on their values.
const (
	// SerialColumn takes positive values from a sequence. Explicit values are negative.
	SerialColumn = "serial_id"
	// RandomColumn holds random values.
	RandomColumn = "random_value"
	// TimestampColumn holds the timestamp of a transaction.
	TimestampColumn = "modified_at"
)

const (
	// BatchColumn identifies the INSERT with ORDER BY that wrote a row.
	BatchColumn = "batch"
	// SortKeyColumn holds the value by which that INSERT sorted.
	SortKeyColumn = "sort_key"
	// SecretValue is stored only where the proposals' role cannot read it.
	SecretValue = "classified-value"
	// ValuesPlaceholder stands in [Check.SQL] for a list of the values of [Check.Probe].
	ValuesPlaceholder = "/* values */"
	// KeyPlaceholder stands in an effect query for a text that is unique to one submission.
	KeyPlaceholder = "KEY_PREFIX"
	// PublicationName is the publication of [Case.PublishedTable].
	PublicationName = "warehouse"
)

// Scenario is everything that one seed generates.
type Scenario struct {
	Seed uint64
	// Setup creates the schema and the rows. The superuser runs each statement in its own transaction.
	Setup []string
	// Cases run one after another, on the same database.
	Cases []Case
	// Simplifications are replacements that keep the SQL well typed.
	Simplifications []Simplification
}

// Simplification replaces the text of an expression by a shorter one of the same type.
type Simplification struct {
	Old string
	New string
}

// Case is one proposal and the transactions around it.
type Case struct {
	// Setup runs before the rehearsal, as [Scenario.Setup] does.
	Setup []string
	// Overwrites are exempt from the overwrite rule.
	Overwrites []ColumnName
	Statements []Statement
	Checks     []Check
	Effects    []string
	// ImageTables are the tables whose pgland_old or pgland_new the queries read.
	ImageTables  []string
	Transactions []Transaction
	// KeepsErrors means that SQL which fails at the branch point is submitted anyway.
	KeepsErrors bool
	// KeepsEmptyWrites means the same for statements that write no row there.
	KeepsEmptyWrites bool
	// LimitsDrift means that the landing is refused if a count changes from or to zero.
	LimitsDrift bool
	// UndoesWrites means that an exception handler may roll back some of the change.
	UndoesWrites bool
	// RetryCause, unless it is empty, ends the landing's first fence while it closes the gate.
	RetryCause RetryCause
	// FailsFirstSwap ends the session of the first fence of the plan "shadow" after its last repair.
	FailsFirstSwap bool
	// LandedEffects, unless it is empty, is a query that returns the effects from the landed rows. Their payloads have generated values.
	LandedEffects string
	// PublishedTable, unless it is empty, has no row before the landing, and only its inserts are published.
	PublishedTable string
	// UpdatedTable, unless it is empty, is a table all of whose rows the proposal updates.
	UpdatedTable string
	// PlanSeed determines which steps count as slow and which rows as busy.
	PlanSeed uint64
	// SlowSteps says, by the index of each step that PlanSeed should make slow, whether it should use a view.
	SlowSteps map[int]bool
	// FastSteps has the indexes of the statements that PlanSeed should not make slow.
	FastSteps []int
	// KeepsViews means that PlanSeed should make the landing use the views that the rehearsal has scanned.
	KeepsViews bool
	// MaxProbeRows, unless it is 0, replaces the limit of the landing's probes.
	MaxProbeRows int
}

// RetryCause is a way in which a customer ends a try.
type RetryCause string

// The causes of a retry.
const (
	RetryAfterLockTimeout RetryCause = "lock timeout"
	RetryAfterInterrupt   RetryCause = "interrupt"
)

// ColumnName has a schema-qualified table and one of its columns, both quoted.
type ColumnName struct {
	Table  string
	Column string
}

// Statement is one statement of a proposal's change.
type Statement struct {
	SQL string
	// IsForbidden means that the proposal may be refused, and that the statement must have no effect.
	IsForbidden bool
}

// Check is a query that returns the rows whose value is not in a list.
type Check struct {
	SQL string
	// Probe returns the values with which SQL passes.
	Probe string
	// AllowsCommits adds the values that Probe returns after the case's transactions.
	// The check then fails if the landing computes a wrong value. Without them, it
	// passes if the landing misses a change.
	AllowsCommits bool
}

// Phase is the period in which a transaction runs.
type Phase string

// The phases, in their order.
const (
	PhaseBeforeLanding Phase = "between the rehearsal and the landing"
	PhaseBeforeFence   Phase = "before the fence"
	PhaseInsideFence   Phase = "inside the fence"
	// PhaseAfterFailedSwap exists only with [Case.FailsFirstSwap].
	PhaseAfterFailedSwap Phase = "after a failed swap"
)

// Transaction is a transaction of a customer or of an administrator.
type Transaction struct {
	Statements []string
	Phase      Phase
	// PointIndex is the number of failpoints that pass first in PhaseBeforeFence.
	// The transaction runs at the last one before the fence if there are fewer.
	PointIndex int
	// PointName, if set, is the only failpoint that PointIndex counts.
	PointName string
	// Isolation is empty for READ COMMITTED.
	Isolation   string
	IsSuperuser bool
	// StaysOpen delays the commit until the landing has continued.
	StaysOpen bool
	// HoldsLocks delays the commit across failpoints, because the proposal must wait for one of its locks. Its case has no other transaction.
	HoldsLocks bool
	// IsMaintenance means that Statements are queries, which return commands that run outside a transaction.
	IsMaintenance bool
	// HeldTable, if set, is a list of tables that another session holds meanwhile, which interrupts those commands.
	HeldTable string
}

// CasesPerScenario is the length of [Scenario.Cases].
const CasesPerScenario = 12

// GenerateScenario returns the same scenario for the same seed.
func GenerateScenario(seed uint64) Scenario {
	g := newGenerator(seed)
	scenario := Scenario{Seed: seed, Setup: g.generateSchema()}
	for range CasesPerScenario {
		scenario.Cases = append(scenario.Cases, g.generateCase())
	}
	scenario.Simplifications = g.simplifications
	return scenario
}
