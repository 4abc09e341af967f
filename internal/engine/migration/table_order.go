package migration

// This file runs one step at a time on each table, and only after the cleanups of earlier steps.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/clock"
)

const (
	// tableLockClass is the first key of the advisory lock that a step's session has for each of its tables.
	tableLockClass        = 1885826173
	tableLockPollInterval = 100 * time.Millisecond
)

// tryTableLocksSQL locks the roots of the partitions or tables $2.
const tryTableLocksSQL = `
	SELECT coalesce(bool_and(pg_try_advisory_lock($1::int, oid::int)), true)
	FROM (SELECT DISTINCT coalesce(pg_partition_root(oid)::oid, oid) AS oid FROM unnest($2::oid[]) oid ORDER BY 1) roots`

// waitForOtherSteps returns nil when no other step works on the step's tables. It fails if one has left an object there.
func (w *stepWorker) waitForOtherSteps(ctx context.Context) error {
	for hasWaited := false; ; hasWaited = true {
		tableOIDs, err := w.session.resolveTables(ctx, w.Step.ListTables()...)
		if err != nil {
			return err
		}
		isLocked, err := queryCatalogValue[bool](ctx, w.session, tryTableLocksSQL, tableLockClass, tableOIDs)
		if isLocked {
			err = w.verifyNoOtherBuild(ctx, tableOIDs)
		}
		if isLocked && err == nil {
			if hasWaited {
				return w.ReportProgress(ctx, "running: "+w.Step.Description, nil)
			}
			return nil
		}
		unlockError := w.session.execute(ctx, `SELECT pg_catalog.pg_advisory_unlock_all()`)
		if err == nil {
			err = unlockError
		}
		if err == nil && !hasWaited {
			err = w.ReportProgress(ctx, "waiting: a step of another migration has the same table", nil)
		}
		if err == nil {
			err = clock.Sleep(ctx, tableLockPollInterval)
		}
		if err != nil {
			return err
		}
	}
}

// verifyNoOtherBuild passes if the step has already built an object, so that two interrupted steps do not wait for each other.
func (w *stepWorker) verifyNoOtherBuild(ctx context.Context, tableOIDs []uint32) error {
	objects, err := listBuiltObjects(ctx, w.session)
	if err != nil || slices.ContainsFunc(objects, func(object builtObject) bool { return w.Step.HasMarker(object.Marker) }) {
		return err
	}
	familyOIDs, err := queryCatalogValue[[]uint32](ctx, w.session, `SELECT pgland.list_inheritance_family($1::oid[])`, tableOIDs)
	for _, object := range objects {
		if slices.Contains(familyOIDs, object.TableOID) {
			return fmt.Errorf("pgland has not yet removed or finished %s of %s, which a step of another migration built", object.Name, object.Table)
		}
	}
	return err
}
