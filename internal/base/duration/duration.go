// Package duration provides the type of every time span in a configuration file.
// It also serves as a command line flag.
package duration

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Duration is a [time.Duration] that is written as text with a unit, such as
// "250ms", "2h" or "7d". A day is 24 hours.
type Duration time.Duration

// Duration returns d as a [time.Duration].
func (d Duration) Duration() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler]. It rejects negative values.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(convertDaysToHours(string(text)))
	if err != nil || parsed < 0 {
		return fmt.Errorf(`invalid duration %q: expected a non-negative number with a unit, such as "250ms", "30s", "2h" or "7d"`, text)
	}
	*d = Duration(parsed)
	return nil
}

// convertDaysToHours rewrites a whole number of days, a unit that [time.ParseDuration] lacks.
func convertDaysToHours(text string) string {
	number, hasUnit := strings.CutSuffix(text, "d")
	if dayCount, err := strconv.ParseUint(number, 10, 32); hasUnit && err == nil {
		return fmt.Sprintf("%dh", 24*dayCount)
	}
	return text
}

// Set implements pflag.Value.
func (d *Duration) Set(text string) error { return d.UnmarshalText([]byte(text)) }

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }

// UnmarshalTOML receives the value as it is written in the file. Without it, the
// decoder would read "timeout = 30" as 30 nanoseconds.
func (d *Duration) UnmarshalTOML(value []byte) error {
	if err := d.UnmarshalText([]byte(strings.Trim(string(value), `"'`))); err != nil {
		return unstable.NewParserError(value, "%v", err)
	}
	return nil
}
