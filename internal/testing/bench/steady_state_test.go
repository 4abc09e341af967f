package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/testing/workload"
	"github.com/pgland/pgland/model"
)

func TestSteadyLatencyOmitsBurstsAndFaults(t *testing.T) {
	startTime := time.Now()
	newOutcome := func(submitSeconds, seconds int) outcome {
		halfDuration := time.Duration(seconds) * time.Second / 2
		return outcome{
			proposal: workload.Proposal{Class: workload.ClassSmall}, response: &model.Proposal{State: model.StateLanded},
			submittedAt: startTime.Add(time.Duration(submitSeconds) * time.Second), rehearseDuration: halfDuration, landDuration: halfDuration,
		}
	}
	burstMember := newOutcome(100, 20)
	burstMember.isInBurst = true
	refused := newOutcome(50, 9)
	refused.response.State = model.StateRefused
	outcomes := []outcome{newOutcome(130, 2), newOutcome(0, 1), burstMember, newOutcome(95, 6), newOutcome(190, 7), newOutcome(225, 8), refused}

	latency := measureSteadyLatency(listProposalTimes(outcomes), []Event{{Name: "leader killed", Seconds: 200}})
	assert.EqualValues(t, 2, latency.GetCount())
	assert.InDelta(t, 2000, latency.GetMilliseconds(100), 20)
}

func TestFailedAttemptsAreCountedByCause(t *testing.T) {
	var report Report
	report.addStages(outcome{response: &model.Proposal{Attempts: []model.Attempt{
		{Stage: model.StageLanding, Outcome: "timeout", Detail: "process 71 waited for 30.5 ms"},
		{Stage: model.StageLanding, Outcome: "timeout", Detail: "process 802 waited for 31 ms"},
		{Stage: model.StageSeal, Outcome: "conflict", Detail: "a row has changed"},
		{Stage: model.StageLanding, Outcome: "committed", Detail: "2 tries"},
	}}})
	var text strings.Builder
	report.writeFailureCauses(&text)
	assert.Equal(t, "\nMost frequent causes of failed landing attempts\n      2  process N waited for N ms\n", text.String())
}
