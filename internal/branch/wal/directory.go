package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// The only entries of a data directory that this package accesses.
const (
	DirectoryName = "pg_wal"
	ControlPath   = "global/pg_control"
)

// copyBufferSize is the most WAL that is copied or sent at a time.
const copyBufferSize = 512 << 10

// WriteSegments creates the history file and the segments with the WAL from
// start to end in the pg_wal of dataDirectory.
func (l *Log) WriteSegments(dataDirectory string, start, end LSN) error {
	return l.writeSegments(dataDirectory, l.History, start, end)
}

func (l *Log) writeSegments(dataDirectory string, history History, start, end LSN) error {
	if err := writeHistory(dataDirectory, history); err != nil {
		return err
	}
	buffer := make([]byte, min(end-start, copyBufferSize))
	for start < end {
		chunk := buffer[:min(end-start, copyBufferSize)]
		if err := l.read(chunk, start); err != nil {
			return err
		}
		if err := l.writeSegmentBytes(dataDirectory, history, chunk, start); err != nil {
			return err
		}
		start += LSN(len(chunk))
	}
	return nil
}

// writeSegmentBytes writes data into sparse segment files. A segment in which a
// timeline begins has that timeline's name, as it has on the primary.
func (l *Log) writeSegmentBytes(dataDirectory string, history History, data []byte, lsn LSN) error {
	for len(data) > 0 {
		segmentEnd := l.Layout.GetSegmentStart(lsn) + LSN(l.Layout)
		timeline, _ := history.findTimeline(segmentEnd - 1)
		path := filepath.Join(dataDirectory, DirectoryName, l.Layout.formatSegmentName(timeline.ID, lsn))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		length := min(LSN(len(data)), segmentEnd-lsn)
		_, err = file.WriteAt(data[:length], int64(lsn%LSN(l.Layout)))
		if err = errors.Join(err, file.Truncate(int64(l.Layout)), file.Close()); err != nil {
			return err
		}
		data, lsn = data[length:], lsn+length
	}
	return nil
}

// ReadPromotion returns the ID of the timeline that a promotion created in
// dataDirectory, and the end of the last record that was replayed before it.
func ReadPromotion(dataDirectory string) (Timeline, error) {
	history, err := readHistory(dataDirectory)
	if err != nil {
		return Timeline{}, err
	}
	return history.GetCurrent(), nil
}

// readHistory parses the newest history file in dataDirectory.
func readHistory(dataDirectory string) (History, error) {
	entries, err := os.ReadDir(filepath.Join(dataDirectory, DirectoryName))
	if err != nil {
		return History{}, err
	}
	var newestName string
	for _, entry := range entries { // They are sorted, and IDs have a fixed width.
		if strings.HasSuffix(entry.Name(), ".history") {
			newestName = entry.Name()
		}
	}
	id, err := strconv.ParseUint(strings.TrimSuffix(newestName, ".history"), 16, 32)
	if err != nil {
		return History{}, fmt.Errorf("%s has no timeline history file", dataDirectory)
	}
	content, err := os.ReadFile(filepath.Join(dataDirectory, DirectoryName, newestName))
	if err != nil {
		return History{}, err
	}
	return ParseHistory(0, uint32(id), string(content))
}

// CopyLastCheckpoint gives targetDirectory the WAL with which the stopped copy in sourceDirectory starts as a primary.
func (l *Log) CopyLastCheckpoint(sourceDirectory, targetDirectory string) error {
	control, err := readControlFile(sourceDirectory)
	if err != nil {
		return err
	}
	history, err := readHistory(sourceDirectory)
	if err != nil {
		return err
	}
	checkpoint := LSN(byteOrder.Uint64(control[controlCheckpointOffset:]))
	lastByte := l.Layout.toLSN(l.Layout.toStreamOffset(checkpoint) + checkpointRecordSize - 1)
	page := make([]byte, PageSize)
	// PostgreSQL also validates the first page of each segment that it opens.
	for _, lsn := range []LSN{l.Layout.GetSegmentStart(checkpoint), checkpoint - checkpoint%PageSize, lastByte - lastByte%PageSize} {
		if err := l.readSegmentBytes(sourceDirectory, history.GetCurrent().ID, page, lsn); err != nil {
			return err
		}
		if err := l.writeSegmentBytes(targetDirectory, history, page, lsn); err != nil {
			return err
		}
	}
	return writeHistory(targetDirectory, history)
}

// readSegmentBytes reads a range that lies in one segment.
func (l *Log) readSegmentBytes(dataDirectory string, timelineID uint32, buffer []byte, lsn LSN) error {
	file, err := os.Open(filepath.Join(dataDirectory, DirectoryName, l.Layout.formatSegmentName(timelineID, lsn)))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, int64(lsn%LSN(l.Layout)))
	return err
}

func writeHistory(dataDirectory string, history History) error {
	if history.GetCurrent().ID == 1 {
		return nil
	}
	name, content := history.formatFile()
	return os.WriteFile(filepath.Join(dataDirectory, DirectoryName, name), []byte(content), 0o600)
}

// removeFiles deletes the files under pg_wal.
func removeFiles(dataDirectory string) error {
	return filepath.WalkDir(filepath.Join(dataDirectory, DirectoryName), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = os.Remove(path)
		}
		return err
	})
}
