package faults

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// listLargeProbesSQL returns enough of the newest large probes to reach a failpoint maxFailpointCount times.
const listLargeProbesSQL = `SELECT ARRAY(SELECT proposal_id FROM public.checker_probes WHERE is_large ORDER BY number DESC LIMIT 6)`

// recordStall fails the run with problem and the state of the newest large probes. The run continues, so that
// the promises are still checked. The problem is also logged at once, because the run can be ended before its result.
func (s *suite) recordStall(ctx context.Context, problem string) {
	var ids []string
	if err := s.traffic.queryValue(ctx, listLargeProbesSQL, &ids); err != nil {
		problem += fmt.Sprintf("\nthe large probes could not be listed: %v", err)
	}
	for _, id := range ids {
		problem += "\n" + s.describeProposal(ctx, id)
	}
	s.options.Logger.Warn("stalled", "problem", problem)
	s.problems = append(s.problems, problem)
}

func (s *suite) describeProposal(ctx context.Context, id string) string {
	proposal, err := s.traffic.api.GetProposal(ctx, id)
	if err != nil {
		return fmt.Sprintf("%s could not be read: %v", id, err)
	}
	lines := []string{fmt.Sprintf("%s (%s), submitted %s ago: %s %s %s", id, proposal.Title,
		time.Since(proposal.SubmittedAt).Round(time.Second), proposal.State, proposal.Strategy, proposal.Progress)}
	for _, attempt := range proposal.Attempts {
		lines = append(lines, fmt.Sprintf("  %s %s, %.0f ms: %s %s",
			attempt.StartedAt.Format(time.TimeOnly), attempt.Stage, attempt.DurationMilliseconds, attempt.Outcome, attempt.Detail))
	}
	return strings.Join(lines, "\n")
}
