// Package clock waits for time to pass, unless a context ends first.
package clock

import (
	"context"
	"time"
)

// Sleep waits for duration, and returns the error of ctx if that has ended.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
