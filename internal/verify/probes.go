package verify

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/verify/nodes"
	"github.com/pgland/pgland/internal/verify/storage"
	"github.com/pgland/pgland/model"
)

// A probe is a proposal that inserts one row into each of two tables. The table
// checker_probes lists it before it can land. In any snapshot a listed probe has
// both rows and a landed verdict, or none of the three.
const (
	probeSchemaSQL = `
		CREATE TABLE IF NOT EXISTS public.checker_probes (number bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, token text NOT NULL, proposal_id text NOT NULL);
		CREATE TABLE IF NOT EXISTS public.checker_first_rows (token text PRIMARY KEY);
		CREATE TABLE IF NOT EXISTS public.checker_second_rows (token text PRIMARY KEY);
		GRANT SELECT, INSERT ON public.checker_first_rows, public.checker_second_rows TO PUBLIC`
	probeTablePrefix  = "public.checker_"
	probeListTable    = "public.checker_probes"
	probeTitle        = "-- pgland:title Checker probe\n"
	probeSourceFormat = probeTitle + `-- pgland:change
INSERT INTO public.checker_first_rows VALUES ('%[1]s');
INSERT INTO public.checker_second_rows VALUES ('%[1]s');
`
	recentProbesSQL = "(SELECT * FROM public.checker_probes ORDER BY number DESC LIMIT 3) p"
	// invariantPeriod is the number of probe reads for each run of Config.Invariants.
	invariantPeriod = 5
	writeTimeout    = 10 * time.Second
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

type readCounts struct{ primary, standby atomic.Int64 }

// CreateProbeTables creates the checker's three tables and the extension amcheck. Call it before
// `pgland init`, which must enrol them.
func CreateProbeTables(ctx context.Context, adminURL string) error {
	connection, err := pgx.Connect(ctx, adminURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, probeSchemaSQL+";"+storage.SetupSQL)
	return err
}

// runProbes ignores errors, because faults cause them. Finish requires landed probes.
func (c *Checker) runProbes(ctx context.Context) {
	for isLive := true; isLive; isLive = nodes.Sleep(ctx, c.config.ProbeInterval) {
		_ = c.landProbe(ctx)
	}
}

func (c *Checker) landProbe(ctx context.Context) error {
	token := rand.Text()
	source := fmt.Sprintf(probeSourceFormat, token)
	record := func(response *model.Proposal) { c.RecordProposal(source, response) }
	proposal, err := c.api.Submit(ctx, client.Submission{Source: source})
	if err != nil {
		return err
	}
	record(proposal)
	if err := c.executeOnPrimary(ctx, "INSERT INTO "+probeListTable+" (token, proposal_id) VALUES ($1, $2)", token, proposal.ID); err != nil {
		proposal, cancelErr := c.api.Cancel(ctx, proposal.ID)
		record(proposal)
		return errors.Join(err, cancelErr)
	}
	proposal, err = c.api.Land(ctx, proposal.ID, record)
	record(proposal)
	return err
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
	connection, err := primary.Connect(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if _, err = connection.Exec(ctx, "SET synchronous_commit = off"); err == nil {
		_, err = connection.Exec(ctx, sql, arguments...)
	}
	return err
}

// runReader alternates between one READ COMMITTED statement that reads all parts
// and a REPEATABLE READ transaction that reads one part per statement.
func (c *Checker) runReader(ctx context.Context, node nodes.Node) {
	combinedQuery := "SELECT (" + strings.Join(probePartQueries, "), (") + ")"
	readCount := 0
	node.Poll(ctx, c.config.ReadInterval, sampleTimeout, func(ctx context.Context, connection *pgx.Conn) error {
		readCount++
		level := []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead}[readCount%2]
		return pgx.BeginTxFunc(ctx, connection, pgx.TxOptions{IsoLevel: level, AccessMode: pgx.ReadOnly}, func(transaction pgx.Tx) (err error) {
			var parts [3]string
			if level == pgx.ReadCommitted {
				err = transaction.QueryRow(ctx, combinedQuery).Scan(&parts[0], &parts[1], &parts[2])
			} else {
				for index, query := range probePartQueries {
					err = errors.Join(err, transaction.QueryRow(ctx, query).Scan(&parts[index]))
				}
			}
			if err != nil {
				return err
			}
			if parts[0] != parts[1] || parts[0] != parts[2] {
				c.violations.addf(PromiseAtomicity, "a %s reader on %s saw the first rows of probes [%s], the second rows of [%s] and the verdicts of [%s]",
					level, node.Address, parts[0], parts[1], parts[2])
			}
			if readCount%invariantPeriod == 0 {
				if err := c.checkInvariants(ctx, transaction, fmt.Sprintf("a %s reader on %s", level, node.Address)); err != nil {
					return err
				}
			}
			if connection.PgConn().ParameterStatus("in_hot_standby") == "on" {
				c.readCounts.standby.Add(1)
			} else {
				c.readCounts.primary.Add(1)
			}
			return nil
		})
	}, func() {})
}

func (c *Checker) checkInvariants(ctx context.Context, transaction pgx.Tx, reader string) error {
	for _, query := range c.config.Invariants {
		rows, _ := transaction.Query(ctx, query)
		failing, err := pgx.CollectRows(rows, pgx.RowToMap)
		if err != nil {
			return err
		}
		if len(failing) > 0 {
			c.violations.addf(PromiseAtomicity, "%s got %v from the invariant %q", reader, failing[0], query)
		}
	}
	return nil
}
