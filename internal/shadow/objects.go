package shadow

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

const loosenDependenciesSQL = `SELECT pgland_shadow.loosen_job_dependencies($1)`

// createObjects creates the job's tables and functions, and starts its logs.
func (j *job) createObjects(ctx context.Context) error {
	j.tally = newTally(j.plan)
	err := j.control.QueryRow(ctx, `SELECT * FROM pgland_shadow.create_job($1, $2, $3, $4)`,
		j.request.Lease.ProposalID, j.request.Lease.Token, j.dependencies.ObjectVersion, j.dependencies.ObjectOIDs).Scan(&j.id, &j.secret)
	if err != nil {
		return err
	}
	err = j.bindScripts(ctx, j.workers[0].GetConnection())
	if err != nil {
		return err
	}
	batch := &pgx.Batch{}
	for _, t := range j.listSwappedTables() {
		j.queueCopy(batch, t)
	}
	logs := j.listLogs()
	var loggedOIDs []uint32
	for _, rootOID := range slices.Sorted(maps.Keys(logs)) {
		log := logs[rootOID]
		batch.Queue(`SELECT pgland_shadow.create_log($1, $2::oid, $3)`, j.id, rootOID, log.loggedColumns)
		for _, leaf := range log.leaves {
			loggedOIDs = append(loggedOIDs, leaf.OID)
			batch.Queue(`SELECT pgland_shadow.create_log_function($1, $2::oid, $3, $4, $5)`,
				j.id, leaf.OID, log.loggedColumns, log.watchedColumns, j.program.Catalog.GetTable(rootOID).Key)
		}
	}
	batch.Queue(loosenDependenciesSQL, j.id)
	err = j.control.SendBatch(ctx, batch).Close()
	if err != nil {
		return fmt.Errorf("create the shadow tables: %w", err)
	}
	err = j.createMirror(ctx)
	for index := 0; err == nil && index < len(loggedOIDs); index++ {
		err = j.waitForBlockers(ctx, lockRetryDelay, quickSnapshotTimeout, func() (string, error) {
			return j.stager.tryLocking(ctx, &j.control, tableOperation{startLogSQL, j.id, loggedOIDs[index], false})
		})
	}
	return err
}

func (j *job) queueCopy(batch *pgx.Batch, t *table) {
	for _, leaf := range t.leaves {
		batch.Queue(`SELECT pgland_shadow.create_copy($1, $2::oid, $3)`, j.id, leaf.OID, t.Key)
	}
	filledOIDs, _ := j.listIndexes(t)
	for _, oid := range filledOIDs {
		batch.Queue(createIndexSQL, j.id, oid, t.enforcesIndex(oid), 0)
	}
	if j.canConflict() {
		batch.Queue(completeKeySQL, j.id, t.getKeyIndex().OID)
	}
	if t.source != nil || len(t.dependents) > 0 {
		batch.Queue(`SELECT pgland_shadow.create_origins($1, $2::oid)`, j.id, t.OID)
	}
}
