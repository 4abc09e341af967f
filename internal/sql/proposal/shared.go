package proposal

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
)

// slowSourceBytes is the size from which a file can take over 100 ms to parse.
const slowSourceBytes = 16 << 10

var (
	runningParses  singleflight.Group
	slowParseSlots = semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)+3) / 4)
)

// ParseShared is [Parse] for requests. A parse cannot be interrupted, so a request
// that its client repeats joins the parse that is running, and large files share
// a quarter of the cores. The caller must not modify the result.
func ParseShared(ctx context.Context, source string) (*File, error) {
	result, err, _ := runningParses.Do(source, func() (any, error) {
		if len(source) >= slowSourceBytes {
			if err := slowParseSlots.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer slowParseSlots.Release(1)
		}
		return Parse([]byte(source))
	})
	file, _ := result.(*File)
	return file, err
}
