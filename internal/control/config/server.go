// Package config defines the configuration file of `pgland server`.
//
// Each section belongs to the package that uses it, which also supplies its
// defaults and its validation. This package assembles them and adds the secrets
// that come from the environment.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/pgland/pgland/internal/base/databaseurl"
	"github.com/pgland/pgland/internal/base/httpserver"
	"github.com/pgland/pgland/internal/base/tomlfile"
	"github.com/pgland/pgland/internal/branch"
	"github.com/pgland/pgland/internal/control/outbox"
	"github.com/pgland/pgland/internal/control/scheduler"
	"github.com/pgland/pgland/internal/generate/recording"
	"github.com/pgland/pgland/internal/interfaces/api"
	"github.com/pgland/pgland/internal/interfaces/web"
)

// DefaultListen is the address of the API. It is reachable only from this machine.
const DefaultListen = "127.0.0.1:7432"

// Server is the file that `pgland server --config` reads.
type Server struct {
	// Name identifies the server in logs and in `pgland status`. The default is
	// the machine's name and the port of Listen.
	Name string `toml:"name"`
	// DatabaseURL logs in as the role pgland, and lists every database node.
	DatabaseURL string `toml:"database_url"`
	// StateDirectory holds what the server has confirmed, by which it recognizes a
	// restored database after a restart. LoadServer replaces an empty value.
	StateDirectory string `toml:"state_directory"`
	// LogLevel is "debug", "info", "warn" or "error".
	LogLevel slog.Level `toml:"log_level"`
	// Config is the listener of the API.
	httpserver.Config

	API       api.Config       `toml:"api"`
	Web       web.Config       `toml:"web"`
	Scheduler scheduler.Config `toml:"scheduler"`
	Branches  branch.Config    `toml:"branches"`
	Recording recording.Config `toml:"recording"`
	Effects   outbox.Config    `toml:"effects"`
}

// DefaultServer returns a Server that lacks only DatabaseURL.
func DefaultServer() Server {
	return Server{
		LogLevel:  slog.LevelInfo,
		Config:    httpserver.Config{Listen: DefaultListen},
		API:       api.DefaultConfig(),
		Web:       web.DefaultConfig(),
		Scheduler: scheduler.DefaultConfig(),
		Branches:  branch.DefaultConfig(),
		Recording: recording.DefaultConfig(),
		Effects:   outbox.DefaultConfig(),
	}
}

// LoadServer reads the file at path, applies the environment, and validates the result.
func LoadServer(path string) (Server, error) {
	server := DefaultServer()
	if err := tomlfile.Load(path, &server); err != nil {
		return Server{}, err
	}
	server.applyEnvironment()
	server.StateDirectory = cmp.Or(server.StateDirectory, findStateDirectory())
	if err := server.Validate(); err != nil {
		return Server{}, fmt.Errorf("%s: %w", path, err)
	}
	return server, nil
}

// findStateDirectory returns the directory that systemd provides, or else the user's.
func findStateDirectory() string {
	home, _ := os.UserHomeDir() // Without one, the path is relative.
	return cmp.Or(os.Getenv("STATE_DIRECTORY"), filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), "pgland"))
}

// applyEnvironment replaces each secret for which a variable is set.
func (s *Server) applyEnvironment() {
	s.DatabaseURL = databaseurl.ApplyEnvironment(s.DatabaseURL)
	s.Web.OIDCClientSecret = cmp.Or(os.Getenv("PGLAND_OIDC_CLIENT_SECRET"), s.Web.OIDCClientSecret)
	for name, destination := range s.Effects.Destinations {
		prefix := "PGLAND_DESTINATION_" + formatVariableName(name)
		destination.URL = cmp.Or(os.Getenv(prefix+"_URL"), destination.URL)
		destination.Secret = cmp.Or(os.Getenv(prefix+"_SECRET"), destination.Secret)
		destination.Password = cmp.Or(os.Getenv(prefix+"_PASSWORD"), destination.Password)
		s.Effects.Destinations[name] = destination
	}
	for name, channel := range s.Effects.Channels {
		prefix := "PGLAND_NOTIFICATIONS_" + formatVariableName(name)
		channel.URL = cmp.Or(os.Getenv(prefix+"_URL"), channel.URL)
		channel.Secret = cmp.Or(os.Getenv(prefix+"_SECRET"), channel.Secret)
		s.Effects.Channels[name] = channel
	}
}

func formatVariableName(name string) string {
	return strings.NewReplacer("-", "_", ".", "_").Replace(strings.ToUpper(name))
}

// Validate returns one error for each invalid section.
func (s Server) Validate() error {
	problems := []error{databaseurl.Validate(s.DatabaseURL), s.Config.Validate()}
	addSection := func(name string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("[%s] %w", name, err))
		}
	}
	addSection("api", s.API.Validate())
	addSection("web", s.Web.Validate())
	addSection("scheduler", s.Scheduler.Validate())
	addSection("branches", s.Branches.Validate())
	addSection("recording", s.Recording.Validate())
	addSection("effects", s.Effects.Validate())
	return errors.Join(problems...)
}
