package rowlog

// Schema version 28 stored chunks without formatMarker. Their writes have the same header. With
// flagRehearsed, the old record is the index of the rehearsal's write with the same old record, and
// otherwise a text. A new record has the lengths of the prefix and the suffix that it shares with
// the old one, and then the text between them.

func decodeVersion28Chunk(writes []Write, chunk []byte, rehearsed []Write) ([]Write, error) {
	d := decoder{remainder: chunk, tables: map[uint64]*Table{}}
	for len(d.remainder) > 0 && d.err == nil {
		header := d.readNumber()
		write := d.readWrite(header)
		switch {
		case header&flagRehearsed != 0 && header&flagBefore != 0:
			write.Before = d.readRehearsedWrite(rehearsed).Before
		case header&flagBefore != 0:
			write.Before = new(string(d.readBytes(d.readNumber())))
		}
		if header&flagAfter != 0 {
			before := write.getStoredText(write.Before)
			prefix := before[:d.readLength(len(before))]
			suffix := before[len(before)-d.readLength(len(before)):]
			write.After = new(prefix + string(d.readBytes(d.readNumber())) + suffix)
		}
		writes = append(writes, write)
	}
	return writes, d.err
}
