package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResumptionsAreInferredFromCommitsAndLeaders(t *testing.T) {
	t.Parallel()
	getTime := func(seconds float64) time.Time { return time.UnixMilli(int64(seconds * 1000)) }
	var log availabilityLog
	// The second primary stalls after its first commits, and is later restarted.
	for _, run := range []struct {
		address     string
		first, last float64
	}{{"a", 0, 10}, {"b", 18, 18.5}, {"b", 20, 30}, {"b", 40, 50}} {
		for seconds := run.first; seconds <= run.last; seconds += 0.5 {
			log.addCommit(run.address, getTime(seconds))
		}
	}
	for _, landing := range []struct {
		decided, landed float64
		leader          string
	}{{0, 1, "x"}, {1, 2, ""}, {2, 3.5, "y"}, {9.9, 20.5, "x"}, {22, 22.5, "x"}, {29, 45, "y"}} {
		log.landings = append(log.landings, timedLanding{getTime(landing.decided), getTime(landing.landed), landing.leader})
	}
	resumptions := log.listResumptions()
	require.Equal(t, []Resumption{{causeFailover, getTime(20), 2.5}, {causeLeaderLoss, getTime(1), 2.5}}, resumptions)
	require.Equal(t, []string{"landings resumed 2.50 s after a failover at 00:00:20, over the limit of 2s"}, checkResumptions(resumptions))
}
