package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"
)

// A base backup has these directories without their content, and lacks these files.
var (
	emptiedDirectories = []string{"pg_wal", "pg_replslot", "pg_dynshmem", "pg_notify", "pg_serial", "pg_snapshots", "pg_stat_tmp", "pg_subtrans"}
	omittedFiles       = []string{"postmaster.pid", "postmaster.opts", "backup_label", "backup_manifest", "pg_internal.init"}
)

// errCannotClone means that the source is no local primary without tablespaces,
// or that its files cannot share blocks with the data directory.
var errCannotClone = errors.New("the server cannot be cloned")

// cloneServer takes a base backup that shares the source's blocks through reflinks.
func (i *Instance) cloneServer(ctx context.Context, sourceURL string) error {
	connection, err := pgx.Connect(ctx, sourceURL)
	if err != nil {
		return errCannotClone
	}
	defer connection.Close(ctx)
	source := fmt.Sprintf("/proc/%d/cwd/", connection.PgConn().PID())
	if !i.canClone(ctx, connection, source) {
		return errCannotClone
	}
	// The temporary slot keeps the backup's WAL until it has been copied.
	if _, err := connection.Exec(ctx, `SELECT pg_create_physical_replication_slot('clone_' || pg_backend_pid(), true, true)`); err != nil {
		return err
	}
	var firstSegment, lastSegment, label string
	if err := connection.QueryRow(ctx, `SELECT pg_walfile_name(pg_backup_start('clone', fast => true))`).Scan(&firstSegment); err != nil {
		return err
	}
	if err := i.cloneFiles(source); err != nil {
		return err
	}
	if err := connection.QueryRow(ctx, `SELECT pg_walfile_name(lsn), labelfile FROM pg_backup_stop(wait_for_archive => false)`).Scan(&lastSegment, &label); err != nil {
		return err
	}
	entries, err := os.ReadDir(source + "pg_wal")
	if err != nil {
		return err
	}
	arguments := []string{"--target-directory", filepath.Join(i.DataDirectory, "pg_wal")}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, ".history") || len(name) == len(firstSegment) && firstSegment <= name && name <= lastSegment {
			arguments = append(arguments, source+"pg_wal/"+name)
		}
	}
	if output, err := exec.CommandContext(ctx, "cp", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the WAL: %w: %s", err, output)
	}
	// As in any base backup, pg_control comes last.
	return errors.Join(i.WriteFile("backup_label", label), cloneFile(source+controlFilePath, filepath.Join(i.DataDirectory, controlFilePath)),
		GetAccount().TakeOwnership(i.DataDirectory))
}

const controlFilePath = "global/pg_control"

func (i *Instance) canClone(ctx context.Context, connection *pgx.Conn, source string) bool {
	if entries, _ := os.ReadDir(i.DataDirectory); len(entries) > 0 || os.MkdirAll(i.DataDirectory, 0o700) != nil {
		return false
	}
	// The lock file has the server's process ID, port and start time.
	var lockFile string
	err := connection.QueryRow(ctx, `SELECT pg_read_file('postmaster.pid')
		WHERE NOT pg_is_in_recovery() AND NOT EXISTS (SELECT FROM pg_ls_dir('pg_tblspc'))`).Scan(&lockFile)
	if localLockFile, _ := os.ReadFile(source + "postmaster.pid"); err != nil || string(localLockFile) != lockFile {
		return false
	}
	probePath := filepath.Join(i.DataDirectory, "PG_VERSION")
	defer func() { _ = os.Remove(probePath) }()
	return cloneFile(source+"PG_VERSION", probePath) == nil
}

// cloneFiles skips whatever the server removes meanwhile, as recovery does.
func (i *Instance) cloneFiles(source string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(i.DataDirectory, path)
		switch name := filepath.Base(path); {
		case err != nil:
		case path == controlFilePath || slices.Contains(omittedFiles, name) || strings.HasPrefix(name, "pgsql_tmp") && !entry.IsDir():
		case slices.Contains(emptiedDirectories, path) || name == "pgsql_tmp":
			if err = os.Mkdir(target, 0o700); err == nil && entry.IsDir() {
				return fs.SkipDir
			}
		case entry.IsDir():
			err = os.MkdirAll(target, 0o700)
		default:
			err = cloneFile(source+path, target)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func cloneFile(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("FICLONE "+targetPath, unix.IoctlFileClone(int(target.Fd()), int(source.Fd()))), target.Close())
}
