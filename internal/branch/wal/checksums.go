package wal

import (
	"fmt"
	"hash/crc32"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// pageChecksums has the CRC-32C of the bytes that a Log was given in each page, by the page's start.
type pageChecksums map[LSN]pageChecksum

type pageChecksum struct {
	// The checksum covers the bytes from start to end.
	start, end LSN
	value      uint32
}

func getPageStart(lsn LSN) LSN { return lsn - lsn%PageSize }

// addBytes extends the checksums by data, which begins at lsn.
func (c pageChecksums) addBytes(data []byte, lsn LSN) {
	for len(data) > 0 {
		length := min(LSN(len(data)), PageSize-lsn%PageSize)
		checksum, isFound := c[getPageStart(lsn)]
		if !isFound {
			checksum.start = lsn
		}
		checksum.end = lsn + length
		checksum.value = crc32.Update(checksum.value, checksumTable, data[:length])
		c[getPageStart(lsn)] = checksum
		data = data[length:]
		lsn += length
	}
}

// deleteRange forgets the pages from the one that contains start to the last that begins before end.
func (c pageChecksums) deleteRange(start, end LSN) {
	for pageStart := getPageStart(start); pageStart < end; pageStart += PageSize {
		delete(c, pageStart)
	}
}

// readVerifiedPage returns the stored bytes of the page that contains lsn, and the position of the first.
func (l *Log) readVerifiedPage(lsn LSN) (page []byte, start LSN, err error) {
	l.mutex.Lock()
	checksum := l.checksums[getPageStart(lsn)]
	l.mutex.Unlock()
	if lsn < checksum.start || lsn >= checksum.end {
		return nil, 0, fmt.Errorf("%s is outside the stored WAL", lsn)
	}
	page = make([]byte, checksum.end-checksum.start)
	if err := l.read(page, checksum.start); err != nil {
		return nil, 0, err
	}
	if crc32.Checksum(page, checksumTable) != checksum.value {
		return nil, 0, fmt.Errorf("the stored WAL between %s and %s is damaged", checksum.start, checksum.end)
	}
	return page, checksum.start, nil
}

// readVerified is read for a range within one page. It fails if the page has changed on the disk.
func (l *Log) readVerified(buffer []byte, lsn LSN) error {
	page, start, err := l.readVerifiedPage(lsn)
	if err == nil && copy(buffer, page[lsn-start:]) < len(buffer) {
		err = fmt.Errorf("%d bytes at %s are outside the stored WAL", len(buffer), lsn)
	}
	return err
}

// copyChecksums returns the checksums of the bytes before end.
func (l *Log) copyChecksums(end LSN) (pageChecksums, error) {
	checksums := pageChecksums{}
	l.mutex.Lock()
	for pageStart, checksum := range l.checksums {
		if checksum.end <= end {
			checksums[pageStart] = checksum
		}
	}
	last := l.checksums[getPageStart(end)]
	l.mutex.Unlock()
	if last.start >= end || last.end <= end {
		return checksums, nil
	}
	page, start, err := l.readVerifiedPage(end)
	if err == nil {
		checksums.addBytes(page[:end-start], start)
	}
	return checksums, err
}
