package shadow

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
)

const loosenDependenciesSQL = `SELECT pgland_shadow.loosen_job_dependencies($1)`

// createObjects creates the job's tables and functions, and starts its logs.
func (j *job) createObjects(ctx context.Context) error {
	err := j.control.QueryRow(ctx, `SELECT * FROM pgland_shadow.create_job($1, $2, $3, $4)`,
		j.request.Lease.ProposalID, j.request.Lease.Token, j.dependencies.ObjectVersion, j.dependencies.ObjectOIDs).Scan(&j.id, &j.secret)
	if err != nil {
		return err
	}
	j.startOverloadWatch()
	j.progress.hasHotRow = j.stager.Load.HasHotRow()
	j.progress.isLongCopy = j.countCopiedRows() >= j.limits.minLongCopyRows
	j.progress.survivesLostClock = j.survivesLostClock()
	j.bindScripts()
	err = j.createSequenceRanges(ctx)
	if err == nil {
		err = j.createJobTables(ctx)
	}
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
		batch.Queue(`SELECT pgland_shadow.create_log($1, $2::oid, $3)`, j.id, rootOID, logs[rootOID].loggedColumns)
	}
	if j.progress.isLongCopy {
		batch.Queue(`SELECT pgland_shadow.prepare_long_copy($1)`, j.id)
	}
	for _, rootOID := range slices.Sorted(maps.Keys(logs)) {
		log := logs[rootOID]
		j.queueLogFunctions(batch, rootOID, log)
		for _, leaf := range log.leaves {
			loggedOIDs = append(loggedOIDs, leaf.OID)
		}
	}
	batch.Queue(loosenDependenciesSQL, j.id)
	err = j.control.SendBatch(ctx, batch).Close()
	if err != nil {
		return fmt.Errorf("create the shadow tables: %w", err)
	}
	err = j.startLogs(ctx, loggedOIDs)
	if err != nil {
		return err
	}
	return j.recordStart(ctx)
}

func (j *job) queueCopy(batch *pgx.Batch, t *table) {
	for _, leaf := range t.leaves {
		batch.Queue(`SELECT pgland_shadow.create_copy($1, $2::oid, $3)`, j.id, leaf.OID, t.Key)
	}
	if t.needsRewrite() {
		batch.Queue(`SELECT pgland_shadow.create_rewrite_queue($1, $2::oid, $3)`, j.id, t.OID, t.Key)
	}
	filledOIDs, _ := t.listIndexes(&j.progress)
	for _, oid := range filledOIDs {
		batch.Queue(createIndexSQL, j.id, oid, t.enforcesIndex(oid), 0)
	}
	if j.fillsKeyIndex(t) {
		batch.Queue(completeKeySQL, j.id, t.getKeyIndex().OID)
	}
}

// jobTable describes a table that a job's sessions share. It has the columns of query.
type jobTable struct {
	kind    string
	number  int
	query   string
	indexes [][]string
}

// listJobTables returns each table after those that its query reads.
func (p *plan) listJobTables(w workspace) []jobTable {
	var tables []jobTable
	for _, u := range p.units {
		for _, derived := range u.listDerivedTables() {
			tables = append(tables, derived.listJobTables(w)...)
		}
		for _, added := range u.listCopiedFragments() {
			query := added.table.expand(`SELECT %s, {key} FROM %s`, originColumn, added.getName(w))
			tables = append(tables, jobTable{"origins", added.number, query, [][]string{{originColumn}, added.table.Key}})
		}
	}
	for index := range tables {
		tables[index].query = p.routines.Rewrite(tables[index].query, w.schema)
	}
	return tables
}

// createJobTables lets the proposal's role derive the columns of each table, and their owner copy those.
func (j *job) createJobTables(ctx context.Context) error {
	w := workspace{schema: temporarySchema, jobID: j.id, isRange: true, onCommit: "DROP"}
	batch := j.beginDDLBatch()
	for _, created := range j.listJobTables(w) {
		template := w.getName(created.kind, created.number)
		indexes, err := json.Marshal(created.indexes)
		if err != nil {
			return err
		}
		batch.Queue(w.formatCreation(template, created.query))
		batch.Queue(`SELECT pgland_shadow.create_job_table($1, $2, $3, $4, $5::text::regclass, $6::text::jsonb)`,
			j.id, j.secret, created.kind, created.number, template, string(indexes))
	}
	return batch.commit(ctx, j.workers[0])
}
