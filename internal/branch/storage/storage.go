// Package storage clones PostgreSQL data directories.
//
// A [Driver] makes a clone with a btrfs snapshot, with one reflink per file
// (XFS, ZFS, bcachefs), or by copying. Only the first is atomic, so callers
// clone only directories that no process is writing.
package storage

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The kinds of storage. Auto selects the first of the others that works.
const (
	Auto    = "auto"
	Btrfs   = "btrfs"
	Reflink = "reflink"
	Copy    = "copy"
)

// Kinds lists the values that [Open] accepts.
var Kinds = []string{Auto, Btrfs, Reflink, Copy}

// Driver manages volumes: directories that can be cloned.
type Driver interface {
	// GetKind returns Btrfs, Reflink or Copy.
	GetKind() string
	// Create makes an empty volume.
	Create(path string) error
	// Clone makes target an independent copy of source, with the same owners
	// and modes. No process may write to source during the call.
	Clone(ctx context.Context, source, target string) error
	// PrepareClone does the part of a Clone's work that is possible while
	// processes still write to source.
	PrepareClone(source string) error
	// Sync makes the contents of a clone survive a power loss.
	Sync(ctx context.Context, path string) error
	// Remove deletes a volume. It does nothing if path does not exist.
	Remove(path string) error
}

// Open returns the driver of the given kind after testing it in directory.
func Open(ctx context.Context, kind, directory string) (Driver, error) {
	var err error
	for _, driver := range []Driver{btrfsDriver{}, fileDriver{useReflinks: true}, fileDriver{}} {
		if kind != Auto && kind != driver.GetKind() {
			continue
		}
		if err = probeDriver(ctx, driver, directory); err == nil {
			return driver, nil
		}
	}
	if err == nil {
		return nil, fmt.Errorf("storage %q must be one of %q", kind, Kinds)
	}
	return nil, fmt.Errorf("storage %q does not work in %s: %w", kind, directory, err)
}

func probeDriver(ctx context.Context, driver Driver, directory string) error {
	source, target := filepath.Join(directory, "probe-source"), filepath.Join(directory, "probe-target")
	removeProbes := func() { _, _ = driver.Remove(source), driver.Remove(target) }
	removeProbes()
	defer removeProbes()
	if err := driver.Create(source); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(source, "file"), make([]byte, 8192), 0o600); err != nil {
		return err
	}
	return driver.Clone(ctx, source, target)
}

// GetFreeBytes returns the space available in the file system of path.
func GetFreeBytes(path string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, fmt.Errorf("statfs %s: %w", path, err)
	}
	return int64(status.Bavail) * status.Bsize, nil
}
