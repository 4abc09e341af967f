package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/pgland/pgland/internal/branch/storage"
)

const (
	savedDiskName = "saved-disk"
	loopFileName  = "storage.img"
	// minLoopFileBytes is an apparent size. On a small btrfs (16 GB), WAL replay
	// spends most of its time waiting for metadata reservations.
	minLoopFileBytes = 256 << 30
)

// GetDataDirectory returns the directory in which the process keeps its data.
func (p *Process) GetDataDirectory() string {
	if p.hasNodeLoopFile() {
		return filepath.Join(p.GetMountPoint(), "data")
	}
	return p.GetMountPoint()
}

// GetMountPoint returns the directory at which the process's loop file is mounted,
// if it has one. A node's data directory is inside, so that it can be removed.
func (p *Process) GetMountPoint() string {
	if p.Kind == KindNode && !p.isPlainNode() {
		return filepath.Join(p.getPatroniDirectory(), "data")
	}
	return filepath.Join(p.Directory, "data")
}

// WipeDisk kills the process and deletes its data. At its next Start, a node
// copies the current primary.
func (p *Process) WipeDisk(ctx context.Context) error {
	diskPath, err := p.detachDisk(ctx)
	if err != nil {
		return err
	}
	return os.RemoveAll(diskPath)
}

// SaveDisk kills the process and keeps a copy of its data for RestoreDisk.
func (p *Process) SaveDisk(ctx context.Context) error {
	diskPath, err := p.detachDisk(ctx)
	if err != nil {
		return err
	}
	return replaceWithCopy(ctx, filepath.Join(p.Directory, savedDiskName), diskPath)
}

// RestoreDisk kills the process and puts back the data of the last SaveDisk.
func (p *Process) RestoreDisk(ctx context.Context) error {
	savedPath := filepath.Join(p.Directory, savedDiskName)
	info, err := os.Stat(savedPath)
	if err != nil {
		return fmt.Errorf("%s has no saved disk: %w", p.Name, err)
	}
	if err := p.WipeDisk(ctx); err != nil {
		return err
	}
	if info.IsDir() {
		return replaceWithCopy(ctx, p.GetDataDirectory(), savedPath)
	}
	return replaceWithCopy(ctx, p.getLoopFilePath(), savedPath)
}

// detachDisk ends all use of the data, and returns its loop file or directory.
func (p *Process) detachDisk(ctx context.Context) (string, error) {
	if err := errors.Join(p.Kill(ctx), p.unmount()); err != nil {
		return "", err
	}
	if exists(p.getLoopFilePath()) {
		return p.getLoopFilePath(), nil
	}
	return p.GetDataDirectory(), nil
}

func replaceWithCopy(ctx context.Context, target, source string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	return runTool(ctx, "cp", "--archive", "--reflink=auto", "--", source, target)
}

func (p *Process) getLoopFilePath() string { return filepath.Join(p.Directory, loopFileName) }

// prepareStorage creates a branch host's data directory, and describes how the
// host will make branches there. It needs a loop file only for a disk of a given
// size, or where the page store does not work.
func (p *Process) prepareStorage(ctx context.Context) (string, error) {
	directory := p.GetDataDirectory()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	kind, err := storage.Detect(ctx, p.Directory)
	if err != nil {
		return "", err
	}
	if kind != storage.Pages || p.cluster.state.Options.LoopFileBytes != 0 {
		if mountErr := p.mountLoopFile(ctx); mountErr == nil && kind != storage.Pages {
			kind = storage.Btrfs
		} else if kind == storage.Copy {
			return fmt.Sprintf("full copies, because there is neither FUSE, nor a file system with copy-on-write, nor a btrfs loop file (%v)", mountErr), nil
		}
	}
	return "copy-on-write clones (" + kind + ")", nil
}

func (p *Process) mountLoopFile(ctx context.Context) error {
	switch {
	case p.IsMounted():
		return nil
	case p.cluster.state.Options.NoLoopFile:
		return errors.New("it is turned off")
	case os.Geteuid() != 0:
		return errors.New("only root can mount one")
	}
	path := p.getLoopFilePath()
	var err error
	if !exists(path) {
		err = p.createLoopFile(ctx)
	}
	if err == nil {
		// With discard, dropping a branch shrinks the sparse file again.
		err = runTool(ctx, "mount", "--types", "btrfs", "--options", "loop,noatime,user_subvol_rm_allowed,discard=async", path, p.GetDataDirectory())
	}
	if err != nil {
		// A branch host's data can be recomputed.
		return errors.Join(err, os.RemoveAll(path))
	}
	return os.Chmod(p.GetDataDirectory(), 0o700)
}

func (p *Process) createLoopFile(ctx context.Context) error {
	size := p.cluster.state.Options.LoopFileBytes
	if size == 0 {
		freeBytes, err := storage.GetFreeBytes(p.Directory)
		if err != nil {
			return err
		}
		size = max(freeBytes, minLoopFileBytes)
	}
	path := p.getLoopFilePath()
	if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, size)); err != nil {
		return err
	}
	return runTool(ctx, "mkfs.btrfs", "--quiet", "--nodiscard", "--metadata", "single", path)
}

// IsMounted reports whether the process keeps its data on a file system of its own.
func (p *Process) IsMounted() bool {
	var parent, child syscall.Stat_t
	return exists(p.getLoopFilePath()) && syscall.Stat(p.Directory, &parent) == nil &&
		syscall.Lstat(p.GetMountPoint(), &child) == nil && parent.Dev != child.Dev
}

// unmount also frees the loop device, which mount created with autoclear.
func (p *Process) unmount() error {
	if !p.IsMounted() {
		return nil
	}
	err := syscall.Unmount(p.GetMountPoint(), 0)
	if errors.Is(err, syscall.EBUSY) {
		// A process that is not ours, such as a shell, is inside.
		err = syscall.Unmount(p.GetMountPoint(), syscall.MNT_DETACH)
	}
	if err != nil {
		return fmt.Errorf("unmount %s: %w", p.GetMountPoint(), err)
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// findTool searches PATH, and then the directories that root's PATH may lack.
func findTool(name string) (string, error) {
	for _, candidate := range []string{name, "/usr/sbin/" + name, "/sbin/" + name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the program %s is not installed", name)
}

func runTool(ctx context.Context, name string, arguments ...string) error {
	path, err := findTool(name)
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, path, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, strings.TrimSpace(string(output)))
	}
	return nil
}
