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

// copyBufferSize is the most WAL that is copied or sent at a time.
const copyBufferSize = 512 << 10

// WriteSegments creates the history file and the segments with the WAL from
// start to end in the pg_wal of dataDirectory.
func (l *Log) WriteSegments(dataDirectory string, start, end LSN) error {
	return l.writeSegments(dataDirectory, l.History, start, end)
}

func (l *Log) writeSegments(dataDirectory string, history History, start, end LSN) error {
	if history.GetCurrent().ID > 1 {
		name, content := history.formatFile()
		if err := os.WriteFile(filepath.Join(dataDirectory, "pg_wal", name), []byte(content), 0o600); err != nil {
			return err
		}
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
		path := filepath.Join(dataDirectory, "pg_wal", l.Layout.formatSegmentName(timeline.ID, lsn))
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
	entries, err := os.ReadDir(filepath.Join(dataDirectory, "pg_wal"))
	if err != nil {
		return Timeline{}, err
	}
	var newestName string
	for _, entry := range entries { // They are sorted, and IDs have a fixed width.
		if strings.HasSuffix(entry.Name(), ".history") {
			newestName = entry.Name()
		}
	}
	id, err := strconv.ParseUint(strings.TrimSuffix(newestName, ".history"), 16, 32)
	if err != nil {
		return Timeline{}, fmt.Errorf("%s has no timeline history file", dataDirectory)
	}
	content, err := os.ReadFile(filepath.Join(dataDirectory, "pg_wal", newestName))
	if err != nil {
		return Timeline{}, err
	}
	history, err := ParseHistory(0, uint32(id), string(content))
	if err != nil {
		return Timeline{}, err
	}
	return history.GetCurrent(), nil
}

// RemoveReplayedFiles deletes the WAL from before the promotion of a stopped copy.
// The rest lets it start as a primary, with no recovery.
func RemoveReplayedFiles(dataDirectory string) error {
	promotion, err := ReadPromotion(dataDirectory)
	if err != nil {
		return err
	}
	return removeFiles(dataDirectory, func(name string) bool { return !strings.HasPrefix(name, fmt.Sprintf("%08X", promotion.ID)) })
}

// removeFiles deletes the files under pg_wal for which matches returns true.
func removeFiles(dataDirectory string, matches func(name string) bool) error {
	return filepath.WalkDir(filepath.Join(dataDirectory, "pg_wal"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && matches(entry.Name()) {
			err = os.Remove(path)
		}
		return err
	})
}
