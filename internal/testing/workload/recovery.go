package workload

import (
	"fmt"
	"time"
)

// Customers have regained their rate from the time at which every period of recoveredSecondCount
// seconds on that primary has recoveredShare of the target rate.
const (
	recoveredShare       = 0.9
	recoveredSecondCount = 10
	maxListedSecondCount = 60
)

// RateRecovery is the time that customers needed to regain their rate after a failover.
type RateRecovery struct {
	// StartedAt is the first synchronous commit on the new primary.
	StartedAt time.Time `json:"started_at"`
	// Seconds is a lower bound, unless HasRecovered.
	Seconds      int  `json:"recovery_s"`
	HasRecovered bool `json:"has_recovered"`
	// RatePercentages has the share of the target rate in each of the first seconds.
	RatePercentages []int `json:"rate_percentages"`
}

// String describes the recovery.
func (r RateRecovery) String() string {
	verb := "regained"
	if !r.HasRecovered {
		verb = "had not regained"
	}
	return fmt.Sprintf("customers %s their rate %d s after a failover at %s, with %v%% in the first seconds", verb, r.Seconds, r.StartedAt.UTC().Format(time.TimeOnly), r.RatePercentages)
}

// primaryPeriod has the acknowledged row writes in each second on one primary.
type primaryPeriod struct {
	server         string
	startedAt      time.Time
	rowWriteCounts []int64
}

// recoveryLog divides acknowledged transactions among successive primaries.
type recoveryLog struct{ periods []primaryPeriod }

func (l *recoveryLog) addTransaction(transaction *Transaction) {
	if transaction.Outcome != OutcomeAcknowledged {
		return
	}
	if len(l.periods) == 0 || l.periods[len(l.periods)-1].server != transaction.Server {
		if !transaction.IsSynchronous {
			return
		}
		l.periods = append(l.periods, primaryPeriod{server: transaction.Server, startedAt: transaction.EndedAt})
	}
	period := &l.periods[len(l.periods)-1]
	second := max(int(transaction.EndedAt.Sub(period.startedAt).Seconds()), 0)
	for len(period.rowWriteCounts) <= second {
		period.rowWriteCounts = append(period.rowWriteCounts, 0)
	}
	period.rowWriteCounts[second] += transaction.RowWriteCount
}

func (p primaryPeriod) measureRecovery(targetRate float64) RateRecovery {
	recovery := RateRecovery{StartedAt: p.startedAt}
	// The last second is incomplete.
	for second := 0; second+recoveredSecondCount < len(p.rowWriteCounts); second++ {
		var rowWriteCount int64
		for _, count := range p.rowWriteCounts[second : second+recoveredSecondCount] {
			rowWriteCount += count
		}
		recovery.HasRecovered = float64(rowWriteCount) >= recoveredShare*targetRate*recoveredSecondCount
		if !recovery.HasRecovered {
			recovery.Seconds = second + 1
		}
	}
	for _, count := range p.rowWriteCounts[:min(len(p.rowWriteCounts), maxListedSecondCount)] {
		recovery.RatePercentages = append(recovery.RatePercentages, int(100*float64(count)/targetRate))
	}
	return recovery
}

// listRecoveries returns one element for each primary after the first.
func (l *recoveryLog) listRecoveries(targetRate float64) (recoveries []RateRecovery) {
	for index := 1; index < len(l.periods); index++ {
		recoveries = append(recoveries, l.periods[index].measureRecovery(targetRate))
	}
	return recoveries
}
