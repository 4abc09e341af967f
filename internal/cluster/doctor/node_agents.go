package doctor

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/cluster/nodeagent"
)

// checkNodeAgents adds a finding for each node, because any of them can become the primary.
func (i *inspection) checkNodeAgents(ctx context.Context) error {
	for _, config := range i.pool.ListNodeConfigs("pgland_doctor") {
		problem := findAgentProblem(ctx, config)
		message := fmt.Sprintf("fences on %s:%d have a real-time priority", config.Host, config.Port)
		if problem != "" {
			message = fmt.Sprintf("fences on %s:%d are shorter, and a sudden shortage of CPU time can block customers for over 50 ms: %s", config.Host, config.Port, problem)
		}
		i.addResult("node_agent", problem == "", LevelWarning, message, "Run `pgland node-agent` on that machine, with CAP_SYS_NICE.")
	}
	return nil
}

func findAgentProblem(ctx context.Context, config *pgx.ConnConfig) string {
	connection, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err.Error()
	}
	defer connection.Close(ctx)
	report, err := nodeagent.GetReport(ctx, connection)
	if err != nil {
		return err.Error()
	}
	return report.GetProblem()
}
