package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/base/postgres"
)

// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, from linux/ext4.h.
const (
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
)

func (p *Process) hasNodeLoopFile() bool {
	return p.Kind == KindNode && p.cluster.state.Options.NodeLoopFileBytes > 0
}

// mountNodeLoopFile does nothing for a process that needs none, or has it mounted.
func (p *Process) mountNodeLoopFile(ctx context.Context) error {
	if !p.hasNodeLoopFile() || p.IsMounted() {
		return nil
	}
	path, mountPoint := p.getLoopFilePath(), p.GetMountPoint()
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		return err
	}
	if !exists(path) {
		if err := errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, p.cluster.state.Options.NodeLoopFileBytes),
			runTool(ctx, "mkfs.ext4", "-q", "-m", "0", "-T", "largefile", "-N", "65536", "-E", "lazy_journal_init", path)); err != nil {
			return errors.Join(err, os.Remove(path))
		}
	}
	// noauto_da_alloc removes ext4's protection of programs that do not call fsync.
	if err := runTool(ctx, "mount", "--types", "ext4", "--options", "loop,noatime,noauto_da_alloc,noinit_itable,discard", path, mountPoint); err != nil {
		return err
	}
	return postgres.GetAccount().TakeOwnership(mountPoint)
}

// syncNodeLoopFile makes up for initdb's option --no-sync.
func (p *Process) syncNodeLoopFile() error {
	if !p.hasNodeLoopFile() {
		return nil
	}
	return useFile(p.GetMountPoint(), func(file *os.File) error { return unix.Syncfs(int(file.Fd())) })
}

// CutPower kills a node, and drops the writes that its file system has not yet
// sent to the disk. It needs [Options.NodeLoopFileBytes].
func (p *Process) CutPower(ctx context.Context) error {
	if !p.hasNodeLoopFile() || !p.IsMounted() {
		return fmt.Errorf("%s has no loop file, so it cannot lose power", p.Name)
	}
	if err := p.Pause(); err != nil {
		return err
	}
	if p.isPlainNode() {
		// The cluster writes these in the role of an operator, who would sync them.
		for _, name := range []string{"postgresql.conf", "."} {
			if err := useFile(filepath.Join(p.GetDataDirectory(), name), (*os.File).Sync); err != nil {
				return err
			}
		}
	}
	if err := useFile(p.GetMountPoint(), func(file *os.File) error {
		return unix.IoctlSetPointerInt(int(file.Fd()), shutdownRequest, shutdownWithoutFlush)
	}); err != nil {
		return fmt.Errorf("shut down the file system of %s: %w", p.Name, err)
	}
	if _, err := p.detachDisk(ctx); err != nil {
		return err
	}
	return p.mountNodeLoopFile(ctx)
}

func useFile(path string, use func(*os.File) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}
