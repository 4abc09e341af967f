// Package catalog describes the user's tables as one session sees them.
//
// A [Catalog] is an immutable snapshot. It stays correct for as long as
// pgland.get_schema_version() returns its SchemaVersion, so callers can cache it. An
// execution detects the two exceptions: a table from EXPLAIN ANALYZE, and a pending detach.
package catalog

import (
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
)

//go:embed load.sql
var loadTemplate string

// Querier is a connection, a transaction or a pool.
type Querier interface {
	Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// Catalog holds every table outside the system schemas and the schema pgland.
type Catalog struct {
	SchemaVersion int64 `json:"schema_version"`
	// SettingsDigest is that of the loading session, if it is a runner's.
	SettingsDigest string `json:"settings_digest"`
	// HasStandardSettings is pgland.has_standard_settings() in that session.
	HasStandardSettings bool `json:"has_standard_settings"`
	// SearchPath is the loading session's effective search path.
	SearchPath []string `json:"search_path"`
	// DetachingOIDs lists, in order, the partitions whose concurrent detach has not ended.
	DetachingOIDs []uint32 `json:"detaching_oids"`
	// Tables is ordered by OID.
	Tables []*Table `json:"tables"`

	tablesByOID  map[uint32]*Table
	tablesByName map[string][]*Table
	// details holds the results of LoadOnce.
	details sync.Map
}

// WithSearchPath returns a catalog with the same tables that resolves names by searchPath.
func (c *Catalog) WithSearchPath(searchPath []string) *Catalog {
	return &Catalog{
		SchemaVersion: c.SchemaVersion, SettingsDigest: c.SettingsDigest, HasStandardSettings: c.HasStandardSettings, SearchPath: searchPath,
		DetachingOIDs: c.DetachingOIDs, Tables: c.Tables, tablesByOID: c.tablesByOID, tablesByName: c.tablesByName,
	}
}

// Load reads the catalog in one snapshot.
func Load(ctx context.Context, querier Querier) (*Catalog, error) {
	loaded := &Catalog{}
	if err := querier.QueryRow(ctx, loadQuery).Scan(loaded); err != nil {
		return nil, fmt.Errorf("load the table catalog: %w", err)
	}
	loaded.tablesByOID, loaded.tablesByName = map[uint32]*Table{}, map[string][]*Table{}
	for _, table := range loaded.Tables {
		loaded.tablesByOID[table.OID] = table
		loaded.tablesByName[table.Name] = append(loaded.tablesByName[table.Name], table)
	}
	return loaded, nil
}

// LoadOnce returns what load returned for key, and calls it unless it has
// succeeded before. The result must be immutable, and depend only on the schema.
func LoadOnce[K comparable, V any](c *Catalog, key K, load func() (V, error)) (V, error) {
	cached, isCached := c.details.Load(key)
	if value, isValid := cached.(V); isCached && isValid {
		return value, nil
	}
	value, err := load()
	if err == nil {
		c.details.Store(key, value)
	}
	return value, err
}

// GetTable returns the table with this OID, or nil.
func (c *Catalog) GetTable(oid uint32) *Table { return c.tablesByOID[oid] }

// GetRoot returns the root of the partition tree that contains the table with
// this OID, which is the table itself if it is not a partition, or nil.
func (c *Catalog) GetRoot(oid uint32) *Table {
	if table := c.GetTable(oid); table != nil {
		return c.GetTable(table.RootOID)
	}
	return nil
}

// FindTable resolves a name as SQL does: an empty schema means the search path.
// It returns nil if there is no such table.
func (c *Catalog) FindTable(schema, name string) *Table {
	schemas := c.SearchPath
	if schema != "" {
		schemas = []string{schema}
	}
	for _, candidate := range schemas {
		for _, table := range c.tablesByName[name] {
			if table.Schema == candidate {
				return table
			}
		}
	}
	return nil
}

// IsAmbiguous reports whether several schemas have a table of this name, and none is on the search path.
func (c *Catalog) IsAmbiguous(name string) bool {
	return len(c.tablesByName[name]) > 1 && c.FindTable("", name) == nil
}

// ResolveImageTable resolves the NAME in pgland_old.NAME or pgland_new.NAME:
// by the search path, else as the only table with that name, else as
// "schema.table".
func (c *Catalog) ResolveImageTable(name string) (*Table, error) {
	if table := c.FindTable("", name); table != nil {
		return table, nil
	}
	switch candidates := c.tablesByName[name]; len(candidates) {
	case 0:
	case 1:
		return candidates[0], nil
	default:
		var names []string
		for _, candidate := range candidates {
			names = append(names, candidate.QualifiedName)
		}
		return nil, fmt.Errorf("several schemas have a table %q: write %s", name, strings.Join(names, " or "))
	}
	index := slices.IndexFunc(c.Tables, func(table *Table) bool { return table.Schema+"."+table.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("table %q does not exist", name)
	}
	return c.Tables[index], nil
}

// ListLeaves returns the tables that store the rows of the table with this OID:
// itself unless it is partitioned, and its partitions or inheritance children.
func (c *Catalog) ListLeaves(oid uint32) []*Table {
	table := c.GetTable(oid)
	if table == nil {
		return nil
	}
	var leaves []*Table
	if table.Kind != KindPartitioned {
		leaves = append(leaves, table)
	}
	for _, childOID := range table.ChildOIDs {
		leaves = append(leaves, c.ListLeaves(childOID)...)
	}
	return leaves
}
