package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/pgland/pgland/internal/cluster/doctor"
	"github.com/pgland/pgland/internal/cluster/nodeagent"
	"github.com/pgland/pgland/internal/cluster/primary"
	"github.com/pgland/pgland/model"
)

const (
	statusOperationID = "get-status"
	// hostProbeTimeout is below the time after which a client tries the next server.
	hostProbeTimeout = time.Second
)

func (a *API) addStatusOperation() {
	addOperation(a, huma.Operation{
		OperationID: statusOperationID, Method: http.MethodGet, Path: "/v1/status", Summary: "Get the state of the installation",
	}, getStatus)
}

// getStatus only reads, so it also works while the database has no majority.
func getStatus(ctx context.Context, current *call, _ *struct{}) (*model.Status, error) {
	status := &model.Status{Problems: []string{}, Servers: []model.ServerStatus{}}
	if err := readQuorum(ctx, current.Pool, status); err != nil {
		return nil, err
	}
	stored, err := current.Store.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	status.OpenProposals = stored.OpenCounts
	status.Idle = stored.IsIdle
	if status.Freeze, status.Windows, err = current.Store.GetSchedule(ctx); err != nil {
		return nil, err
	}
	for _, server := range stored.Servers {
		status.Servers = append(status.Servers, model.ServerStatus{Name: server.Name, Alive: server.IsAlive, HeartbeatAt: server.HeartbeatAt})
		if server.IsLeader {
			status.Leader, status.FeedStreaming = server.Name, server.IsFeedStreaming
		}
	}
	if status.BranchHosts, err = current.Fleet.ListHosts(ctx); err != nil {
		return nil, err
	}
	if status.Effects, err = current.Outbox.CountDeliveries(ctx, ""); err != nil {
		return nil, err
	}
	status.NodeAgent, err = readNodeAgent(ctx, current.Pool)
	if err != nil {
		return nil, err
	}
	blockers, err := doctor.ListBlockers(ctx, current.Pool)
	if err != nil {
		return nil, err
	}
	status.Problems = append(status.Problems, slices.Concat(blockers, listProblems(status))...)
	probeContext, cancel := context.WithTimeout(ctx, hostProbeTimeout)
	defer cancel()
	if err := current.Fleet.ProbeHosts(probeContext); err != nil {
		status.Problems = append(status.Problems, "this server reaches no ready branch host, so its rehearsals wait: check advertise_url: "+err.Error())
	}
	for _, proposalID := range stored.StalledRewrites {
		status.Problems = append(status.Problems, fmt.Sprintf(
			"subscribers and polling consumers lack rows of proposal %s, whose rewrite makes no progress: see the leader's log", proposalID))
	}
	return status, nil
}

func readQuorum(ctx context.Context, pool *primary.Pool, status *model.Status) error {
	quorum, quorumError := pool.ProbeQuorum(ctx)
	if errors.Is(quorumError, primary.ErrNoQuorum) {
		status.Problems = append(status.Problems, quorumError.Error())
	} else if quorumError != nil {
		return quorumError
	}
	node, err := pool.GetNode()
	status.Quorum = model.QuorumStatus{
		Available: quorumError == nil, ClusterSize: quorum.ClusterSize,
		Primary: node.Address, Timeline: node.Timeline, Standbys: []model.StandbyStatus{},
	}
	for _, standby := range quorum.Standbys {
		lagBytes := uint64(quorum.FlushLSN - min(standby.SenderLSN, quorum.FlushLSN))
		status.Quorum.Standbys = append(status.Quorum.Standbys, model.StandbyStatus{Name: standby.Name, LagBytes: lagBytes})
	}
	return err
}

func readNodeAgent(ctx context.Context, pool *primary.Pool) (model.NodeAgentStatus, error) {
	report, err := nodeagent.GetReport(ctx, pool)
	status := model.NodeAgentStatus{Active: report.GetProblem() == "", Problem: report.GetProblem()}
	if report != nil {
		status.CPUPressurePercent = report.CPUPressure
		status.IOPressurePercent = report.IOPressure
	}
	return status, err
}

func listProblems(status *model.Status) (problems []string) {
	if status.Leader == "" {
		problems = append(problems, "no server is the leader, so landings wait")
	} else if !status.FeedStreaming && !status.Idle {
		problems = append(problems, "the change feed is not streaming: see the log of server "+status.Leader)
	}
	if !slices.ContainsFunc(status.BranchHosts, func(host model.BranchHost) bool { return host.State == model.BranchHostReady }) {
		problems = append(problems, "no branch host is ready, so rehearsals wait")
	} else if !slices.ContainsFunc(status.BranchHosts, func(host model.BranchHost) bool { return host.State == model.BranchHostReady && host.Detail == "" }) {
		problems = append(problems, "every ready branch host is full, so rehearsals wait: free some of its disk, or lower min_free_disk_mb")
	}
	addEffects := func(state model.DeliveryState, count int64) {
		if count > 0 {
			problems = append(problems, fmt.Sprintf("effects in state %[1]s need an operator: see `pgland effects list --state %[1]s`", state))
		}
	}
	addEffects(model.DeliveryInDoubt, status.Effects.InDoubt)
	addEffects(model.DeliveryFailed, status.Effects.Failed)
	return problems
}
