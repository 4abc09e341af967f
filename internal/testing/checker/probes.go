package checker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/testing/checker/nodes"
	"github.com/pgland/pgland/internal/testing/checker/storage"
	"github.com/pgland/pgland/model"
)

// A probe is a proposal that inserts one row into each of two tables. The table
// checker_probes lists it before it can land. In any snapshot a listed probe has
// both rows and a landed verdict, or none of the three. A large probe has
// Config.LargeProbeStatement and an update of a counterTable between its inserts.
const (
	probeSchemaSQL = `
		CREATE TABLE IF NOT EXISTS public.checker_probes (number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, token text NOT NULL, proposal_id text NOT NULL,
		  is_large boolean NOT NULL, UNIQUE (is_large, number));
		CREATE TABLE IF NOT EXISTS public.checker_first_rows (token text PRIMARY KEY);
		CREATE TABLE IF NOT EXISTS public.checker_second_rows (token text PRIMARY KEY);
		GRANT SELECT, INSERT ON public.checker_first_rows, public.checker_second_rows TO PUBLIC`
	probeTablePrefix  = "public.checker_"
	tokenTableSuffix  = "_rows"
	probeListTable    = "public.checker_probes"
	probeTitle        = "-- pgland:title Checker probe"
	probeSourceFormat = probeTitle + `%[3]s
-- pgland:change
INSERT INTO public.checker_first_rows VALUES ('%[1]s');
%[2]s
INSERT INTO public.checker_second_rows VALUES ('%[1]s');
`
	// freshnessCheckFormat fails on a branch that lacks a landing which was reported
	// before the submission.
	freshnessCheckFormat = `-- pgland:check sees_previous_probe
SELECT 1 WHERE NOT EXISTS (SELECT FROM public.checker_first_rows WHERE token = '%s')`
	recentProbesSQL = `((SELECT * FROM public.checker_probes WHERE NOT is_large ORDER BY number DESC LIMIT 3)
		UNION ALL (SELECT * FROM public.checker_probes WHERE is_large ORDER BY number DESC LIMIT 1)) p`
	// largeProbePeriod is the number of probe intervals between two large probes.
	largeProbePeriod = 4
	writeTimeout     = 10 * time.Second
)

// probePartQueries each list the recent probes of which one part is visible.
var probePartQueries = []string{
	formatProbePartQuery("public.checker_first_rows WHERE token = p.token"),
	formatProbePartQuery("public.checker_second_rows WHERE token = p.token"),
	formatProbePartQuery("pgland.verdicts WHERE proposal_id = p.proposal_id AND state = 'landed'"),
}

func formatProbePartQuery(source string) string {
	return "SELECT coalesce(string_agg(proposal_id, ' ' ORDER BY number), '') FROM " + recentProbesSQL + " WHERE (SELECT true FROM " + source + ")"
}

// CreateProbeTables creates the checker's tables, its function and the extension amcheck. Call it before
// `pgland init`, which must enrol them.
func CreateProbeTables(ctx context.Context, adminURL string) error {
	connection, err := pgx.Connect(ctx, adminURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, probeSchemaSQL+";"+formatCounterSchema()+storage.SetupSQL)
	return err
}

// runProbes ignores errors, because faults cause them. Finish requires landed probes.
func (c *Checker) runProbes(ctx context.Context) {
	var check string
	for isLive := true; isLive; isLive = nodes.Sleep(ctx, c.config.ProbeInterval) {
		token := rand.Text()
		proposal, err := c.landProbe(ctx, fmt.Sprintf(probeSourceFormat, token, "", "")+check, token, false)
		switch {
		case err != nil:
		case proposal.State == model.StateLanded:
			check = fmt.Sprintf(freshnessCheckFormat, token)
		case proposal.Reason == model.ReasonCheckFailed:
			c.violations.addf(PromiseOneVerdict, "probe %s did not see the landing that was reported before its submission", proposal.ID)
		}
	}
}

// getCounterTable gives each table one forced large probe and one other in turn.
func getCounterTable(largeProbeIndex int64) counterTable {
	return counterTables[int(largeProbeIndex/2)%len(counterTables)]
}

// runLargeProbes alternates between the shadow strategy and the planner's choice. A
// server that was built without failpoints plans both kinds itself.
func (c *Checker) runLargeProbes(ctx context.Context) {
	interval := largeProbePeriod * c.config.ProbeInterval
	if c.config.ForcesEverySwap {
		interval = 0
	}
	for isLive := true; isLive; isLive = nodes.Sleep(ctx, interval) {
		index := c.largeProbeIndex.Load()
		table := getCounterTable(index)
		token := string(table) + rand.Text()
		titleSuffix := ""
		if index%2 == 0 || c.config.ForcesEverySwap {
			titleSuffix = failpoint.ShadowTitleSuffix
		}
		statements := c.config.LargeProbeStatement + ";\n" + table.formatIncrement()
		proposal, err := c.landProbe(ctx, fmt.Sprintf(probeSourceFormat, token, statements, titleSuffix), token, true)
		c.largeProbeIndex.Add(1)
		if err == nil {
			c.largeProbeCounts[cmp.Or(string(proposal.Reason), string(proposal.Strategy))+titleSuffix]++
		}
	}
}

func (c *Checker) landProbe(ctx context.Context, source, token string, isLarge bool) (*model.Proposal, error) {
	c.probeMutex.RLock()
	defer c.probeMutex.RUnlock()
	record := func(response *model.Proposal) { c.RecordProposal(source, response) }
	proposal, err := c.api.Submit(ctx, client.Submission{Source: source})
	if err != nil {
		return nil, err
	}
	record(proposal)
	if err := c.executeOnPrimary(ctx, "INSERT INTO "+probeListTable+" (token, proposal_id, is_large) VALUES ($1, $2, $3)", token, proposal.ID, isLarge); err != nil {
		proposal, cancelErr := c.api.Cancel(ctx, proposal.ID)
		record(proposal)
		return nil, errors.Join(err, cancelErr)
	}
	proposal, err = c.api.Land(ctx, proposal.ID, record)
	record(proposal)
	return proposal, err
}

// executeOnPrimary commits asynchronously: the write precedes the landing in the
// WAL, so it needs no durability of its own.
func (c *Checker) executeOnPrimary(ctx context.Context, sql string, arguments ...any) error {
	primary, err := nodes.FindPrimary(ctx, c.nodes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	return primary.WithConnection(ctx, func(connection *pgx.Conn) (err error) {
		if _, err = connection.Exec(ctx, "SET synchronous_commit = off"); err == nil {
			_, err = connection.Exec(ctx, sql, arguments...)
		}
		return err
	})
}
