package catalog

import "slices"

// Kind is pg_class.relkind.
type Kind string

// The kinds of table.
const (
	KindOrdinary         Kind = "r"
	KindPartitioned      Kind = "p"
	KindForeign          Kind = "f"
	KindMaterializedView Kind = "m"
)

// Coverage says which changes of a leaf table the change feed carries.
type Coverage string

const (
	// CoverageNone means that the feed carries no change.
	CoverageNone Coverage = "none"
	// CoverageKeyed means that the feed carries every change with its key.
	CoverageKeyed Coverage = "keyed"
	// CoverageKeyless means that the feed carries inserts, and for an update or
	// delete only the OID of the table.
	CoverageKeyless Coverage = "keyless"
)

// Table describes one relation.
type Table struct {
	OID    uint32 `json:"oid"`
	Schema string `json:"schema"`
	Name   string `json:"name"`
	// QualifiedName is quoted where necessary, and is safe to use in SQL.
	QualifiedName string `json:"qualified_name"`
	Kind          Kind   `json:"kind"`
	// RootOID is the root of the partition tree, or OID.
	RootOID uint32 `json:"root_oid"`
	// ChildOIDs lists the direct partitions or inheritance children.
	ChildOIDs []uint32 `json:"child_oids"`
	// Columns is in the order of the row type, without dropped columns.
	Columns []Column `json:"columns"`
	// ColumnVersions has a value for each of Columns that ALTER COLUMN ... TYPE changes, as some other commands do.
	ColumnVersions []string `json:"column_versions"`
	// FileNode changes when the table is rewritten. VACUUM FULL does so without a new schema version.
	FileNode uint32 `json:"file_node"`
	// BaseColumns is nil unless a column has a domain with a NOT VALID constraint.
	BaseColumns *BaseColumns `json:"base_columns,omitempty"`
	// GrantedColumns is nil unless the role that loaded the catalog has the privilege SELECT by column.
	GrantedColumns *GrantedColumns `json:"granted_columns,omitempty"`
	// Key names the columns of the primary key, else of a unique index on NOT
	// NULL columns. It is empty for a keyless table.
	Key []string `json:"key"`
	// UniqueKeys has the columns of each valid unique index without expressions or a predicate. The primary key is the first.
	UniqueKeys [][]string `json:"unique_keys"`
	// ConflictKeys has each unique index and exclusion constraint that the table does not inherit from its parent.
	ConflictKeys []ConflictKey `json:"conflict_keys"`
	// ReplicaIdentity names the columns of the replica identity index.
	ReplicaIdentity []string `json:"replica_identity"`
	// HasFullIdentity is true for REPLICA IDENTITY FULL.
	HasFullIdentity bool         `json:"has_full_identity"`
	ForeignKeys     []ForeignKey `json:"foreign_keys"`
	HasRowSecurity  bool         `json:"has_row_security"`
	HasInsertRule   bool         `json:"has_insert_rule"`
	// IsEnrolled is true if every write passes the gate. That is always so for
	// a partitioned table, which has no rows, and for a materialized view.
	IsEnrolled bool     `json:"is_enrolled"`
	Coverage   Coverage `json:"coverage"`
}

// ConflictKey is an index in which an inserted row can collide with another.
type ConflictKey struct {
	// Columns includes those that its expressions use.
	Columns []string `json:"columns"`
	// IsPartial is true if two rows can have equal values in Columns.
	IsPartial bool `json:"is_partial"`
	// HasCustomEquality is true if rows can collide although a value is NULL, or differs by the equality of its type.
	HasCustomEquality bool `json:"has_custom_equality"`
}

// BaseColumns is a table's row type with the base type in place of each domain that can reject a stored value.
type BaseColumns struct {
	// Definitions is a column definition list with qualified names.
	Definitions string   `json:"definitions"`
	TypeOIDs    []uint32 `json:"type_oids"`
}

// GrantedColumns lists the columns of a table that a role can read.
type GrantedColumns struct {
	// Definitions is a column definition list with qualified names.
	Definitions string `json:"definitions"`
	Numbers     []int  `json:"numbers"`
}

// Column describes one column.
type Column struct {
	Name string `json:"name"`
	// Number is pg_attribute.attnum.
	Number  int    `json:"number"`
	TypeOID uint32 `json:"type_oid"`
	// TypeName is format_type's output, with the type modifier.
	TypeName  string `json:"type_name"`
	IsNotNull bool   `json:"is_not_null"`
	// OutputFunction names the function that prints the type, or the base type of a domain.
	OutputFunction string `json:"output_function"`
	// IsGenerated is true for stored and virtual generated columns.
	IsGenerated bool `json:"is_generated"`
	// HasDefault is also true for identity and generated columns.
	HasDefault bool `json:"has_default"`
	// TypeMembers is a JSON object with the OID of each enum label, and the attributes of each composite type, at any depth of the type.
	TypeMembers string `json:"type_members,omitempty"`
	// IsVirtual is true for a virtual generated column, which is NULL in a captured row.
	IsVirtual bool `json:"is_virtual"`
	// IsDeterministic is false under a collation in which different byte
	// sequences can be equal.
	IsDeterministic bool `json:"is_deterministic"`
}

// ForeignKey is a reference from Columns to ReferencedColumns.
type ForeignKey struct {
	Columns           []string `json:"columns"`
	ReferencedOID     uint32   `json:"referenced_oid"`
	ReferencedColumns []string `json:"referenced_columns"`
	// OnUpdate and OnDelete are pg_constraint.confupdtype and confdeltype.
	OnUpdate string `json:"on_update"`
	OnDelete string `json:"on_delete"`
}

// IsCovered reports whether the change feed reports every change of a leaf table. The refresh
// of a materialized view is reported as a schema change.
func (t *Table) IsCovered() bool { return t.Coverage != CoverageNone || t.Kind == KindMaterializedView }

// FindColumn returns the index of the named column in Columns, or -1.
func (t *Table) FindColumn(name string) int {
	return slices.IndexFunc(t.Columns, func(column Column) bool { return column.Name == name })
}

// ListColumnNames returns the names of Columns.
func (t *Table) ListColumnNames() []string {
	names := make([]string, len(t.Columns))
	for index, column := range t.Columns {
		names[index] = column.Name
	}
	return names
}
