// Package storage clones PostgreSQL data directories.
//
// A [Driver] makes a clone in a page store, with a btrfs snapshot, with one
// reflink per file (XFS, ZFS, bcachefs), or by copying. Only the btrfs snapshot is
// atomic, so callers clone only directories that no process is writing.
package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// The kinds of storage. Auto selects the first of the others that works.
const (
	Auto    = "auto"
	Pages   = "pages"
	Btrfs   = "btrfs"
	Reflink = "reflink"
	Copy    = "copy"
)

// Kinds lists the values that [Open] accepts.
var Kinds = []string{Auto, Pages, Btrfs, Reflink, Copy}

// Driver manages volumes: directories that can be cloned. A volume's path lies
// under the directory of [Open], and can be a symbolic link.
type Driver interface {
	// GetKind returns Pages, Btrfs, Reflink or Copy.
	GetKind() string
	// Create makes an empty volume.
	Create(path string) error
	// Clone makes target an independent copy of source, with the same owners
	// and modes. No process may write to source during the call.
	Clone(ctx context.Context, source, target string) error
	// ExpectHeavyWrites keeps the writes to a volume from delaying the reads of
	// others. Call it before the volume's first use.
	ExpectHeavyWrites(path string) error
	// StartWriteback keeps storing the cached writes of such a volume until stop is called, so that its
	// server exits quickly. trigger announces that exit.
	StartWriteback(path string) (trigger, stop func())
	// Sync makes a volume that no longer changes survive a power loss. With
	// Pages, only a synced volume survives Close.
	Sync(ctx context.Context, path string) error
	// GetSize returns the total size of the files of a volume, which may be in use.
	GetSize(path string) int64
	// GetReusableBytes returns the space that volumes can use, and that the file
	// system does not count as free.
	GetReusableBytes() int64
	// Remove deletes a volume. It does nothing if path does not exist.
	Remove(path string) error
	// Failed is closed when no volume is usable until the next Open.
	Failed() <-chan struct{}
	// Close ends all use of the volumes.
	Close()
}

// Open returns the driver of the given kind after testing it in directory, an
// absolute path. skipped says why Auto did not select Pages.
func Open(ctx context.Context, kind, directory string) (_ Driver, skipped, err error) {
	if kind == Auto || kind == Pages {
		driver, err := openPageDriver(ctx, directory)
		if err == nil {
			return driver, nil, nil
		}
		// A store with contents has worked before, so the cause is probably a full disk.
		if manifests, _ := filepath.Glob(filepath.Join(directory, PagesName, "*.manifest")); kind == Pages || len(manifests) > 0 {
			return nil, nil, fmt.Errorf("storage %q does not work in %s: %w", Pages, directory, err)
		}
		skipped = err
	}
	for _, driver := range []Driver{btrfsDriver{}, fileDriver{useReflinks: true}, fileDriver{}} {
		if kind != Auto && kind != driver.GetKind() {
			continue
		}
		if err = probeDriver(ctx, driver, directory); err == nil {
			return driver, skipped, os.RemoveAll(filepath.Join(directory, PagesName))
		}
	}
	if err == nil {
		return nil, nil, fmt.Errorf("storage %q must be one of %q", kind, Kinds)
	}
	return nil, nil, fmt.Errorf("storage %q does not work in %s: %w", kind, directory, err)
}

// Detect returns the kind that Auto would select in directory, and leaves nothing there.
func Detect(ctx context.Context, directory string) (string, error) {
	temporaryDirectory, err := os.MkdirTemp(directory, "probe")
	if err != nil {
		return "", err
	}
	driver, _, err := Open(ctx, Auto, temporaryDirectory)
	if err != nil {
		return "", errors.Join(err, os.RemoveAll(temporaryDirectory))
	}
	driver.Close()
	return driver.GetKind(), os.RemoveAll(temporaryDirectory)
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
