package checker

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// processState holds the beginnings of a process's files in /proc.
type processState struct{ Stat, SchedulerStat string }

// parse returns Linux's letter for the state, and the CPU time so far. The letter
// is empty if the files could not be read.
func (p processState) parse() (state string, cpuTime time.Duration) {
	_, rest, _ := strings.Cut(p.Stat, ") ")
	if _, err := fmt.Sscan(p.SchedulerStat, &cpuTime); err != nil || rest == "" {
		return "", 0
	}
	return rest[:1], cpuTime
}

var stateNames = map[string]string{"": "state unknown", "R": "runnable", "S": "asleep", "D": "in uninterruptible I/O", "T": "stopped", "Z": "exited"}

// activity is a run of samples in which a process did the same.
type activity struct {
	state, waitEvent, query string
	// Both durations run to the sample after the last one. Linux updates the CPU time
	// of a running process only at each timer tick.
	duration, cpuTime time.Duration
}

// timeline is what one process did during a wait.
type timeline struct {
	activities []activity
	sampledAt  time.Time
	cpuTime    time.Duration
}

func (t *timeline) addSample(observed session, process processState, sampledAt time.Time) {
	state, cpuTime := process.parse()
	t.extend(sampledAt)
	last := len(t.activities) - 1
	if last >= 0 && t.cpuTime > 0 && cpuTime > 0 {
		t.activities[last].cpuTime += cpuTime - t.cpuTime
	}
	t.cpuTime = cpuTime
	if last < 0 || t.activities[last].state != state || t.activities[last].waitEvent != observed.WaitEvent || t.activities[last].query != observed.Query {
		t.activities = append(t.activities, activity{state: state, waitEvent: observed.WaitEvent, query: observed.Query})
	}
}

// extend lets the last activity continue until moment.
func (t *timeline) extend(moment time.Time) {
	if len(t.activities) > 0 {
		t.activities[len(t.activities)-1].duration += moment.Sub(t.sampledAt)
	}
	t.sampledAt = moment
}

// String lists the activities in order. "20 ms runnable (2 on a CPU)" means that
// the process lacked CPU time.
func (t *timeline) String() string {
	var parts []string
	var previousQuery string
	for _, a := range t.activities {
		part := fmt.Sprintf("%.0f ms %s", toMilliseconds(a.duration), cmp.Or(stateNames[a.state], a.state))
		if a.state == "R" {
			part += fmt.Sprintf(" (%.0f on a CPU)", toMilliseconds(a.cpuTime))
		}
		if a.waitEvent != "" {
			part += " at " + a.waitEvent
		}
		if a.query != previousQuery {
			part, previousQuery = part+fmt.Sprintf(" in %q", strings.Join(strings.Fields(a.query), " ")), a.query
		}
		parts = append(parts, part)
	}
	return cmp.Or(strings.Join(parts, ", "), "not seen")
}
