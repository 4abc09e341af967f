package analyzer

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/analyzer/trace"
	"github.com/pgland/pgland/internal/sql/footprint"
)

// kindsByViewName has the system views of untracked data.
var kindsByViewName = map[string]footprint.UntrackedKind{
	"pg_sequences": footprint.UntrackedSequences,
	"pg_roles":     footprint.UntrackedRoles, "pg_user": footprint.UntrackedRoles, "pg_group": footprint.UntrackedRoles, "pg_shadow": footprint.UntrackedRoles,
	"applicable_roles": footprint.UntrackedRoles, "enabled_roles": footprint.UntrackedRoles, "administrable_role_authorizations": footprint.UntrackedRoles,
}

// catalogLocksQuery returns the catalogs that the session has locked to read a large
// object, and those that it has locked against writers.
const catalogLocksQuery = `
	SELECT relname, pg_catalog.bool_or(mode <> 'RowExclusiveLock') FROM pg_catalog.pg_locks JOIN pg_catalog.pg_class ON oid = relation
	WHERE pid = pg_catalog.pg_backend_pid() AND relation < 16384 AND mode IN ('RowExclusiveLock', 'ShareLock', 'ShareRowExclusiveLock') GROUP BY 1`

// addHiddenUntrackedReads adds kinds, and large objects if the session has opened one. In
// a live execution, they are locked only if the rehearsal has found them too.
func (a *Analysis) addHiddenUntrackedReads(ctx context.Context, session Session, result *footprint.Footprint, kinds []footprint.UntrackedKind) error {
	var name string
	var excludesWriters bool
	isLocked := map[string]bool{}
	rows, _ := session.Query(ctx, catalogLocksQuery)
	_, err := pgx.ForEachRow(rows, []any{&name, &excludesWriters}, func() error {
		isLocked[name] = excludesWriters
		if name == "pg_largeobject" {
			kinds = append(kinds, footprint.UntrackedLargeObjects)
		}
		return nil
	})
	for _, kind := range kinds {
		names := footprint.CatalogsByKind[kind]
		read := footprint.UntrackedRead{Origins: a.opaqueOrigins, Kind: kind, IsLocked: names != nil && (a.IsLivePart == nil || isLocked[names[0]])}
		result.UntrackedReads = append(slices.Clip(result.UntrackedReads), read)
	}
	return err
}

// classifySystemRelation returns "" for a relation that only DDL changes, and for statistics.
func classifySystemRelation(name string, definition relationDefinition) footprint.UntrackedKind {
	if definition.IsSequence {
		return footprint.UntrackedSequences
	}
	for kind, names := range footprint.CatalogsByKind {
		if slices.Contains(names, name) {
			return kind
		}
	}
	return kindsByViewName[name]
}

// classifyBuiltinFunction returns "" for a function that reads no untracked data.
func classifyBuiltinFunction(name string) footprint.UntrackedKind {
	switch {
	case strings.HasPrefix(name, "lo_") || name == "loread":
		return footprint.UntrackedLargeObjects
	case strings.HasSuffix(name, "_privilege") || name == "pg_has_role" || name == "to_regrole" || name == "shobj_description":
		return footprint.UntrackedRoles
	case name == "pg_sequence_last_value" || name == "pg_get_sequence_data":
		return footprint.UntrackedSequences
	}
	return ""
}

// readsDefinitions reports whether a built-in function looks up objects that its arguments name.
func readsDefinitions(name string) bool {
	return strings.HasPrefix(name, "to_reg") || strings.HasPrefix(name, "pg_get_") || strings.HasSuffix(name, "_description") || strings.HasSuffix(name, "_privilege")
}

func (s *site) addUntrackedRead(kind footprint.UntrackedKind) {
	if kind != "" && !slices.Contains(s.untrackedKinds, kind) {
		s.untrackedKinds = append(s.untrackedKinds, kind)
	}
}

func (a *analyzer) listUntrackedReads() (reads []footprint.UntrackedRead) {
	for _, kind := range []footprint.UntrackedKind{footprint.UntrackedLargeObjects, footprint.UntrackedRoles, footprint.UntrackedSequences} {
		var origins []footprint.Origin
		for _, current := range a.sites {
			if slices.Contains(current.untrackedKinds, kind) {
				origins = append(origins, current.origins...)
			}
		}
		if len(origins) > 0 {
			reads = append(reads, footprint.UntrackedRead{Origins: compactOrigins(origins), Kind: kind, IsLocked: footprint.CatalogsByKind[kind] != nil})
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
		o.sharedSite.addUntrackedRead(footprint.UntrackedSequences)
	}
}
