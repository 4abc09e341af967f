package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/pgland/pgland/internal/dev/devcluster"
)

func wipeDisk(ctx context.Context, _ *suite, target *devcluster.Process) error {
	if err := target.WipeDisk(ctx); err != nil {
		return err
	}
	return target.Start(ctx)
}

// restoreOldDisk brings the target back with the data that it had a few seconds ago.
func restoreOldDisk(ctx context.Context, s *suite, target *devcluster.Process) error {
	if err := target.SaveDisk(ctx); err != nil {
		return err
	}
	if err := errors.Join(s.restoreCluster(ctx), s.keepFault(ctx)); err != nil {
		return err
	}
	if err := target.RestoreDisk(ctx); err != nil {
		return err
	}
	return target.Start(ctx)
}

// fillDisk reserves blocks without writing them, so the loop file stays sparse.
func fillDisk(ctx context.Context, s *suite, target *devcluster.Process) error {
	const blockBytes = 4096
	if !target.IsMounted() {
		return fmt.Errorf("%s has no loop file, and a shared file system must not be filled", target.Name)
	}
	file, err := os.Create(filepath.Join(target.GetMountPoint(), "filler"))
	if err != nil {
		return err
	}
	var offset int64
	for size := int64(nodeLoopFileBytes); size >= blockBytes; {
		if unix.Fallocate(int(file.Fd()), 0, offset, size) == nil {
			offset += size
		} else {
			size /= 2
		}
	}
	if target.Kind == devcluster.KindNode && s.random.IntN(2) == 0 {
		// At a low write rate, the WAL would otherwise rarely need space in time.
		primary, err := s.cluster.FindPrimary(ctx)
		if err == nil {
			_ = execute(ctx, primary, "SELECT pg_switch_wal()") // The full disk may fail it.
		}
	}
	return errors.Join(s.keepFault(ctx), file.Close(), os.Remove(file.Name()))
}

func cutPower(ctx context.Context, s *suite, target *devcluster.Process) error {
	defer s.recordInterruption(target)()
	return target.CutPower(ctx)
}

// cutPowerOfAllNodes first stops all of them, so that none sees another fail.
func cutPowerOfAllNodes(ctx context.Context, s *suite) error {
	var err error
	for _, node := range s.cluster.Nodes {
		err = errors.Join(err, pauseProcess(ctx, s, node))
	}
	for _, node := range s.cluster.Nodes {
		err = errors.Join(err, node.CutPower(ctx))
	}
	return errors.Join(err, s.keepFault(ctx))
}
