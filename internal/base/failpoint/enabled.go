//go:build failpoints

package failpoint

import (
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// signalDeliveryDelay keeps the calling goroutine at the failpoint until the
// kernel has stopped every thread of the process.
const signalDeliveryDelay = 100 * time.Millisecond

type failpoint struct {
	action    string
	remaining atomic.Int64
}

var (
	signals    = map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGSTOP}
	failpoints = parseFailpoints(os.Getenv("PGLAND_FAILPOINTS"))
)

func parseFailpoints(list string) map[string]*failpoint {
	parsed := map[string]*failpoint{}
	for entry := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		name, setting, _ := strings.Cut(entry, "=")
		action, countText, hasCount := strings.Cut(setting, "@")
		if !hasCount {
			countText = "1"
		}
		count, err := strconv.ParseInt(countText, 10, 64)
		if _, isSignal := signals[action]; err != nil || (!isSignal && action != "on" && action != "panic") {
			panic(fmt.Sprintf("PGLAND_FAILPOINTS entry %q is not NAME=kill|stop|panic|on[@COUNT]", entry))
		}
		parsed[name] = &failpoint{action: action}
		parsed[name].remaining.Store(count)
	}
	return parsed
}

// Inject takes the action that is configured for name, if it is due.
func Inject(name string) {
	callController(PointPath+name, new(any))
	point := failpoints[name]
	if point == nil || point.action == "on" || point.remaining.Add(-1) != 0 {
		return
	}
	slog.Warn("failpoint reached", "name", name, "action", point.action)
	if point.action == "panic" {
		panic("failpoint " + name)
	}
	_ = syscall.Kill(os.Getpid(), signals[point.action])
	time.Sleep(signalDeliveryDelay)
}

// IsEnabled reports whether the deliberate defect with this name is turned on.
func IsEnabled(name string) bool {
	point := failpoints[name]
	return point != nil && point.action == "on"
}
