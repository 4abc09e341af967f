package bench

import (
	"slices"
	"time"

	"github.com/pgland/pgland/internal/testing/workload"
)

// A fault's interval extends from faultLeadSeconds before its Event to faultRecoverySeconds after
// it. An Event of Options.ExpectsFaults has the time of the first sample after the fault.
const (
	faultLeadSeconds     = 15
	faultRecoverySeconds = 30
)

// ProposalTimes has the client's times for one proposal, counted from the first submission.
type ProposalTimes struct {
	Kind           string         `json:"kind"`
	Class          workload.Class `json:"class"`
	IsInBurst      bool           `json:"in_burst"`
	IsLanded       bool           `json:"landed"`
	SubmitSeconds  float64        `json:"submit_s"`
	ReportSeconds  float64        `json:"report_s"`
	VerdictSeconds float64        `json:"verdict_s"`
}

// listProposalTimes omits the pause of Scenario.ReviewDuration.
func listProposalTimes(outcomes []outcome) []ProposalTimes {
	outcomes = slices.SortedFunc(slices.Values(outcomes), func(a, b outcome) int { return a.submittedAt.Compare(b.submittedAt) })
	var times []ProposalTimes
	for _, outcome := range outcomes {
		offset := outcome.submittedAt.Sub(outcomes[0].submittedAt)
		times = append(times, ProposalTimes{
			Kind: outcome.proposal.Kind, Class: outcome.proposal.Class, IsInBurst: outcome.isInBurst, IsLanded: outcome.isLanded(),
			SubmitSeconds:  offset.Seconds(),
			ReportSeconds:  (offset + outcome.rehearseDuration).Seconds(),
			VerdictSeconds: (offset + outcome.rehearseDuration + outcome.landDuration).Seconds(),
		})
	}
	return times
}

// measureSteadyLatency returns the times from submission to verdict of the small proposals that landed,
// and that were open neither together with a member of a burst nor in a fault's interval.
func measureSteadyLatency(proposals []ProposalTimes, events []Event) (latency workload.Histogram) {
	var excludedIntervals [][2]float64
	for _, event := range events {
		excludedIntervals = append(excludedIntervals, [2]float64{event.Seconds - faultLeadSeconds, event.Seconds + faultRecoverySeconds})
	}
	for _, proposal := range proposals {
		if proposal.IsInBurst {
			excludedIntervals = append(excludedIntervals, [2]float64{proposal.SubmitSeconds, proposal.VerdictSeconds})
		}
	}
	for _, proposal := range proposals {
		isExcluded := slices.ContainsFunc(excludedIntervals, func(interval [2]float64) bool {
			return proposal.SubmitSeconds <= interval[1] && proposal.VerdictSeconds >= interval[0]
		})
		if proposal.IsLanded && proposal.Class == workload.ClassSmall && !isExcluded {
			latency.Record(time.Duration((proposal.VerdictSeconds - proposal.SubmitSeconds) * float64(time.Second)))
		}
	}
	return latency
}
