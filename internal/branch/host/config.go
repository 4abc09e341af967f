package host

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/httpserver"
	"github.com/pgland/pgland/internal/branch/hostapi"
	"github.com/pgland/pgland/internal/branch/storage"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// Defaults of the fields of [Config] with the same names.
const (
	DefaultListen                     = "127.0.0.1:7481"
	DefaultMaxBranchCount             = 200
	DefaultMaxBranchCountPerPrincipal = 32
	DefaultSpareCount                 = -1
	DefaultSnapshotInterval           = 10 * time.Second
	DefaultLeaseDuration              = 30 * time.Second
	DefaultIdleTimeout                = 10 * time.Minute
	DefaultMaxBranchLifetime          = 12 * time.Hour
	DefaultSharedBuffersMegabytes     = 128
	DefaultMaxBranchMemoryMegabytes   = 8 << 10
	DefaultMaxBranchDiskMegabytes     = 64 << 10
	DefaultMinFreeDiskMegabytes       = 512
)

// Config is the file that `pgland branch-host --config` reads.
type Config struct {
	// Name identifies the host in the fleet. It defaults to the machine's name.
	Name string `toml:"name"`
	// DatabaseURL logs in as the role pgland, and lists every database node.
	DatabaseURL string `toml:"database_url"`
	// DataDirectory holds the copy of the database and all branches. Its
	// contents can be recomputed.
	DataDirectory string `toml:"data_directory"`
	// Storage is "auto", "pages", "btrfs", "reflink" or "copy".
	Storage string `toml:"storage"`
	// PostgresBinDirectory holds PostgreSQL programs of the primary's major
	// version. If it is empty, the host searches the usual directories.
	PostgresBinDirectory string `toml:"postgres_bin_directory"`
	// LogLevel is "debug", "info", "warn" or "error".
	LogLevel slog.Level `toml:"log_level"`

	// Config is the listener of the API, which also carries branch connections.
	httpserver.Config
	// AdvertiseURL is how servers reach Listen. It is derived from Listen if empty.
	AdvertiseURL string `toml:"advertise_url"`
	// TLSCAFile verifies other branch hosts. If it is empty, the system's roots do.
	TLSCAFile string `toml:"tls_ca_file"`

	// SpareCount is the number of standbys that replay WAL continuously, so
	// that a branch of the present moment needs only a promotion. Each costs
	// the CPU time of one standby. -1 means 0 with the page store and 2 otherwise:
	// its snapshots are almost as fast, and on a large database spares delay them
	// (journal/page-store.md). They can save 0.1 s on a small one with idle cores.
	SpareCount int `toml:"spare_count"`
	// SnapshotInterval is the time between ready snapshots when no request
	// waits for one. It bounds the age of a branch with no minimum LSN.
	SnapshotInterval duration.Duration `toml:"snapshot_interval"`

	// ReplayBuffersMegabytes is shared_buffers of the working copy, and the least
	// of a spare. With 0, it depends on the storage.
	ReplayBuffersMegabytes int64 `toml:"replay_buffers_mb"`

	// MaxBranchCount and MaxBranchCountPerPrincipal limit open branches.
	// Further requests wait.
	MaxBranchCount             int `toml:"max_branch_count"`
	MaxBranchCountPerPrincipal int `toml:"max_branch_count_per_principal"`
	// LeaseDuration is how long a branch outlives the server that opened it.
	LeaseDuration duration.Duration `toml:"lease_duration"`
	// IdleTimeout is how long a branch may have no connection.
	IdleTimeout duration.Duration `toml:"idle_timeout"`
	// MaxBranchLifetime is the age at which any branch is dropped.
	MaxBranchLifetime duration.Duration `toml:"max_branch_lifetime"`
	// SharedBuffersMegabytes is shared_buffers of each branch.
	SharedBuffersMegabytes int64 `toml:"shared_buffers_mb"`
	// MaxBranchMemoryMegabytes limits the private memory of each process of a branch.
	MaxBranchMemoryMegabytes int64 `toml:"max_branch_memory_mb"`
	// MaxBranchDiskMegabytes limits the growth of a branch: WAL, data and temporary files.
	MaxBranchDiskMegabytes int64 `toml:"max_branch_disk_mb"`
	// MinFreeDiskMegabytes is the free space below which the host opens no
	// branch. At half of it, the host drops the branch that has grown most.
	MinFreeDiskMegabytes int64 `toml:"min_free_disk_mb"`

	// AllowSharedNetwork lets a host that cannot create network namespaces serve
	// a database with code that might reach other machines from a rehearsal. It is
	// off because a proposal could then act outside the database before it lands. Turn
	// it on if a firewall isolates the host (journal/source-review.md).
	AllowSharedNetwork bool `toml:"allow_shared_network"`

	// PostgresSettings are extra parameters of each branch, such as the
	// shared_preload_libraries that the user's extensions need.
	PostgresSettings map[string]string `toml:"postgres_settings,omitempty"`
	// NewTaskRunner is optional. Without it, servers rehearse through tunnels.
	NewTaskRunner func(*primary.Pool, *slog.Logger) hostapi.TaskRunner `toml:"-" json:"-"`
}

// DefaultConfig returns a Config that lacks only DatabaseURL and DataDirectory.
func DefaultConfig() Config {
	machineName, _ := os.Hostname()
	return Config{
		Name:                       machineName,
		Storage:                    storage.Auto,
		Config:                     httpserver.Config{Listen: DefaultListen},
		SpareCount:                 DefaultSpareCount,
		SnapshotInterval:           duration.Duration(DefaultSnapshotInterval),
		MaxBranchCount:             DefaultMaxBranchCount,
		MaxBranchCountPerPrincipal: DefaultMaxBranchCountPerPrincipal,
		LeaseDuration:              duration.Duration(DefaultLeaseDuration),
		IdleTimeout:                duration.Duration(DefaultIdleTimeout),
		MaxBranchLifetime:          duration.Duration(DefaultMaxBranchLifetime),
		SharedBuffersMegabytes:     DefaultSharedBuffersMegabytes,
		MaxBranchMemoryMegabytes:   DefaultMaxBranchMemoryMegabytes,
		MaxBranchDiskMegabytes:     DefaultMaxBranchDiskMegabytes,
		MinFreeDiskMegabytes:       DefaultMinFreeDiskMegabytes,
	}
}

var (
	namePattern        = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$`)
	settingNamePattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*$`)
)

// Validate returns one error for each invalid field.
func (c Config) Validate() error {
	var errs []error
	require := func(isValid bool, format string, arguments ...any) {
		if !isValid {
			errs = append(errs, fmt.Errorf(format, arguments...))
		}
	}
	require(namePattern.MatchString(c.Name), "name %q must have 1 to 48 letters, digits, dots, hyphens or underscores", c.Name)
	require(c.DatabaseURL != "", "database_url is required")
	require(c.DataDirectory != "", "data_directory is required")
	require(slices.Contains(storage.Kinds, c.Storage), "storage %q must be one of %q", c.Storage, storage.Kinds)

	errs = append(errs, c.Config.Validate())
	if listenHost, _, err := net.SplitHostPort(c.Listen); err == nil {
		require(c.AdvertiseURL != "" || (listenHost != "" && !net.ParseIP(listenHost).IsUnspecified()),
			"advertise_url is required because listen %q names no host", c.Listen)
	}
	if c.AdvertiseURL != "" {
		location, err := url.Parse(c.AdvertiseURL)
		require(err == nil && location.Host != "" && (location.Scheme == "http" || location.Scheme == "https"),
			"advertise_url %q must be an http or https URL", c.AdvertiseURL)
	}

	require(c.SpareCount >= DefaultSpareCount, "spare_count %d must be at least -1", c.SpareCount)
	require(c.MaxBranchCount > 0, "max_branch_count %d must be positive", c.MaxBranchCount)
	require(c.MaxBranchCountPerPrincipal > 0, "max_branch_count_per_principal %d must be positive", c.MaxBranchCountPerPrincipal)
	require(c.SnapshotInterval > 0, "snapshot_interval %s must be positive", c.SnapshotInterval)
	require(c.LeaseDuration.Duration() >= time.Second, "lease_duration %s must be at least 1s", c.LeaseDuration)
	require(c.IdleTimeout > 0, "idle_timeout %s must be positive", c.IdleTimeout)
	require(c.MaxBranchLifetime > 0, "max_branch_lifetime %s must be positive", c.MaxBranchLifetime)
	require(c.SharedBuffersMegabytes > 0, "shared_buffers_mb %d must be positive", c.SharedBuffersMegabytes)
	require(c.ReplayBuffersMegabytes >= 0, "replay_buffers_mb %d must not be negative", c.ReplayBuffersMegabytes)
	require(c.MaxBranchMemoryMegabytes > 0, "max_branch_memory_mb %d must be positive", c.MaxBranchMemoryMegabytes)
	require(c.MaxBranchDiskMegabytes > 0, "max_branch_disk_mb %d must be positive", c.MaxBranchDiskMegabytes)
	require(c.MinFreeDiskMegabytes >= 0, "min_free_disk_mb %d must not be negative", c.MinFreeDiskMegabytes)
	for name := range c.PostgresSettings {
		require(settingNamePattern.MatchString(name), "postgres_settings has the invalid parameter name %q", name)
	}
	return errors.Join(errs...)
}
