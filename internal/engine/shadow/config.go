package shadow

import (
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/duration"
)

// The defaults of [Config].
const (
	DefaultWorkerCount              = 8
	DefaultMinDuration              = 2 * time.Second
	DefaultMaxCopyGigabytes         = 50
	DefaultMinFreeGigabytes         = 2
	DefaultMaxWALMegabytesPerSecond = 400
	DefaultMaxCommitDelay           = 15 * time.Millisecond
	DefaultSnapshotTimeout          = 10 * time.Minute

	maxWorkerCount = 64
)

// Config holds the limits of the shadow strategy.
type Config struct {
	// IsEnabled allows the strategy, which lands large changes to rows that customers keep writing.
	IsEnabled bool `toml:"enabled"`
	// WorkerCount is the number of sessions that stage rows at once.
	WorkerCount int `toml:"workers"`
	// MinDuration is the rehearsed duration below which a change is first tried in place.
	MinDuration duration.Duration `toml:"min_duration"`
	// MaxCopyGigabytes is the disk space that shadow tables may take on each node.
	MaxCopyGigabytes float64 `toml:"max_copy_gigabytes"`
	// MinFreeGigabytes is the disk space that staging leaves free on each node.
	MinFreeGigabytes float64 `toml:"min_free_gigabytes"`
	// MaxWALMegabytesPerSecond is the primary's WAL rate above which staging slows down.
	MaxWALMegabytesPerSecond float64 `toml:"max_wal_megabytes_per_second"`
	// MaxCommitDelay is the rise in commit latency above which staging slows down.
	MaxCommitDelay duration.Duration `toml:"max_commit_delay"`
	// SnapshotTimeout is how long a landing waits for old snapshots and lock holders.
	SnapshotTimeout duration.Duration `toml:"snapshot_timeout"`
	// CancelledRoles are the logins whose running statements a swap cancels if they hold its tables.
	CancelledRoles []string `toml:"cancelled_roles"`
}

// DefaultConfig returns the default Config.
func DefaultConfig() Config {
	return Config{
		IsEnabled:                true,
		WorkerCount:              DefaultWorkerCount,
		MinDuration:              duration.Duration(DefaultMinDuration),
		MaxCopyGigabytes:         DefaultMaxCopyGigabytes,
		MinFreeGigabytes:         DefaultMinFreeGigabytes,
		MaxWALMegabytesPerSecond: DefaultMaxWALMegabytesPerSecond,
		MaxCommitDelay:           duration.Duration(DefaultMaxCommitDelay),
		SnapshotTimeout:          duration.Duration(DefaultSnapshotTimeout),
		CancelledRoles:           []string{},
	}
}

func (c Config) getMinFreeBytes() int64 { return int64(c.MinFreeGigabytes * 1e9) }

// Validate reports every value that is out of range.
func (c Config) Validate() error {
	var problems []error
	require := func(isValid bool, name string, value any, rule string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("shadow.%s is %v, and must be %s", name, value, rule))
		}
	}
	require(c.WorkerCount > 0 && c.WorkerCount <= maxWorkerCount, "workers", c.WorkerCount, fmt.Sprintf("between 1 and %d", maxWorkerCount))
	require(c.MinDuration >= 0, "min_duration", c.MinDuration, "at least 0")
	require(c.MaxCopyGigabytes > 0, "max_copy_gigabytes", c.MaxCopyGigabytes, "positive")
	require(c.MinFreeGigabytes > 0, "min_free_gigabytes", c.MinFreeGigabytes, "positive")
	require(c.MaxWALMegabytesPerSecond > 0, "max_wal_megabytes_per_second", c.MaxWALMegabytesPerSecond, "positive")
	require(c.MaxCommitDelay > 0, "max_commit_delay", c.MaxCommitDelay, "positive")
	require(c.SnapshotTimeout > 0, "snapshot_timeout", c.SnapshotTimeout, "positive")
	return errors.Join(problems...)
}
