package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// fileConcurrency is the number of files that one call processes at a time.
const fileConcurrency = 8

// fileDriver makes each volume an ordinary directory and clones file by file.
type fileDriver struct{ useReflinks bool }

func (d fileDriver) GetKind() string {
	if d.useReflinks {
		return Reflink
	}
	return Copy
}

func (fileDriver) Create(path string) error { return os.Mkdir(path, 0o700) }

func (fileDriver) ExpectHeavyWrites(string) error { return nil }

func (fileDriver) StartWriteback(string) (trigger, stop func()) { return func() {}, func() {} }

func (fileDriver) GetReusableBytes() int64 { return 0 }

func (fileDriver) Failed() <-chan struct{} { return nil }

func (fileDriver) Close() {}

// GetSize ignores errors, because a running server deletes files.
func (fileDriver) GetSize(path string) (byteCount int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

func (fileDriver) Remove(path string) error { return os.RemoveAll(path) }

func (d fileDriver) Clone(ctx context.Context, source, target string) error {
	err := visitEntries(ctx, source, func(path string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		targetPath := target + path[len(source):]
		switch {
		case entry.IsDir():
			err = os.Mkdir(targetPath, info.Mode().Perm())
		case entry.Type().IsRegular():
			err = d.cloneFile(path, targetPath, info)
		default:
			err = fmt.Errorf("%s is neither a directory nor a regular file", path)
		}
		if owner, ok := info.Sys().(*syscall.Stat_t); ok && err == nil && os.Geteuid() == 0 {
			err = os.Lchown(targetPath, int(owner.Uid), int(owner.Gid))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("clone %s as %s: %w", source, target, err)
	}
	return nil
}

func (d fileDriver) cloneFile(sourcePath, targetPath string, info fs.FileInfo) (err error) {
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, info.Mode().Perm())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	if info.Size() == 0 {
		return nil
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	if d.useReflinks {
		return os.NewSyscallError("FICLONE", unix.IoctlFileClone(int(target.Fd()), int(source.Fd())))
	}
	_, err = io.Copy(target, source)
	return err
}

func (fileDriver) Sync(ctx context.Context, path string) error {
	return visitEntries(ctx, path, func(entryPath string, _ fs.DirEntry) error { return SyncPath(entryPath) })
}

// Flush writes the changed pages of each file under path to the device, and
// reports any earlier write error. It does not make them durable.
func Flush(ctx context.Context, path string) error {
	return visitEntries(ctx, path, func(entryPath string, entry fs.DirEntry) error {
		if entry.IsDir() {
			return nil
		}
		file, err := os.Open(entryPath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); err != nil {
			return &fs.PathError{Op: "flush", Path: entryPath, Err: err}
		}
		return nil
	})
}

// SyncPath calls fsync on one file or directory.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// visitEntries calls visit for each directory under root before its entries,
// and for several files concurrently.
func visitEntries(ctx context.Context, root string, visit func(path string, entry fs.DirEntry) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(fileConcurrency)
	walkErr := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case groupContext.Err() != nil:
			return groupContext.Err()
		case entry.IsDir():
			return visit(path, entry)
		}
		group.Go(func() error { return visit(path, entry) })
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return walkErr
}
