package undo

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/control/rowlog"
	"github.com/pgland/pgland/internal/sql/catalog"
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
	tables map[string]*table
	// functionDefinitions has the CREATE FUNCTION statements of the user's functions, by their unqualified name.
	functionDefinitions map[string][]string
	// relationsWithRules has the unqualified names of the views, and of the tables that have a rule.
	relationsWithRules      []string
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
	// sequenceColumns get their defaults from a sequence.
	sequenceColumns []string
	// outputFunctions has, by column, the name of the output function of its type.
	outputFunctions map[string]string
	// initialValues has the SQL of the value that ADD COLUMN gave to the existing rows, until a rewrite removes it from the catalog.
	initialValues map[string]string
	// columnSignature is the result of signatureSQL.
	columnSignature string
	triggers        []trigger

	// Build sets the other fields for the tables that the landing wrote.

	// storedLeaves describe the stored records. A leaf can have several.
	storedLeaves []*rowlog.Table
	// storedColumns omits generated columns, and those that were added after the landing.
	storedColumns []string
	// assignableColumns are those that an update of the proposal itself can have changed. A BEFORE trigger has changed any other.
	assignableColumns   []string
	isWrittenByTriggers bool
	// convertedColumns have got another type since the landing.
	convertedColumns []string
	// writtenChildren are the inheritance children in whose trees the landing wrote.
	writtenChildren []*table
	isAuditTable    bool
	// probedColumns are the time columns that the file tests for a trigger that sets them in every update.
	probedColumns []string
	// changeTableName is the name of the changeTable, if the table has a key.
	changeTableName string
}

// trigger is one of the user's triggers.
type trigger struct {
	TableOID    uint32 `json:"oid"`
	IsBeforeRow bool   `json:"is_before_row"`
	IsOnUpdate  bool   `json:"is_on_update"`
	// Columns is the list of UPDATE OF, which fires for each row of a statement that assigns one of them.
	Columns      []string `json:"columns"`
	IsDeferrable bool     `json:"is_deferrable"`
	// Source is that of the function, if the trigger fires before every update of a row.
	Source string `json:"source"`
	IsInC  bool   `json:"is_in_c"`
	// Name determines the firing order.
	Name string `json:"name"`
	// Definition is the CREATE TRIGGER statement.
	Definition string `json:"definition"`
	Language   string `json:"language"`
	// Body is the source of the function, if this is an enabled BEFORE UPDATE row trigger.
	Body string `json:"body"`
	// Arguments has \000 after each.
	Arguments string `json:"arguments"`
	// Signature is the result of triggerSignatureSQL.
	Signature string `json:"signature"`
	// clockColumn is the column that it sets from the clock in every update, or "".
	clockColumn string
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
	SequenceColumns         []columnList                 `json:"sequence_columns"`
	OutputFunctions         map[uint32]map[string]string `json:"output_functions"`
	PartitionColumns        []columnList                 `json:"partition_columns"`
	RelationsWithRules      []string                     `json:"relations_with_rules"`
	Triggers                []trigger                    `json:"triggers"`
	FunctionDefinitions     map[string][]string          `json:"function_definitions"`
	HasDeferrableConstraint bool                         `json:"has_deferrable_constraint"`
	ExactSettings           []string                     `json:"exact_settings"`
	ColumnSignatures        map[uint32]string            `json:"column_signatures"`
	InitialValues           map[uint32]map[string]string `json:"initial_values"`
	IsUTF8                  bool                         `json:"is_utf8"`
}

type foreignKey struct {
	catalog.ForeignKey
	child  *table
	parent *table
}

func (k *foreignKey) hasDeleteAction() bool {
	return k.OnDelete != actionNoAction && k.OnDelete != actionRestrict
}

// LoadSchema reads the catalog for the undo of writes.
func LoadSchema(ctx context.Context, querier catalog.Querier, writes []rowlog.Write) (*Schema, error) {
	tables, err := catalog.Load(ctx, querier)
	if err != nil {
		return nil, err
	}
	var loaded details
	writtenOIDs := listWrittenOIDs(tables, writes)
	query := strings.NewReplacer("{signature}", signatureSQL, "{trigger_signature}", triggerSignatureSQL).Replace(detailsQuery)
	if err := querier.QueryRow(ctx, query, writtenOIDs).Scan(&loaded); err != nil {
		return nil, fmt.Errorf("read the unique indexes and triggers: %w", err)
	}
	schema := &Schema{
		catalog: tables, tables: map[string]*table{}, functionDefinitions: loaded.FunctionDefinitions, relationsWithRules: loaded.RelationsWithRules,
		hasDeferrableConstraint: loaded.HasDeferrableConstraint, isUTF8: loaded.IsUTF8, exactSettings: loaded.ExactSettings,
	}
	rootsByOID := map[uint32]*table{}
	for _, member := range tables.Tables {
		root := tables.GetRoot(member.OID)
		if schema.tables[root.QualifiedName] == nil {
			schema.tables[root.QualifiedName] = &table{
				Table: root, columnSignature: loaded.ColumnSignatures[root.OID], initialValues: map[string]string{}, outputFunctions: loaded.OutputFunctions[root.OID],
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
			current.setClockColumn()
			root.triggers = append(root.triggers, current)
		}
	}
	loaded.addColumnLists(rootsByOID)
	return schema, nil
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
	for _, sequence := range d.SequenceColumns {
		if root := rootsByOID[sequence.OID]; root != nil {
			root.sequenceColumns = mergeColumns(root.sequenceColumns, sequence.Columns)
		}
	}
	for oid, values := range d.InitialValues {
		if root := rootsByOID[oid]; root != nil {
			maps.Copy(root.initialValues, values)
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
	if len(stored.ColumnVersions) != len(stored.Columns) {
		return newError("an earlier release stored its rows of table %s without the versions of their columns, so a migration since then "+
			"cannot be excluded; `pgland rows --csv` prints the old values", stored.Name)
	}
	if stored.OID != target.OID {
		return newError("table %s was dropped or renamed, or restored from a dump, and another table has its name", stored.Name)
	}
	for index, column := range stored.Columns {
		currentIndex := target.FindColumn(column)
		if currentIndex < 0 || stored.ColumnNumbers[index] != target.Columns[currentIndex].Number {
			return newError("column %q of table %s was dropped or renamed", column, stored.Name)
		}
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
		slices.ContainsFunc(t.uniqueColumns, func(columns []string) bool { return slices.Contains(columns, column) }) || t.isReference(column)
}

func (t *table) isReference(column string) bool {
	return slices.ContainsFunc(t.foreignKeys, func(key *foreignKey) bool { return slices.Contains(key.Columns, column) })
}

func (t *table) hasColumnTriggers() bool {
	return slices.ContainsFunc(t.triggers, func(current trigger) bool { return len(current.Columns) > 0 })
}

// isInTriggerList reports whether an assignment of column can fire an UPDATE OF trigger. A listed generated column can depend on any.
func (t *table) isInTriggerList(column string) bool {
	return slices.ContainsFunc(t.triggers, func(current trigger) bool {
		return slices.ContainsFunc(current.Columns, func(listed string) bool { return listed == column || t.Columns[t.FindColumn(listed)].IsGenerated })
	})
}

// formatTarget returns the name with which a statement reaches the table's own rows.
func (t *table) formatTarget() string {
	if t.Kind != catalog.KindPartitioned && len(t.ChildOIDs) > 0 {
		return "ONLY " + t.QualifiedName
	}
	return t.QualifiedName
}

func (t *table) isReadable() bool {
	return !slices.ContainsFunc(t.storedLeaves, func(leaf *rowlog.Table) bool { return !leaf.IsReadable })
}

func (t *table) hasAddedColumns() bool { return len(t.listUngeneratedColumns()) > len(t.storedColumns) }

// hasImmediateKey reports whether t has a key that no two rows can share, even within a statement.
func (t *table) hasImmediateKey() bool {
	return slices.ContainsFunc(t.uniqueColumns, func(columns []string) bool { return len(mergeColumns(t.Key, columns)) == len(t.Key) })
}
