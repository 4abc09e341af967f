package scheduler

import (
	"errors"
	"fmt"
	"time"

	"github.com/pgland/pgland/internal/base/duration"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/engine/fence"
	"github.com/pgland/pgland/internal/engine/shadow"
)

// The defaults of [Config].
const (
	DefaultMaxRehearsals      = 32
	DefaultMaxLandings        = 8
	DefaultRehearsalTimeout   = 12 * time.Hour
	DefaultRehearsedTimeout   = 7 * 24 * time.Hour
	DefaultValueRetention     = 14 * 24 * time.Hour
	DefaultContentionTimeout  = 2 * time.Minute
	DefaultTransactionTimeout = 2 * time.Minute
	DefaultFenceTimeout       = maxFenceTimeout
	DefaultFenceShare         = 0.1
	DefaultMaxReplicationLag  = time.Second
	DefaultMaxSchedulingDelay = 20 * time.Millisecond
	DefaultDisarmTimeout      = time.Second
	DefaultDisarmMinRate      = 2000
	DefaultIdleTimeout        = 10 * time.Minute

	minFenceTimeout = 5 * time.Millisecond
	// maxFenceTimeout leaves the watchdog time to act before a customer has waited 50 ms.
	maxFenceTimeout = fence.DefaultTimeout
)

// Config holds a scheduler's limits.
type Config struct {
	// MaxRehearsals is the number of rehearsals that this server runs at once.
	MaxRehearsals int `toml:"max_rehearsals"`
	// AllowsOldData lets a first rehearsal use data up to 25 s old, if that has the
	// author's landings and the current schema. On a busy database it saves the
	// half second or more that the present moment takes. It is off because a report
	// could then omit a row that the author has just written with another tool. Turn
	// it on if authors write only through proposals (journal/branch-throughput.md).
	AllowsOldData bool `toml:"allow_old_data"`
	// MaxLandings is the number of landing transactions at once. Each uses two to four connections.
	MaxLandings int `toml:"max_landings"`
	// RehearsalTimeout is how long a rehearsal may take, with its wait for a branch.
	RehearsalTimeout duration.Duration `toml:"rehearsal_timeout"`
	// RehearsedTimeout is how long a rehearsed proposal waits to be landed.
	RehearsedTimeout duration.Duration `toml:"rehearsed_timeout"`
	// ValueRetention is how long the row values of a finished proposal are stored.
	ValueRetention duration.Duration `toml:"value_retention"`
	// ContentionTimeout is how long attempts may fail on contention before the refusal.
	ContentionTimeout duration.Duration `toml:"contention_timeout"`
	// TransactionTimeout bounds one landing transaction. While it is open,
	// PostgreSQL cannot prune old row versions, which slows frequently written rows.
	TransactionTimeout duration.Duration `toml:"transaction_timeout"`
	// FenceTimeout bounds one fence.
	FenceTimeout duration.Duration `toml:"fence_timeout"`
	// FenceShare is the greatest share of time that fences may take.
	FenceShare float64 `toml:"fence_share"`
	// MaxReplicationLag is the majority's lag above which landings wait.
	MaxReplicationLag duration.Duration `toml:"max_replication_lag"`
	// MaxSchedulingDelay is the time that a process on the primary may wait for a CPU.
	// Above it, landings that would block customers wait.
	MaxSchedulingDelay duration.Duration `toml:"max_scheduling_delay"`
	// FeedBufferKilobytes makes the change feed read in bursts, which doubled its
	// capacity between machines. It is off because a buffer that is too small for the
	// link lowers the capacity. Set 40 per millisecond of round trip to the primary, and
	// at least 16, if the feed lags (journal/change-feed.md).
	FeedBufferKilobytes int `toml:"feed_buffer_kb"`
	// DisarmTimeout, unless it is 0, is the time after the last landing that needed the gate from which customers' commits skip it.
	DisarmTimeout duration.Duration `toml:"disarm_timeout"`
	// DisarmMinRate is the number of write transactions per second below which the gate stays armed.
	DisarmMinRate int `toml:"disarm_min_rate"`
	// IdleTimeout, unless it is 0, is the time without an open proposal after which the change feed stops decoding.
	IdleTimeout duration.Duration `toml:"idle_timeout"`
	// Shadow limits the shadow strategy.
	Shadow shadow.Config `toml:"shadow"`
}

// DefaultConfig returns the default Config.
func DefaultConfig() Config {
	return Config{
		MaxRehearsals:      DefaultMaxRehearsals,
		MaxLandings:        DefaultMaxLandings,
		RehearsalTimeout:   duration.Duration(DefaultRehearsalTimeout),
		RehearsedTimeout:   duration.Duration(DefaultRehearsedTimeout),
		ValueRetention:     duration.Duration(DefaultValueRetention),
		ContentionTimeout:  duration.Duration(DefaultContentionTimeout),
		TransactionTimeout: duration.Duration(DefaultTransactionTimeout),
		FenceTimeout:       duration.Duration(DefaultFenceTimeout),
		FenceShare:         DefaultFenceShare,
		MaxReplicationLag:  duration.Duration(DefaultMaxReplicationLag),
		MaxSchedulingDelay: duration.Duration(DefaultMaxSchedulingDelay),
		DisarmTimeout:      duration.Duration(DefaultDisarmTimeout),
		DisarmMinRate:      DefaultDisarmMinRate,
		IdleTimeout:        duration.Duration(DefaultIdleTimeout),
		Shadow:             shadow.DefaultConfig(),
	}
}

// Validate reports every value that is out of range.
func (c Config) Validate() error {
	var problems []error
	require := func(isValid bool, name string, value any, rule string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("%s is %v, and must be %s", name, value, rule))
		}
	}
	require(c.MaxRehearsals > 0, "max_rehearsals", c.MaxRehearsals, "positive")
	require(c.FeedBufferKilobytes >= 0 && c.FeedBufferKilobytes <= 1<<16, "feed_buffer_kb", c.FeedBufferKilobytes, "between 0 and 65536")
	require(c.DisarmTimeout >= 0, "disarm_timeout", c.DisarmTimeout, "0 or positive")
	require(c.DisarmMinRate >= 0, "disarm_min_rate", c.DisarmMinRate, "0 or positive")
	require(c.IdleTimeout >= 0, "idle_timeout", c.IdleTimeout, "0 or positive")
	require(c.MaxLandings > 0, "max_landings", c.MaxLandings, "positive")
	require(c.RehearsalTimeout > 0, "rehearsal_timeout", c.RehearsalTimeout, "positive")
	require(c.RehearsedTimeout > 0, "rehearsed_timeout", c.RehearsedTimeout, "positive")
	require(c.ValueRetention > 0, "value_retention", c.ValueRetention, "positive")
	require(c.ContentionTimeout > 0, "contention_timeout", c.ContentionTimeout, "positive")
	require(c.TransactionTimeout > 0, "transaction_timeout", c.TransactionTimeout, "positive")
	require(c.MaxReplicationLag > 0, "max_replication_lag", c.MaxReplicationLag, "positive")
	require(c.MaxSchedulingDelay > 0, "max_scheduling_delay", c.MaxSchedulingDelay, "positive")
	require(c.FenceTimeout.Duration() >= minFenceTimeout && (c.FenceTimeout.Duration() <= maxFenceTimeout || failpoint.IsEnabled("long_fence")),
		"fence_timeout", c.FenceTimeout, fmt.Sprintf("between %s and %s", minFenceTimeout, maxFenceTimeout))
	require(c.FenceShare > 0 && c.FenceShare <= 1, "fence_share", c.FenceShare, "above 0 and at most 1")
	return errors.Join(append(problems, c.Shadow.Validate())...)
}

func (c Config) getLandingLimits() fence.Limits {
	return fence.Limits{FenceTimeout: c.FenceTimeout.Duration(), FenceShare: c.FenceShare, TransactionTimeout: c.TransactionTimeout.Duration()}
}
