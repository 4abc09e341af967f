package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/base/process"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/branch/wal"
)

// standby is a server in recovery.
type standby struct {
	*Server
	log       *wal.Log
	startLSN  wal.LSN
	startedAt time.Time
	// limit is the end of the supplied WAL. It is set at the promotion if the standby streams.
	limit wal.Position
	// lastSwitch follows limit in the stream.
	lastSwitch wal.Switch
	// sender is nil unless the standby streams.
	sender *wal.Sender
	// streamContext ends when streaming has stopped, for any reason.
	streamContext context.Context
	stopStreaming func()
}

// standbyOptions says how to start a standby.
type standbyOptions struct {
	directory string
	// origin is the snapshot that directory equals. If it is nil, backup is set.
	origin *snapshot
	backup *backup
	// limit is the position at which replay ends. If it is zero, the standby streams.
	limit wal.Position
	// isWorkingCopy means that the server will be stopped and cloned.
	isWorkingCopy bool
}

// cloneSnapshot returns a new volume, and the snapshot that it equals.
func (f *follower) cloneSnapshot(ctx context.Context) (directory string, origin *snapshot, err error) {
	if directory, err = f.launcher.newVolumePath(); err != nil {
		return "", nil, err
	}
	if origin, err = f.snapshots.cloneNewest(ctx, directory); err != nil {
		f.launcher.removeVolume(directory)
	}
	return directory, origin, err
}

// startStandby takes ownership of the directory, and deletes it after an error.
func (f *follower) startStandby(ctx context.Context, options standbyOptions) (*standby, error) {
	result := &standby{log: f.log, limit: options.limit, startedAt: time.Now(), stopStreaming: func() {}}
	isStreaming := options.limit.LSN == 0
	timeline := f.log.History.GetCurrent()
	settings := postgres.Settings{"recovery_target_timeline": strconv.FormatUint(uint64(timeline.ID), 10)}
	var arguments []string
	if options.isWorkingCopy {
		// Binary upgrade mode starts no background worker and no autovacuum, not
		// even against wraparound. Either could set hint bits after the promotion.
		arguments = []string{"-b"}
		settings["checkpoint_completion_target"] = "0"
	}
	bufferBytes := cmp.Or(f.options.ReplayBufferBytes, f.tuning.getReplayBufferBytes(f.estimateBacklogBytes()))
	if options.isWorkingCopy || (isStreaming && bufferBytes > f.options.BranchBufferBytes) {
		settings["shared_buffers"] = fmt.Sprintf("%dB", bufferBytes)
	}
	if isStreaming {
		settings["primary_conninfo"] = fmt.Sprintf("host=%s port=%d user=pgland", postgres.WorkingDirectoryPath, senderPort)
	}

	var err error
	recoveryDirectory := options.directory
	if options.isWorkingCopy {
		recoveryDirectory, err = detachRecoveryFiles(options.directory)
	}
	if err == nil {
		result.startLSN, err = f.writeInitialWAL(ctx, recoveryDirectory, options)
	}
	if err == nil && !isStreaming && options.origin != nil {
		result.lastSwitch, err = f.log.WriteSwitch(recoveryDirectory, options.origin.Boundary, result.startLSN)
	}
	if err == nil {
		result.Server, err = f.launcher.newServer(options.directory, recoveryDirectory, settings)
	}
	if err == nil {
		err = errors.Join(lockTablespaces(options.directory), result.WriteFile("standby.signal", ""))
	}
	if err != nil {
		f.launcher.removeVolume(options.directory)
		return nil, fmt.Errorf("prepare a standby: %w", err)
	}
	if isStreaming {
		result.sender = wal.NewSender(f.log, result.startLSN)
		if options.isWorkingCopy && f.options.Storage.GetKind() != storage.Copy {
			result.sender.LimitTo(wal.Position{LSN: max(result.startLSN, options.origin.CompleteLSN) + f.getStepBytes(), Time: options.origin.Time})
		}
		err = result.startStreaming(ctx)
	} else {
		result.limit.LSN = max(result.limit.LSN, result.startLSN)
	}
	if err == nil {
		err = result.start(arguments...)
	}
	if err == nil {
		err = result.waitForStatus(ctx, "standby")
	}
	if err != nil {
		result.destroy()
		return nil, fmt.Errorf("start a standby: %w", err)
	}
	return result, nil
}

// writeInitialWAL fills the pg_wal of directory, and returns the position from which the standby can stream.
func (f *follower) writeInitialWAL(ctx context.Context, directory string, options standbyOptions) (wal.LSN, error) {
	if options.origin == nil {
		return 0, f.log.WriteSegments(directory, f.log.Layout.GetSegmentStart(options.backup.start), options.limit.LSN)
	}
	// A sender serves only the current timeline, so earlier ones are written as files.
	timelineBegin := f.log.History.GetCurrent().Begin
	if _, err := f.log.WaitFor(ctx, timelineBegin); err != nil {
		return 0, err
	}
	end := max(options.origin.Boundary.LSN, timelineBegin, options.limit.LSN)
	return end, f.log.WriteCheckpoint(directory, options.origin.Boundary, end)
}

// startStreaming serves the Log to the standby until ctx ends or the server exits.
func (s *standby) startStreaming(ctx context.Context) error {
	path := formatSocketPath(s.handle.Fd(), senderPort)
	listener, err := new(net.ListenConfig).Listen(ctx, "unix", path)
	if err != nil {
		return err
	}
	var goroutines sync.WaitGroup
	ctx, cancel := context.WithCancelCause(ctx)
	s.streamContext = ctx
	s.stopStreaming = func() { cancel(nil); goroutines.Wait() }
	goroutines.Go(func() {
		select {
		case <-ctx.Done():
		case <-s.exited:
			cancel(s.DescribeExit())
		}
		_ = listener.Close()
	})
	goroutines.Go(func() {
		connection, err := listener.Accept()
		if err == nil {
			err = s.sender.Serve(ctx, connection)
		}
		// A standby disconnects only if it fails or finds an invalid record.
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
			cancel(fmt.Errorf("the standby stopped receiving WAL (%w), and its log ends with:\n%s", err, process.ReadLogTail(s.LogPath)))
		}
	})
	return postgres.GetAccount().TakeOwnership(path)
}

func (s *standby) destroy() {
	s.stopStreaming()
	s.Destroy()
}

// waitForProgress returns when isSufficient accepts the standby's progress.
func (s *standby) waitForProgress(ctx context.Context, isSufficient func(wal.Progress) bool) error {
	for {
		progress, changed := s.sender.GetProgress()
		if isSufficient(progress) {
			return nil
		}
		select {
		case <-changed:
		case <-s.streamContext.Done():
			return context.Cause(s.streamContext)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// promote replays all supplied WAL, makes the server writable, and returns the
// end of the last replayed record. A streaming standby is supplied with the
// whole Log as of this call.
func (s *standby) promote(ctx context.Context) (wal.LSN, error) {
	if s.sender != nil {
		s.limit, s.lastSwitch = s.sender.Freeze()
		s.limit.LSN = max(s.limit.LSN, s.startLSN)
		if err := s.waitForProgress(ctx, func(progress wal.Progress) bool { return progress.Flushed >= max(s.limit.LSN, s.lastSwitch.GetEnd()) }); err != nil {
			return 0, err
		}
	}
	if err := errors.Join(s.WriteFile("promote", ""), s.process.Signal(syscall.SIGUSR1)); err != nil {
		return 0, err
	}
	if err := s.waitForStatus(ctx, "ready"); err != nil {
		return 0, err
	}
	s.stopStreaming()
	promotion, err := wal.ReadPromotion(s.recoveryDirectory)
	if err != nil {
		return 0, err
	}
	if s.lastSwitch.Start != 0 && promotion.Begin != s.lastSwitch.NextSegment {
		return 0, fmt.Errorf("replay ended at %s, expected the segment switch at %s", promotion.Begin, s.lastSwitch.Start)
	}
	replayEnd := cmp.Or(s.lastSwitch.Start, promotion.Begin)
	return replayEnd, errors.Join(s.log.CheckReplayEnd(replayEnd, s.limit.LSN), unlockTablespaces(s.DataDirectory))
}

// lockTablespaces makes the replay of CREATE TABLESPACE fail. It would link to
// the statement's path, which clones would share, and which can be the primary's
// own directory. The base backup that follows moves the tablespace inside.
func lockTablespaces(directory string) error {
	return os.Chmod(filepath.Join(directory, "pg_tblspc"), 0o500)
}

func unlockTablespaces(directory string) error {
	return os.Chmod(filepath.Join(directory, "pg_tblspc"), 0o700)
}
