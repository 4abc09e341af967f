package shadow

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/shadow/keyed"
	"github.com/pgland/pgland/internal/shadow/obstacle"
)

// maxScannedRows is the size of a table in which a repair may search for rows without an index.
const maxScannedRows = 10_000

// lookup is a read of live rows on which the result for a key depends.
type lookup struct {
	root *catalog.Table
	// readColumns are those whose update matters.
	readColumns []string
	// loggedColumns are those that formatKeys needs.
	loggedColumns []string
	// formatKeys returns a query for the keys that changes, a query for loggedColumns, can
	// affect. It is nil if a change can affect any key.
	formatKeys func(changes string, jobID int64) string
}

// addLookups adds the lookups of all steps.
func (p *plan) addLookups(ctx context.Context) error {
	for _, anchor := range p.tables {
		for _, step := range anchor.steps {
			for _, read := range step.Lookups {
				err := p.addLookup(ctx, anchor, step, read)
				if err != nil {
					return p.explain(err, &step.Step)
				}
			}
		}
	}
	var unreadable string
	err := p.connection.QueryRow(ctx, `SELECT coalesce(min(oid::regclass::text), '') FROM pg_catalog.pg_class
		WHERE oid = ANY ($1::oid[]) AND (relrowsecurity OR NOT has_table_privilege(oid, 'SELECT') OR (relkind = 'r' AND relhassubclass))`,
		slices.Collect(maps.Keys(p.listLogs()))).Scan(&unreadable)
	if unreadable != "" {
		return obstacle.New(obstacle.UseRanges, "it depends on %s, which has row security or inheritance, or which the role cannot read", unreadable)
	}
	return err
}

func (p *plan) addLookup(ctx context.Context, anchor *table, step stagedStep, read keyed.Lookup) error {
	// A lookup reads the live table, which has none of the proposal's writes.
	staged := p.findTable(read.Table.OID)
	if staged != nil && staged.isSwapped() && (step.Kind != execution.StepStatement || staged.firstWriteIndex < step.Index) {
		return obstacle.New(obstacle.UseProposals, "it joins %s with %s, which the proposal also changes", anchor.QualifiedName, read.Table.QualifiedName)
	}
	added := lookup{root: read.Table, readColumns: read.ReadColumns}
	isLinked, err := p.canFollowPath(ctx, anchor, step, read)
	if isLinked {
		added.loggedColumns = read.Path[0].SourceColumns
		added.formatKeys = func(changes string, _ int64) string {
			return anchor.expand(`SELECT {key} FROM (%s) affected`, read.FormatAffectedRows(changes))
		}
	}
	anchor.getOwner().lookups = append(anchor.getOwner().lookups, added)
	return err
}

// canFollowPath reports whether the path of read quickly leads to live rows of anchor.
// If so, it protects the columns that this relies on.
func (p *plan) canFollowPath(ctx context.Context, anchor *table, step stagedStep, read keyed.Lookup) (bool, error) {
	if len(read.Path) == 0 || anchor.source != nil {
		return false, nil
	}
	anchorColumns := read.Path[len(read.Path)-1].Columns
	readsLiveRow := step.Kind == execution.StepStatement && step.Index <= anchor.firstWriteIndex
	isGenerated := func(name string) bool { return read.Table.Columns[read.Table.FindColumn(name)].IsGenerated }
	if (!readsLiveRow && anchor.isAssigned(anchorColumns...)) || slices.ContainsFunc(read.Path[0].SourceColumns, isGenerated) {
		return false, nil
	}
	for _, join := range read.Path {
		var isSearchable bool
		err := p.connection.QueryRow(ctx, `SELECT (relkind = 'r' AND reltuples BETWEEN 0 AND $3) OR EXISTS (
			SELECT FROM pg_catalog.pg_index WHERE indrelid = c.oid AND indisvalid AND indpred IS NULL
			  AND pgland.list_column_names(indrelid, indkey[0:0]) && $2::text[]::name[])
			FROM pg_catalog.pg_class c WHERE oid = $1::oid`, join.Table.OID, join.Columns, maxScannedRows).Scan(&isSearchable)
		if err != nil || !isSearchable {
			return false, err
		}
	}
	if !readsLiveRow {
		anchor.protectColumns(anchorColumns)
	}
	return true, nil
}

// changeLog says what the log of one root table records.
type changeLog struct {
	leaves        []*catalog.Table
	loggedColumns []string
	// watchedColumns is nil if every update is logged.
	watchedColumns []string
}

// listLogs returns the logs that the plan needs, by the OID of their root table.
func (p *plan) listLogs() map[uint32]*changeLog {
	logs := map[uint32]*changeLog{}
	for _, t := range p.tables {
		if !t.isConstant() {
			logs[t.OID] = &changeLog{leaves: t.leaves, loggedColumns: slices.Clone(t.Key)}
		}
	}
	for _, t := range p.tables {
		for _, read := range t.lookups {
			if logs[read.root.OID] == nil {
				logs[read.root.OID] = &changeLog{loggedColumns: []string{}, watchedColumns: []string{}}
			}
			log := logs[read.root.OID]
			log.leaves = p.program.Catalog.ListLeaves(read.root.OID)
			log.loggedColumns = addDistinct(log.loggedColumns, read.loggedColumns...)
			if log.watchedColumns != nil {
				log.watchedColumns = addDistinct(log.watchedColumns, read.readColumns...)
			}
		}
	}
	return logs
}

// selectLogged returns columns of the log entries of transactions that snapshot $1 does not see.
func selectLogged(rootOID uint32, columns []string, jobID int64) string {
	var queries []string
	for _, condition := range []string{`>= (SELECT pg_snapshot_xmax($1::text::pg_snapshot))`, `= ANY (ARRAY(SELECT pg_snapshot_xip($1::text::pg_snapshot)))`} {
		queries = append(queries, fmt.Sprintf(`SELECT %s FROM %s WHERE pgland_transaction_id %s`,
			keyed.JoinColumns("", addDistinct(nil, columns...)), getObjectName("log", jobID, rootOID), condition))
	}
	return strings.Join(queries, " UNION ALL ")
}

func (s *script) buildLookups(jobID int64) {
	logged := []string{selectLogged(s.OID, s.Key, jobID), s.expand(`SELECT * FROM unnest($2::text[]::{keys}[])`)}
	s.findUnlinkedChanges = map[*catalog.Table]string{}
	for _, read := range s.lookups {
		changes := selectLogged(read.root.OID, read.loggedColumns, jobID)
		if read.formatKeys != nil {
			changes = read.formatKeys(`SELECT DISTINCT ON (ROW(l.*)::text COLLATE "C") * FROM (`+changes+`) l`, jobID)
		}
		// Constant rows have no key by which they could be repaired.
		if read.formatKeys == nil || s.isConstant() {
			s.findUnlinkedChanges[read.root] = cmp.Or(s.findUnlinkedChanges[read.root], `SELECT false`) + ` OR EXISTS (` + changes + `)`
		} else {
			logged = append(logged, changes)
		}
	}
	if !s.isConstant() {
		s.loadLoggedKeys = s.expand(`INSERT INTO {keys} SELECT DISTINCT ON (ROW({key})::text COLLATE "C") * FROM (%s) logged WHERE %s LIMIT %d`,
			strings.Join(logged, " UNION ALL "), s.getScopeCondition(), maxLoggedKeys+1)
	}
}
