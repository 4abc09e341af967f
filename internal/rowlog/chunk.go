package rowlog

// A chunk is a sequence of writes. Each has a varint with its table's index and its
// flags, then its records. The first write of a table in a chunk has that Table's
// JSON before its records. Each text follows a varint with its length.
//
// A landing's time under lock grows with the bytes that it inserts, so records are
// shortened. With flagRehearsed, the old record is the index of the rehearsal's write
// with the same old record. A new record has the lengths of the prefix and the suffix
// that it shares with the old one, and then the text between them.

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
	flagRehearsed
	tableIndexShift = iota
)

var errInvalidChunk = errors.New("a chunk of stored rows is invalid")

// Dictionary maps the old records of a rehearsal to the indexes of their writes.
type Dictionary map[string]int

// NewDictionary indexes the writes of a rehearsal.
func NewDictionary(rehearsed []Write) Dictionary {
	dictionary := make(Dictionary, len(rehearsed))
	for index, write := range rehearsed {
		if write.Before != nil {
			dictionary[*write.Before] = index
		}
	}
	return dictionary
}

// Encoder builds chunks. Its zero value is ready for use.
type Encoder struct {
	// Dictionary is optional.
	Dictionary Dictionary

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
	before := write.getStoredText(write.Before)
	rehearsedIndex, isRehearsed := e.Dictionary[before]
	header := index << tableIndexShift
	for bit, isSet := range []bool{write.Before != nil, write.After != nil, write.IsFromTrigger, write.StartsStatement, isRehearsed} {
		if isSet {
			header |= 1 << bit
		}
	}
	e.chunk = binary.AppendUvarint(e.chunk, header)
	if !isKnown {
		description, _ := json.Marshal(write.Table) // No field can fail.
		e.appendText(string(description))
	}
	if write.Before != nil && isRehearsed {
		e.appendNumber(rehearsedIndex)
	} else if write.Before != nil {
		e.appendText(before)
	}
	if write.After != nil {
		e.appendDifference(before, write.getStoredText(write.After))
	}
	return len(e.chunk) >= chunkBytes
}

func (w Write) getStoredText(record *string) string {
	if record == nil || !w.Table.IsReadable {
		return ""
	}
	return *record
}

func (e *Encoder) appendDifference(before, after string) {
	maxLength := min(len(before), len(after))
	prefixLength := 0
	for prefixLength < maxLength && before[prefixLength] == after[prefixLength] {
		prefixLength++
	}
	suffixLength := 0
	for prefixLength+suffixLength < maxLength && before[len(before)-1-suffixLength] == after[len(after)-1-suffixLength] {
		suffixLength++
	}
	e.appendNumber(prefixLength)
	e.appendNumber(suffixLength)
	e.appendText(after[prefixLength : len(after)-suffixLength])
}

func (e *Encoder) appendNumber(number int) { e.chunk = binary.AppendUvarint(e.chunk, uint64(number)) }

func (e *Encoder) appendText(text string) {
	e.appendNumber(len(text))
	e.chunk = append(e.chunk, text...)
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
		d.err = errInvalidChunk
		return 0
	}
	d.remainder = d.remainder[length:]
	return number
}

// readLength reads a number, which must not exceed limit.
func (d *decoder) readLength(limit int) int {
	length := d.readNumber()
	if length > uint64(limit) {
		d.err = errInvalidChunk
		return 0
	}
	return int(length)
}

func (d *decoder) readText() []byte {
	length := d.readNumber()
	if length > uint64(len(d.remainder)) {
		d.err = errInvalidChunk
		return nil
	}
	text := d.remainder[:length]
	d.remainder = d.remainder[length:]
	return text
}

func (d *decoder) readDifference(before string) *string {
	prefix := before[:d.readLength(len(before))]
	suffix := before[len(before)-d.readLength(len(before)):]
	return new(prefix + string(d.readText()) + suffix)
}

// DecodeChunk appends the writes in chunk to writes. rehearsed has the writes of the encoder's Dictionary.
func DecodeChunk(writes []Write, chunk []byte, rehearsed []Write) ([]Write, error) {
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
		if header&flagBefore != 0 && header&flagRehearsed != 0 {
			index := d.readNumber()
			if index >= uint64(len(rehearsed)) {
				return nil, errInvalidChunk
			}
			write.Before = rehearsed[index].Before
		} else if header&flagBefore != 0 {
			write.Before = new(string(d.readText()))
		}
		if header&flagAfter != 0 {
			write.After = d.readDifference(write.getStoredText(write.Before))
		}
		writes = append(writes, write)
	}
	return writes, d.err
}
