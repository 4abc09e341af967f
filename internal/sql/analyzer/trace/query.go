package trace

// CopyPrefix starts the statement that copies a row for an update queue. The queue
// itself validates the values that are then read from the copy.
const CopyPrefix = "INSERT INTO pg_temp.pgland_copy_"

// Query describes the executions of statements whose plans differ only in their literals.
type Query struct {
	// Label is that of the step that caused them.
	Label int
	// IsStep is true for the step's own statement.
	IsStep bool
	// IsInternal is true for a statement of one of pgland's own functions.
	IsInternal bool
	// IsForeignKeyCheck is true for the statement with which PostgreSQL checks a foreign key.
	IsForeignKeyCheck bool
	// ContainsXmax is true if the text of the plan contains the name of that system column.
	ContainsXmax bool
	// IsCopy is true for a statement that starts with [CopyPrefix].
	IsCopy     bool
	Scans      []*Scan
	Conditions []*Condition
	// References lists the columns that are read outside Conditions and LockedReferences.
	References []Reference
	// LockedReferences lists those that a scan with IsLocked reads from the locked version of each row.
	LockedReferences []Reference
	// HasHiddenReferences is true if the plan omits expressions, which can read any column.
	HasHiddenReferences bool
	// FunctionNames has each name that precedes a parenthesis.
	FunctionNames []string
	// Collisions lists the tables in which ON CONFLICT found a row that it may not have written.
	Collisions []Relation
	// CollidingValues has those values of the colliding row that are known, if the statement inserts one row.
	CollidingValues []*InsertedValue
	// Upserts lists the targets of ON CONFLICT DO UPDATE.
	Upserts []Relation
}

// Relation names a table.
type Relation struct {
	Schema string `json:"Schema"`
	Name   string `json:"Relation Name"`
	// Alias is unique within a plan.
	Alias string `json:"Alias"`
}

// Scan is one use of a table that stores rows.
type Scan struct {
	Relation
	// IndexName is set for an index scan. The plan omits the conditions and the sort keys that the index implies.
	IndexName string
	// IsLocked is true if the statement locks each row that it uses until the end of its subtransaction.
	IsLocked bool
	// IsTarget is true if it also writes them.
	IsTarget bool
	// IsSource is true if a reference to one of its columns always has a value from its rows, or NULL.
	IsSource bool
	// IsCurrentOf is true for WHERE CURRENT OF.
	IsCurrentOf bool
	// IsEmpty is true if it returned no row.
	IsEmpty bool
	// HasAllColumns is true if any update of a row can matter.
	HasAllColumns bool
	// Count is a lower bound of its share of [Trace.ScanCounts].
	Count int64 `json:"-"`

	// searchCount is that share in one execution.
	searchCount int64
}

// Reference names a column, or with the name "*" all columns. If Alias is empty, it can belong to any scan.
type Reference struct {
	Alias, Name string
}
