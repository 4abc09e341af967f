package execution

// This file identifies the rows of one execution for the overwrite rule.

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/rowlog"
	"github.com/pgland/pgland/model"
)

// exemptRow is the identity of a row that the execution inserted. Its writes overwrite nothing.
const exemptRow = ""

// fixedFormatTypes have a captured text that no setting of the role changes.
var fixedFormatTypes = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.UUIDOID, pgtype.JSONOID, pgtype.JSONBOID,
	pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID,
}

// getValueFormat returns what determines the text of the values of column.
func getValueFormat(tables *catalog.Catalog, column catalog.Column) string {
	if slices.Contains(fixedFormatTypes, column.TypeOID) {
		return column.TypeName
	}
	return column.TypeName + " " + tables.SettingsDigest
}

// formatRowKey returns the key of row. In a keyless table, that is a hash of all its values.
func formatRowKey(root *catalog.Table, row model.Row) string {
	if values, hasKey := rowlog.GetValues(row, root.Key); hasKey && len(root.Key) > 0 {
		return rowlog.FormatKey(root.Key, values)
	}
	var encoded []byte
	for _, column := range root.Columns {
		value := newImageValue(row[column.Name])
		encoded = append(append(encoded, byte(len(value))), value...)
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(encoded)))
}

// rowLineage has the identity of each row for which its current key is not: an exemptRow,
// or one whose key the execution changed. Beyond maxImageRows entries it
// adds none, so that a later write of such a row needs evidence like any other.
type rowLineage struct {
	origins map[originKey]*rowOrigin
	// hasOrigins is by root OID.
	hasOrigins  map[uint32]bool
	batchNumber int
}

type originKey struct {
	rootOID uint32
	keyHash uint64
}

// rowOrigin is immutable. next is for an equal row.
type rowOrigin struct {
	identity    string
	batchNumber int
	next        *rowOrigin
}

func newRowLineage() rowLineage {
	return rowLineage{origins: map[originKey]*rowOrigin{}, hasOrigins: map[uint32]bool{}}
}

func (l *rowLineage) clone() rowLineage {
	return rowLineage{origins: maps.Clone(l.origins), hasOrigins: maps.Clone(l.hasOrigins), batchNumber: l.batchNumber}
}

// removeVersion returns the identity of the row that a write replaces. isOriginal is that of the [RowWrite].
func (l *rowLineage) removeVersion(root *catalog.Table, row model.Row, isOriginal bool) string {
	identity := formatRowKey(root, row)
	key := originKey{root.OID, xxhash.Sum64String(identity)}
	origin := l.origins[key]
	if origin == nil || isOriginal && origin.batchNumber == l.batchNumber {
		return identity
	}
	if l.origins[key] = origin.next; origin.next == nil {
		delete(l.origins, key)
	}
	return origin.identity
}

// addVersion records that the row with this identity now has the values of row.
func (l *rowLineage) addVersion(root *catalog.Table, row model.Row, identity string) {
	currentKey := formatRowKey(root, row)
	if identity == currentKey || len(l.origins) >= maxImageRows {
		return
	}
	key := originKey{root.OID, xxhash.Sum64String(currentKey)}
	l.origins[key] = &rowOrigin{identity: identity, batchNumber: l.batchNumber, next: l.origins[key]}
	l.hasOrigins[root.OID] = true
}

// followsUpdates reports whether an update of root can change an entry.
func (l *rowLineage) followsUpdates(root *catalog.Table) bool {
	return len(root.Key) == 0 || l.hasOrigins[root.OID]
}

// listUniqueValues returns the text of each unique key of root that has no NULL in row.
func listUniqueValues(root *catalog.Table, row model.Row) (keys []rowKey) {
	for _, columns := range root.UniqueKeys {
		if values, isComplete := rowlog.GetValues(row, columns); isComplete {
			keys = append(keys, rowKey{root.OID, rowlog.FormatKey(columns, values)})
		}
	}
	return keys
}

// listFoldedValues returns a text for each inexact unique key of root that is equal for the rows that can collide with row.
func listFoldedValues(root *catalog.Table, row model.Row) []rowKey {
	return foldKeys(root, root.InexactUniqueKeys, row)
}

// listDeferrableValues returns the keys of row that another row of root can have until the commit.
func listDeferrableValues(root *catalog.Table, row model.Row) []rowKey {
	keys := foldKeys(root, root.DeferrableInexactKeys, row)
	if root.HasDeferrableKey {
		keys = append(keys, listUniqueValues(root, row)...)
	}
	return keys
}

func foldKeys(root *catalog.Table, keyColumns [][]string, row model.Row) (keys []rowKey) {
	for index, columns := range keyColumns {
		parts := []string{strconv.Itoa(index)}
		for _, name := range columns {
			parts = append(parts, foldCase(*cmp.Or(row[name], new(""))))
		}
		keys = append(keys, rowKey{root.OID, strings.Join(parts, "\x00")})
	}
	return keys
}

// foldCase returns one text for all that any locale's case mapping, or the removal of spaces, can make equal.
func foldCase(text string) string {
	return strings.Map(func(character rune) rune {
		if character == ' ' || unicode.Is(unicode.Mn, character) {
			return -1
		}
		return character
	}, norm.NFD.String(cases.Fold().String(strings.ToUpper(text))))
}
