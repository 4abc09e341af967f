package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViolationReportsStallsOfUnblockedCustomers(t *testing.T) {
	t.Parallel()
	start := time.Now()
	getTime := func(milliseconds int) time.Time { return start.Add(time.Duration(milliseconds) * time.Millisecond) }
	newWait := func(customerPID int32, since, until int) *wait {
		return &wait{waitKey: waitKey{customerPID: customerPID}, notBefore: getTime(since), certainSince: getTime(since),
			firstSeenAt: getTime(since), certainUntil: getTime(until), notAfter: getTime(until + 1)}
	}
	// Session 1 waits from 100 to 180 ms. Session 2 has one transaction.
	for name, test := range map[string]struct {
		start, end       int
		isBlocked        bool
		expected         string
		sharedStallCount int
	}{
		"equal stall":   {start: 101, end: 190, expected: "1 stalled just as long (none for over 89.0 ms)", sharedStallCount: 1},
		"shorter stall": {start: 160, end: 190, expected: "0 stalled just as long (none for over 30.0 ms)"},
		"earlier stall": {start: 0, end: 99, expected: "0 stalled just as long (none for over 10.0 ms)"},
		"later stall":   {start: 185, end: 400, expected: "0 stalled just as long (none for over 10.0 ms)"},
		"also blocked":  {start: 101, end: 190, isBlocked: true, expected: "No unblocked customer session"},
	} {
		sampler := &waitSampler{finished: []*wait{newWait(1, 100, 180)}}
		if test.isBlocked {
			sampler.finished = append(sampler.finished, newWait(2, 150, 180))
		}
		checker := &Checker{config: Config{MaxCustomerWait: DefaultMaxCustomerWait}, waits: []*waitSampler{sampler}}
		checker.RecordCustomerLatency(1, getTime(99), getTime(182))
		checker.RecordCustomerLatency(2, getTime(test.start), getTime(test.end))
		report := &Report{}
		checker.checkWaits(report)
		require.Len(t, checker.violations.violations, 1, name)
		require.Contains(t, checker.violations.violations[0].Message, test.expected, name)
		require.Equal(t, test.sharedStallCount, report.Waits.SharedStallCount, name)
	}
}
