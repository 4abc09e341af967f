package devcluster

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pgland/pgland/internal/base/postgres"
)

const (
	stateFileName   = "cluster.json"
	effectsFileName = "effects.jsonl"
	stateFormat     = "pgland-dev-1"
)

// state is the content of cluster.json.
type state struct {
	Format   string            `json:"format"`
	Options  Options           `json:"options"`
	Binaries postgres.Binaries `json:"binaries"`
	// Ports maps a process name to the ports on which it listens.
	Ports map[string][]int `json:"ports"`
	// Storage describes how branch hosts make branches.
	Storage string `json:"storage"`
	// IsInitialized is set once Up has succeeded. From then on the database is the user's.
	IsInitialized bool `json:"is_initialized"`

	SuperuserPassword string `json:"superuser_password"`
	AppPassword       string `json:"app_password"`
	ServicePassword   string `json:"service_password"`
	WebhookSecret     string `json:"webhook_secret"`
	ControlToken      string `json:"control_token"`
	Token             string `json:"token"`
}

func newState() state {
	return state{
		Format:            stateFormat,
		SuperuserPassword: rand.Text(),
		AppPassword:       rand.Text(),
		ServicePassword:   rand.Text(),
		WebhookSecret:     "whsec_" + base64.StdEncoding.EncodeToString([]byte(rand.Text())),
		ControlToken:      rand.Text(),
	}
}

func loadState(directory string) (state, error) {
	var loaded state
	path := filepath.Join(directory, stateFileName)
	err := readJSON(path, &loaded)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return state{}, fmt.Errorf("%w in %s", ErrNoCluster, directory)
	case err == nil && loaded.Format != stateFormat:
		return state{}, fmt.Errorf("%s has the format %q, expected %q", path, loaded.Format, stateFormat)
	}
	return loaded, err
}

func (c *Cluster) saveState() error {
	return writeJSON(filepath.Join(c.Directory, stateFileName), c.state)
}

func readJSON(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, target); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// writeJSON atomically replaces path with a file of mode 0600.
func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// lockDirectory excludes other calls of Up and Down on directory.
func lockDirectory(directory string) (unlock func(), err error) {
	handle, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	descriptor := int(handle.Fd())
	if err := syscall.Flock(descriptor, syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = handle.Close()
		return nil, fmt.Errorf("another `pgland dev up` or `down` is in progress in %s: %w", directory, err)
	}
	// Closing alone would leave the lock with a child that has not yet called exec.
	return func() { _ = syscall.Flock(descriptor, syscall.LOCK_UN); _ = handle.Close() }, nil
}
