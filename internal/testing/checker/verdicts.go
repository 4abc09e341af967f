package checker

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/model"
)

const settlePollInterval = 100 * time.Millisecond

var openStates = []model.State{model.StateQueued, model.StateRehearsing, model.StateRehearsed, model.StateSealing, model.StateLanding}

func (c *Checker) newClient(serverURLs ...string) (*client.Client, error) {
	return client.New(client.Config{URL: strings.Join(serverURLs, ","), Token: c.config.Token, ConnectTimeout: client.DefaultRetryTimeout})
}

func listProposals(ctx context.Context, api *client.Client, states []model.State) (map[string]model.Proposal, error) {
	proposals := map[string]model.Proposal{}
	err := addListedProposals(ctx, api, proposals, client.ListOptions{States: states})
	if err == nil {
		err = addParts(ctx, api, proposals, states)
	}
	return proposals, err
}

func addListedProposals(ctx context.Context, api *client.Client, proposals map[string]model.Proposal, options client.ListOptions) error {
	for {
		page, err := api.ListProposals(ctx, options)
		if err != nil {
			return fmt.Errorf("list proposals: %w", err)
		}
		for _, proposal := range page.Proposals {
			proposals[proposal.ID] = proposal
		}
		if options.Cursor = page.NextCursor; options.Cursor == "" {
			return nil
		}
	}
}

// waitForOpenProposals requires every proposal to end, except those that wait
// for their author to request the landing.
func (c *Checker) waitForOpenProposals(ctx context.Context) error {
	for deadline := time.Now().Add(c.config.SettleTimeout); ; nodes.Sleep(ctx, settlePollInterval) {
		open, err := listProposals(ctx, c.api, openStates)
		if err != nil {
			return err
		}
		maps.DeleteFunc(open, func(_ string, p model.Proposal) bool { return p.State == model.StateRehearsed && !p.LandRequested })
		if len(open) == 0 || time.Now().After(deadline) {
			for id, proposal := range open {
				c.violations.addf(PromiseOneVerdict, "proposal %s is still %s (%q) %s after the run", id, proposal.State, proposal.Progress, c.config.SettleTimeout)
			}
			return nil
		}
	}
}

// checkVerdicts compares the log's verdicts with what clients received and with
// what each server answers now.
func (c *Checker) checkVerdicts(ctx context.Context, facts *logFacts, report *Report) error {
	c.history.mutex.Lock()
	records := maps.Clone(c.history.proposals)
	c.history.mutex.Unlock()
	for id, record := range records {
		logged := facts.verdicts[id]
		switch {
		case record.reportedAt.IsZero() || c.earlierProposals[id]:
		case logged.verdict != record.verdict:
			c.violations.addf(PromiseOneVerdict, "proposal %s was reported as %s at %s, but the commit log has it %s", id, record.verdict, formatTime(record.reportedAt), logged.verdict)
		case c.lackedMajority(logged.commit, record.reportedAt):
			c.violations.addf(PromiseOneVerdict, "proposal %s was reported as %s at %s, before a majority had its commit at %s", id, record.verdict, formatTime(record.reportedAt), logged.commit)
		}
	}
	for _, serverURL := range c.config.ServerURLs {
		api, err := c.newClient(serverURL)
		if err != nil {
			return err
		}
		listed, err := listProposals(ctx, api, nil)
		api.Close()
		if err != nil {
			return fmt.Errorf("server %s: %w", serverURL, err)
		}
		for id := range records {
			if _, isListed := listed[id]; !isListed {
				c.violations.addf(PromiseOneVerdict, "server %s does not know proposal %s, whose submission was acknowledged", serverURL, id)
			}
		}
		clear(report.StrategyCounts)
		for id, logged := range facts.verdicts {
			if logged.state == model.StateLanded {
				report.StrategyCounts[listed[id].Strategy]++
			}
			if proposal := listed[id]; proposal.State != logged.state || proposal.Reason != logged.reason {
				c.violations.addf(PromiseOneVerdict, "server %s has proposal %s as %q %s, but the commit log has it %s", serverURL, id, proposal.State, proposal.Reason, logged.verdict)
			}
		}
		for id, proposal := range listed {
			if _, isLogged := facts.verdicts[id]; proposal.State.IsFinal() && !isLogged && !c.earlierProposals[id] {
				c.violations.addf(PromiseOneVerdict, "server %s has proposal %s as %s, but the commit log has no verdict", serverURL, id, proposal.State)
			}
		}
	}
	return nil
}
