package replica

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/branch/wal"
)

// While the working copy runs, its pg_wal and pg_control are links into an ordinary directory. Replay closes
// those files often, and in the page store each close would wait behind the writeback of the data files.

// recoveryDescriptorPath leads a server to that directory, whose ancestors it may not search.
const recoveryDescriptorPath = "/proc/self/fd/3"

// detachRecoveryFiles returns a new directory with the pg_control of the volume dataDirectory and an empty pg_wal.
func detachRecoveryFiles(dataDirectory string) (string, error) {
	directory, err := os.MkdirTemp(filepath.Dir(dataDirectory), "recovery")
	if err != nil {
		return "", err
	}
	err = errors.Join(
		os.Mkdir(filepath.Join(directory, wal.DirectoryName), 0o700),
		os.Mkdir(filepath.Join(directory, filepath.Dir(wal.ControlPath)), 0o700),
		copyControlFile(dataDirectory, directory))
	for _, path := range []string{wal.DirectoryName, wal.ControlPath} {
		link := filepath.Join(dataDirectory, path)
		err = errors.Join(err, os.RemoveAll(link), os.Symlink(filepath.Join(recoveryDescriptorPath, path), link))
	}
	return directory, err
}

// attachRecoveryFiles gives the volume of a stopped server the files with which it starts as a primary.
func (s *standby) attachRecoveryFiles() error {
	walDirectory := filepath.Join(s.DataDirectory, wal.DirectoryName)
	err := errors.Join(os.Remove(walDirectory), os.Remove(filepath.Join(s.DataDirectory, wal.ControlPath)))
	if err != nil {
		return err
	}
	err = errors.Join(
		os.Mkdir(walDirectory, 0o700),
		copyControlFile(s.recoveryDirectory, s.DataDirectory),
		s.log.CopyLastCheckpoint(s.recoveryDirectory, s.DataDirectory))
	s.launcher.removals.Go(func() { _ = os.RemoveAll(s.recoveryDirectory) }) // removeVolume reports what remains.
	return err
}

func copyControlFile(sourceDirectory, targetDirectory string) error {
	content, err := os.ReadFile(filepath.Join(sourceDirectory, wal.ControlPath))
	if err != nil {
		return err
	}
	target := postgres.Instance{DataDirectory: targetDirectory}
	return target.WriteFile(wal.ControlPath, string(content))
}
