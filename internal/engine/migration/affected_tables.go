package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// trackChangedObjects precedes the steps of observations. It extends AffectedTables by what [VerifyAffectedTables] finds on an unchanged schema.
func (r *Rehearser) trackChangedObjects(ctx context.Context, current *session, observations []schemastep.Observation) (changed schemastep.ChangedObjects, err error) {
	var oids, alteredOIDs []uint32
	for _, observation := range observations {
		changes := observation.ListIndirectChanges()
		oids = slices.Concat(oids, changes.FunctionOIDs, changes.TypeOIDs, changes.ViewOIDs)
		changed.Names = append(changed.Names, changes.Names...)
		alteredOIDs = append(alteredOIDs, schemastep.ListChangedTables(observation.Before, observation.After)...)
	}
	changed.AlteredTables, err = queryCatalogValue[[]string](ctx, current, `SELECT ARRAY(SELECT oid::regclass::text FROM pg_class WHERE oid = ANY ($1) AND relkind = 'r')`, alteredOIDs)
	if err == nil {
		changed.InheritingTables, err = queryCatalogValue[[]string](ctx, current, `SELECT ARRAY(SELECT unnest(pgland.list_inheriting_tables($1))::regclass::text)`, changed.AlteredTables)
	}
	if err != nil || len(changed.Names) == 0 {
		return changed, err
	}
	changed.Names = slices.Compact(slices.Sorted(slices.Values(changed.Names)))
	changed.Identities, err = queryCatalogValue[[]string](ctx, current,
		`SELECT ARRAY(SELECT identity FROM pgland.list_named_objects($1) WHERE object_oid = ANY ($2))`, changed.Names, oids)
	if err != nil {
		return changed, err
	}
	tableOIDs, err := queryCatalogValue[[]uint32](ctx, current, `SELECT pgland.list_affected_tables($1, $2)`, changed.Identities, changed.Names)
	if err == nil {
		r.AffectedTables, err = addTableNames(ctx, current, r.AffectedTables, tableOIDs)
	}
	return changed, err
}

// VerifyAffectedTables returns a *model.Refusal if steps can now affect a table whose requirement or window does not apply to the migration
// with proposalID. querier is logged in as the service role. An element of steps can be nil.
func VerifyAffectedTables(ctx context.Context, querier catalog.Querier, proposalID string, steps []*schemastep.Step) error {
	var changed schemastep.ChangedObjects
	for _, step := range steps {
		if step != nil {
			changed.Identities = append(changed.Identities, step.Changed.Identities...)
			changed.Names = append(changed.Names, step.Changed.Names...)
			changed.AlteredTables = append(changed.AlteredTables, step.Changed.AlteredTables...)
			changed.InheritingTables = append(changed.InheritingTables, step.Changed.InheritingTables...)
		}
	}
	return verifyChangedObjects(ctx, querier, "", proposalID, changed)
}

func verifyChangedObjects(ctx context.Context, querier catalog.Querier, secret, proposalID string, changed schemastep.ChangedObjects) error {
	if len(changed.Names) == 0 && len(changed.AlteredTables) == 0 {
		return nil
	}
	var table *string
	err := querier.QueryRow(ctx, `SELECT pgland.find_unreviewed_table($1, $2, $3::pg_catalog.text[], $4::pg_catalog.name[], $5::pg_catalog.text[], $6::pg_catalog.text[])`,
		secret, proposalID, changed.Identities, changed.Names, changed.AlteredTables, changed.InheritingTables).Scan(&table)
	if err != nil || table == nil {
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonDrift, Table: *table,
		Message: fmt.Sprintf("after the rehearsal, %s began to use or inherit from an object that the migration changes, and that table has its own approval requirement or landing window", *table),
		Hint:    "Submit the file again, so that it is rehearsed and approved on the current schema.",
	}
}
