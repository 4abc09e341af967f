package rowlog

// A chunk is formatMarker and a sequence of writes. Each has a varint with its table's index and its
// flags, then its records. The first write of a table in a chunk has that Table's
// JSON, after a varint with its length, before its records. With flagRehearsed, the index
// of a similar write of the rehearsal precedes them too. That write, the previous write of
// the chunk and a new record's old one are the bases of the encoding in difference.go.

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math"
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
	// No write has stagingHeader, with or without flagRetraction.
	stagingHeader  = flagRehearsed
	flagRetraction = flagFromTrigger
)

// formatMarker is no header of a write, so it distinguishes a chunk from those of version_28.go.
const formatMarker = 0

var errInvalidChunk = errors.New("a chunk of stored rows is invalid")

// Encoder builds chunks. Its zero value is ready for use.
type Encoder struct {
	// Dictionary is optional.
	Dictionary Dictionary

	chunk        []byte
	tableIndexes map[*Table]uint64
	previous     records
	// expectedWrites has the successors of the rehearsed writes that were found last.
	expectedWrites map[writeSequence]*rehearsedWrite
	staging        Staging
}

// Append adds write to the current chunk, and reports whether that chunk is full.
func (e *Encoder) Append(write Write) (isFull bool) {
	if e.tableIndexes == nil {
		e.tableIndexes = map[*Table]uint64{}
		e.expectedWrites = map[writeSequence]*rehearsedWrite{}
	}
	if len(e.chunk) == 0 {
		e.chunk = append(e.chunk, formatMarker)
	}
	if write.Staging != e.staging {
		e.appendStaging(write.Staging)
	}
	index, isKnown := e.tableIndexes[write.Table]
	if !isKnown {
		index = uint64(len(e.tableIndexes))
		e.tableIndexes[write.Table] = index
	}
	rehearsed, isRehearsed := e.findRehearsedWrite(write)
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
	if isRehearsed {
		e.appendNumber(rehearsed.index)
	}
	current := write.getStoredRecords()
	if write.Before != nil {
		e.appendDifference(current.before, newBases(rehearsed.before, e.previous.before, ""))
	}
	if write.After != nil {
		e.appendDifference(current.after, newBases(current.before, rehearsed.after, e.previous.after))
	}
	e.previous = current
	return len(e.chunk) >= chunkBytes
}

func (w Write) getStoredText(record *string) string {
	if record == nil || !w.Table.IsReadable {
		return ""
	}
	return *record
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
	e.previous = records{}
	e.staging = Staging{}
	return chunk
}

type decoder struct {
	remainder []byte
	tables    map[uint64]*Table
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

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.remainder)) {
		d.err = errInvalidChunk
		return nil
	}
	text := d.remainder[:length]
	d.remainder = d.remainder[length:]
	return text
}

// readWrite returns the write with this header, without its records.
func (d *decoder) readWrite(header uint64) Write {
	write := Write{Table: d.tables[header>>tableIndexShift], IsFromTrigger: header&flagFromTrigger != 0, StartsStatement: header&flagStartsStatement != 0}
	if write.Table == nil {
		write.Table = &Table{}
		d.tables[header>>tableIndexShift] = write.Table
		if err := json.Unmarshal(d.readBytes(d.readNumber()), write.Table); err != nil {
			d.err = errInvalidChunk
		}
	}
	return write
}

func (d *decoder) readRehearsedWrite(rehearsed []Write) Write {
	index := d.readNumber()
	if index >= uint64(len(rehearsed)) {
		d.err = errInvalidChunk
		return Write{}
	}
	return rehearsed[index]
}

// DecodeChunk appends the writes in chunk to writes. rehearsed has the writes of the encoder's Dictionary.
func DecodeChunk(writes []Write, chunk []byte, rehearsed []Write) ([]Write, error) {
	if len(chunk) == 0 || chunk[0] != formatMarker {
		return decodeVersion28Chunk(writes, chunk, rehearsed)
	}
	var previous records
	d := decoder{remainder: chunk[1:], tables: map[uint64]*Table{}}
	var staging Staging
	for len(d.remainder) > 0 && d.err == nil {
		header := d.readNumber()
		if header&^flagRetraction == stagingHeader {
			staging = Staging{Position: d.readLength(math.MaxInt32), StatementIndex: d.readLength(math.MaxInt32), IsRetraction: header&flagRetraction != 0}
			continue
		}
		write := d.readWrite(header)
		write.Staging = staging
		var base records
		if header&flagRehearsed != 0 {
			base = d.readRehearsedWrite(rehearsed).getStoredRecords()
		}
		if header&flagBefore != 0 {
			write.Before = d.readDifference(newBases(base.before, previous.before, ""))
		}
		if header&flagAfter != 0 {
			write.After = d.readDifference(newBases(write.getStoredText(write.Before), base.after, previous.after))
		}
		previous = write.getStoredRecords()
		writes = append(writes, write)
	}
	return writes, d.err
}
