package declaration

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// Entry is a declaration that is in effect.
type Entry struct {
	Kind string `json:"kind"`
	// Object is the qualified and quoted name.
	Object string `json:"object"`
	// OID identifies the table, the column's table, the function or the event trigger.
	OID uint32 `json:"oid"`
	// Table is the name under which reports count the writes to the table or to the column's table.
	Table string `json:"table,omitempty"`
	// Column is unquoted. It is empty for TABLE.*.
	Column string `json:"column,omitempty"`
}

// Set is the declarations that were in effect at one moment.
type Set []Entry

// Load returns the declarations that are in effect. It works for every role, on the primary and on a branch.
func Load(ctx context.Context, querier catalog.Querier) (Set, error) {
	rows, _ := querier.Query(ctx, `
		SELECT kind, object_name, object_oid, coalesce(table_name, ''), coalesce(column_name, '') FROM pgland.list_declarations() ORDER BY 1, 2`)
	entries, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Entry])
	if err != nil {
		return nil, fmt.Errorf("read the declarations: %w", err)
	}
	return entries, nil
}

// HasOID reports whether kind is declared for the whole table, the function or the login trigger with the given OID.
func (s Set) HasOID(kind Kind, oid uint32) bool {
	return slices.ContainsFunc(s, func(entry Entry) bool {
		return entry.Kind == kind.Name && entry.OID == oid && entry.Column == ""
	})
}

// HasTable reports whether kind is declared for the whole table, which is named as in [Entry.Table].
func (s Set) HasTable(kind Kind, table string) bool {
	return s.HasColumn(kind, table, "")
}

// HasColumn reports whether kind is declared for column or for all columns of table.
func (s Set) HasColumn(kind Kind, table, column string) bool {
	return slices.ContainsFunc(s, func(entry Entry) bool {
		return entry.Kind == kind.Name && entry.Table == table && (entry.Column == "" || entry.Column == column)
	})
}
