package overwrite

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/sql/catalog"
)

// value is a cell as PostgreSQL prints it.
type value struct {
	text   string
	isNull bool
}

func (v value) formatForMessage() string {
	const maxShownBytes = 100
	if v.isNull || len(v.text) > maxShownBytes {
		return newDigest(v, kindOther).formatForMessage()
	}
	return prefixText + v.text + prefixText
}

// valueKind selects the clauses of the rule that apply to a column.
type valueKind int

const (
	kindOther valueKind = iota
	kindDecimal
	kindMoney
	kindFloat4
	kindFloat8
	kindJSON
	kindTimestampWithZone
	kindTimestamp
	kindDate
)

// valueKinds is by [catalog.Column.OutputFunction].
var valueKinds = map[string]valueKind{
	"int2out": kindDecimal, "int4out": kindDecimal, "int8out": kindDecimal, "numeric_out": kindDecimal,
	"cash_out": kindMoney, "float4out": kindFloat4, "float8out": kindFloat8, "json_out": kindJSON, "jsonb_out": kindJSON,
	"timestamptz_out": kindTimestampWithZone, "timestamp_out": kindTimestamp, "date_out": kindDate,
}

// fixedOutputFunctions are those of kindOther whose result no setting changes.
var fixedOutputFunctions = []string{"boolout", "textout", "varcharout", "bpcharout", "uuid_out", "enum_out", "byteaout", "time_out", "interval_out"}

func getValueKind(column catalog.Column) valueKind { return valueKinds[column.OutputFunction] }

func (k valueKind) isNumber() bool { return kindDecimal <= k && k <= kindFloat8 }

// getValueFormat returns what determines the text of the values of column.
func getValueFormat(tables *catalog.Catalog, column catalog.Column) string {
	kind := getValueKind(column)
	if kind == kindMoney || kind == kindOther && !slices.Contains(fixedOutputFunctions, column.OutputFunction) {
		return column.TypeName + " " + tables.SettingsDigest
	}
	return column.TypeName
}

// digest is a text that differs for different values. It is empty for an unknown value.
type digest string

const digestNull digest = "N"

const (
	prefixText = "'"
	prefixHash = "#"
	// maxPlainBytes is the length up to which a digest has the value's text, so that a refusal can show it.
	maxPlainBytes = 20
	// maxPlainNumberBytes is the same limit for a number, whose text the rule needs.
	maxPlainNumberBytes = 400
)

func newDigest(cell value, kind valueKind) digest {
	switch {
	case cell.isNull:
		return digestNull
	case len(cell.text) <= maxPlainBytes || kind.isNumber() && len(cell.text) <= maxPlainNumberBytes:
		return digest(prefixText + cell.text)
	}
	return digest(binary.BigEndian.AppendUint64([]byte(prefixHash), xxhash.Sum64String(cell.text)))
}

// getText returns "" unless d has the value's text.
func (d digest) getText() string {
	if d == "" || d[:1] != prefixText {
		return ""
	}
	return string(d[1:])
}

func (d digest) formatForMessage() string {
	switch {
	case d == digestNull:
		return "NULL"
	case d[:1] == prefixHash:
		return fmt.Sprintf("a value with hash %x", string(d[1:]))
	}
	return string(d) + prefixText
}

func appendField(data []byte, field string) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func cutField(data []byte) (field string, rest []byte) {
	length, offset := binary.Uvarint(data)
	end := offset + int(length)
	return string(data[offset:end]), data[end:]
}
