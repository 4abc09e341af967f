package store

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// ReadAccess is what a proposal's role could read on a branch.
type ReadAccess struct {
	objects json.RawMessage
	// usedOIDs has the relations and functions that the proposal can have used. nil stands for all.
	usedOIDs []uint32
}

// LoadReadAccess returns the [Update.ReadAccess] of role on the branch of querier. A failed
// query gives nil, so that it cannot prevent a verdict, and the primary's privileges count instead.
func LoadReadAccess(ctx context.Context, querier catalog.Querier, role string, usedOIDs []uint32) *ReadAccess {
	access := &ReadAccess{usedOIDs: usedOIDs}
	err := querier.QueryRow(ctx, `SELECT pgland.describe_read_access($1)`, role).Scan(&access.objects)
	if err != nil {
		return nil
	}
	return access
}

// queueReadAccess stores the read access under which the texts of update arose.
func queueReadAccess(batch *pgx.Batch, lease Lease, update Update) {
	if update.Rehearsal == nil && update.Refusal == nil && len(update.Attempts) == 0 {
		return
	}
	access := update.getReadAccess()
	batch.Queue(`SELECT pgland.add_read_access(id, $3, $4, $5) FROM pgland.proposals WHERE id = $1 AND lease_token = $2 AND state IN `+openStates,
		lease.ProposalID, lease.Token, access.objects, access.usedOIDs, update.Refusal != nil)
}

func (update Update) getReadAccess() ReadAccess {
	access := ReadAccess{usedOIDs: []uint32{}}
	if update.ReadAccess != nil {
		access = *update.ReadAccess
	}
	switch rehearsal := update.Rehearsal; {
	case rehearsal == nil:
	case rehearsal.HasUnknownRelations:
		access.usedOIDs = nil
	default:
		access.usedOIDs = slices.Concat(rehearsal.ObjectOIDs, slices.Sorted(maps.Values(rehearsal.TableOIDs)))
	}
	return access
}
