package decompose

import (
	"context"
	_ "embed"
	"fmt"

	"github.com/pgland/pgland/internal/catalog"
)

//go:embed schema.sql
var schemaQuery string

// Schema is a catalog with the routines and triggers that a proof must see into.
type Schema struct {
	Catalog *catalog.Catalog `json:"-"`
	// Functions has every function of each name, in any schema.
	Functions map[string][]function `json:"functions"`
	// Operators has the functions behind the user-defined operators of each name.
	Operators map[string][]string `json:"operators"`
	// CastFunctions names the functions behind user-defined casts.
	CastFunctions []string `json:"cast_functions"`
	// Triggers has the enabled triggers that users created.
	Triggers []triggerRecord `json:"triggers"`
	// Views has the views with aggregates that the session may read.
	Views []view `json:"views"`
	// RuleTableOIDs lists the tables that have rules.
	RuleTableOIDs []uint32 `json:"rule_table_oids"`
}

type function struct {
	OID         uint32 `json:"oid"`
	IsBuiltIn   bool   `json:"is_built_in"`
	IsAggregate bool   `json:"is_aggregate"`
	// Volatility is pg_proc.provolatile.
	Volatility string `json:"volatility"`
	Language   string `json:"language"`
	// HasOwnContext is true for SECURITY DEFINER or a SET clause.
	HasOwnContext bool `json:"has_own_context"`
	// Definition is set for a user's function in SQL or PL/pgSQL.
	Definition string `json:"definition"`
}

type triggerRecord struct {
	TableOID     uint32 `json:"table_oid"`
	FunctionOID  uint32 `json:"function_oid"`
	FunctionName string `json:"function_name"`
	Definition   string `json:"definition"`
}

// LoadSchema reads what tables lacks, in a session with the proposal's search path.
func LoadSchema(ctx context.Context, querier catalog.Querier, tables *catalog.Catalog) (*Schema, error) {
	schema := &Schema{Catalog: tables}
	if err := querier.QueryRow(ctx, schemaQuery).Scan(schema); err != nil {
		return nil, fmt.Errorf("load the functions and triggers: %w", err)
	}
	schema.Catalog = tables
	return schema, nil
}

// Obstacle says why SQL cannot be executed key by key.
type Obstacle struct {
	// Construct is a clause that completes "the statement cannot be split because".
	Construct string
	// Rewrite is a sentence that says what would fit.
	Rewrite string
}

func (o *Obstacle) Error() string { return o.Construct }

// NewObstacle returns an *Obstacle whose Construct is formatted.
func NewObstacle(rewrite, format string, arguments ...any) error {
	return &Obstacle{Construct: fmt.Sprintf(format, arguments...), Rewrite: rewrite}
}

// The rewrites that several obstacles suggest.
const (
	rewritePrecompute = "Store those values in a separate table with an earlier proposal, and join it by key."
	rewritePlainForm  = "Write it as a plain UPDATE, DELETE, MERGE or INSERT ... SELECT."
	rewriteSearchPath = "Write the value as a literal."
	rewriteInline     = "Write the expression with built-in functions, or read the tables with a join."
	rewriteAliases    = "Give each table its own alias, and qualify columns with only that alias."
)
