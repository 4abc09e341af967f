package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/dev/devcluster"
	"github.com/pgland/pgland/model"
)

// maxCommitStall is the pause after which a primary no longer counts as accepting commits.
const maxCommitStall = time.Second

// commitSQL takes a transaction ID, so its commit waits for a standby.
const commitSQL = "SELECT pg_logical_emit_message(true, 'faults', '')"

const smallProposalSource = "-- pgland:title Availability probe\nUPDATE accounts SET points = points + 1 WHERE id = 1500;\n"

func (t *Traffic) recordSmallProposal(response *model.Proposal) {
	t.checker.RecordProposal(smallProposalSource, response)
}

func (t *Traffic) rehearseSmallProposal(ctx context.Context) (id string, err error) {
	proposal, err := t.api.Rehearse(ctx, client.Submission{Source: smallProposalSource}, t.recordSmallProposal)
	if err != nil {
		return "", err
	}
	return proposal.ID, nil
}

func (t *Traffic) landSmallProposal(ctx context.Context, id string) (*model.Verdict, error) {
	proposal, err := t.api.Land(ctx, id, t.recordSmallProposal)
	if err != nil {
		return nil, err
	}
	if proposal.State != model.StateLanded {
		return nil, fmt.Errorf("the valid proposal %s was refused: %w", id, proposal.Verdict.Refusal)
	}
	return proposal.Verdict, nil
}

// measureResume rehearses a proposal, calls interrupt, and requests the landing
// at once. While the client retries, it calls restoreService. The time runs from
// the moment that getStart gives, once the verdict has arrived, to the verdict.
// Proposals that were submitted just before interrupt must resume their rehearsals within limit too.
func (s *suite) measureResume(ctx context.Context, limit time.Duration, interrupt func() error,
	restoreService func(context.Context) (getStart func() time.Time, err error),
) error {
	id, err := s.traffic.rehearseSmallProposal(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rehearsals := s.traffic.startTimedRehearsals(ctx)
	err = s.waitForInjection(ctx)
	if err != nil {
		return err
	}
	if err := interrupt(); err != nil {
		return err
	}
	var landedAt time.Time
	landed := make(chan error, 1)
	go func() {
		_, err := s.traffic.landSmallProposal(ctx, id)
		landedAt = time.Now()
		landed <- err
	}()
	getStart, err := restoreService(ctx)
	if err != nil {
		return err
	}
	if err := <-landed; err != nil {
		return err
	}
	startedAt := getStart()
	s.checkRehearsals(rehearsals, startedAt, limit)
	// The landing can precede the first commit that the suite itself observed.
	resumeTime := max(landedAt.Sub(startedAt), time.Millisecond)
	s.current.ResumeSeconds = resumeTime.Seconds()
	if resumeTime > limit {
		s.problems = append(s.problems, fmt.Sprintf("landings resumed %s after %s at %s (proposal %s), over the limit of %s%s",
			resumeTime.Round(time.Millisecond), s.current.Kind, startedAt.UTC().Format(time.TimeOnly), id, limit, s.traffic.describeResume(ctx, id, startedAt, landedAt)))
	}
	return nil
}

// describeResume lists the seals of proposal id and the landing attempts of all
// recent proposals, in seconds since startedAt.
func (t *Traffic) describeResume(ctx context.Context, id string, startedAt, landedAt time.Time) string {
	const recentProposalCount = 60
	page, err := t.api.ListProposals(ctx, client.ListOptions{Limit: recentProposalCount})
	if err != nil {
		return "; " + err.Error()
	}
	var lines []string
	for _, listed := range page.Proposals {
		proposal, err := t.api.GetProposal(ctx, listed.ID)
		if err != nil {
			continue
		}
		for _, attempt := range proposal.Attempts {
			if attempt.StartedAt.After(startedAt) && attempt.StartedAt.Before(landedAt) && (attempt.Stage == model.StageLanding || listed.ID == id) {
				lines = append(lines, fmt.Sprintf("\n  %6.2f %s %s, %.0f ms: %s, %.120s", attempt.StartedAt.Sub(startedAt).Seconds(), listed.ID,
					attempt.Stage, attempt.DurationMilliseconds, attempt.Outcome, attempt.Detail))
			}
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// watchNewPrimary keeps committing on every node but oldPrimary until ctx ends,
// and returns once one has succeeded. Without Patroni, it performs the failover.
//
// getStart gives the first synchronous commit since which commits have not
// stalled. A standby that is about to be rewound can acknowledge a few commits on
// the new primary, which then accepts none for seconds.
func (s *suite) watchNewPrimary(ctx context.Context, oldPrimary *devcluster.Process) (getStart func() time.Time, err error) {
	var (
		mutex           sync.Mutex
		firstAt, lastAt time.Time
	)
	for _, node := range removeProcess(s.cluster.Nodes, oldPrimary) {
		go func() {
			for clock.Sleep(ctx, pollInterval) == nil {
				if execute(ctx, node, commitSQL) == nil {
					mutex.Lock()
					if time.Since(lastAt) > maxCommitStall {
						firstAt = time.Now()
					}
					lastAt = time.Now()
					mutex.Unlock()
				}
			}
		}()
	}
	getStart = func() time.Time {
		mutex.Lock()
		defer mutex.Unlock()
		return firstAt
	}
	if _, err := s.cluster.Failover(ctx); err != nil && !errors.Is(err, devcluster.ErrManagedByPatroni) {
		return nil, err
	}
	if err := waitUntil(ctx, func() bool { return !getStart().IsZero() }); err != nil {
		return nil, fmt.Errorf("wait for a new primary: %w", err)
	}
	return getStart, nil
}

func execute(ctx context.Context, node *devcluster.Process, sql string) error {
	connection, err := pgx.Connect(ctx, node.GetURL())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, sql)
	return err
}
