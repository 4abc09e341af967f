package undo

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/proposal/syntax"
	"github.com/pgland/pgland/internal/rowlog"
)

// The values of pg_constraint.confupdtype and confdeltype.
const (
	actionNoAction = "a"
	actionRestrict = "r"
	actionCascade  = "c"
)

//go:embed details.sql
var detailsQuery string

// Schema describes the tables as they are now. It serves one call of Build.
type Schema struct {
	catalog *catalog.Catalog
	// tables has the root tables, by qualified name.
	tables       map[string]*table
	viewTriggers []trigger
	viewNames    []string
	// viewQueries has the queries of the views with each name. They are unknown if it has none.
	viewQueries             map[string][]*pg.Node
	setFunctionNames        []string
	bodies                  map[uint32]*syntax.Procedure
	functions               map[uint32]function
	functionOIDs            map[string][]uint32
	writesByFunction        map[uint32]*functionWrites
	writesByEvent           map[triggerEvent]*functionWrites
	hasDeferrableConstraint bool
	isUTF8                  bool
	// exactSettings has "name = value" for each setting with which some role would misread or round a value.
	exactSettings []string
}

// table is a root table, with the constraints and triggers of all its partitions.
type table struct {
	*catalog.Table
	foreignKeys     []*foreignKey
	referencingKeys []*foreignKey
	// uniqueColumns has the columns of each unique index that cannot be deferred.
	uniqueColumns [][]string
	// conflictColumns are in such an index with an expression or a predicate, or in an exclusion constraint.
	conflictColumns []string
	// identityColumns are GENERATED ALWAYS AS IDENTITY, so no update can set them.
	identityColumns  []string
	partitionColumns []string
	numericColumns   []string
	// checkedColumns are in a CHECK constraint.
	checkedColumns []string
	// dependentColumns has, for each column, the generated columns that are computed from it.
	dependentColumns map[string][]string
	// initialValues has the SQL of the value that ADD COLUMN gave to the existing rows, until a rewrite removes it from the catalog.
	initialValues map[string]string
	// columnSignature is the result of signatureSQL.
	columnSignature string
	// hasDocumentColumn is true if a column of json, jsonb or hstore can hold a whole row.
	hasDocumentColumn bool
	triggers          []trigger

	// Build sets the other fields for the tables that the landing wrote.

	// storedLeaves describe the stored records. A leaf can have several.
	storedLeaves []*rowlog.Table
	// The landing's rows have an xmin from landingTransactionID to before laterTransactionID. Either is 0 if it is unknown.
	landingTransactionID uint64
	laterTransactionID   uint64
	// isRewritten is true if a rewrite of the table can have given them a later xmin.
	isRewritten bool
	// storedColumns omits generated columns, and those that were added after the landing.
	storedColumns  []string
	stampedColumns []string
	// derivations has the columns that triggers compute from several rows.
	derivations map[string]derivation
	// hasSharedRows is true if a trigger inserts a row only if it is absent, so that later writes can depend on it.
	hasSharedRows bool
	// convertedColumns have got another type since the landing.
	convertedColumns []string
	// In a log, the sum of each of amountColumns must be restored for each value of accountColumns.
	amountColumns  []string
	accountColumns []string
	// candidateColumns are account columns too if the undo's rows have only values that the landing's rows have.
	candidateColumns []string
	// recordedColumns are the numbers of a log that are neither amounts nor in a constraint.
	recordedColumns []string
	// hasOnlyDifferences is true if each amount is a difference between the new and the old row.
	hasOnlyDifferences bool
	// lacksInverseEntries is true if a log got a row for an insert or a delete, and gets none for its inverse, or the reverse.
	lacksInverseEntries bool
	// receivesNoEntries is true for a log that no trigger of the undo writes.
	receivesNoEntries bool
	// writtenChildren are the inheritance children in whose trees the landing wrote.
	writtenChildren []*table
}

type columnList struct {
	OID     uint32   `json:"oid"`
	Columns []string `json:"columns"`
	IsPlain bool     `json:"is_plain"`
}

// details is the result of detailsQuery.
type details struct {
	Indexes                 []columnList                 `json:"indexes"`
	IdentityColumns         []columnList                 `json:"identity_columns"`
	NumericColumns          []columnList                 `json:"numeric_columns"`
	DocumentTableOIDs       []uint32                     `json:"document_table_oids"`
	PartitionColumns        []columnList                 `json:"partition_columns"`
	ViewNames               []string                     `json:"view_names"`
	Triggers                []trigger                    `json:"triggers"`
	Functions               []function                   `json:"functions"`
	HasDeferrableConstraint bool                         `json:"has_deferrable_constraint"`
	ExactSettings           []string                     `json:"exact_settings"`
	ColumnSignatures        map[uint32]string            `json:"column_signatures"`
	InitialValues           map[uint32]map[string]string `json:"initial_values"`
	IsUTF8                  bool                         `json:"is_utf8"`
	SetFunctionNames        []string                     `json:"set_function_names"`
	CheckedColumns          []columnList                 `json:"checked_columns"`
	// Each of GenerationInputs has a column, and a generated column that is computed from it.
	GenerationInputs []columnList `json:"generation_inputs"`
}

type foreignKey struct {
	catalog.ForeignKey
	child  *table
	parent *table
}

// LoadSchema reads the catalog for the undo of writes.
func LoadSchema(ctx context.Context, querier catalog.Querier, writes []rowlog.Write) (*Schema, error) {
	tables, err := catalog.Load(ctx, querier)
	if err != nil {
		return nil, err
	}
	var loaded details
	writtenOIDs := listWrittenOIDs(tables, writes)
	if err := querier.QueryRow(ctx, strings.Replace(detailsQuery, "{signature}", signatureSQL, 1), writtenOIDs).Scan(&loaded); err != nil {
		return nil, fmt.Errorf("read the unique indexes and triggers: %w", err)
	}
	schema := &Schema{
		catalog: tables, tables: map[string]*table{}, functions: map[uint32]function{}, functionOIDs: map[string][]uint32{},
		writesByFunction: map[uint32]*functionWrites{},
		writesByEvent:    map[triggerEvent]*functionWrites{}, hasDeferrableConstraint: loaded.HasDeferrableConstraint, isUTF8: loaded.IsUTF8,
		exactSettings: loaded.ExactSettings, viewNames: loaded.ViewNames, setFunctionNames: loaded.SetFunctionNames,
		viewQueries: map[string][]*pg.Node{}, bodies: map[uint32]*syntax.Procedure{},
	}
	for _, current := range loaded.Functions {
		schema.functions[current.OID] = current
		schema.functionOIDs[current.Name] = append(schema.functionOIDs[current.Name], current.OID)
	}
	rootsByOID := map[uint32]*table{}
	for _, member := range tables.Tables {
		root := tables.GetRoot(member.OID)
		if schema.tables[root.QualifiedName] == nil {
			schema.tables[root.QualifiedName] = &table{
				Table: root, columnSignature: loaded.ColumnSignatures[root.OID], initialValues: map[string]string{}, dependentColumns: map[string][]string{},
			}
		}
		rootsByOID[member.OID] = schema.tables[root.QualifiedName]
	}
	for _, member := range tables.Tables {
		for _, key := range member.ForeignKeys {
			addForeignKey(&foreignKey{ForeignKey: key, child: rootsByOID[member.OID], parent: rootsByOID[key.ReferencedOID]})
		}
	}
	for _, current := range loaded.Triggers {
		if root := rootsByOID[current.TableOID]; root != nil {
			root.triggers = append(root.triggers, current)
		} else {
			schema.viewTriggers = append(schema.viewTriggers, current)
		}
	}
	loaded.addColumnLists(rootsByOID)
	loaded.addColumnDependencies(rootsByOID)
	return schema, schema.loadViewQueries(ctx, querier, loaded.Triggers, writtenOIDs)
}

func (d details) addColumnDependencies(rootsByOID map[uint32]*table) {
	for _, checked := range d.CheckedColumns {
		if root := rootsByOID[checked.OID]; root != nil {
			root.checkedColumns = mergeColumns(root.checkedColumns, checked.Columns)
		}
	}
	for _, pair := range d.GenerationInputs {
		if root := rootsByOID[pair.OID]; root != nil {
			root.dependentColumns[pair.Columns[0]] = mergeColumns(root.dependentColumns[pair.Columns[0]], pair.Columns[1:])
		}
	}
}

// listWrittenOIDs returns the OIDs of the tables of writes and of their partitions.
func listWrittenOIDs(tables *catalog.Catalog, writes []rowlog.Write) (oids []uint32) {
	isWritten := map[string]bool{}
	for _, write := range writes {
		isWritten[write.Table.Name] = true
	}
	for _, member := range tables.Tables {
		if isWritten[tables.GetRoot(member.OID).QualifiedName] {
			oids = append(oids, member.OID)
		}
	}
	return oids
}

func (d details) addColumnLists(rootsByOID map[uint32]*table) {
	for _, index := range d.Indexes {
		root := rootsByOID[index.OID]
		switch {
		case root == nil:
		case !index.IsPlain:
			root.conflictColumns = mergeColumns(root.conflictColumns, index.Columns)
		case !slices.ContainsFunc(root.uniqueColumns, func(columns []string) bool { return slices.Equal(columns, index.Columns) }):
			root.uniqueColumns = append(root.uniqueColumns, index.Columns)
		}
	}
	for _, identity := range d.IdentityColumns {
		if root := rootsByOID[identity.OID]; root != nil {
			root.identityColumns = mergeColumns(root.identityColumns, identity.Columns)
		}
	}
	for _, numeric := range d.NumericColumns {
		if root := rootsByOID[numeric.OID]; root != nil {
			root.numericColumns = numeric.Columns
		}
	}
	for oid, values := range d.InitialValues {
		if root := rootsByOID[oid]; root != nil {
			maps.Copy(root.initialValues, values)
		}
	}
	for _, oid := range d.DocumentTableOIDs {
		if root := rootsByOID[oid]; root != nil {
			root.hasDocumentColumn = true
		}
	}
	for _, partitioning := range d.PartitionColumns {
		if root := rootsByOID[partitioning.OID]; root != nil {
			root.partitionColumns = mergeColumns(root.partitionColumns, partitioning.Columns)
		}
	}
}

// addForeignKey ignores the copies of a key that partitions have.
func addForeignKey(key *foreignKey) {
	isCopy := func(other *foreignKey) bool {
		return other.parent == key.parent && slices.Equal(other.Columns, key.Columns)
	}
	if key.parent != nil && !slices.ContainsFunc(key.child.foreignKeys, isCopy) {
		key.child.foreignKeys = append(key.child.foreignKeys, key)
		key.parent.referencingKeys = append(key.parent.referencingKeys, key)
	}
}

// checkTable returns an *Error if the rows of stored cannot be expressed in the present schema.
func (s *Schema) checkTable(stored *rowlog.Table) error {
	target := s.tables[stored.Name]
	if target == nil {
		return newError("table %s was dropped or renamed", stored.Name)
	}
	if stored.OID != 0 && stored.OID != target.OID {
		return newError("table %s was dropped or renamed, or restored from a dump, and another table has its name", stored.Name)
	}
	for index, column := range stored.Columns {
		currentIndex := target.FindColumn(column)
		if currentIndex < 0 || stored.OID != 0 && stored.ColumnNumbers[index] != target.Columns[currentIndex].Number {
			return newError("column %q of table %s was dropped or renamed", column, stored.Name)
		}
	}
	// Without numbers, only the order of the columns shows that a new one has the name of an old one.
	isPrefixOf := func(leaf *catalog.Table) bool {
		return len(leaf.Columns) >= len(stored.Columns) && slices.Equal(leaf.ListColumnNames()[:len(stored.Columns)], stored.Columns)
	}
	if stored.OID == 0 && !isPrefixOf(target.Table) && !slices.ContainsFunc(s.catalog.ListLeaves(target.OID), isPrefixOf) {
		return newError("a column of table %s was dropped or renamed, and another column has its name", stored.Name)
	}
	if !slices.Equal(target.Key, stored.Key) {
		return newError("table %s has another primary key", stored.Name)
	}
	return nil
}

// checkRecords returns an *Error if a proposal file cannot contain the rows of write.
func (s *Schema) checkRecords(write rowlog.Write) error {
	for _, record := range []*string{write.Before, write.After} {
		// pgland.escape_text writes such a character as <0xE9>.
		if !s.isUTF8 && record != nil && strings.Contains(*record, "<0x") {
			return newError("a row of table %s has a character without a UTF-8 form, which a proposal file cannot contain", write.Table.Name)
		}
	}
	return nil
}

func (t *table) listUngeneratedColumns() (columns []string) {
	for _, column := range t.Columns {
		if !column.IsGenerated {
			columns = append(columns, column.Name)
		}
	}
	return columns
}

// getIdentifyingColumns returns the key, or for a keyless table all that is stored of a row.
func (t *table) getIdentifyingColumns() []string {
	if len(t.Key) == 0 {
		return t.storedColumns
	}
	return t.Key
}

// isConstrained reports whether column is in a unique index or a foreign key.
func (t *table) isConstrained(column string) bool {
	return slices.Contains(t.conflictColumns, column) ||
		slices.ContainsFunc(t.uniqueColumns, func(columns []string) bool { return slices.Contains(columns, column) }) ||
		slices.ContainsFunc(t.foreignKeys, func(key *foreignKey) bool { return slices.Contains(key.Columns, column) })
}

// formatTarget returns the name with which a statement reaches the table's own rows.
func (t *table) formatTarget() string {
	if t.Kind != catalog.KindPartitioned && len(t.ChildOIDs) > 0 {
		return "ONLY " + t.QualifiedName
	}
	return t.QualifiedName
}

func (t *table) referencesItself() bool {
	return slices.ContainsFunc(t.foreignKeys, func(key *foreignKey) bool { return key.parent == t })
}
