package shadow

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// A table that only receives rows need not be copied. Its fragments are kept in derived tables, and the
// landing's transaction inserts them before its fence. Inside the fence it applies their later changes.
// It deletes no row from a published table: few rows are inserted inside the fence, and otherwise such a change fails the attempt.

const (
	// maxInPlaceInserts keeps the landing's transaction, which slows a hot row, to a few seconds.
	maxInPlaceInserts = 200_000
	// insertCostRatio is about how many rows can be copied in the time that all attempts take to insert one.
	insertCostRatio = 10
	// maxViolationCount is the number of attempts that an outdated inserted row may fail.
	maxViolationCount = 3
)

// chooseInPlaceTables leaves at least one table to be swapped.
func (p *planner) chooseInPlaceTables(ctx context.Context) error {
	candidates := slices.DeleteFunc(p.listSwappedTables(), func(t *table) bool { return !p.prefersInPlace(t) })
	if len(candidates) == 0 || len(candidates) == len(p.listSwappedTables()) {
		return nil
	}
	var swappedOIDs []uint32
	for _, t := range p.listSwappedTables() {
		if !slices.Contains(candidates, t) {
			swappedOIDs = append(swappedOIDs, t.listLeafOIDs()...)
		}
	}
	// A statement that needs the mirror would see the swapped rows without the inserted ones.
	readers, err := listSnapshotReaders(ctx, p.connection, swappedOIDs)
	if err != nil || len(readers) > 0 {
		return err
	}
	p.writesInPlace = true
	for _, t := range candidates {
		t.isInPlace = true
		for _, added := range t.fragments {
			added.stored = p.addDerived(kindExport, &derivedTable{
				owner: added.owner, columns: t.ListColumnNames(), formatRows: func(w workspace) string { return `TABLE ` + added.getName(w) },
			})
		}
	}
	return nil
}

func (p *plan) prefersInPlace(t *table) bool {
	insertCount := p.expected.getWrites(t.Table).Inserted
	switch {
	// A trigger checks a deferrable index.
	case t.isModified() || t.hasDeferrableIndex():
		return false
	// The swap's lock protects the parents, or else the foreign key's own check, which needs them unchanged.
	case slices.ContainsFunc(t.facts.ForeignKeys, func(key foreignKey) bool {
		parent := p.findTable(key.ParentOID)
		return key.ChildOID == t.OID && parent != nil && parent.isWritten() && (!parent.isModified() || !parent.hasAllLeaves())
	}):
		return false
	case insertCount <= p.limits.maxFencedInserts:
		return true
	case insertCount > maxInPlaceInserts || p.readsLiveRows(t):
		return false
	}
	return insertCount*insertCostRatio < t.countRows() || t.requireSwappable() != nil
}

// readsLiveRows is true if the last repair would see rows that its own transaction has inserted into t.
func (p *plan) readsLiveRows(t *table) bool {
	return t.unit != nil || slices.ContainsFunc(p.listLiveLookups(), func(read lookup) bool { return read.root == t.Table })
}

func (p *plan) listInPlaceFragments() []*fragment {
	var fragments []*fragment
	for _, t := range p.tables {
		if t.isInPlace {
			fragments = append(fragments, t.fragments...)
		}
	}
	return fragments
}

// inPlaceScript is the SQL with which the landing's session writes one fragment into the live table.
type inPlaceScript struct {
	// definitions create a table of pending rows, one with the location of each inserted row, and a function that moves rows between them.
	definitions []string
	loadAll     string
	// loadChanges takes the snapshot of the last load. write takes the job's ID and secret.
	loadChanges string
	write       string
	// clear removes the dead pending rows, which each later write would scan.
	clear string
	// isEarly is true if loadAll runs before the fence.
	isEarly bool
}

func (p *plan) newInPlaceScript(f *fragment, jobID int64) inPlaceScript {
	w := workspace{schema: temporarySchema, jobID: jobID, onCommit: "PRESERVE ROWS"}
	t := f.table
	pending := w.getName("pending", f.number)
	located := w.getName("located", f.number)
	function := w.getName("insert", f.number)
	digest := t.expand(`pg_catalog.sha256(pg_catalog.textsend(ROW({stored})::pg_catalog.text))`)
	body := t.expand(`WITH taken AS (DELETE FROM %s RETURNING *), inserted AS (
		INSERT INTO {table} ({stored}) OVERRIDING SYSTEM VALUE SELECT {stored} FROM taken WHERE pgland_is_added RETURNING %s, tableoid, ctid)
		INSERT INTO %s TABLE inserted`, pending, digest, located)
	return inPlaceScript{
		definitions: []string{
			w.formatCreation(pending, t.expand(`SELECT true AS pgland_is_added, {stored} FROM {table}`)),
			w.formatCreation(located+` (digest bytea, table_oid oid, location tid)`, ""), `CREATE INDEX ON ` + located + ` (digest)`,
			fmt.Sprintf(`CREATE FUNCTION %s() RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path FROM CURRENT AS %s`, function, syntax.QuoteLiteral(body)),
		},
		loadAll: t.expand(`INSERT INTO %s SELECT true, {stored} FROM %s`, pending, f.stored.getRowsName(w)),
		loadChanges: t.expand(`INSERT INTO %s SELECT pgland_difference > 0, {stored} FROM (
			SELECT *, sum(pgland_sign) OVER equal AS pgland_difference, row_number() OVER equal AS pgland_number FROM (
			  SELECT * FROM %s c WHERE pgland_transaction_id <> pg_current_xact_id() UNION ALL SELECT * FROM %s WHERE pgland_transaction_id = pg_current_xact_id()) c
			WINDOW equal AS (PARTITION BY %s)) c WHERE pgland_number <= abs(pgland_difference)`,
			pending, selectUnseen(f.stored.getChangesName(w), "true"), f.stored.getChangesName(w), digest),
		write: fmt.Sprintf(`WITH withdrawn AS (DELETE FROM %s WHERE ctid = ANY (ARRAY(
			  SELECT l.ctid FROM (SELECT %s AS digest, count(*) FROM %s WHERE NOT pgland_is_added GROUP BY 1) removed,
			    LATERAL (SELECT ctid FROM %[1]s WHERE digest = removed.digest LIMIT removed.count) l)) RETURNING *)
			SELECT pgland_shadow.write_in_place($1, $2, %[4]d::oid, '%s()', array_agg(table_oid), array_agg(location))
			FROM withdrawn HAVING EXISTS (SELECT FROM %[3]s)`, located, digest, pending, t.OID, function),
		clear:   `TRUNCATE ` + pending,
		isEarly: !p.readsLiveRows(t) && (!t.facts.IsPublished || p.expected.getWrites(t.Table).Inserted > p.limits.maxFencedInserts),
	}
}

// prepareInPlaceWrites follows createWorkspace in the landing's session.
func (j *job) prepareInPlaceWrites(ctx context.Context, connection *pgx.Conn) error {
	batch := &pgx.Batch{}
	batch.Queue(execution.DisableEventTriggersSQL)
	j.queueSettings(batch)
	for _, s := range j.inPlaceScripts {
		for _, definition := range s.definitions {
			batch.Queue(definition)
		}
	}
	return connection.SendBatch(ctx, batch).Close()
}

// queueEarlyInserts inserts the rows that can precede the fence, or unless isFirst applies their changes. No repair may run meanwhile.
func (j *job) queueEarlyInserts(batch *pgx.Batch, isFirst bool) {
	if !j.writesInPlace {
		return
	}
	inserts := &stagingBatch{Batch: batch, job: j}
	inserts.queueEntry()
	batch.Queue(`SELECT pg_current_snapshot()::text`).QueryRow(func(row pgx.Row) error { return row.Scan(&j.insertedSnapshot) })
	for _, s := range j.inPlaceScripts {
		if !s.isEarly {
			continue
		}
		if isFirst {
			batch.Queue(s.loadAll)
			batch.Queue(s.write, j.id, j.secret).Query(j.readEarlyInsert)
			batch.Queue(s.clear)
			// The fence then has the plans that clear has invalidated.
			batch.Queue(s.loadChanges, futureSnapshot)
		} else {
			batch.Queue(s.loadChanges, j.insertedSnapshot)
		}
		batch.Queue(s.write, j.id, j.secret).Query(j.readEarlyInsert)
	}
	inserts.queueExit()
}

// readEarlyInsert allows some more tries after a constraint's violation, because the staged row may be outdated.
func (j *job) readEarlyInsert(rows pgx.Rows) error {
	rows.Close()
	if !pgerrcode.IsIntegrityConstraintViolation(sqlstate.GetCode(rows.Err())) || j.violationCount == maxViolationCount {
		return j.readInPlaceWrite(rows)
	}
	j.violationCount++
	return &landing.ContentionError{Kind: landing.ContentionTimeout, Detail: "a staged row no longer meets a constraint"}
}

// readInPlaceWrite allows some more tries if a row in a published table is outdated, and then declines the change.
func (j *job) readInPlaceWrite(rows pgx.Rows) error {
	rows.Close()
	failure, _ := errors.AsType[*pgconn.PgError](rows.Err())
	switch {
	case failure == nil || failure.Code != sqlstate.Unsupported:
		return rows.Err()
	case j.violationCount == maxViolationCount:
		return newDeclination("%s", failure.Message)
	}
	j.violationCount++
	return &landing.ContentionError{Kind: landing.ContentionTimeout, Detail: failure.Message}
}

// queueFencedInserts follows the last repair.
func (b *stagingBatch) queueFencedInserts() {
	b.Queue(allowScansSQL, "off")
	for _, s := range b.job.inPlaceScripts {
		if s.isEarly {
			b.Queue(s.loadChanges, b.job.insertedSnapshot)
		} else {
			b.Queue(s.loadAll)
		}
		b.Queue(s.write, b.job.id, b.job.secret).Query(b.job.readInPlaceWrite)
	}
}
