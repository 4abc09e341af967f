package undo

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/rowlog"
)

// The values of pg_constraint.confupdtype and confdeltype.
const (
	actionNoAction = "a"
	actionRestrict = "r"
	actionCascade  = "c"
)

// The bits of pg_trigger.tgtype.
const (
	triggerBeforeRow = 1<<0 | 1<<1
	triggerInsert    = 1 << 2
	triggerDelete    = 1 << 3
	triggerUpdate    = 1 << 4
)

const detailsQuery = `
	SELECT
	  (SELECT json_agg(json_build_object('oid', indrelid::bigint, 'columns', ARRAY(
	     SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0:indnkeyatts - 1]) ORDER BY attname)))
	   FROM pg_index WHERE indisunique AND indimmediate AND indexprs IS NULL),
	  (SELECT json_agg(json_build_object('oid', tgrelid::bigint, 'type', tgtype))
	   FROM pg_trigger WHERE NOT tgisinternal AND tgenabled IN ('O', 'A') AND NOT starts_with(tgname, 'pgland_')),
	  EXISTS (SELECT FROM pg_constraint WHERE condeferrable AND NOT condeferred AND contype <> 't'),
	  getdatabaseencoding() = 'UTF8'`

// Schema describes the tables as they are now.
type Schema struct {
	// tables has the root tables, by qualified name.
	tables                  map[string]*table
	hasDeferrableConstraint bool
	isUTF8                  bool
}

// table is a root table, with the constraints and triggers of all its partitions.
type table struct {
	*catalog.Table
	foreignKeys     []*foreignKey
	referencingKeys []*foreignKey
	// uniqueColumns has the columns of each unique index that cannot be deferred.
	uniqueColumns [][]string
	// triggerTypes has the pg_trigger.tgtype of the user's triggers.
	triggerTypes []int
}

type foreignKey struct {
	catalog.ForeignKey
	child  *table
	parent *table
}

// LoadSchema reads the catalog.
func LoadSchema(ctx context.Context, querier catalog.Querier) (*Schema, error) {
	tables, err := catalog.Load(ctx, querier)
	if err != nil {
		return nil, err
	}
	var indexes []struct {
		OID     uint32
		Columns []string
	}
	var triggers []struct {
		OID  uint32
		Type int
	}
	schema := &Schema{tables: map[string]*table{}}
	err = querier.QueryRow(ctx, detailsQuery).Scan(&indexes, &triggers, &schema.hasDeferrableConstraint, &schema.isUTF8)
	if err != nil {
		return nil, fmt.Errorf("read the unique indexes and triggers: %w", err)
	}
	rootsByOID := map[uint32]*table{}
	for _, member := range tables.Tables {
		root := tables.GetRoot(member.OID)
		if schema.tables[root.QualifiedName] == nil {
			schema.tables[root.QualifiedName] = &table{Table: root}
		}
		rootsByOID[member.OID] = schema.tables[root.QualifiedName]
	}
	for _, member := range tables.Tables {
		for _, key := range member.ForeignKeys {
			addForeignKey(&foreignKey{ForeignKey: key, child: rootsByOID[member.OID], parent: rootsByOID[key.ReferencedOID]})
		}
	}
	for _, index := range indexes {
		root := rootsByOID[index.OID]
		if root != nil && !slices.ContainsFunc(root.uniqueColumns, func(columns []string) bool { return slices.Equal(columns, index.Columns) }) {
			root.uniqueColumns = append(root.uniqueColumns, index.Columns)
		}
	}
	for _, trigger := range triggers {
		root := rootsByOID[trigger.OID]
		if root != nil && !slices.Contains(root.triggerTypes, trigger.Type) {
			root.triggerTypes = append(root.triggerTypes, trigger.Type)
		}
	}
	return schema, nil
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

// checkWrite returns an *Error if write cannot be expressed in the present schema.
func (s *Schema) checkWrite(write rowlog.Write) error {
	target := s.tables[write.Table.Name]
	if target == nil {
		return newError("table %s was dropped or renamed", write.Table.Name)
	}
	for index, column := range write.Table.Columns {
		isUnmoved := index < len(target.Columns) && target.Columns[index].Name == column
		if !isUnmoved && target.FindColumn(column) < 0 {
			return newError("column %q of table %s was dropped or renamed", column, write.Table.Name)
		}
	}
	if !slices.Equal(target.Key, write.Table.Key) {
		return newError("table %s has another primary key", write.Table.Name)
	}
	for _, record := range []*string{write.Before, write.After} {
		// pgland.escape_text writes such a character as <0xE9>.
		if !s.isUTF8 && record != nil && strings.Contains(*record, "<0x") {
			return newError("a row of table %s has a character without a UTF-8 form, which a proposal file cannot contain", write.Table.Name)
		}
	}
	return nil
}

// firesTriggerOnInverse reports whether one trigger fires on both write and its inverse.
func (t *table) firesTriggerOnInverse(write rowlog.Write) bool {
	events := triggerInsert | triggerDelete
	if write.Before != nil && write.After != nil {
		events = triggerUpdate
	}
	return t.hasTrigger(events)
}

func (t *table) hasTrigger(bits int) bool {
	return slices.ContainsFunc(t.triggerTypes, func(triggerType int) bool { return triggerType&bits == bits })
}

// isConstrained reports whether column is in a unique index or a foreign key.
func (t *table) isConstrained(column string) bool {
	return slices.ContainsFunc(t.uniqueColumns, func(columns []string) bool { return slices.Contains(columns, column) }) ||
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
