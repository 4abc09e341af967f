package execution

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/internal/footprint"
)

// BeforeImages holds the blind writes of an execution, by the qualified name of their root table.
type BeforeImages map[string]*TableImages

// TableImages holds the blind writes to one table.
type TableImages struct {
	IsReadable bool `json:"is_readable"`
	// Key names the columns by which Rows is indexed. See formatRowKey.
	Key []string `json:"key,omitempty"`
	// Formats has getValueFormat of each of Columns. Images of evidence format 2 lack it, and Key.
	Formats map[string]string `json:"formats,omitempty"`
	// Columns gives meaning to the column indexes in Rows.
	Columns []string `json:"columns"`
	// Rows has, by key, the encoded columnWrite values in the order of capture.
	Rows map[string][]byte `json:"rows"`

	uncomparedKeys []string
	// unchangedKeys has the rows whose version precedes Program.OldestRunningXID. They need no counterpart in the rehearsal.
	unchangedKeys map[string]bool
	overwrites    map[string]overwrite
	// evidence is by column.
	evidence map[string]relativeEvidence
	// transferredRows has the first writes with a BlindWrite.TransferNumber, and transfers is that of the recorder.
	transferredRows map[rowColumn]transferredValue
	transfers       map[int]*transferEvidence
}

// columnWrite is one write of one column of one row.
type columnWrite struct {
	kind footprint.BlindKind
	// isOriginal is true if before is the value from before the execution.
	isOriginal    bool
	before, after imageValue
}

// kindLiteral is the kind of a columnWrite whose new value can be a constant of a [BlindWrite] with HasLiteralValues.
const kindLiteral footprint.BlindKind = 0

// imageValue is a short, nonempty text that differs for different values.
type imageValue string

const (
	valueNull imageValue = "N"
	// valueAbsent is the old value of an inserted row in images of evidence format 2.
	valueAbsent imageValue = "-"
)

const (
	prefixText = '\''
	prefixHash = '#'
	// maxPlainValueBytes is the length up to which a value is kept as text, so
	// that a refusal can show it. Any bigint fits.
	maxPlainValueBytes = 20
)

func newImageValue(value *string) imageValue {
	switch {
	case value == nil:
		return valueNull
	case len(*value) <= maxPlainValueBytes:
		return imageValue(string(prefixText) + *value)
	}
	return imageValue(binary.BigEndian.AppendUint64([]byte{prefixHash}, xxhash.Sum64String(*value)))
}

func (v imageValue) describe() string {
	switch {
	case v == valueNull:
		return "NULL"
	case v[0] == prefixHash:
		return fmt.Sprintf("a value with hash %x", string(v[1:]))
	}
	return string(v) + string(prefixText)
}

// An encoded write is a varint with these fields, then the two values, each
// after a byte with its length. A new value that equals the old one is empty.
const (
	originalBit = 1
	kindShift   = 1
	kindMask    = 3
	columnShift = 3
)

func (t *TableImages) appendWrite(data []byte, column blindColumn, write columnWrite) []byte {
	index := slices.Index(t.Columns, column.name)
	if index < 0 {
		index, t.Columns = len(t.Columns), append(t.Columns, column.name)
		t.Formats[column.name] = column.format
	}
	header := uint64(index<<columnShift | int(write.kind)<<kindShift)
	if write.isOriginal {
		header |= originalBit
	}
	if write.after == write.before || write.kind == footprint.BlindPreceding {
		write.after = ""
	}
	data = binary.AppendUvarint(data, header)
	for _, value := range []imageValue{write.before, write.after} {
		data = append(append(data, byte(len(value))), value...)
	}
	return data
}

// decodeWrites returns the writes of one row by column.
func (t *TableImages) decodeWrites(key string) map[string][]columnWrite {
	writes := map[string][]columnWrite{}
	for data := t.Rows[key]; len(data) > 0; {
		header, length := binary.Uvarint(data)
		data = data[length:]
		write := columnWrite{kind: footprint.BlindKind(header >> kindShift & kindMask), isOriginal: header&originalBit != 0}
		for _, value := range []*imageValue{&write.before, &write.after} {
			*value, data = imageValue(data[1:1+data[0]]), data[1+data[0]:]
		}
		if write.after == "" {
			write.after = write.before
		}
		column := t.Columns[header>>columnShift]
		writes[column] = append(writes[column], write)
	}
	return writes
}
