package doctor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/cluster/primary"
)

const loginTimeout = 2 * time.Second

// ListBlockers returns the faults of a current installation that keep proposals from landing. pool logs in as the service role.
func ListBlockers(ctx context.Context, pool *primary.Pool) (blockers []string, err error) {
	i := &inspection{pool: pool}
	for _, check := range []func(context.Context) error{
		i.checkEventTriggers, i.checkPublications, i.checkProposalRoles, i.checkReadOnlyRoles, i.checkLoginTriggers,
		i.checkRunnerLogins, i.checkDiskSpace, i.checkPreparedTransactions, i.checkHeldLandings,
	} {
		if err := check(ctx); err != nil {
			return nil, err
		}
	}
	for _, finding := range i.findings {
		if finding.Level == LevelError {
			blockers = append(blockers, finding.Message+". "+finding.Fix)
		}
	}
	return blockers, nil
}

// checkHeldLandings names the first landings that an unattended restart holds.
func (i *inspection) checkHeldLandings(ctx context.Context) error {
	var ids []string
	err := i.pool.QueryRow(ctx, `SELECT ARRAY(SELECT id FROM pgland.proposals
		WHERE id = ANY (ARRAY(SELECT unnest(held_proposal_ids) FROM pgland.unattended_restarts)) AND series_id IS NULL AND state NOT IN ('landed', 'refused')
		ORDER BY sequence_number LIMIT 20)`).Scan(&ids)
	if len(ids) > 0 {
		i.addFinding("held_landings", LevelError, "PostgreSQL restarted unobserved, so these landings wait: "+strings.Join(ids, ", "),
			"If the database was not restored, run `pgland land ID` for each. Otherwise run `pgland init --restored`.")
	}
	return err
}

// checkRunnerLogins logs in as each runner with the pool's password. Only a rejection by PostgreSQL is a finding.
func (i *inspection) checkRunnerLogins(ctx context.Context) error {
	rows, _ := i.pool.Query(ctx, `SELECT runner_name FROM pgland.roles ORDER BY 1`)
	runners, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	config, err := i.pool.GetConnConfig()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	for _, runner := range runners {
		config.User = runner
		connection, err := pgx.ConnectConfig(ctx, config)
		if err == nil {
			_ = connection.Close(ctx)
		} else if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError {
			i.addFinding("runner_logins", LevelError, fmt.Sprintf("the login %s is rejected: %s", runner, pgError.Message),
				"After a change of the password, restart this server. Otherwise check pg_hba.conf and the connection limits.")
		}
	}
	return nil
}
