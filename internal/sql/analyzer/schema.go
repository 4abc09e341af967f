package analyzer

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/internal/sql/footprint/filter"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

var (
	//go:embed relations.sql
	relationsQuery string
	//go:embed table.sql
	tableQuery string
	//go:embed functions.sql
	functionsQuery string
	//go:embed implicit_code.sql
	implicitCodeQuery string
	//go:embed code_objects.sql
	codeObjectsQuery string
)

// schema loads, on demand, the definitions that the catalog lacks, and caches
// them with it. After a failed query it returns empty results, and err is set.
type schema struct {
	ctx     context.Context // It lives only for one call of Analyze.
	querier catalog.Querier
	catalog *catalog.Catalog
	err     error
	// tables makes each definition unique within one analysis.
	tables map[uint32]*tableDefinition
	// prefetched holds definitions as the database returned them.
	prefetched map[uint32]*tableDefinition
	// objects holds the OIDs of the definitions that were returned.
	objects map[uint32]bool
	// file is nil unless the schema omits the triggers that it skips.
	file *proposal.File
	createdObjects
}

// definitionKey identifies the result of one query.
type definitionKey struct {
	query    *string
	argument any
}

// loadDefinition returns the single value of query, after complete has derived its other fields.
func loadDefinition[T any](s *schema, query *string, argument any, complete func(T) error) T {
	var empty T
	if s.err != nil {
		return empty
	}
	definition, err := catalog.LoadOnce(s.catalog, definitionKey{query, argument}, func() (loaded T, err error) {
		arguments := slices.DeleteFunc([]any{argument}, func(value any) bool { return value == nil })
		if err = s.queryJSON(&loaded, *query, arguments...); err == nil && complete != nil {
			err = complete(loaded)
		}
		return loaded, err
	})
	if err != nil {
		s.err = fmt.Errorf("load the definitions of %v: %w", argument, err)
		return empty
	}
	return definition
}

func (s *schema) queryJSON(destination any, query string, arguments ...any) error {
	var text []byte
	err := s.querier.QueryRow(s.ctx, "SELECT pgland.escape_text(("+query+")::text)", arguments...).Scan(&text)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, destination)
}

// foreignKey is a foreign key between the roots of two partition trees.
type foreignKey struct {
	catalog.ForeignKey
	childOID uint32
	// key is equal for the copies of a constraint on the partitions of a table.
	key string
}

// listForeignKeys returns the foreign keys from and to a root table.
func (s *schema) listForeignKeys(rootOID uint32) []foreignKey {
	byTable, _ := catalog.LoadOnce(s.catalog, definitionKey{}, func() (map[uint32][]foreignKey, error) { return indexForeignKeys(s.catalog), nil })
	return byTable[rootOID]
}

func indexForeignKeys(tables *catalog.Catalog) map[uint32][]foreignKey {
	byTable, isListed := map[uint32][]foreignKey{}, map[string]bool{}
	for _, table := range tables.Tables {
		for _, constraint := range table.ForeignKeys {
			parent := tables.GetRoot(constraint.ReferencedOID)
			if parent == nil {
				continue
			}
			constraint.ReferencedOID = parent.OID
			current := foreignKey{ForeignKey: constraint, childOID: table.RootOID, key: fmt.Sprintf("%d %#v", table.RootOID, constraint)}
			if isListed[current.key] {
				continue
			}
			isListed[current.key] = true
			for _, oid := range slices.Compact([]uint32{table.RootOID, parent.OID}) {
				byTable[oid] = append(byTable[oid], current)
			}
		}
	}
	return byTable
}

type relationDefinition struct {
	OID            uint32 `json:"oid"`
	Schema         string `json:"schema"`
	IsVisible      bool   `json:"is_visible"`
	HasSchemaUsage bool   `json:"has_schema_usage"`
	IsSequence     bool   `json:"is_sequence"`
	ViewDefinition string `json:"view_definition"`
	// InterceptsWrites is true for a view with triggers, rules or defaults.
	InterceptsWrites bool `json:"intercepts_writes"`

	// viewQuery is nil if the definition cannot be parsed.
	viewQuery *pg.Node
}

type tableDefinition struct {
	*catalog.Table    `json:"-"`
	EstimatedRowCount float64               `json:"estimated_row_count"`
	HasRules          bool                  `json:"has_rules"`
	Attributes        map[string]*attribute `json:"attributes"`
	Policies          []string              `json:"policies"`
	PartitionColumns  []string              `json:"partition_columns"`
	Triggers          []*triggerDefinition  `json:"triggers"`
	UniqueIndexes     []uniqueIndex         `json:"unique_indexes"`
	Expressions       []string              `json:"expressions"`
	// Indexes has, by name, the indexes of the table itself.
	Indexes map[string]indexDefinition `json:"indexes"`

	// expressionTrees has a nil entry for each of Expressions that cannot be parsed.
	expressionTrees []*pg.Node
	description     footprint.Table
}

type attribute struct {
	catalog.Column `json:"-"`
	BaseTypeOID    uint32 `json:"base_type_oid"`
	BaseTypeName   string `json:"base_type_name"`
	IsEnum         bool   `json:"is_enum"`
	IsIdentity     bool   `json:"is_identity"`
	Default        string `json:"default"`
	// DomainDefault is the default of the column's domain, if the column has none.
	DomainDefault string `json:"domain_default"`
	// IdentitySequence names the sequence of one of the table's identity columns.
	IdentitySequence string `json:"identity_sequence"`
	// DomainChecks has, for a column of a domain, the constraints of all domains over its base type.
	DomainChecks []string `json:"domain_checks"`
	// Collation is a qualified name, or empty.
	Collation string `json:"collation"`

	class             filter.Class
	defaultExpression *pg.Node
}

type triggerDefinition struct {
	Definition   string `json:"definition"`
	FunctionName string `json:"function_name"`
	FunctionOID  uint32 `json:"function_oid"`
	TableOID     uint32 `json:"table_oid"`
	// IsConditional is true if it may not fire in some partition, because it is disabled there or absent.
	IsConditional bool `json:"is_conditional"`

	// statement is nil if the definition cannot be parsed.
	statement *pg.CreateTrigStmt
}

type indexDefinition struct {
	// Columns lists the columns of the key, its expressions and the predicate.
	Columns   []string `json:"columns"`
	Predicate string   `json:"predicate"`
}

type uniqueIndex struct {
	// Columns omits the expressions.
	Columns []string `json:"columns"`
	// ExpressionColumns lists the columns that expressions and the predicate use.
	ExpressionColumns []string `json:"expression_columns"`
	HasCustomEquality bool     `json:"has_custom_equality"`
	IsDeferrable      bool     `json:"is_deferrable"`
	// HasCustomComparison is HasCustomEquality for values other than NULL.
	HasCustomComparison bool `json:"has_custom_comparison"`
	// Expressions is a list with commas, or empty.
	Expressions string `json:"expressions"`
	Predicate   string `json:"predicate"`
}

type functionDefinition struct {
	OID            uint32   `json:"oid"`
	IsBuiltin      bool     `json:"is_builtin"`
	Language       string   `json:"language"`
	Volatility     string   `json:"volatility"`
	Extension      string   `json:"extension"`
	IsPure         bool     `json:"is_pure"`
	IsTrigger      bool     `json:"is_trigger"`
	IsDefiner      bool     `json:"is_definer"`
	SettingNames   []string `json:"setting_names"`
	Definition     string   `json:"definition"`
	IsAggregate    bool     `json:"is_aggregate"`
	AcceptsNull    bool     `json:"accepts_null"`
	Name           string   `json:"name"`
	ComponentNames []string `json:"component_names"`

	// body is nil unless the function is in SQL or PL/pgSQL and could be parsed.
	body       *syntax.Procedure
	parameters []*pg.Node
	// resultTypeName is the unqualified name of the result's type, if the definition could be parsed.
	resultTypeName string
	// rowTypeBody is set if only syntax.ParseFunctionWithRowTypes can parse the function.
	rowTypeBody *syntax.Procedure
	// summary is cached here if isTemporary, which means that the file creates the function.
	summary     *codeSummary
	isTemporary bool
}

func (s *schema) listRelations(name string) []relationDefinition {
	relations := loadDefinition(s, &relationsQuery, name, func(relations []relationDefinition) error {
		for index, relation := range relations {
			if relation.ViewDefinition != "" {
				relations[index].viewQuery = parseStatement(relation.ViewDefinition)
			}
		}
		return nil
	})
	for _, relation := range relations {
		s.objects[relation.OID] = true
	}
	return relations
}

func (s *schema) listFunctions(name string) []*functionDefinition {
	functions := loadDefinition(s, &functionsQuery, name, func(functions []*functionDefinition) error {
		for _, function := range functions {
			function.parseBody()
		}
		return nil
	})
	for _, function := range functions {
		s.objects[function.OID] = true
	}
	return s.addTemporaryFunctions(name, functions)
}

// findFunction returns nil if the function has been dropped.
func (s *schema) findFunction(name string, oid uint32) *functionDefinition {
	for _, function := range s.listFunctions(name) {
		if function.OID == oid {
			return function
		}
	}
	return nil
}

func (s *schema) getImplicitCode() implicitCode {
	return loadDefinition[implicitCode](s, &implicitCodeQuery, nil, nil)
}

func (s *schema) listCodeObjects() []uint32 {
	return loadDefinition[[]uint32](s, &codeObjectsQuery, nil, nil)
}

// changesContext reports whether f runs as another user or under other settings than its caller.
func (f *functionDefinition) changesContext() bool {
	return !f.IsBuiltin && (f.IsDefiner || len(f.SettingNames) > 0)
}

func (f *functionDefinition) isCompiled() bool { return f.Language == "c" || f.Language == "internal" }

// isTableFree reports whether f has no body to analyze, and is known to read no table.
func (f *functionDefinition) isTableFree() bool {
	return f.IsPure || f.isCompiled() && f.Extension != "" && (f.Volatility == "i" || slices.Contains(tableFreeExtensions, f.Extension))
}

func (f *functionDefinition) parseBody() {
	statement := parseStatement(f.Definition).GetCreateFunctionStmt()
	if statement == nil {
		return
	}
	f.parameters = statement.Parameters
	_, f.resultTypeName = syntax.SplitName(statement.ReturnType.GetNames())
	if body, err := syntax.ParseFunction(f.Definition, statement); err == nil {
		f.body = body
	} else if body, err := syntax.ParseFunctionWithRowTypes(f.Definition, statement); err == nil {
		f.rowTypeBody = body
	}
}

// getTable returns nil if the catalog has no table with this OID.
func (s *schema) getTable(oid uint32) *tableDefinition {
	return s.getTableWith(oid, nil)
}

// getTableWith is getTable for a caller that will also need relatedOIDs. It loads them
// in the same query, because planning that query takes longer than executing it.
func (s *schema) getTableWith(oid uint32, relatedOIDs []uint32) *tableDefinition {
	if s.tables[oid] != nil || s.catalog.GetTable(oid) == nil || s.err != nil {
		return s.tables[oid]
	}
	table, err := catalog.LoadOnce(s.catalog, definitionKey{&tableQuery, oid}, func() (*tableDefinition, error) {
		if s.prefetched[oid] == nil {
			query := "SELECT json_object_agg(table_oid, (" + tableQuery + ")) FROM unnest($1::oid[]) table_oid"
			err := s.queryJSON(&s.prefetched, query, append(slices.Clip(relatedOIDs), oid))
			if err != nil {
				return nil, err
			}
		}
		return s.prefetched[oid], s.prefetched[oid].complete(s, oid)
	})
	if err != nil {
		s.err = fmt.Errorf("load the definition of %s: %w", s.catalog.GetTable(oid).QualifiedName, err)
		return nil
	}
	s.tables[oid] = s.omitSkippedTriggers(table)
	return s.tables[oid]
}

// omitSkippedTriggers does not change table, which the catalog caches.
func (s *schema) omitSkippedTriggers(table *tableDefinition) *tableDefinition {
	if s.file == nil || len(s.file.SkippedTriggers) == 0 {
		return table
	}
	filtered := *table
	filtered.Triggers = slices.DeleteFunc(slices.Clone(table.Triggers), func(trigger *triggerDefinition) bool {
		return trigger.TableOID == table.RootOID && s.file.SkipsTrigger(s.catalog, table.RootOID, trigger.statement.GetTrigname())
	})
	return &filtered
}

func (t *tableDefinition) complete(s *schema, oid uint32) error {
	t.Table = s.catalog.GetTable(oid)
	t.description = footprint.DescribeTable(s.catalog, oid)
	implicit := s.getImplicitCode()
	for _, column := range t.Columns {
		current := t.Attributes[column.Name]
		if current == nil {
			return fmt.Errorf("column %q of %s was dropped during the analysis", column.Name, t.QualifiedName)
		}
		current.Column, current.defaultExpression = column, syntax.ParseExpression(current.Default)
		if column.IsDeterministic && !column.IsGenerated { // The feed omits generated columns.
			if current.class = filter.GetClass(current.BaseTypeOID); current.IsEnum {
				current.class = filter.ClassEnum
			}
		}
		if implicit.overloadsComparison(current) {
			current.class = ""
		}
	}
	for _, text := range t.Expressions {
		t.expressionTrees = append(t.expressionTrees, syntax.ParseExpression(text))
	}
	for _, trigger := range t.Triggers {
		trigger.statement = parseStatement(trigger.Definition).GetCreateTrigStmt()
	}
	return s.err
}

// hasInheritanceChildren is true for a parent in plain inheritance, whose
// children have their own keys, triggers and constraints.
func (t *tableDefinition) hasInheritanceChildren() bool {
	return t.Kind != catalog.KindPartitioned && len(t.ChildOIDs) > 0
}

// isInvalidKey reports whether key has a number that its integer column cannot hold.
func (t *tableDefinition) isInvalidKey(key []string) bool {
	bitSizes := map[uint32]int{pgtype.Int2OID: 16, pgtype.Int4OID: 32, pgtype.Int8OID: 64}
	for index, name := range t.Key {
		if bitSize, isInteger := bitSizes[t.Attributes[name].BaseTypeOID]; isInteger {
			if _, err := strconv.ParseInt(key[index], 10, bitSize); err != nil {
				return true
			}
		}
	}
	return false
}

// parseStatement returns nil unless sql is one valid statement.
func parseStatement(sql string) *pg.Node {
	if statements, err := syntax.Parse(sql); err == nil && len(statements) == 1 {
		return statements[0].Node
	}
	return nil
}
