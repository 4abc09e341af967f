package footprint

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/footprint/filter"
	"github.com/pgland/pgland/internal/proposal/syntax"
)

var (
	//go:embed relations.sql
	relationsQuery string
	//go:embed table.sql
	tableQuery string
	//go:embed functions.sql
	functionsQuery string
	//go:embed implicit_functions.sql
	implicitFunctionsQuery string
)

// schema loads, on demand and once, the definitions that the catalog lacks.
// After a failed query it returns empty results, and err is set.
type schema struct {
	ctx     context.Context //nolint:containedctx // It lives only for one call of Analyze.
	querier catalog.Querier
	catalog *catalog.Catalog
	err     error

	relations map[string][]relationDefinition
	tables    map[uint32]*tableDefinition
	functions map[string][]*functionDefinition
	// foreignKeys holds, by root OID, the foreign keys from and to each table.
	foreignKeys map[uint32][]foreignKey
}

// foreignKey is a foreign key between the roots of two partition trees.
type foreignKey struct {
	catalog.ForeignKey
	childOID uint32
	// key is equal for the copies of a constraint on the partitions of a table.
	key string
}

func (s *schema) listForeignKeys(rootOID uint32) []foreignKey {
	if s.foreignKeys == nil {
		s.foreignKeys = map[uint32][]foreignKey{}
		isListed := map[string]bool{}
		for _, table := range s.catalog.Tables {
			for _, constraint := range table.ForeignKeys {
				parent := s.catalog.GetRoot(constraint.ReferencedOID)
				if parent == nil {
					continue
				}
				constraint.ReferencedOID = parent.OID
				current := foreignKey{ForeignKey: constraint, childOID: table.RootOID, key: fmt.Sprintf("%d %#v", table.RootOID, constraint)}
				for _, oid := range slices.Compact([]uint32{table.RootOID, parent.OID}) {
					if !isListed[current.key] {
						s.foreignKeys[oid] = append(s.foreignKeys[oid], current)
					}
				}
				isListed[current.key] = true
			}
		}
	}
	return s.foreignKeys[rootOID]
}

type relationDefinition struct {
	OID            uint32 `json:"oid"`
	Schema         string `json:"schema"`
	IsVisible      bool   `json:"is_visible"`
	IsSystem       bool   `json:"is_system"`
	ViewDefinition string `json:"view_definition"`
	// InterceptsWrites is true for a view with triggers, rules or defaults.
	InterceptsWrites bool `json:"intercepts_writes"`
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
	FunctionNames     []string              `json:"function_names"`

	description Table
}

type attribute struct {
	catalog.Column `json:"-"`
	BaseTypeOID    uint32 `json:"base_type_oid"`
	BaseTypeName   string `json:"base_type_name"`
	IsEnum         bool   `json:"is_enum"`
	IsIdentity     bool   `json:"is_identity"`
	Default        string `json:"default"`

	class             filter.Class
	defaultExpression *pg.Node
}

type triggerDefinition struct {
	Definition   string `json:"definition"`
	FunctionName string `json:"function_name"`
	FunctionOID  uint32 `json:"function_oid"`

	// statement is nil if the definition cannot be parsed.
	statement *pg.CreateTrigStmt
}

type uniqueIndex struct {
	// Columns omits the expressions.
	Columns []string `json:"columns"`
	// ExpressionColumns lists the columns that expressions and the predicate use.
	ExpressionColumns []string `json:"expression_columns"`
	HasCustomEquality bool     `json:"has_custom_equality"`
}

type functionDefinition struct {
	OID             uint32 `json:"oid"`
	IsBuiltin       bool   `json:"is_builtin"`
	Language        string `json:"language"`
	Volatility      string `json:"volatility"`
	Extension       string `json:"extension"`
	IsTrigger       bool   `json:"is_trigger"`
	ChangesSettings bool   `json:"changes_settings"`
	DefinesSettings bool   `json:"defines_settings"`
	Definition      string `json:"definition"`
	IsAggregate     bool   `json:"is_aggregate"`

	// body is nil unless the function is in SQL or PL/pgSQL and could be parsed.
	body       *syntax.Procedure
	parameters []*pg.Node
}

func (s *schema) load(destination any, query string, arguments ...any) {
	if s.err != nil {
		return
	}
	if err := s.querier.QueryRow(s.ctx, query, arguments...).Scan(destination); err != nil {
		s.err = fmt.Errorf("load the definitions of %v: %w", arguments, err)
	}
}

func (s *schema) listRelations(name string) []relationDefinition {
	relations, isLoaded := s.relations[name]
	if !isLoaded {
		s.load(&relations, relationsQuery, name)
		s.relations[name] = relations
	}
	return relations
}

func (s *schema) listFunctions(name string) []*functionDefinition {
	functions, isLoaded := s.functions[name]
	if !isLoaded {
		s.load(&functions, functionsQuery, name)
		for _, function := range functions {
			function.parseBody()
		}
		s.functions[name] = functions
	}
	return functions
}

func (f *functionDefinition) parseBody() {
	statement := parseStatement(f.Definition).GetCreateFunctionStmt()
	if statement == nil {
		return
	}
	f.parameters = statement.Parameters
	if body, err := syntax.ParseFunction(f.Definition, statement); err == nil {
		f.body = body
	}
}

// getTable returns nil if the catalog has no table with this OID.
func (s *schema) getTable(oid uint32) *tableDefinition {
	if table := s.tables[oid]; table != nil || s.catalog.GetTable(oid) == nil {
		return table
	}
	table := &tableDefinition{}
	s.load(table, tableQuery, oid)
	table.Table, table.description = s.catalog.GetTable(oid), describeTable(s.catalog, oid)
	for _, column := range table.Columns {
		current := table.Attributes[column.Name]
		if current == nil {
			if s.err == nil {
				s.err = fmt.Errorf("column %q of %s was dropped during the analysis", column.Name, table.QualifiedName)
			}
			return nil
		}
		current.Column, current.defaultExpression = column, parseExpression(current.Default)
		if column.IsDeterministic && !column.IsGenerated { // The feed omits generated columns.
			if current.class = filter.GetClass(current.BaseTypeOID); current.IsEnum {
				current.class = filter.ClassEnum
			}
		}
	}
	for _, trigger := range table.Triggers {
		trigger.statement = parseStatement(trigger.Definition).GetCreateTrigStmt()
	}
	s.tables[oid] = table
	return table
}

func describeTable(tables *catalog.Catalog, oid uint32) Table {
	table := tables.GetTable(oid)
	description := Table{Name: table.QualifiedName, RootOID: table.RootOID, IsCovered: true}
	for index, leaf := range tables.ListLeaves(oid) {
		description.Leaves = append(description.Leaves, leaf.OID)
		description.IsCovered = description.IsCovered && leaf.Coverage != catalog.CoverageNone
		identity := slices.Sorted(slices.Values(leaf.ReplicaIdentity))
		if index == 0 {
			description.Identity = identity
		}
		if !slices.Equal(identity, description.Identity) || leaf.HasFullIdentity {
			description.Identity = nil
		}
	}
	return description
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

// parseExpression returns nil unless sql is one valid expression.
func parseExpression(sql string) *pg.Node {
	if sql == "" {
		return nil
	}
	return parseStatement("SELECT WHERE " + sql).GetSelectStmt().GetWhereClause()
}
