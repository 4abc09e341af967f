package relational

import (
	"cmp"
	"context"
	_ "embed" // The catalog queries are embedded files.
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// Analysis has everything that [Lower] needs to know from the database. It can be stored as JSON.
type Analysis struct {
	// SQL is the bound statement.
	SQL         string `json:"sql"`
	Preparation string `json:"preparation,omitempty"`
	IsCheck     bool   `json:"is_check,omitempty"`
	// Settings has the statement's values of CarriedSettings. It is nil if they are those of every session.
	Settings map[string]string `json:"settings,omitempty"`
	// Functions and Relations include those of views.
	Functions []Function  `json:"functions"`
	Relations []*relation `json:"relations"`
	// FunctionTables has, for each function that depends only on its arguments and on tables, those tables.
	FunctionTables map[uint32][]uint32 `json:"function_tables"`
	// FoldableFunction names a function that reads a table through an IMMUTABLE one, or is empty.
	// A session can keep its result in a cached plan, and so cannot follow that table's changes.
	FoldableFunction string `json:"foldable_function,omitempty"`
	// InlinedFunctionOIDs are the functions whose calls SQL has as subqueries.
	InlinedFunctionOIDs []uint32 `json:"inlined_function_oids,omitempty"`
	// ColumnTypes has the types of computed columns, from the queries that TypeQueryHash identifies.
	ColumnTypes   []*dataType `json:"column_types"`
	TypeQueryHash string      `json:"type_query_hash"`
}

// CarriedSettings lists the settings that may differ between a statement and the sessions that compute its view.
var CarriedSettings = []string{"search_path", "TimeZone", "default_text_search_config"}

// systemColumns follow the other columns of a relation.
var systemColumns = []string{"ctid", "tableoid"}

// relation is a result of relation.sql.
type relation struct {
	OID uint32 `json:"oid"`
	// Schema and BoundName are those in bound SQL, and Source is both, quoted.
	Schema    string    `json:"schema"`
	BoundName string    `json:"bound_name"`
	Source    string    `json:"source"`
	Name      string    `json:"name"`
	Kind      InputKind `json:"kind"`
	LeafOIDs  []uint32  `json:"leaf_oids"`
	// Restriction says why changes of the relation cannot be followed.
	Restriction string `json:"obstacle,omitempty"`
	// Definition is the bound query of a view.
	Definition     string   `json:"definition,omitempty"`
	HasRules       bool     `json:"has_rules,omitempty"`
	HasRowSecurity bool     `json:"has_row_security,omitempty"`
	Policies       []string `json:"policies,omitempty"`
	Key            []string `json:"key"`
	IsKeyUnique    bool     `json:"is_key_unique"`
	IndexedColumns []string `json:"indexed_columns"`
	// HasCommandPolicies is true if the role may read other rows than it may write.
	HasCommandPolicies bool `json:"has_command_policies,omitempty"`
	// LeadingColumns lists the first column of each index, and ExpressionColumns those that indexes use otherwise.
	LeadingColumns    []string `json:"leading_columns"`
	ExpressionColumns []string `json:"expression_columns"`
	// PageCount, of the largest partition, and RowCount are the planner's estimates.
	PageCount int         `json:"page_count"`
	RowCount  int         `json:"row_count"`
	Columns   []attribute `json:"columns"`
}

type attribute struct {
	Name string `json:"name"`
	// TypeOIDs has the OIDs of the type and of the collation.
	TypeOIDs []uint32  `json:"type_oids"`
	Type     *dataType `json:"type"`
	IsInFeed bool      `json:"is_in_feed"`
	// HasMoney is true if the type is money or contains it.
	HasMoney bool `json:"has_money,omitempty"`
}

func (r *relation) findColumn(name string) int {
	return slices.IndexFunc(r.Columns, func(column attribute) bool { return column.Name == name })
}

func (r *relation) countUserColumns() int { return len(r.Columns) - len(systemColumns) }

// IsEquivalent reports whether a and other differ at most in the OIDs of temporary tables, as those of two sessions do.
func (a *Analysis) IsEquivalent(other *Analysis) bool {
	removeTemporaryOIDs := func(copied Analysis) Analysis {
		copied.Relations = mapSlice(copied.Relations, func(table *relation) *relation {
			if table.Kind == InputTemporary {
				table = new(*table)
				table.OID = 0
				table.LeafOIDs = nil
			}
			return table
		})
		return copied
	}
	return reflect.DeepEqual(removeTemporaryOIDs(*a), removeTemporaryOIDs(*other))
}

func (a *Analysis) findRelation(table *pg.RangeVar) *relation {
	for _, candidate := range a.Relations {
		if candidate.BoundName == table.Relname && candidate.Schema == cmp.Or(table.Schemaname, "pg_temp") {
			return candidate
		}
	}
	return nil
}

var (
	//go:embed relation.sql
	relationQuery string
	//go:embed types.sql
	typesQuery string
	//go:embed hidden_operator.sql
	hiddenOperatorQuery string
)

// Analyze binds and describes a statement of a change or an effect query: SELECT,
// INSERT, UPDATE, DELETE, MERGE or CREATE TABLE AS. connection must have the
// temporary tables that it reads. Like [Bind], Analyze leaves a transaction as it was.
// The error is an [*UnsupportedError] if the statement cannot be lowered.
func Analyze(ctx context.Context, connection *pgx.Conn, sql string) (*Analysis, error) {
	return Session{Connection: connection}.Analyze(ctx, sql, false)
}

// AnalyzeCheck is [Analyze] for a query of which it matters only whether it returns a row.
func AnalyzeCheck(ctx context.Context, connection *pgx.Conn, sql string) (*Analysis, error) {
	return Session{Connection: connection}.Analyze(ctx, sql, true)
}

// Session is a connection whose open transaction can have created permanent tables, which no other session sees.
type Session struct {
	Connection *pgx.Conn
	// IsCreated reports whether the table oid is newer than that transaction. nil means that none is.
	IsCreated func(oid uint32) bool
}

// Analyze is [AnalyzeCheck] if isCheck, and otherwise [Analyze]. A created table has the kind [InputTemporary].
func (s Session) Analyze(ctx context.Context, sql string, isCheck bool) (*Analysis, error) {
	return (&analyzer{connection: s.Connection, isCreated: s.IsCreated, result: &Analysis{IsCheck: isCheck}}).run(ctx, sql)
}

type analyzer struct {
	connection *pgx.Conn
	isCreated  func(oid uint32) bool
	result     *Analysis
	// describedOIDs lists the relations in result, with the views that stand for row images.
	describedOIDs []uint32
}

func (a *analyzer) run(ctx context.Context, sql string) (*Analysis, error) {
	isCheck := a.result.IsCheck
	err := a.analyzeStatement(ctx, sql, true)
	_, isUnsupported := errors.AsType[*UnsupportedError](err)
	if isUnsupported && len(a.result.InlinedFunctionOIDs) > 0 { // A call can have a rule that its query lacks.
		a = &analyzer{connection: a.connection, isCreated: a.isCreated, result: &Analysis{IsCheck: isCheck}}
		err = a.analyzeStatement(ctx, sql, false)
	}
	if err != nil {
		return nil, err
	}
	return a.result, nil
}

func (a *analyzer) analyzeStatement(ctx context.Context, sql string, inlinesFunctions bool) error {
	a.result.FunctionTables = map[uint32][]uint32{}
	return runAndRollBack(ctx, a.connection, func() error {
		bindable, err := a.prepareStatement(ctx, sql)
		if err != nil {
			return err
		}
		bound, err := Bind(ctx, a.connection, bindable)
		if err == nil && inlinesFunctions && slices.ContainsFunc(bound.Functions, Function.isStableSQL) {
			bound, err = a.inlineFunctions(ctx, bound)
		}
		if err == nil {
			err = a.addBound(ctx, bound)
		}
		if err != nil {
			return err
		}
		a.result.SQL = bound.SQL
		return a.describeColumns(ctx)
	})
}

// prepareStatement returns sql in a form that Bind accepts, and creates the relations that this needs.
func (a *analyzer) prepareStatement(ctx context.Context, sql string) (string, error) {
	statement, err := parseStatement(sql)
	if err != nil {
		return "", err
	}
	switch syntax.Unwrap(statement.Node).(type) {
	case *pg.SelectStmt, *pg.InsertStmt, *pg.UpdateStmt, *pg.DeleteStmt, *pg.MergeStmt, *pg.CreateTableAsStmt:
	default:
		return "", newUnsupportedError("a command other than SELECT, INSERT, UPDATE, DELETE, MERGE and CREATE TABLE AS")
	}
	if len(statement.Node.GetInsertStmt().GetSelectStmt().GetSelectStmt().GetValuesLists()) > 1 {
		return "", newUnsupportedError(severalValuesConstruct) // Binding a long list takes time.
	}
	creation := statement.Node.GetCreateTableAsStmt()
	query := statement.Node.GetSelectStmt()
	if query.GetIntoClause() != nil {
		creation = &pg.CreateTableAsStmt{Query: statement.Node, Into: query.IntoClause, Objtype: pg.ObjectType_OBJECT_TABLE}
		query.IntoClause = nil
	}
	if creation == nil {
		return proposal.Query{SQL: sql}.Rewrite(func(image proposal.ImageReference) (string, error) { return a.addImage(ctx, image) })
	}
	if creation.IfNotExists || creation.Into.SkipData || creation.Query.GetSelectStmt() == nil {
		return "", newUnsupportedError("this form of CREATE TABLE AS")
	}
	rows := proto.CloneOf(creation.Query)
	creation.Into.SkipData = true
	a.result.Preparation, err = DeparseStatement(&pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: creation}})
	if err != nil {
		return "", err
	}
	_, err = a.connection.Exec(ctx, a.result.Preparation)
	if err != nil {
		return "", err
	}
	table := &pg.RangeVar{Schemaname: creation.Into.Rel.Schemaname, Relname: creation.Into.Rel.Relname, Inh: true}
	if creation.Into.Rel.Relpersistence == "t" {
		table.Schemaname = "pg_temp"
	}
	return DeparseStatement(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: &pg.InsertStmt{Relation: table, WithClause: removeWithClause(rows), SelectStmt: rows}}})
}

// imageTableQuery finds the permanent table named $2: in the schema $1, else first in the search path, else anywhere.
const imageTableQuery = `
	SELECT c.oid FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) c.relnamespace
	WHERE c.relname OPERATOR(pg_catalog.=) $2 AND $1::pg_catalog.name IN ('', n.nspname) AND c.relkind IN ('r', 'p') AND c.relpersistence IN ('p', 'u')
	ORDER BY pg_catalog.starts_with(n.nspname, 'pgland'), pg_catalog.array_position(pg_catalog.current_schemas(false), n.nspname) LIMIT 1`

// addImage returns a FROM item on a temporary view that stands for a row image.
func (a *analyzer) addImage(ctx context.Context, image proposal.ImageReference) (string, error) {
	kind := InputNewImage
	if image.IsOld {
		kind = InputOldImage
	}
	var tableOID uint32
	err := a.connection.QueryRow(ctx, imageTableQuery, pgx.QueryExecModeExec, image.Schema, image.Table).Scan(&tableOID)
	if errors.Is(err, pgx.ErrNoRows) {
		return "", newUnsupportedError("the row image of the unknown table %s", image.Table)
	}
	if err != nil {
		return "", err
	}
	viewName := fmt.Sprintf("pgland_%s_%d", kind, tableOID)
	fromItem := "(SELECT * FROM pg_temp." + viewName + ")"
	if a.result.findRelation(&pg.RangeVar{Relname: viewName}) != nil {
		return fromItem, nil
	}
	table, err := a.describeRelation(ctx, tableOID)
	if err != nil {
		return "", err
	}
	_, err = a.connection.Exec(ctx, "CREATE TEMPORARY VIEW "+viewName+" AS SELECT * FROM "+table.Source)
	if err != nil {
		return "", err
	}
	var viewOID uint32
	err = a.queryCatalog(ctx, &viewOID, "SELECT $1::text::regclass::oid", "pg_temp."+viewName)
	if err != nil {
		return "", err
	}
	a.describedOIDs = append(a.describedOIDs, viewOID)
	a.result.Relations = append(a.result.Relations, &relation{
		OID: tableOID, Schema: "pg_temp", BoundName: viewName, Source: viewName, Name: table.Name, Kind: kind,
		LeafOIDs: table.LeafOIDs, Key: table.Key, IsKeyUnique: table.IsKeyUnique, Columns: table.Columns,
	})
	return fromItem, nil
}

// addBound adds the functions and relations of bound to the result.
func (a *analyzer) addBound(ctx context.Context, bound *Bound) error {
	for _, function := range bound.Functions {
		err := a.addFunction(ctx, function)
		if err != nil {
			return err
		}
	}
	for _, oid := range bound.RelationOIDs {
		err := a.addRelation(ctx, oid)
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *analyzer) addRelation(ctx context.Context, oid uint32) error {
	if slices.Contains(a.describedOIDs, oid) {
		return nil
	}
	a.describedOIDs = append(a.describedOIDs, oid)
	described, err := a.describeRelation(ctx, oid)
	if err != nil {
		return err
	}
	a.result.Relations = append(a.result.Relations, described)
	for _, policy := range described.Policies {
		bound, err := Bind(ctx, a.connection, "SELECT FROM "+described.Source+" WHERE "+policy)
		if err != nil {
			return err
		}
		condition := syntax.ParseExpression(policy)
		if !isTimelessRead(condition) || hasNode[*pg.RangeVar](condition) || len(filterSlice(bound.Functions, Function.isPure)) < len(bound.Functions) {
			described.Restriction = "subject to a policy that reads more than the row"
		}
	}
	if described.Definition == "" {
		return nil
	}
	var hasHiddenOperator bool
	err = a.connection.QueryRow(ctx, hiddenOperatorQuery, pgx.QueryExecModeExec, oid).Scan(&hasHiddenOperator)
	if err != nil {
		return err
	}
	if hasHiddenOperator {
		return newUnsupportedError("view %s, whose definition can omit the schema of an operator that is not in the search path", described.Name)
	}
	definition, err := Bind(ctx, a.connection, described.Definition)
	if err != nil {
		return err
	}
	described.Definition = definition.SQL
	return a.addBound(ctx, definition)
}

// queryCatalog scans the one value of a query that must not see the user's search path.
func (a *analyzer) queryCatalog(ctx context.Context, destination any, sql string, argument any) error {
	return runAndRollBack(ctx, a.connection, func() error {
		_, err := a.connection.Exec(ctx, catalogSettings)
		if err != nil {
			return err
		}
		return a.connection.QueryRow(ctx, sql, pgx.QueryExecModeExec, argument).Scan(destination)
	})
}

func (a *analyzer) describeRelation(ctx context.Context, oid uint32) (*relation, error) {
	described := &relation{}
	err := a.queryCatalog(ctx, described, relationQuery, oid)
	if err != nil {
		return nil, err
	}
	if described.Schema != "pg_temp" && (a.isCreated == nil || !a.isCreated(oid)) {
		described.Kind = InputTable
	}
	var types []*dataType
	err = a.queryCatalog(ctx, &types, typesQuery, slices.Concat(mapSlice(described.Columns, func(column attribute) []uint32 { return column.TypeOIDs })...))
	for index, columnType := range types {
		described.Columns[index].Type = columnType
	}
	return described, err
}

func (a *analyzer) describeColumns(ctx context.Context) (err error) {
	defer catchRejection(&err)
	tree, err := lowerWithoutTypes(a.result)
	if err != nil {
		return err
	}
	queries, _ := tree.listTypeQueries()
	a.result.TypeQueryHash = hashTypeQueries(queries)
	var typeOIDs []uint32
	for _, query := range queries {
		var oids []uint32
		err = a.connection.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(&oids)
		if err != nil {
			return err
		}
		typeOIDs = append(typeOIDs, oids...)
	}
	err = a.checkDomainArguments(ctx, typeOIDs)
	if err != nil {
		return err
	}
	return a.queryCatalog(ctx, &a.result.ColumnTypes, typesQuery, typeOIDs)
}
