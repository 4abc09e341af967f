// Package postgres runs local PostgreSQL servers.
//
// [FindBinaries] locates an installation, and an [Instance] controls the server
// of one data directory. An Instance keeps no state in memory, so one program
// can stop a server that another started.
//
// PostgreSQL refuses to run as root. When the caller is root, every PostgreSQL
// program runs as the account that [GetAccount] returns. That account needs no
// permission on the parents of a data directory: see [RunInDirectory].
package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// BinariesVariable is the environment variable that overrides the search.
const BinariesVariable = "PGLAND_POSTGRES_BIN"

// ErrNotInstalled means that the search found no usable installation.
var ErrNotInstalled = errors.New("PostgreSQL 17 or 18 was not found. Run `make build` in the pgland checkout, " +
	"or install the package postgresql-18 (Debian, Ubuntu) or postgresql18-server (RHEL, Fedora), " +
	"or set " + BinariesVariable + " to the directory that contains postgres and initdb")

// Binaries is one PostgreSQL installation.
type Binaries struct {
	Directory    string `json:"directory"`
	MajorVersion int    `json:"major_version"`
}

// GetPath returns the path of a program such as "psql".
func (b Binaries) GetPath(program string) string {
	return filepath.Join(b.Directory, program)
}

// FindBinaries returns the first usable installation among
// $PGLAND_POSTGRES_BIN, the one that `make build` installed, PATH and the
// directories of Linux distributions.
func FindBinaries() (Binaries, error) {
	if directory := os.Getenv(BinariesVariable); directory != "" {
		binaries, err := InspectBinaries(directory)
		if err != nil {
			return Binaries{}, fmt.Errorf("%s=%s: %w", BinariesVariable, directory, err)
		}
		return binaries, nil
	}
	errs := []error{ErrNotInstalled}
	for _, directory := range listCandidateDirectories() {
		if _, err := os.Stat(filepath.Join(directory, "postgres")); err != nil {
			continue
		}
		binaries, err := InspectBinaries(directory)
		if err == nil {
			return binaries, nil
		}
		errs = append(errs, fmt.Errorf("skipped %s: %w", directory, err))
	}
	return Binaries{}, errors.Join(errs...)
}

// InspectBinaries checks that directory holds a supported installation that
// the PostgreSQL account can execute.
func InspectBinaries(directory string) (Binaries, error) {
	server, err := filepath.Abs(filepath.Join(directory, "postgres"))
	if err == nil {
		server, err = filepath.EvalSymlinks(server)
	}
	if err != nil {
		return Binaries{}, fmt.Errorf("find the postgres program: %w", err)
	}
	binaries := Binaries{Directory: filepath.Dir(server)}
	for _, program := range []string{"initdb", "pg_basebackup", "psql", "pgbench"} {
		if _, err := os.Stat(binaries.GetPath(program)); err != nil {
			return Binaries{}, fmt.Errorf("incomplete installation: %w", err)
		}
	}
	account := GetAccount()
	command := exec.CommandContext(context.Background(), server, "--version")
	command.Dir = "/"
	command.SysProcAttr = &syscall.SysProcAttr{Credential: account.Credential}
	output, err := command.Output()
	if err != nil {
		return Binaries{}, fmt.Errorf("run postgres --version as user %s: %w", account.Name, err)
	}
	binaries.MajorVersion, err = ParseSupportedVersion(strings.TrimSpace(strings.TrimPrefix(string(output), "postgres (PostgreSQL)")))
	return binaries, err
}

// listCandidateDirectories begins with the two prefixes of
// scripts/install-postgres.sh: the ordinary user's and root's.
func listCandidateDirectories() []string {
	var directories []string
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		directories = append(directories, filepath.Join(cacheDirectory, "pgland", "postgres", "bin"))
	}
	directories = append(directories, "/var/cache/pgland/postgres/bin")
	directories = append(directories, slices.DeleteFunc(filepath.SplitList(os.Getenv("PATH")), func(directory string) bool {
		return !filepath.IsAbs(directory)
	})...)
	for _, pattern := range []string{"/usr/lib/postgresql/*/bin", "/usr/pgsql-*/bin", "/usr/local/pgsql/bin"} {
		matches, _ := filepath.Glob(pattern)
		slices.Reverse(matches)
		directories = append(directories, matches...)
	}
	return directories
}
