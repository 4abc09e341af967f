package landing

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/internal/keylog"
	"github.com/pgland/pgland/internal/seal"
)

// keySource says which key of a unit's anchor a row of table belongs to: the one
// in columns, or any if columns is empty.
type keySource struct {
	table   *catalog.Table
	columns []string
}

func listKeySources(unit *decompose.Unit) []keySource {
	sources := []keySource{{unit.Table, unit.Table.Key}}
	for _, lookup := range unit.Lookups {
		source := keySource{table: lookup.Table}
		for _, keyColumn := range unit.Table.Key {
			index := slices.IndexFunc(lookup.Links, func(link decompose.Link) bool { return link.AnchorColumn == keyColumn })
			if index < 0 {
				source.columns = nil
				break
			}
			source.columns = append(source.columns, lookup.Links[index].Column)
		}
		sources = append(sources, source)
	}
	return sources
}

// keySet holds distinct keys, by their joined text.
type keySet map[string][]string

func (s keySet) add(keys ...[]string) {
	for _, key := range keys {
		s[joinKey(key)] = key
	}
}

func joinKey(key []string) string { return strings.Join(key, "\x00") }

// listColumns returns the keys, which have count columns.
func (s keySet) listColumns(count int) columns {
	result := make(columns, count)
	for _, key := range s {
		for index := range result {
			result[index] = append(result[index], &key[index])
		}
	}
	return result
}

// changeTracker collects the keys of one unit that have to be evaluated again.
type changeTracker struct {
	program *execution.Program
	schema  *decompose.Schema
	unit    *decompose.Unit
	log     *keylog.Log
	// pending has the keys that changed since they were last evaluated.
	pending keySet
}

func (a *attempt) newChangeTracker(unit *decompose.Unit) *changeTracker {
	var sources []keylog.Source
	for _, source := range listKeySources(unit) {
		logged := keylog.Source{Table: source.table.QualifiedName, Columns: source.columns}
		for _, leaf := range a.program.Catalog.ListLeaves(source.table.OID) {
			logged.LeafOIDs = append(logged.LeafOIDs, leaf.OID)
		}
		sources = append(sources, logged)
	}
	return &changeTracker{program: a.program, schema: a.schema, unit: unit, log: a.lander.Keys.Open(sources), pending: keySet{}}
}

// selectWithKeys returns the unit's SQL with decompose.SourceColumn added: for
// all keys, and for those in its parameter.
func (t *changeTracker) selectWithKeys(now time.Time) (wholeSQL, restrictedSQL string, err error) {
	if wholeSQL, err = t.unit.Retarget(decompose.Binding{Now: now, AddsSource: true}); err != nil {
		return "", "", errors.Join(errRewriteFailed, err)
	}
	unit, err := t.schema.Analyze(wholeSQL, isNeverWritten)
	if err == nil {
		restrictedSQL, err = restrictToArgument(unit, 0)
	}
	if err != nil {
		return "", "", errors.Join(errRewriteFailed, err)
	}
	return wholeSQL, restrictedSQL, nil
}

// restrictToArgument returns unit's SQL for the keys in its parameter, a columns,
// from the column at index first.
func restrictToArgument(unit *decompose.Unit, first int) (string, error) {
	table := unit.Table
	var arrays, values, names []string
	for index, column := range table.Key {
		arrays = append(arrays, decompose.FormatArgumentRows(first+index))
		names = append(names, fmt.Sprintf("key_%d", index))
		values = append(values, fmt.Sprintf("pgland_keys.key_%d::%s", index, table.Columns[table.FindColumn(column)].TypeName))
	}
	return unit.Restrict(decompose.KeySet{Query: fmt.Sprintf("SELECT %s FROM ROWS FROM (%s) pgland_keys (%s)",
		strings.Join(values, ", "), strings.Join(arrays, ", "), strings.Join(names, ", "))})
}

// drain adds to pending the keys of the commits that snapshot shows, or of all
// delivered commits if it is nil.
func (t *changeTracker) drain(snapshot *seal.Snapshot) error {
	keys, err := t.log.Drain(func(transactionID uint64) bool { return snapshot == nil || snapshot.IsVisible(transactionID) })
	if err != nil {
		return fmt.Errorf("%w: %w", errRewriteFailed, err)
	}
	t.pending.add(keys...)
	return nil
}

// queueOwnWrites adds to pending the keys that the landing itself wrote after
// capture number afterNumber.
func (t *changeTracker) queueOwnWrites(batch *pgx.Batch, afterNumber int64) {
	for _, source := range listKeySources(t.unit) {
		queueWrittenKeys(batch, t.program, source, afterNumber, func(key []string) error {
			if len(source.columns) == 0 {
				return errRewriteFailed
			}
			t.pending.add(key)
			return nil
		})
	}
}

// queueWrittenKeys visits the key of each old and new row of source, unless it
// has a NULL.
func queueWrittenKeys(batch *pgx.Batch, program *execution.Program, source keySource, afterNumber int64, visit func(key []string) error) {
	columns := decompose.JoinColumns("", source.columns)
	batch.Queue(fmt.Sprintf(`SELECT %[1]s FROM %[2]s old_rows UNION ALL SELECT %[1]s FROM %[3]s new_rows`, columns,
		program.FormatImage(source.table, true, afterNumber), program.FormatImage(source.table, false, afterNumber),
	)).Query(func(rows pgx.Rows) error {
		for rows.Next() {
			if slices.ContainsFunc(rows.RawValues(), func(value []byte) bool { return value == nil }) {
				continue
			}
			var key []string
			for _, value := range rows.RawValues() {
				key = append(key, string(value))
			}
			if err := visit(key); err != nil {
				return err
			}
		}
		return nil
	})
}
