// Package writelog summarizes the rows that statements wrote on a branch, and
// compares the summaries of several executions. The branch must have been opened
// with LogsWrites. A summary has a fixed size for each table, and no row value.
package writelog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// drainSQL returns each logged row. The first row of each leaf table also has its [table] as JSON.
const drainSQL = `
	SELECT written_at, table_oid, old_row, new_row, CASE WHEN row_number() OVER (PARTITION BY table_oid) = 1 THEN (
	  SELECT pg_catalog.json_build_object(
	    'name', (pg_catalog.pg_identify_object('pg_catalog.pg_class'::regclass, coalesce(pg_catalog.pg_partition_root(table_oid), table_oid), 0)).identity,
	    'columns', pg_catalog.array_agg(attname ORDER BY attnum),
	    'is_key', pg_catalog.array_agg(coalesce(attnum = ANY (conkey), false) ORDER BY attnum))
	  FROM pg_catalog.pg_attribute LEFT JOIN pg_catalog.pg_constraint ON conrelid = attrelid AND contype = 'p'
	  WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped) END
	FROM pgland.drain_write_log($1)`

// Each key of a [Summary] begins with one of these prefixes.
const (
	InsertPrefix = "INSERT into "
	UpdatePrefix = "UPDATE of "
	DeletePrefix = "DELETE from "
)

// Summary has the writes of one statement and its triggers. A key is an
// operation and a table, such as "UPDATE of public.accounts".
type Summary map[string]*Writes

// Writes describes the new rows of inserts or updates, or the old rows of deletes.
// Each digest is a sum of hashes, so it does not depend on the order of the rows.
type Writes struct {
	RowCount  int64                    `json:"row_count"`
	RowDigest uint32                   `json:"row_digest"`
	Columns   map[string]columnDigests `json:"columns"`
	// ChangedColumns has the key's columns, and those in which an old and a new row differ.
	ChangedColumns []string `json:"changed_columns,omitempty"`
}

// columnDigests has a column's number of NULL values, the digest of its values, and the digest
// of its values paired with their rows' keys. Each is useful where the next has generated input.
type columnDigests [3]uint32

type table struct {
	Name    string   `json:"name"`
	Columns []string `json:"columns"`
	IsKey   []bool   `json:"is_key"`
}

// Drain empties the branch's log, and returns a Summary for each of startTimes. Those are
// the ascending times, in Unix microseconds on the branch's clock, at which the statements began.
func Drain(ctx context.Context, connection *pgx.Conn, startTimes []int64) ([]Summary, error) {
	summaries := make([]Summary, len(startTimes))
	for index := range summaries {
		summaries[index] = Summary{}
	}
	tables := map[uint32]*table{}
	var writtenAt time.Time
	var tableOID uint32
	var oldRow, newRow []byte
	var definition *table
	rows, _ := connection.Query(ctx, drainSQL, connection.Config().Password)
	_, err := pgx.ForEachRow(rows, []any{&writtenAt, &tableOID, &oldRow, &newRow, &definition}, func() error {
		if definition != nil {
			tables[tableOID] = definition
			definition = nil
		}
		nextIndex, _ := slices.BinarySearch(startTimes, writtenAt.UnixMicro())
		if nextIndex > 0 { // An earlier row is from a login trigger.
			summaries[nextIndex-1].addWrite(tables[tableOID], oldRow, newRow)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read the branch's write log: %w", err)
	}
	return summaries, nil
}

// CountInserts returns the number of rows that were inserted into the table with this quoted and qualified name.
func (s Summary) CountInserts(tableName string) int64 {
	return cmp.Or(s[InsertPrefix+tableName], &Writes{}).RowCount
}

func (s Summary) addWrite(written *table, oldRow, newRow []byte) {
	operation := UpdatePrefix
	row := newRow
	switch {
	case oldRow == nil:
		operation = InsertPrefix
	case newRow == nil:
		operation = DeletePrefix
		row = oldRow
	}
	writes := s[operation+written.Name]
	if writes == nil {
		writes = &Writes{Columns: map[string]columnDigests{}}
		s[operation+written.Name] = writes
	}
	writes.RowCount++
	writes.RowDigest += hashValue(0, row)
	fields := splitRecord(row, len(written.Columns))
	oldFields := splitRecord(oldRow, len(written.Columns))
	keyHash := hashKey(written, fields, oldRow)
	for index, name := range written.Columns {
		digests := writes.Columns[name]
		if fields[index] == nil {
			digests[0]++
		} else {
			digests[1] += hashValue(0, fields[index])
			digests[2] += hashValue(keyHash, fields[index])
		}
		writes.Columns[name] = digests
		isChanged := !bytes.Equal(fields[index], oldFields[index]) || (fields[index] == nil) != (oldFields[index] == nil)
		if (isChanged || written.IsKey[index]) && !slices.Contains(writes.ChangedColumns, name) {
			writes.ChangedColumns = append(writes.ChangedColumns, name)
		}
	}
}

// hashKey hashes the primary key in fields, or oldRow if written has no primary key.
func hashKey(written *table, fields [][]byte, oldRow []byte) (keyHash uint32) {
	if !slices.Contains(written.IsKey, true) {
		return hashValue(0, oldRow)
	}
	for index, isKey := range written.IsKey {
		if isKey {
			keyHash = hashValue(keyHash, fields[index])
		}
	}
	return keyHash
}

// splitRecord returns fieldCount fields of a record's text. NULL and missing fields are nil.
func splitRecord(text []byte, fieldCount int) [][]byte {
	fields := make([][]byte, fieldCount)
	scanner := pgtype.NewCompositeTextScanner(nil, text)
	for index := 0; index < fieldCount && scanner.Next(); index++ {
		fields[index] = scanner.Bytes()
	}
	return fields
}

func hashValue(seed uint32, value []byte) uint32 {
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint32(nil, seed), value...))
	return binary.BigEndian.Uint32(hash[:])
}
