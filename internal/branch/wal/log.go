package wal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// ErrClosed means that a Log was replaced, because the primary changed.
var ErrClosed = errors.New("the primary changed")

// Position is the end of a Log.
type Position struct {
	LSN LSN
	// Time is the last moment, on the primary's clock, at which the Log was
	// known to hold all flushed WAL.
	Time time.Time
}

// Log holds a contiguous range of the WAL of one History, in one file per
// segment. It is a cache: nothing is synced, and a new process starts empty.
// One goroutine appends, and any number read.
type Log struct {
	History History
	Layout  Layout

	directory string
	// fileMutex is held exclusively to close the Log, so that no reader sees
	// the bytes that a successor writes.
	fileMutex sync.RWMutex
	isClosed  bool
	// tail is the open file of the segment at tailStart. It belongs to the appending goroutine.
	tail      *os.File
	tailStart LSN

	mutex     sync.Mutex
	start     LSN
	end       Position
	checksums pageChecksums
	// refreshedAt is when end.Time last advanced, on the local clock.
	refreshedAt time.Time
	// changed is closed and replaced when end changes.
	changed chan struct{}
}

// NewLog empties directory and returns a Log that starts and ends at start.
func NewLog(directory string, history History, layout Layout, start Position) (*Log, error) {
	if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
		return nil, fmt.Errorf("create the WAL directory: %w", err)
	}
	return &Log{History: history, Layout: layout, directory: directory, start: start.LSN, end: start, checksums: pageChecksums{}, changed: make(chan struct{})}, nil
}

// CreateSuccessor closes l, and returns a Log of history that keeps what the two
// histories share. The new Log contains from. Nothing may be appending to l.
func (l *Log) CreateSuccessor(history History, layout Layout, from Position) (*Log, error) {
	oldEnd, _ := l.GetEnd()
	end := min(oldEnd.LSN, l.History.findDivergence(history))
	checksums, err := l.copyChecksums(end)
	l.Close()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil || from.LSN < l.start || from.LSN > end {
		return NewLog(l.directory, history, layout, from)
	}
	return &Log{
		History: history, Layout: layout, directory: l.directory,
		start: l.start, end: Position{LSN: end, Time: from.Time}, checksums: checksums, changed: make(chan struct{}),
	}, nil
}

// Close makes every later read fail with ErrClosed.
func (l *Log) Close() {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.isClosed = true
	_ = l.tail.Close() // It may be nil, and nothing reads it again.
}

// GetEnd returns the end of the Log, and a channel that is closed when it changes.
func (l *Log) GetEnd() (Position, <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end, l.changed
}

// GetStart returns the first position that the Log holds.
func (l *Log) GetStart() LSN {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.start
}

// IsCurrent reports whether the Log held all flushed WAL within the last maxAge.
func (l *Log) IsCurrent(maxAge time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.refreshedAt) < maxAge
}

// WaitFor returns the end of the Log once it is at least lsn.
func (l *Log) WaitFor(ctx context.Context, lsn LSN) (Position, error) {
	for {
		end, changed := l.GetEnd()
		if end.LSN >= lsn {
			return end, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return end, context.Cause(ctx)
		}
	}
}

// append adds data at the end. currentAt is zero unless the Log is then complete.
func (l *Log) append(data []byte, currentAt time.Time) error {
	end, _ := l.GetEnd()
	if err := l.visitSegments(data, end.LSN, l.writeTail); err != nil {
		return fmt.Errorf("store WAL at %s: %w", end.LSN, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.checksums.addBytes(data, l.end.LSN)
	l.end.LSN += LSN(len(data))
	if !currentAt.IsZero() && !currentAt.Equal(l.end.Time) {
		l.end.Time, l.refreshedAt = currentAt, time.Now()
	}
	close(l.changed)
	l.changed = make(chan struct{})
	return nil
}

// read fills buffer with the bytes from lsn.
func (l *Log) read(buffer []byte, lsn LSN) error {
	l.mutex.Lock()
	start, end := l.start, l.end.LSN
	l.mutex.Unlock()
	if lsn < start || lsn+LSN(len(buffer)) > end {
		return fmt.Errorf("%d bytes at %s are outside the stored WAL from %s to %s", len(buffer), lsn, start, end)
	}
	return l.visitSegments(buffer, lsn, func(part []byte, lsn LSN) error {
		file, err := os.Open(l.getSegmentPath(lsn))
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.ReadAt(part, int64(lsn%LSN(l.Layout)))
		return err
	})
}

func (l *Log) writeTail(part []byte, lsn LSN) error {
	if start := l.Layout.GetSegmentStart(lsn); l.tail == nil || l.tailStart != start {
		file, err := os.OpenFile(l.getSegmentPath(lsn), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_ = l.tail.Close() // It may be nil, and every write to it has succeeded.
		l.tail, l.tailStart = file, start
	}
	_, err := l.tail.WriteAt(part, int64(lsn%LSN(l.Layout)))
	return err
}

// visitSegments calls visit for each part of buffer that lies in one segment.
func (l *Log) visitSegments(buffer []byte, lsn LSN, visit func(part []byte, lsn LSN) error) error {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	if l.isClosed {
		return ErrClosed
	}
	for len(buffer) > 0 {
		length := min(LSN(len(buffer)), LSN(l.Layout)-lsn%LSN(l.Layout))
		if err := visit(buffer[:length], lsn); err != nil {
			return err
		}
		buffer, lsn = buffer[length:], lsn+length
	}
	return nil
}

func (l *Log) getSegmentPath(lsn LSN) string {
	return filepath.Join(l.directory, l.Layout.formatSegmentName(0, lsn))
}

// Trim deletes the segments that end at or before lsn.
func (l *Log) Trim(lsn LSN) error {
	l.mutex.Lock()
	oldStart := l.Layout.GetSegmentStart(l.start)
	newStart := l.Layout.GetSegmentStart(min(lsn, l.end.LSN))
	l.start = max(l.start, newStart)
	l.checksums.deleteRange(oldStart, newStart)
	l.mutex.Unlock()
	for segment := oldStart; segment < newStart; segment += LSN(l.Layout) {
		if err := os.Remove(l.getSegmentPath(segment)); err != nil {
			return fmt.Errorf("delete old WAL: %w", err)
		}
	}
	return nil
}

// CheckReplayEnd returns an error unless replayEnd is the end of the last record
// that is complete at limit. PostgreSQL treats a damaged record as the end of
// the WAL, so this check is what proves that a replay omitted nothing.
func (l *Log) CheckReplayEnd(replayEnd, limit LSN) error {
	offset, limitOffset := l.Layout.toStreamOffset(replayEnd), l.Layout.toStreamOffset(limit)
	// A record that switches segments extends to the end of its segment.
	if replayEnd > limit && replayEnd != l.Layout.GetSegmentStart(limit)+LSN(l.Layout) {
		return fmt.Errorf("replay ended at %s, after the supplied WAL's end %s", replayEnd, limit)
	}
	if offset+recordHeaderSize > limitOffset {
		return nil
	}
	var length [4]byte
	if err := l.Layout.readStream(length[:], offset, l.readVerified); err != nil {
		return err
	}
	if offset+uint64(byteOrder.Uint32(length[:])) <= limitOffset {
		return fmt.Errorf("replay ended at %s, before a record that is complete at %s", replayEnd, limit)
	}
	return nil
}
