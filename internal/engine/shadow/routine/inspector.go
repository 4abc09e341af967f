// Package routine proves that expressions, functions and row triggers give the same
// result in staging's many transactions as in one, and rewrites them to do so.
//
// Code qualifies if it only queries tables, and calls only allowlisted built-in functions.
// Where it reads the transaction's time, [Inspector.Rewrite] substitutes a constant, and
// a user's function that does is replaced by a copy with that substitution.
//
// PostgreSQL has bound the calls in a statement. It binds those in a function's body only
// when they run, so there every function that a name could denote must qualify.
package routine

import (
	"context"
	_ "embed" // The catalog queries are embedded files.
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	//go:embed functions.sql
	functionsQuery string
	//go:embed domain_checks.sql
	domainChecksQuery string
)

// Traits says on what, besides rows, a result depends.
type Traits struct {
	// UsesTime is true for now() and its equivalents.
	UsesTime bool
	// AddsToTime is true if that time is an operand of a sum, as in a deadline.
	AddsToTime bool
	// GeneratesValues is true for random values, sequences and clock readings.
	GeneratesValues bool
	// ReadsClock is true for those that contain the time of the call.
	ReadsClock bool
	// UsesSequences is true for nextval, which also changes the session's state.
	UsesSequences bool
	// LimitsWidth is true for a function or a cast that can truncate the text of a number.
	LimitsWidth bool
	// ReadsUser is true for CURRENT_USER and its equivalents.
	ReadsUser bool
	// TableNames has the names, without their schemas, of the tables that functions read.
	TableNames []string
	// HasImmutableReader is true if one of those functions is declared IMMUTABLE, so that the planner evaluates it.
	HasImmutableReader bool
}

// describe completes "it", or returns "" if the result depends on nothing but rows.
func (t *Traits) describe() string {
	switch {
	case len(t.TableNames) > 0:
		return "reads the table " + t.TableNames[0]
	case t.UsesTime || t.GeneratesValues || t.ReadsUser:
		return "reads the time or the user, or generates values"
	}
	return ""
}

// Add makes t include other.
func (t *Traits) Add(other Traits) {
	t.UsesTime = t.UsesTime || other.UsesTime
	t.AddsToTime = t.AddsToTime || other.AddsToTime
	t.GeneratesValues = t.GeneratesValues || other.GeneratesValues
	t.ReadsClock = t.ReadsClock || other.ReadsClock
	t.UsesSequences = t.UsesSequences || other.UsesSequences
	t.LimitsWidth = t.LimitsWidth || other.LimitsWidth
	t.ReadsUser = t.ReadsUser || other.ReadsUser
	t.HasImmutableReader = t.HasImmutableReader || other.HasImmutableReader
	t.TableNames = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.TableNames, other.TableNames))))
}

// function is an element of the result of functions.sql.
type function struct {
	OID              uint32 `json:"oid"`
	Name             string `json:"name"`
	IsBuiltIn        bool   `json:"is_built_in"`
	IsAggregate      bool   `json:"is_aggregate"`
	IsPure           bool   `json:"is_pure"`
	Extension        string `json:"extension"`
	Signature        string `json:"signature"`
	IsStrict         bool   `json:"is_strict"`
	Volatility       string `json:"volatility"`
	Language         string `json:"language"`
	MinArgumentCount int    `json:"min_argument_count"`
	MaxArgumentCount int    `json:"max_argument_count"`
	IsDefiner        bool   `json:"is_definer"`
	// Settings has NAME=VALUE for each SET clause.
	Settings []string `json:"settings"`
	// CalledOIDs is nil unless PostgreSQL has bound the body. It omits built-in functions.
	CalledOIDs []uint32 `json:"called_oids"`
	// Definition is set for a user's function in SQL or PL/pgSQL.
	Definition string `json:"definition"`
}

func (f *function) hasOwnContext() bool { return f.IsDefiner || len(f.Settings) > 0 }

// inspection identifies a function, and how the names in its body are resolved.
type inspection struct {
	oid            uint32
	hasUnknownPath bool
}

// reference holds the parameters of functions.sql.
type reference struct {
	kind           string
	schema         string
	name           string
	hasUnknownPath bool
}

// Inspector inspects the code of one plan. Every error that the code causes is an
// *unsupported.Error. Only Rewrite and ListDefinitions are safe for concurrent use.
type Inspector struct {
	connection *pgx.Conn
	now        time.Time
	candidates map[reference][]*function
	// traits has the traits of each function whose inspection has ended, and nil during it.
	traits map[inspection]*Traits
	// inspectionOrder lists the OIDs of users' functions as their inspections ended.
	inspectionOrder []uint32
	inspectedTypes  map[string]bool
	// clockReaders has each function that reads the transaction's time, by the name in its calls.
	clockReaders map[reference]*function
	settingNames []string
	// functionSettingNames has the names in the SET clauses of the inspected functions.
	functionSettingNames []string
	mayCatchLockTimeout  bool
}

// NewInspector returns an Inspector that resolves names as connection does, and
// substitutes now for the transaction's time.
func NewInspector(connection *pgx.Conn, now time.Time) *Inspector {
	return &Inspector{
		connection:     connection,
		now:            now,
		candidates:     map[reference][]*function{},
		traits:         map[inspection]*Traits{},
		inspectedTypes: map[string]bool{},
		clockReaders:   map[reference]*function{},
	}
}

func (i *Inspector) listCandidates(ctx context.Context, name reference) ([]*function, error) {
	candidates, isLoaded := i.candidates[name]
	if isLoaded {
		return candidates, nil
	}
	err := i.connection.QueryRow(ctx, functionsQuery, name.kind, name.schema, name.name, name.hasUnknownPath).Scan(&candidates)
	if err != nil {
		return nil, fmt.Errorf("resolve %s %s: %w", name.kind, name.name, err)
	}
	i.candidates[name] = candidates
	return candidates, nil
}

func newOIDReference(oid uint32) reference { return reference{kind: "oid", name: fmt.Sprint(oid)} }

func newCallReference(call *pg.FuncCall) reference {
	schema, name := syntax.SplitName(call.Funcname)
	return reference{kind: "function", schema: schema, name: name}
}

// InspectStatement inspects the expressions of bound, but not the tables that it names.
func (i *Inspector) InspectStatement(ctx context.Context, bound *relational.Bound) (Traits, error) {
	statements, err := syntax.Parse(bound.SQL)
	if err != nil {
		return Traits{}, err
	}
	walker := &treeWalker{Inspector: i, bound: bound}
	for _, called := range bound.Functions {
		if called.IsOperatorOrCast && !called.IsBuiltIn {
			err = i.requireConstant(ctx, newOIDReference(called.OID))
			if err != nil {
				return Traits{}, err
			}
		}
	}
	err = walker.inspectTree(ctx, statements[0].Node)
	return walker.found, err
}

// inspectExpression inspects sql, which is from pg_get_expr.
func (i *Inspector) inspectExpression(ctx context.Context, sql string) (Traits, error) {
	expression := syntax.ParseExpression(sql)
	if expression == nil {
		return Traits{}, unsupported.New(unsupported.UseBuiltIns, "the expression %s cannot be parsed", sql)
	}
	walker := &treeWalker{Inspector: i}
	err := walker.inspectTree(ctx, expression)
	return walker.found, err
}

// RequireConstantExpression is inspectExpression for sql that cannot be rewritten, such
// as a constraint. Its value must depend on its row alone.
func (i *Inspector) RequireConstantExpression(ctx context.Context, sql string) error {
	traits, err := i.inspectExpression(ctx, sql)
	if err == nil && traits.describe() != "" {
		return unsupported.New(unsupported.UseRanges, "the constraint or generated column %s %s", sql, traits.describe())
	}
	return err
}

// InspectDefault inspects a column's default, which is from pg_get_expr.
func (i *Inspector) InspectDefault(ctx context.Context, sql string) (Traits, error) {
	traits, err := i.inspectExpression(ctx, sql)
	if err == nil && len(traits.TableNames) > 0 {
		return traits, unsupported.New("List that column in the INSERT.", "the default %s %s", sql, traits.describe())
	}
	return traits, err
}

// InspectType inspects the domain constraints that a value of the type named typeName must meet.
func (i *Inspector) InspectType(ctx context.Context, typeName string) error {
	if i.inspectedTypes[typeName] {
		return nil
	}
	i.inspectedTypes[typeName] = true
	rows, _ := i.connection.Query(ctx, domainChecksQuery, typeName)
	conditions, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for index := 0; err == nil && index < len(conditions); index++ {
		err = i.RequireConstantExpression(ctx, conditions[index])
	}
	i.inspectedTypes[typeName] = err == nil
	return err
}

// ListFunctionOIDs returns the users' functions that an inspection has considered.
func (i *Inspector) ListFunctionOIDs() []uint32 {
	var oids []uint32
	for _, candidates := range i.candidates {
		for _, candidate := range candidates {
			if candidate.Definition != "" {
				oids = append(oids, candidate.OID)
			}
		}
	}
	return oids
}

// ListSettingNames returns, in order, the settings that the inspected code reads with current_setting.
func (i *Inspector) ListSettingNames() []string {
	return slices.Compact(slices.Sorted(slices.Values(i.settingNames)))
}

// DefinesSetting reports whether an inspected function has a SET clause for the custom setting name.
func (i *Inspector) DefinesSetting(name string) bool {
	return strings.Contains(name, ".") && slices.Contains(i.functionSettingNames, name)
}

// requireConstant inspects the functions of name, whose calls cannot be rewritten.
func (i *Inspector) requireConstant(ctx context.Context, name reference) error {
	candidates, err := i.listCandidates(ctx, name)
	if err != nil {
		return err
	}
	for _, candidate := range candidates {
		known, hasBegun := i.traits[inspection{candidate.OID, true}]
		if hasBegun && known == nil {
			continue // An operator's function may use an operator of the same name.
		}
		traits, err := i.inspectFunction(ctx, candidate, true)
		if err != nil {
			return err
		}
		if traits.describe() != "" {
			return unsupported.New(unsupported.UseBuiltIns, "function %s may be called implicitly, and %s", candidate.Name, traits.describe())
		}
	}
	return nil
}

func (i *Inspector) inspectFunction(ctx context.Context, called *function, hasUnknownPath bool) (Traits, error) {
	key := inspection{called.OID, hasUnknownPath}
	known, hasBegun := i.traits[key]
	if known != nil {
		return *known, nil
	}
	traits, isAllowed := getCompiledTraits(called)
	switch {
	case isAllowed:
		i.traits[key] = &traits
		return traits, nil
	case hasBegun:
		return traits, unsupported.New(unsupported.UseBuiltIns, "function %s may be recursive", called.Name)
	case called.Definition == "" && !called.IsBuiltIn && !called.IsAggregate:
		remedy := fmt.Sprintf("If it reads and writes no table, have an administrator run `%s`.", declaration.Pure.FormatCommand(called.Signature))
		return traits, unsupported.New(remedy, "function %s may depend on more than its arguments", called.Name)
	case called.Definition == "":
		return traits, unsupported.New(unsupported.UseBuiltIns, "function %s may depend on more than its arguments", called.Name)
	}
	i.traits[key] = nil
	for _, setting := range called.Settings {
		name, _, _ := strings.Cut(setting, "=")
		i.functionSettingNames = append(i.functionSettingNames, strings.ToLower(name))
	}
	walker := &treeWalker{Inspector: i, hasUnknownPath: hasUnknownPath || called.hasOwnContext()}
	err := walker.inspectBody(ctx, called, nil)
	if err != nil {
		delete(i.traits, key)
		return traits, err
	}
	walker.found.Add(Traits{HasImmutableReader: called.Volatility == "i" && len(walker.found.TableNames) > 0})
	i.traits[key] = &walker.found
	i.inspectionOrder = append(i.inspectionOrder, called.OID)
	return walker.found, nil
}

// ListReadTableNames returns Traits.TableNames for the function with the given OID.
func (i *Inspector) ListReadTableNames(ctx context.Context, oid uint32) ([]string, error) {
	candidates, err := i.listCandidates(ctx, newOIDReference(oid))
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	traits, err := i.inspectFunction(ctx, candidates[0], false)
	return traits.TableNames, err
}

// InspectFunction requires that the function with the given OID reads no table, whichever session calls it.
func (i *Inspector) InspectFunction(ctx context.Context, oid uint32) error {
	candidates, err := i.listCandidates(ctx, newOIDReference(oid))
	if err != nil || len(candidates) == 0 {
		return err
	}
	traits, err := i.inspectFunction(ctx, candidates[0], true)
	if err == nil && len(traits.TableNames) > 0 {
		return unsupported.New(unsupported.UseBuiltIns, "function %s %s", candidates[0].Name, traits.describe())
	}
	return err
}
