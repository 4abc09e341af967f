package footprint

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/footprint/trace"
)

// UntrackedKind names data whose changes are not in the change feed and do not pass the gate.
type UntrackedKind string

// The kinds of untracked data.
const (
	UntrackedLargeObjects UntrackedKind = "large objects"
	UntrackedRoles        UntrackedKind = "roles and databases"
	UntrackedSequences    UntrackedKind = "the state of a sequence"
)

// catalogsByKind lists the system catalogs that every writer of a kind locks until
// it commits. No lock can keep a sequence unchanged without stopping customers' inserts.
var catalogsByKind = map[UntrackedKind][]string{
	UntrackedLargeObjects: {"pg_largeobject_metadata", "pg_largeobject"},
	UntrackedRoles:        {"pg_authid", "pg_auth_members", "pg_db_role_setting", "pg_database", "pg_shdescription", "pg_tablespace", "pg_parameter_acl"},
}

// kindsByViewName has the system views of untracked data.
var kindsByViewName = map[string]UntrackedKind{
	"pg_sequences": UntrackedSequences,
	"pg_roles":     UntrackedRoles, "pg_user": UntrackedRoles, "pg_group": UntrackedRoles, "pg_shadow": UntrackedRoles,
	"applicable_roles": UntrackedRoles, "enabled_roles": UntrackedRoles, "administrable_role_authorizations": UntrackedRoles,
}

// UntrackedRead says that the execution may depend on data that no seal can vouch for.
type UntrackedRead struct {
	// Origins is empty if any part of the file may have caused the read.
	Origins []Origin      `json:"origins,omitempty"`
	Kind    UntrackedKind `json:"kind"`
	// IsLocked is true if [Footprint.QueueCatalogLocks] keeps the data unchanged.
	IsLocked bool `json:"is_locked,omitempty"`
}

// QueueCatalogLocks adds to batch the locks that keep f's untracked reads current
// until the commit. Every landing must send it before its first step, with the
// secret of its transaction. It fails with lock_not_available instead of waiting.
func (f *Footprint) QueueCatalogLocks(batch *pgx.Batch, secret string) {
	var names []string
	for _, read := range f.UntrackedReads {
		names = addNames(names, catalogsByKind[read.Kind]...)
	}
	if len(names) > 0 {
		batch.Queue(`SELECT pgland.lock_catalogs($1, $2)`, secret, names)
	}
}

// QueueUntrackedWatch adds to batch what protects the untracked reads that only a landing's
// opaque code makes. A fence must send it before its first step, and its verdict verifies it.
func (f *Footprint) QueueUntrackedWatch(batch *pgx.Batch, secret string) {
	if f.IsOpaque {
		batch.Queue(`SELECT pgland.watch_untracked_state($1)`, secret)
	}
}

// catalogLocksQuery returns the catalogs that the session has locked to read a large
// object, and those that it has locked against writers.
const catalogLocksQuery = `
	SELECT relname, pg_catalog.bool_or(mode <> 'RowExclusiveLock') FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class ON oid = relation
	WHERE pid = pg_catalog.pg_backend_pid() AND relation < 16384 AND mode IN ('RowExclusiveLock', 'ShareLock', 'ShareRowExclusiveLock') GROUP BY 1`

// addHiddenUntrackedReads adds kinds, and large objects if the session has opened one. In
// a live execution, they are locked only if the rehearsal has found them too.
func (a *Analysis) addHiddenUntrackedReads(ctx context.Context, session Session, result *Footprint, kinds []UntrackedKind) error {
	var name string
	var excludesWriters bool
	isLocked := map[string]bool{}
	rows, _ := session.Query(ctx, catalogLocksQuery)
	_, err := pgx.ForEachRow(rows, []any{&name, &excludesWriters}, func() error {
		isLocked[name] = excludesWriters
		if name == "pg_largeobject" {
			kinds = append(kinds, UntrackedLargeObjects)
		}
		return nil
	})
	for _, kind := range kinds {
		names := catalogsByKind[kind]
		read := UntrackedRead{Origins: a.opaqueOrigins, Kind: kind, IsLocked: names != nil && (a.IsLivePart == nil || isLocked[names[0]])}
		result.UntrackedReads = append(slices.Clip(result.UntrackedReads), read)
	}
	return err
}

// classifySystemRelation returns "" for a relation that only DDL changes, and for statistics.
func classifySystemRelation(name string, definition relationDefinition) UntrackedKind {
	if definition.IsSequence {
		return UntrackedSequences
	}
	for kind, names := range catalogsByKind {
		if slices.Contains(names, name) {
			return kind
		}
	}
	return kindsByViewName[name]
}

// classifyBuiltinFunction returns "" for a function that reads no untracked data.
func classifyBuiltinFunction(name string) UntrackedKind {
	switch {
	case strings.HasPrefix(name, "lo_") || name == "loread":
		return UntrackedLargeObjects
	case strings.HasSuffix(name, "_privilege") || name == "pg_has_role" || name == "to_regrole" || name == "shobj_description":
		return UntrackedRoles
	case name == "pg_sequence_last_value" || name == "pg_get_sequence_data":
		return UntrackedSequences
	}
	return ""
}

// readsDefinitions reports whether a built-in function looks up objects that its arguments name.
func readsDefinitions(name string) bool {
	return strings.HasPrefix(name, "to_reg") || strings.HasPrefix(name, "pg_get_") || strings.HasSuffix(name, "_description") || strings.HasSuffix(name, "_privilege")
}

func (s *site) addUntrackedRead(kind UntrackedKind) {
	if kind != "" && !slices.Contains(s.untrackedKinds, kind) {
		s.untrackedKinds = append(s.untrackedKinds, kind)
	}
}

func (a *analyzer) listUntrackedReads() (reads []UntrackedRead) {
	for _, kind := range []UntrackedKind{UntrackedLargeObjects, UntrackedRoles, UntrackedSequences} {
		var origins []Origin
		for _, current := range a.sites {
			if slices.Contains(current.untrackedKinds, kind) {
				origins = append(origins, current.origins...)
			}
		}
		if len(origins) > 0 {
			reads = append(reads, UntrackedRead{Origins: compactOrigins(origins), Kind: kind, IsLocked: catalogsByKind[kind] != nil})
		}
	}
	return reads
}

// ownerColumnsByCatalog names the column with the OID of the relation that a catalog's row describes.
var ownerColumnsByCatalog = map[string]string{
	"pg_class": "oid", "pg_attribute": "attrelid", "pg_attrdef": "adrelid", "pg_index": "indrelid", "pg_constraint": "conrelid", "pg_trigger": "tgrelid",
}

// addSystemScan handles query.Scans[index], which is not a scan of a user's table.
func (o *observer) addSystemScan(query *trace.Query, index int) {
	scan := query.Scans[index]
	isSequence := func(found relationDefinition) bool { return found.IsSequence && found.Schema == scan.Schema }
	if scan.Schema == "pg_catalog" {
		objects := query.ListOIDs(index, ownerColumnsByCatalog[scan.Name])
		o.describedObjects = append(o.describedObjects, objects...)
		o.readsSystemTables = o.readsSystemTables || objects == nil
		o.sharedSite.addUntrackedRead(classifySystemRelation(scan.Name, relationDefinition{}))
	} else if slices.ContainsFunc(o.schema.listRelations(scan.Name), isSequence) {
		o.sharedSite.addUntrackedRead(UntrackedSequences)
	}
}
