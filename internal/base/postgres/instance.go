package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// Superuser is the name of the role that [Instance.Init] creates.
const Superuser = "postgres"

// Settings maps the names of server parameters to unquoted values.
type Settings map[string]string

// Instance is the server of one data directory. It listens on 127.0.0.1 only.
type Instance struct {
	Binaries      Binaries
	DataDirectory string
	// LogPath is the file to which the server's output is appended.
	LogPath string
	Port    int
	// Password is the password of [Superuser].
	Password string
	// Detached lets the server outlive the process that starts it.
	Detached bool
}

// GetAddress returns the server's host and port.
func (i *Instance) GetAddress() string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(i.Port))
}

// GetURL returns the superuser's connection URL for database.
func (i *Instance) GetURL(database string) string {
	return FormatURL(Superuser, i.Password, database, i.GetAddress())
}

// FormatURL returns a connection URL without TLS. With several addresses, it
// selects the one that accepts writes.
func FormatURL(role, password, database string, addresses ...string) string {
	location := url.URL{
		Scheme:   "postgres",
		User:     url.UserPassword(role, password),
		Host:     strings.Join(addresses, ","),
		Path:     "/" + database,
		RawQuery: "sslmode=disable",
	}
	if len(addresses) > 1 {
		location.RawQuery += "&target_session_attrs=read-write&connect_timeout=2"
	}
	return location.String()
}

// FormatQuorum returns the value of synchronous_standby_names that makes a
// commit wait for a majority of nodeNames, for the node called self.
func FormatQuorum(nodeNames []string, self string) string {
	var quotedNames []string
	for _, name := range nodeNames {
		if name != self {
			quotedNames = append(quotedNames, `"`+name+`"`)
		}
	}
	if len(quotedNames) == 0 {
		return ""
	}
	return fmt.Sprintf("ANY %d (%s)", len(nodeNames)/2, strings.Join(quotedNames, ", "))
}

// Init creates a new data directory, with SCRAM authentication and UTF-8. If
// Password is empty, it generates one.
func (i *Instance) Init(ctx context.Context) error {
	if i.Password == "" {
		i.Password = rand.Text()
	}
	// initdb reopens its password file by name, so the account must own the pipe.
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("create the password pipe: %w", err)
	}
	defer reader.Close()
	_, err = writer.WriteString(i.Password + "\n")
	_ = writer.Close()
	if credential := GetAccount().Credential; err == nil && credential != nil {
		err = reader.Chown(int(credential.Uid), int(credential.Gid))
	}
	if err != nil {
		return fmt.Errorf("write the password pipe: %w", err)
	}
	command := exec.CommandContext(ctx, i.Binaries.GetPath("initdb"), "--pgdata", WorkingDirectoryPath,
		"--username", Superuser, "--pwfile", "/proc/self/fd/0", "--auth", "scram-sha-256",
		"--encoding", "UTF8", "--locale", "C", "--data-checksums", "--no-sync", "--set", "timezone=UTC", "--set", "log_timezone=UTC")
	command.Stdin = reader
	return i.populateDataDirectory(command)
}

// BaseBackup creates the data directory as a copy of the server at sourceURL.
// The copy of a local primary shares its blocks, if the file system allows that.
// A remote server compresses the copy, for which it needs zstd.
// Call [Instance.Follow] next to make it a standby.
func (i *Instance) BaseBackup(ctx context.Context, sourceURL string) error {
	source, err := url.Parse(sourceURL)
	if err != nil {
		return fmt.Errorf("sourceURL is not a URL: %w", err)
	}
	if err := i.cloneServer(ctx, sourceURL); err == nil {
		return nil
	} else if !errors.Is(err, errCannotClone) {
		return fmt.Errorf("clone the server into %s: %w", i.DataDirectory, err)
	}
	// Arguments are visible to every user of the machine; the environment is not.
	password, _ := source.User.Password()
	source.User = url.User(source.User.Username())
	command := exec.CommandContext(ctx, i.Binaries.GetPath("pg_basebackup"), "--pgdata", WorkingDirectoryPath,
		"--dbname", source.String(), "--checkpoint", "fast", "--wal-method", "stream", "--no-sync", "--no-manifest", "--no-password")
	if host := source.Hostname(); host != "" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		command.Args = append(command.Args, "--compress", "server-zstd:level=1,workers=4")
	}
	command.Env = []string{"PGPASSWORD=" + password}
	return i.populateDataDirectory(command)
}

func (i *Instance) populateDataDirectory(command *exec.Cmd) error {
	if err := os.MkdirAll(i.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("create the data directory: %w", err)
	}
	if err := GetAccount().TakeOwnership(i.DataDirectory); err != nil {
		return fmt.Errorf("change the owner of the data directory: %w", err)
	}
	release, err := RunInDirectory(command, i.DataDirectory)
	if err != nil {
		return err
	}
	defer release()
	// Both programs fork, so cancel the whole process group.
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s in %s: %w\n%s", filepath.Base(command.Path), i.DataDirectory, err, output)
	}
	return nil
}

// Configure sets parameters in postgresql.conf, replacing their earlier values.
// They take effect at the next Start or Reload.
func (i *Instance) Configure(settings Settings) error {
	content, err := os.ReadFile(filepath.Join(i.DataDirectory, "postgresql.conf"))
	if err != nil {
		return fmt.Errorf("read the server's configuration: %w", err)
	}
	var builder strings.Builder
	for line := range strings.Lines(string(content)) {
		name, _, _ := strings.Cut(line, "=")
		if _, isReplaced := settings[strings.TrimSpace(name)]; !isReplaced {
			builder.WriteString(strings.TrimSuffix(line, "\n") + "\n")
		}
	}
	escaper := strings.NewReplacer(`\`, `\\`, `'`, `''`, "\n", `\n`)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&builder, "%s = '%s'\n", name, escaper.Replace(settings[name]))
	}
	return i.WriteFile("postgresql.conf", builder.String())
}

// Follow makes the instance a standby of the server at primaryURL, to which it
// identifies itself as applicationName. A running standby needs a Reload.
func (i *Instance) Follow(primaryURL, applicationName string) error {
	primary, err := url.Parse(primaryURL)
	if err != nil {
		return fmt.Errorf("primaryURL is not a URL: %w", err)
	}
	query := primary.Query()
	query.Set("application_name", applicationName)
	primary.RawQuery = query.Encode()
	if err := i.Configure(Settings{"primary_conninfo": primary.String()}); err != nil {
		return err
	}
	return i.WriteFile("standby.signal", "")
}

// WriteFile atomically replaces the file called name in the data directory.
func (i *Instance) WriteFile(name, content string) error {
	path := filepath.Join(i.DataDirectory, name)
	// Base backups skip files with this prefix.
	file, err := os.CreateTemp(i.DataDirectory, "pgsql_tmp")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = file.Close(); _ = os.Remove(file.Name()) }()
	if _, err = file.WriteString(content); err == nil {
		err = GetAccount().TakeOwnership(file.Name())
	}
	if err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}
