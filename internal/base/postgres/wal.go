package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// walSegmentBytes is the default of initdb, which [Instance.Init] keeps.
const (
	walSegmentBytes   = 16 << 20
	walSegmentsPerID  = 1 << 32 / walSegmentBytes
	walFileNameFormat = "%08X%08X%08X"
)

// PreallocateWAL adds zero-filled segments until the WAL directory of the stopped
// server holds byteCount bytes. That is the state of a server that has run for a
// while and recycles its segments. A flush to a new, sparse segment also writes
// file system metadata, and takes more than twice as long.
func (i *Instance) PreallocateWAL(byteCount int64) error {
	directory := filepath.Join(i.DataDirectory, "pg_wal")
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var timeline, high, low, segmentCount int64
	for _, entry := range entries {
		// The entries are sorted, so the values of the last segment remain.
		if len(entry.Name()) == len(fmt.Sprintf(walFileNameFormat, 0, 0, 0)) {
			if _, err := fmt.Sscanf(entry.Name(), walFileNameFormat, &timeline, &high, &low); err == nil {
				segmentCount++
			}
		}
	}
	for number := high*walSegmentsPerID + low + 1; segmentCount < byteCount/walSegmentBytes; number, segmentCount = number+1, segmentCount+1 {
		path := filepath.Join(directory, fmt.Sprintf(walFileNameFormat, timeline, number/walSegmentsPerID, number%walSegmentsPerID))
		if err := errors.Join(writeZeroSegment(path), GetAccount().TakeOwnership(path)); err != nil {
			return errors.Join(fmt.Errorf("preallocate WAL: %w", err), os.Remove(path))
		}
	}
	return nil
}

// writeZeroSegment writes one WAL page at a time. A larger write would be cached in
// larger folios, each of which a later flush writes whole.
func writeZeroSegment(path string) error {
	page := make([]byte, 8192)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	for offset := 0; offset < walSegmentBytes && err == nil; offset += len(page) {
		_, err = file.Write(page)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// MoveWAL moves the WAL of the stopped server to directory, which it replaces,
// unless the WAL is already outside the data directory. The PostgreSQL account
// must be able to reach directory by its path.
func (i *Instance) MoveWAL(ctx context.Context, directory string) error {
	link := filepath.Join(i.DataDirectory, "pg_wal")
	if _, err := os.Readlink(link); err == nil {
		return nil
	}
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, "mv", "--no-target-directory", link, directory).CombinedOutput(); err != nil {
		return fmt.Errorf("move the WAL to %s: %w: %s", directory, err, output)
	}
	return os.Symlink(directory, link)
}
