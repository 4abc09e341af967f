package bench

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pgland/pgland/internal/testing/workload"
)

const (
	phaseAfterVerdict = "after the verdict"
	phaseCleanup      = "cleanup"
	// afterVerdictDuration outlasts the queue that the last fence has caused.
	afterVerdictDuration = time.Second
	maxPhaseNameWords    = 4
)

// LandingPhase sums the intervals in which a landing reported one kind of progress.
type LandingPhase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"duration_s"`
	// Latency and HotRowLatency have the transactions that ended in those intervals.
	Latency       workload.Histogram `json:"latency"`
	HotRowLatency workload.Histogram `json:"hot_row_latency"`
}

func (p *LandingPhase) format() string {
	return fmt.Sprintf("  %-28s %5.1f s  p99.9 %4.0f ms (hot %4.0f)  max %4.0f ms", p.Name, p.Seconds,
		p.Latency.GetMilliseconds(99.9), p.HotRowLatency.GetMilliseconds(99.9), p.Latency.GetMilliseconds(100))
}

// getPhaseName returns the first words of progress, up to a number or a punctuation mark.
func getPhaseName(progress string) string {
	end := strings.IndexAny(progress+";", "0123456789;:(,")
	words := strings.Fields(progress[:end])
	if len(words) == 0 {
		return "landing"
	}
	return strings.Join(words[:min(len(words), maxPhaseNameWords)], " ")
}

// phaseRecorder attributes time and customers' transactions to the current phase, if there is one.
type phaseRecorder struct {
	mutex     sync.Mutex
	phases    []*LandingPhase
	current   *LandingPhase
	startedAt time.Time
}

func (r *phaseRecorder) recordTransaction(transaction workload.Transaction) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latency := transaction.EndedAt.Sub(transaction.ScheduledAt)
	switch {
	case r.current == nil || transaction.Outcome != workload.OutcomeAcknowledged || transaction.IsDeliberatelySlow():
	case transaction.IsSynchronous:
		r.current.Latency.Record(latency)
	default:
		r.current.HotRowLatency.Record(latency)
	}
}

func (r *phaseRecorder) startPhase(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endPhase()
	index := slices.IndexFunc(r.phases, func(phase *LandingPhase) bool { return phase.Name == name })
	if index < 0 {
		index = len(r.phases)
		r.phases = append(r.phases, &LandingPhase{Name: name})
	}
	r.current = r.phases[index]
	r.startedAt = time.Now()
}

func (r *phaseRecorder) endPhase() {
	if r.current != nil {
		r.current.Seconds += time.Since(r.startedAt).Seconds()
	}
	r.current = nil
}

// takePhases returns the phases since its last call, in the order of their first start.
func (r *phaseRecorder) takePhases() []*LandingPhase {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endPhase()
	phases := r.phases
	r.phases = nil
	return phases
}
