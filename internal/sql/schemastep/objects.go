package schemastep

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/syntax"
)

// ObjectKind is "relation", "column", "index", "trigger", "type", "function" or a value of pg_constraint.contype.
type ObjectKind string

const (
	kindRelation   ObjectKind = "relation"
	kindColumn     ObjectKind = "column"
	kindIndex      ObjectKind = "index"
	kindTrigger    ObjectKind = "trigger"
	kindType       ObjectKind = "type"
	kindFunction   ObjectKind = "function"
	kindCheck      ObjectKind = "c"
	kindForeignKey ObjectKind = "f"
	kindUnique     ObjectKind = "u"
	kindPrimaryKey ObjectKind = "p"
	kindNotNull    ObjectKind = "n"
)

// Object is a row of [ObjectsQuery].
type Object struct {
	Kind ObjectKind
	// OID is that of the table for a column.
	OID uint32
	// ParentOID is the index or constraint of a partitioned table to which this one is attached, or 0.
	ParentOID uint32
	TableOID  uint32
	Schema    string
	Table     string
	Name      string
	// IsPartitioned and FileNode are those of the table.
	IsPartitioned bool
	FileNode      uint32
	IsNotNull     bool
	// Definition is an SQL statement for an index.
	Definition string
	Privileges string
	// Properties has the remaining state that pg_dump prints.
	Properties string
	// MissingValue is that of a column in the rows that are older than it. No comparison includes it.
	MissingValue string
	HasDefault   bool
	// ReferencedOID is the table that a foreign key references, or 0.
	ReferencedOID uint32
}

// ObjectsQuery describes the application's schema. Its search_path must have only pg_catalog.
const ObjectsQuery = `
	WITH schemas AS MATERIALIZED (SELECT oid, nspname FROM pg_catalog.pg_namespace WHERE pgland.is_user_schema(nspname)),
	relations AS MATERIALIZED (
	  SELECT c.*, nspname FROM pg_catalog.pg_class c JOIN schemas n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'),
	objects (kind, oid, parent_oid, table_oid, name, is_not_null, definition, privileges, properties) AS (
	  SELECT 'relation', oid, 0::oid, oid, relname, false, relkind::text, relacl::text,
	    concat_ws(' ', reloptions, reltablespace, relreplident, CASE relkind WHEN 'v' THEN pg_catalog.pg_get_viewdef(oid) END) FROM relations
	  UNION ALL
	  SELECT 'column', attrelid, 0, attrelid, attname, attnotnull, pg_catalog.format_type(atttypid, atttypmod), attacl::text,
	    concat_ws(' ', attnum, attcollation, attislocal, attinhcount, attidentity, attgenerated, attstorage, attcompression, atthasmissing, pg_catalog.pg_get_expr(adbin, adrelid),
	      attstattarget, (SELECT array_agg(enumlabel ORDER BY enumsortorder) FROM pg_catalog.pg_enum WHERE enumtypid = atttypid))
	  FROM relations r JOIN pg_catalog.pg_attribute ON attrelid = r.oid AND attnum > 0 AND NOT attisdropped LEFT JOIN pg_catalog.pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
	  UNION ALL
	  SELECT 'index', i.oid, inhparent, indrelid, i.relname, false, pg_catalog.pg_get_indexdef(i.oid), NULL, concat_ws(' ', indisvalid, indimmediate, i.reltablespace)
	  FROM relations r JOIN pg_catalog.pg_index ON indrelid = r.oid JOIN pg_catalog.pg_class i ON i.oid = indexrelid LEFT JOIN pg_catalog.pg_inherits ON inhrelid = i.oid
	  UNION ALL
	  SELECT 'trigger', t.oid, tgparentid, tgrelid, tgname, false, pg_catalog.pg_get_triggerdef(t.oid), NULL, concat_ws(' ', tgenabled, pg_catalog.hashtextextended(prosrc, 0))
	  FROM relations r JOIN pg_catalog.pg_trigger t ON tgrelid = r.oid JOIN pg_catalog.pg_proc p ON p.oid = tgfoid
	  WHERE NOT tgisinternal AND pronamespace::pg_catalog.regnamespace::text NOT LIKE 'pgland%'
	  UNION ALL
	  SELECT contype::text, c.oid, conparentid, conrelid, conname, false, pg_catalog.pg_get_constraintdef(c.oid), NULL,
	    concat_ws(' ', convalidated, conislocal OR relispartition AND contype = 'n', coninhcount, pg_catalog.obj_description(c.oid, 'pg_constraint'))
	  FROM relations r JOIN pg_catalog.pg_constraint c ON conrelid = r.oid
	  -- A foreign key has such a row for each referenced partition.
	  WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_constraint parent WHERE parent.oid = c.conparentid AND parent.conrelid = c.conrelid))
	SELECT kind, o.oid, coalesce(parent_oid, 0), table_oid, nspname::text, relname::text, name::text, relkind = 'p', relfilenode, is_not_null, definition, coalesce(privileges, ''), properties,
	  coalesce(CASE kind WHEN 'column' THEN (SELECT attmissingval::text FROM pg_catalog.pg_attribute WHERE attrelid = table_oid AND attname = name) END, ''),
	  coalesce(CASE kind WHEN 'column' THEN (SELECT atthasdef FROM pg_catalog.pg_attribute WHERE attrelid = table_oid AND attname = name) END, false),
	  coalesce(CASE kind WHEN 'f' THEN (SELECT confrelid FROM pg_catalog.pg_constraint c WHERE c.oid = o.oid) END, 0)
	FROM objects o JOIN relations r ON r.oid = table_oid
	UNION ALL
	SELECT 'type', t.oid, 0, t.oid, nspname, typname, typname, false, 0, false,
	  ARRAY(SELECT enumlabel FROM pg_catalog.pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder)::text, coalesce(typacl::text, ''), '', '', false, 0
	FROM pg_catalog.pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype IN ('e', 'd') OR typacl IS NOT NULL
	UNION ALL
	SELECT 'function', p.oid, 0, p.oid, nspname, proname, p.oid::regprocedure::text, false, 0, false, hashtextextended(pg_get_functiondef(p.oid), 0)::text, '', '', '', false, 0
	FROM pg_catalog.pg_proc p JOIN schemas n ON n.oid = pronamespace
	WHERE prokind <> 'a' AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')`

// objectKey identifies an object in two executions, which assign different OIDs.
type objectKey struct {
	kind                ObjectKind
	schema, table, name string
}

func (o Object) getKey() objectKey { return objectKey{o.Kind, o.Schema, o.Table, o.Name} }

func (o Object) formatTable() string {
	return syntax.QuoteIdentifier(o.Schema) + "." + syntax.QuoteIdentifier(o.Table)
}

func (o Object) describe() string {
	if o.Name == o.Table {
		return o.Schema + "." + o.Table
	}
	return fmt.Sprintf("%s of %s.%s", o.Name, o.Schema, o.Table)
}

func indexObjects(objects []Object) map[objectKey]Object {
	indexed := make(map[objectKey]Object, len(objects))
	for _, object := range objects {
		indexed[object.getKey()] = object
	}
	return indexed
}

// FindDifference names an object that is not the same in expected and actual, apart from OIDs and files. It returns "" if there is none.
func FindDifference(expected, actual []Object) string {
	expectedByKey := indexObjects(expected)
	actualByKey := indexObjects(actual)
	for _, object := range slices.Concat(expected, actual) {
		left := expectedByKey[object.getKey()].formatState()
		right := actualByKey[object.getKey()].formatState()
		if left != right {
			return fmt.Sprintf("%s is %s, expected %s", object.describe(), right, left)
		}
	}
	return ""
}

func (o Object) formatState() string {
	if o.Kind == "" {
		return "absent"
	}
	return fmt.Sprintf("%q (%s, not null %t, attached %t, privileges %q)", o.Definition, o.Properties, o.IsNotNull, o.ParentOID != 0, o.Privileges)
}

// Observation is the effect of a statement as written.
type Observation struct {
	// Initial precedes the file, Before the statement, and After follows it.
	Initial, Before, After []Object
	// BlockStart precedes the statement's transaction block. GroupStart precedes the first statement whose steps can be combined with its own.
	BlockStart, GroupStart []Object
	// TableOID is the table that [GetRelation] names, or 0.
	TableOID uint32
	// HasScanned is true if the statement has read a table of the application.
	HasScanned bool
}

func (o Observation) isTable(oid uint32) bool {
	return slices.ContainsFunc(o.Before, func(object Object) bool { return object.OID == oid && object.isTable() })
}

func (o Observation) isPartitioned(oid uint32) bool {
	return slices.ContainsFunc(o.Before, func(object Object) bool { return object.TableOID == oid && object.IsPartitioned })
}

func (o Object) isTable() bool {
	return o.Kind == kindRelation && (o.Definition == "r" || o.Definition == "p")
}

// listAdded returns the objects that the statement has created, oldest first.
func (o Observation) listAdded() (added []Object) {
	before := indexObjects(o.Before)
	for _, object := range o.After {
		if before[object.getKey()].OID != object.OID {
			added = append(added, object)
		}
	}
	slices.SortStableFunc(added, func(left, right Object) int { return cmp.Compare(left.OID, right.OID) })
	return added
}

// SelectAdded returns those of objects that have the name of one which the statement has created.
func (o Observation) SelectAdded(objects []Object) []Object {
	added := indexObjects(o.listAdded())
	return slices.DeleteFunc(slices.Clone(objects), func(object Object) bool { return added[object.getKey()].Kind == "" })
}

// ListUnrepeatableColumns returns the columns of actual whose existing rows got another value than in expected, as from DEFAULT now().
func ListUnrepeatableColumns(expected, actual []Object) (columns []Object) {
	expectedByKey := indexObjects(expected)
	for _, object := range actual {
		if object.MissingValue != expectedByKey[object.getKey()].MissingValue {
			columns = append(columns, object)
		}
	}
	return columns
}

// ListChangedTables returns the OIDs in current of the tables that differ from initial.
func ListChangedTables(initial, current []Object) (oids []uint32) {
	initialByKey := indexObjects(initial)
	currentByKey := indexObjects(current)
	for _, object := range slices.Concat(initial, current) {
		if initialByKey[object.getKey()].formatState() != currentByKey[object.getKey()].formatState() {
			oids = append(oids, object.TableOID)
		}
	}
	return oids
}

// IndirectChanges has the changes by which a statement can affect tables that it does not alter.
type IndirectChanges struct {
	// FunctionOIDs, TypeOIDs and ViewOIDs have the objects that existed before the statement, and were changed.
	FunctionOIDs, TypeOIDs, ViewOIDs []uint32
	// Names has their names, and those of new functions, relations and types, which can precede others in a search path.
	Names []string
	// ReferencedOIDs has the tables that the added, altered and dropped foreign keys reference.
	ReferencedOIDs []uint32
}

// ListIndirectChanges compares o.Before with o.After.
func (o Observation) ListIndirectChanges() (changes IndirectChanges) {
	before := indexObjects(o.Before)
	after := indexObjects(o.After)
	for index, object := range slices.Concat(o.Before, o.After) {
		if before[object.getKey()].formatState() == after[object.getKey()].formatState() {
			continue
		}
		isOld := index < len(o.Before)
		switch {
		case object.Kind == kindForeignKey:
			changes.ReferencedOIDs = append(changes.ReferencedOIDs, object.ReferencedOID)
			continue
		case object.Kind == kindFunction && isOld:
			changes.FunctionOIDs = append(changes.FunctionOIDs, object.OID)
		case object.Kind == kindType && isOld:
			changes.TypeOIDs = append(changes.TypeOIDs, object.OID)
		case object.Kind == kindRelation && object.Definition == "v" && isOld:
			changes.ViewOIDs = append(changes.ViewOIDs, object.OID)
		case (object.Kind == kindRelation || object.Kind == kindType) && before[object.getKey()].Kind == "":
		case object.Kind != kindFunction:
			continue
		}
		changes.Names = append(changes.Names, object.Table)
	}
	return changes
}

// checkExistingObjects rejects a rewrite of a table, the removal of data or of a primary key, and a change of older objects' privileges.
func (o Observation) checkExistingObjects(statement *pg.Node) error {
	after := indexObjects(o.After)
	for _, object := range o.Before {
		current, isPresent := after[object.getKey()]
		switch {
		case !isPresent:
			if statement.GetRenameStmt() == nil && o.isIndispensable(object) {
				return fmt.Errorf("it would remove %s", object.describe())
			}
		case current.FileNode != object.FileNode:
			return fmt.Errorf("it would rewrite the table %s.%s", object.Schema, object.Table)
		case current.OID == object.OID && current.Privileges != object.Privileges && slices.ContainsFunc(o.Initial, object.isSameObject):
			return fmt.Errorf("it would change the privileges on %s, which the file does not create", object.describe())
		}
	}
	return nil
}

// isSameObject compares two objects of one database, whatever their names are.
func (o Object) isSameObject(other Object) bool {
	columnNumber, _, _ := strings.Cut(o.Properties, " ")
	return o.Kind == other.Kind && o.OID == other.OID && (o.Kind != kindColumn || strings.HasPrefix(other.Properties, columnNumber+" "))
}

// ListRenamedTables returns the tables that the statement has renamed, with their earlier names.
func (o Observation) ListRenamedTables() []Object {
	after := indexObjects(o.After)
	return slices.DeleteFunc(slices.Clone(o.Before), func(object Object) bool { return !object.isTable() || after[object.getKey()].OID == object.OID })
}

// isIndispensable reports whether object, one of o.Before, is a primary key or stores data.
func (o Observation) isIndispensable(object Object) bool {
	return object.Kind == kindPrimaryKey || object.Kind == kindRelation && object.Definition != "v" || object.Kind == kindColumn && o.isTable(object.TableOID)
}

// ListNewSequences returns the OIDs of the sequences that are in current, and not in initial.
func ListNewSequences(initial, current []Object) (oids []uint32) {
	for _, object := range current {
		if object.Kind == kindRelation && object.Definition == "S" && !slices.ContainsFunc(initial, object.isSameObject) {
			oids = append(oids, object.OID)
		}
	}
	return oids
}
