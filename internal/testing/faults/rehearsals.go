package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/model"
)

// timedRehearsalCount makes it likely that each server holds one when the fault comes.
const timedRehearsalCount = 4

// timedRehearsals are proposals that are queued or in rehearsal at a fault.
type timedRehearsals struct {
	group sync.WaitGroup
	// startTimes are those of the rehearsals that succeeded, and endTimes those of their reports.
	startTimes [timedRehearsalCount]time.Time
	endTimes   [timedRehearsalCount]time.Time
	errors     [timedRehearsalCount]error
}

// startTimedRehearsals returns once every submission is acknowledged.
func (t *Traffic) startTimedRehearsals(ctx context.Context) *timedRehearsals {
	rehearsals := &timedRehearsals{}
	var submissions sync.WaitGroup
	for index := range timedRehearsalCount {
		submissions.Add(1)
		rehearsals.group.Go(func() {
			reportSubmission := sync.OnceFunc(submissions.Done)
			defer reportSubmission()
			proposal, err := t.api.Rehearse(ctx, client.Submission{Source: smallProposalSource}, func(response *model.Proposal) {
				t.recordSmallProposal(response)
				reportSubmission()
			})
			rehearsals.endTimes[index] = time.Now()
			switch {
			case err != nil:
				rehearsals.errors[index] = err
			case proposal.State != model.StateRehearsed:
				rehearsals.errors[index] = fmt.Errorf("the valid proposal %s was refused: %w", proposal.ID, proposal.Verdict.Refusal)
			default:
				rehearsals.startTimes[index] = proposal.Attempts[len(proposal.Attempts)-1].StartedAt
			}
		})
	}
	submissions.Wait()
	return rehearsals
}

// checkRehearsals requires that the last of rehearsals started within limit of startedAt.
func (s *suite) checkRehearsals(rehearsals *timedRehearsals, startedAt time.Time, limit time.Duration) {
	rehearsals.group.Wait()
	err := errors.Join(rehearsals.errors[:]...)
	if err != nil {
		s.problems = append(s.problems, fmt.Sprintf("a rehearsal failed after %s: %v", s.current.Kind, err))
		return
	}
	resumeTime := max(slices.MaxFunc(rehearsals.startTimes[:], time.Time.Compare).Sub(startedAt), 0)
	s.current.RehearsalResumeSeconds = resumeTime.Seconds()
	s.current.RehearsalEndSeconds = max(slices.MaxFunc(rehearsals.endTimes[:], time.Time.Compare).Sub(startedAt), 0).Seconds()
	if resumeTime > limit {
		s.problems = append(s.problems, fmt.Sprintf("rehearsals resumed %s after %s at %s, over the limit of %s",
			resumeTime.Round(time.Millisecond), s.current.Kind, startedAt.UTC().Format(time.TimeOnly), limit))
	}
}
