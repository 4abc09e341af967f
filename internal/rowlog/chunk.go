package rowlog

// A chunk is a sequence of writes. Each has a varint with its table's index and its
// flags, then its records. The first write of a table in a chunk has that Table's
// JSON before its records. Each text follows a varint with its length.

import (
	"encoding/binary"
	"encoding/json"
	"errors"
)

// chunkBytes is the size at which a chunk ends. PostgreSQL cannot interrupt the insert of one value.
const chunkBytes = 128 << 10

const (
	flagBefore = 1 << iota
	flagAfter
	flagFromTrigger
	flagStartsStatement
	tableIndexShift = iota
)

var errTruncatedChunk = errors.New("a chunk of stored rows is truncated")

// Encoder builds chunks. Its zero value is ready for use.
type Encoder struct {
	chunk        []byte
	tableIndexes map[*Table]uint64
}

// Append adds write to the current chunk, and reports whether that chunk is full.
func (e *Encoder) Append(write Write) (isFull bool) {
	if e.tableIndexes == nil {
		e.tableIndexes = map[*Table]uint64{}
	}
	index, isKnown := e.tableIndexes[write.Table]
	if !isKnown {
		index = uint64(len(e.tableIndexes))
		e.tableIndexes[write.Table] = index
	}
	header := index << tableIndexShift
	for bit, isSet := range []bool{write.Before != nil, write.After != nil, write.IsFromTrigger, write.StartsStatement} {
		if isSet {
			header |= 1 << bit
		}
	}
	e.chunk = binary.AppendUvarint(e.chunk, header)
	if !isKnown {
		description, _ := json.Marshal(write.Table) // No field can fail.
		e.appendText(string(description))
	}
	for _, record := range []*string{write.Before, write.After} {
		if record != nil && write.Table.IsReadable {
			e.appendText(*record)
		} else if record != nil {
			e.appendText("")
		}
	}
	return len(e.chunk) >= chunkBytes
}

func (e *Encoder) appendText(text string) {
	e.chunk = append(binary.AppendUvarint(e.chunk, uint64(len(text))), text...)
}

// TakeChunk ends the current chunk and returns it. It is valid until the next call of Append.
func (e *Encoder) TakeChunk() []byte {
	chunk := e.chunk
	e.chunk = e.chunk[:0]
	clear(e.tableIndexes)
	return chunk
}

type decoder struct {
	remainder []byte
	err       error
}

func (d *decoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.remainder)
	if length <= 0 {
		d.err = errTruncatedChunk
		return 0
	}
	d.remainder = d.remainder[length:]
	return number
}

func (d *decoder) readText() []byte {
	length := d.readNumber()
	if length > uint64(len(d.remainder)) {
		d.err = errTruncatedChunk
		return nil
	}
	text := d.remainder[:length]
	d.remainder = d.remainder[length:]
	return text
}

// DecodeChunk appends the writes in chunk to writes.
func DecodeChunk(writes []Write, chunk []byte) ([]Write, error) {
	tables := map[uint64]*Table{}
	d := decoder{remainder: chunk}
	for len(d.remainder) > 0 && d.err == nil {
		header := d.readNumber()
		write := Write{Table: tables[header>>tableIndexShift], IsFromTrigger: header&flagFromTrigger != 0, StartsStatement: header&flagStartsStatement != 0}
		if write.Table == nil {
			write.Table = &Table{}
			tables[header>>tableIndexShift] = write.Table
			if err := json.Unmarshal(d.readText(), write.Table); err != nil {
				return nil, err
			}
		}
		if header&flagBefore != 0 {
			write.Before = new(string(d.readText()))
		}
		if header&flagAfter != 0 {
			write.After = new(string(d.readText()))
		}
		writes = append(writes, write)
	}
	return writes, d.err
}
