package proxy

import (
	"encoding/json"

	"github.com/pgland/pgland/internal/generate/recording/record"
)

const countTableWritesSQL = `
	SELECT pg_catalog.json_build_object('inserted', pg_catalog.sum(pg_catalog.pg_stat_get_xact_tuples_inserted(id)), 'updated', pg_catalog.sum(pg_catalog.pg_stat_get_xact_tuples_updated(id)))
	FROM (SELECT $1::pg_catalog.regclass UNION SELECT relid FROM pg_catalog.pg_partition_tree($1::pg_catalog.regclass)) tables (id)`

// countUpsertWrites returns the session's statistics for the table of an upsert with RETURNING, and nil for other statements.
func (s *session) countUpsertWrites(bound *portal) (counts *record.UpsertCounts, err error) {
	if !record.IsUpsert(bound.Insert) || bound.description == nil {
		return nil, nil
	}
	row, err := s.server.queryRow(countTableWritesSQL, nil, nil, [][]byte{[]byte(record.FormatRelation(bound.Insert.Relation))})
	if err != nil {
		return nil, err
	}
	counts = &record.UpsertCounts{}
	return counts, json.Unmarshal([]byte(*row[0]), counts)
}

// setUpsertCounts completes entry, whose statement has run.
func (s *session) setUpsertCounts(entry *record.Entry, bound *portal) error {
	final, err := s.countUpsertWrites(bound)
	if final != nil {
		entry.Upsert = &record.UpsertCounts{Inserted: final.Inserted - bound.initialWrites.Inserted, Updated: final.Updated - bound.initialWrites.Updated}
	}
	return err
}
