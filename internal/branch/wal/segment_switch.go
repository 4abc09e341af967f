package wal

// A promotion inside a segment copies that segment, which takes longer than the rest of it. A standby's
// WAL therefore ends with a record that switches to the next segment, where the primary has other
// records. The standby accepts it only with the right position and link to the previous record.

const infoSwitch = 0x40

// Switch is such a record. Its zero value means that the stream has none.
type Switch struct {
	// Start is the end of the primary's last record, which begins at LastRecord.
	Start      LSN
	LastRecord LSN
	// NextSegment is the position at which the new timeline begins.
	NextSegment LSN
	// data has the bytes from Start.
	data []byte
}

// GetEnd returns the position after the record's last byte.
func (s Switch) GetEnd() LSN { return s.Start + LSN(len(s.data)) }

// WriteSwitch appends a Switch, if one is possible, to the WAL that WriteCheckpoint has supplied up to end.
func (l *Log) WriteSwitch(dataDirectory string, boundary Boundary, end LSN) (Switch, error) {
	lastSwitch := l.buildSwitch(max(boundary.LSN, l.History.GetCurrent().Begin), end)
	return lastSwitch, l.writeSegmentBytes(dataDirectory, l.History, lastSwitch.data, end)
}

// buildSwitch returns the zero value unless a record that begins at or after start ends at end, inside a page.
func (l *Log) buildSwitch(start, end LSN) Switch {
	if uint64(end%PageSize) <= l.Layout.getHeaderSize(end-end%PageSize) || PageSize-end%PageSize < recordHeaderSize {
		return Switch{}
	}
	lastRecord := l.findRecordEndingAt(end)
	if lastRecord == 0 || lastRecord < start {
		return Switch{}
	}
	return Switch{
		Start: end, LastRecord: lastRecord, NextSegment: l.Layout.GetSegmentStart(end) + LSN(l.Layout),
		data: formatRecord(infoSwitch, lastRecord, nil),
	}
}

// findRecordEndingAt returns the start of the record that ends at end, or 0 if the Log has none.
func (l *Log) findRecordEndingAt(end LSN) LSN {
	buffer := make([]byte, PageSize)
	for pageStart := end - end%PageSize; pageStart > 0; pageStart -= PageSize {
		page := buffer[:min(PageSize, end-pageStart)]
		if l.read(page, pageStart) != nil {
			return 0
		}
		firstOffset := getFirstRecordOffset(page)
		for offset := firstOffset; offset+recordAlignment <= uint64(len(page)); {
			length := alignLength(uint64(byteOrder.Uint32(page[offset:])))
			// A record without a body can be the primary's own switch.
			if length <= recordHeaderSize {
				return 0
			}
			position := pageStart + LSN(offset)
			if l.Layout.toStreamOffset(position)+length == l.Layout.toStreamOffset(end) {
				return position
			}
			offset += length
		}
		if firstOffset < uint64(len(page)) {
			return 0
		}
	}
	return 0
}
