package rowlog

// A landing's time under lock grows with the bytes that it inserts, so a record is stored
// as its difference from up to three base records.
//
// A field here is the text up to and including a comma, even one in quotes. A record is a
// sequence of runs of whole fields, and a 0. Each run has a varint with its length and its
// source. Its text follows for literalSource, and is otherwise at the same field of that base.

import (
	"cmp"
	"slices"
	"strings"
)

const (
	literalSource = 3
	sourceBits    = 2
	// wordBytes is the length of the strings that the compiler compares with one instruction.
	wordBytes = 8
)

// baseRecord holds the fields of a base from fieldIndex on.
type baseRecord struct {
	text       string
	fieldIndex int
}

type baseRecords [literalSource]baseRecord

func newBases(first, second, third string) baseRecords {
	return baseRecords{{text: first}, {text: second}, {text: third}}
}

// seekField returns the fields from fieldIndex on, which must not decrease between calls.
func (b *baseRecord) seekField(fieldIndex int) string {
	for ; b.fieldIndex < fieldIndex && b.text != ""; b.fieldIndex++ {
		b.text = b.text[measureField(b.text):]
	}
	return b.text
}

func measureField(record string) int {
	index := strings.IndexByte(record, ',')
	if index < 0 {
		return len(record)
	}
	return index + 1
}

// measureCommonFields returns the length of the first fields of record with which base begins.
func measureCommonFields(record, base string) (length int) {
	if record == base {
		return len(record)
	}
	limit := min(len(record), len(base))
	for length+wordBytes <= limit && record[length:][:wordBytes] == base[length:][:wordBytes] {
		length += wordBytes
	}
	for length < limit && record[length] == base[length] {
		length++
	}
	return strings.LastIndexByte(record[:length], ',') + 1
}

func (e *Encoder) appendDifference(record string, bases baseRecords) {
	for fieldIndex := 0; record != ""; {
		source, length := bases.findRun(record, fieldIndex)
		e.appendNumber(length<<sourceBits | source)
		if source == literalSource {
			e.chunk = append(e.chunk, record[:length]...)
		}
		fieldIndex += strings.Count(record[:length], ",")
		record = record[length:]
	}
	e.appendNumber(0)
}

// findRun returns the first base that has the first field of record at fieldIndex, or literalSource.
func (b *baseRecords) findRun(record string, fieldIndex int) (source, length int) {
	for source := range b {
		length := measureCommonFields(record, b[source].seekField(fieldIndex))
		if length > 0 {
			return source, length
		}
	}
	return literalSource, measureField(record)
}

func (d *decoder) readDifference(bases baseRecords) *string {
	var record strings.Builder
	fieldIndex := 0
	for header := d.readNumber(); header != 0 && d.err == nil; header = d.readNumber() {
		source := header & literalSource
		length := header >> sourceBits
		start := record.Len()
		switch {
		case source == literalSource:
			record.Write(d.readBytes(length))
		case length <= uint64(len(bases[source].seekField(fieldIndex))):
			record.WriteString(bases[source].text[:length])
		default:
			d.err = errInvalidChunk
		}
		fieldIndex += strings.Count(record.String()[start:], ",")
	}
	return new(record.String())
}

// records has the texts of a write. An absent record is empty.
type records struct {
	before string
	after  string
}

func (w Write) getStoredRecords() records {
	return records{w.getStoredText(w.Before), w.getStoredText(w.After)}
}

// Dictionary finds the write of a rehearsal that a write of its landing probably resembles. Its
// keys are old records, their first fields, and the names of tables for the first insert into each.
type Dictionary map[string]*rehearsedWrite

type rehearsedWrite struct {
	records
	index int
	// next is the next insert into the same table, or for another write the next that is no insert.
	next *rehearsedWrite
}

// hasSameRow guesses whether before is a version of the row of w, which may be nil. A
// first field that the next write shares is no key.
func (w *rehearsedWrite) hasSameRow(before string) bool {
	field := before[:measureField(before)]
	return w != nil && (w.before == before || (strings.HasPrefix(w.before, field) && w.next != nil && !strings.HasPrefix(w.next.before, field)))
}

// writeSequence identifies the writes that rehearsedWrite.next links. It is empty except for inserts.
type writeSequence string

func (w Write) getSequence() writeSequence {
	if w.Before == nil {
		return writeSequence(w.Table.Name)
	}
	return ""
}

// NewDictionary indexes the writes of a rehearsal.
func NewDictionary(rehearsed []Write) Dictionary {
	dictionary := Dictionary{}
	entries := make([]rehearsedWrite, len(rehearsed))
	firstEntries := map[writeSequence]*rehearsedWrite{}
	for index, write := range slices.Backward(rehearsed) {
		entry := &entries[index]
		*entry = rehearsedWrite{records: write.getStoredRecords(), index: index, next: firstEntries[write.getSequence()]}
		firstEntries[write.getSequence()] = entry
		if write.Before == nil {
			dictionary[write.Table.Name] = entry
		} else {
			dictionary[entry.before] = entry
			dictionary[entry.before[:measureField(entry.before)]] = entry
		}
	}
	return dictionary
}

// findRehearsedWrite first tries the rehearsal's order, which saves the cache misses of a lookup.
func (e *Encoder) findRehearsedWrite(write Write) (rehearsedWrite, bool) {
	found, hasStarted := e.expectedWrites[write.getSequence()]
	before := write.getStoredText(write.Before)
	if write.Before == nil && !hasStarted {
		found = e.Dictionary[write.Table.Name]
	} else if write.Before != nil && !found.hasSameRow(before) {
		found = cmp.Or(e.Dictionary[before], e.Dictionary[before[:measureField(before)]])
	}
	if found == nil || (write.Before == nil && write.After == nil) { // flagRehearsed without a record is stagingHeader.
		return rehearsedWrite{}, false
	}
	e.expectedWrites[write.getSequence()] = found.next
	return *found, true
}
