package footprint

import (
	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
)

// UntrackedKind names data whose changes are not in the change feed and do not pass the gate.
type UntrackedKind string

// The kinds of untracked data.
const (
	UntrackedLargeObjects UntrackedKind = "large objects"
	UntrackedRoles        UntrackedKind = "roles and databases"
	UntrackedSequences    UntrackedKind = "the state of a sequence"
)

// CatalogsByKind lists the system catalogs that every writer of a kind locks until
// it commits. No lock can keep a sequence unchanged without stopping customers' inserts.
var CatalogsByKind = map[UntrackedKind][]string{
	UntrackedLargeObjects: {"pg_largeobject_metadata", "pg_largeobject"},
	UntrackedRoles:        {"pg_authid", "pg_auth_members", "pg_db_role_setting", "pg_database", "pg_shdescription", "pg_tablespace", "pg_parameter_acl"},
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
		names = sliceset.Add(names, CatalogsByKind[read.Kind]...)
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
