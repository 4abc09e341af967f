package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/pelletier/go-toml/v2"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/nodeagent"
	"github.com/pgland/pgland/internal/dev/receiver"
)

// table is a table of a configuration file.
type table = map[string]any

// GetConfigPath returns the file that Start generates for a server, an agent, a branch
// host or the receiver.
func (p *Process) GetConfigPath() string { return filepath.Join(p.Directory, "config.toml") }

// startService starts one of the processes that run the pgland program.
func (p *Process) startService(ctx context.Context, environment []string) error {
	c := p.cluster
	// A crashed branch host may have left branches running.
	err := p.Kill(ctx)
	if err != nil {
		return err
	}
	var config any
	arguments := []string{string(p.Kind)}
	switch p.Kind {
	case KindServer:
		config, err = mergeTOML(p.getServerConfig(), c.state.Options.ServerTOML)
	case KindNodeAgent:
		config = table{"database_url": p.getAgentDatabaseURL()}
	case KindBranchHost:
		if _, err := p.prepareStorage(ctx); err != nil {
			return err
		}
		config, err = mergeTOML(p.getBranchHostConfig(), c.state.Options.BranchHostTOML)
	default:
		config, arguments = c.getReceiverConfig(), []string{"dev", "receiver"}
	}
	if err != nil {
		return err
	}
	content, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	if err := os.WriteFile(p.GetConfigPath(), content, 0o600); err != nil {
		return err
	}
	arguments = slices.Concat([]string{c.state.Options.Executable}, arguments, []string{"--config", p.GetConfigPath()})
	if cpus := c.state.Options.BranchHostCPUs; p.Kind == KindBranchHost && cpus != "" {
		arguments = slices.Concat([]string{"taskset", "--cpu-list", cpus}, arguments)
	}
	command := p.newCommand(arguments[0], arguments[1:]...)
	return p.launch(mainRecordName, command, append([]string{postgres.BinariesVariable + "=" + c.state.Binaries.Directory}, environment...))
}

func (p *Process) getServerConfig() table {
	c, scheduler := p.cluster, table{}
	if !c.state.Options.WaitsForCPU {
		scheduler["max_scheduling_delay"] = "1h"
	}
	return table{
		"name":            p.Name,
		"scheduler":       scheduler,
		"listen":          p.getAddress(mainPort),
		"database_url":    c.formatDatabaseURL(p, install.ServiceRole, c.state.ServicePassword),
		"state_directory": filepath.Join(p.Directory, "state"),
		"effects": table{"destinations": table{
			receiver.DestinationWebhook: table{
				"type":   "webhook",
				"url":    "http://" + c.network.getAddress(p, c.Receiver, mainPort) + receiver.WebhookPath,
				"secret": c.state.WebhookSecret,
			},
			receiver.DestinationEmail: table{
				"type":    "smtp",
				"address": c.network.getAddress(p, c.Receiver, secondPort),
				"from":    "pgland@example.com",
				"tls":     "none",
			},
		}},
	}
}

func (p *Process) getBranchHostConfig() table {
	c := p.cluster
	return table{
		"name":           p.Name,
		"listen":         p.getAddress(mainPort),
		"advertise_url":  "http://" + c.network.getSharedAddress(c.Servers, p, mainPort),
		"database_url":   c.formatDatabaseURL(p, install.ServiceRole, c.state.ServicePassword),
		"data_directory": p.GetDataDirectory(),
	}
}

// getAgentDatabaseURL returns the URL of the agent's node, from which no partition separates it.
func (p *Process) getAgentDatabaseURL() string {
	c := p.cluster
	node := c.Nodes[slices.Index(c.NodeAgents, p)]
	return postgres.FormatURL(install.ServiceRole, c.state.ServicePassword, DatabaseName, node.GetAddress())
}

func (p *Process) probeNodeAgent(ctx context.Context) error {
	connection, err := pgx.Connect(ctx, p.getAgentDatabaseURL())
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	report, err := nodeagent.GetReport(ctx, connection)
	if err == nil && report == nil {
		return errors.New("it has published no report")
	}
	return err
}

func (c *Cluster) getReceiverConfig() receiver.Config {
	return receiver.Config{
		HTTPAddress:   c.Receiver.getAddress(mainPort),
		SMTPAddress:   c.Receiver.getAddress(secondPort),
		WebhookSecret: c.state.WebhookSecret,
		ControlToken:  c.state.ControlToken,
		EffectsPath:   c.GetEffectsPath(),
	}
}

// NewClient returns a client of all servers, with the cluster's token.
func (c *Cluster) NewClient() (*client.Client, error) {
	return client.New(client.Config{URL: c.GetAPIURL(), Token: c.GetToken()})
}

// WaitForLeader waits until a server leads and its change feed is streaming,
// and returns that server.
func (c *Cluster) WaitForLeader(ctx context.Context) (*Process, error) {
	api, err := c.NewClient()
	if err != nil {
		return nil, err
	}
	defer api.Close()
	var leader *Process
	err = waitUntil(ctx, func(ctx context.Context) (bool, error) {
		status, err := api.GetStatus(ctx)
		if err != nil {
			return false, err
		}
		if leader = c.GetProcess(status.Leader); leader == nil || !leader.IsRunning() || !status.FeedStreaming && !status.Idle {
			return false, fmt.Errorf("the status has the leader %q and the problems %q", status.Leader, status.Problems)
		}
		return true, nil
	})
	if err != nil {
		return nil, fmt.Errorf("wait for a leader: %w", err)
	}
	return leader, nil
}

func mergeTOML(base table, overrideText string) (table, error) {
	var overrides table
	if err := toml.Unmarshal([]byte(overrideText), &overrides); err != nil {
		return nil, fmt.Errorf("parse the extra configuration: %w", err)
	}
	mergeTables(base, overrides)
	return base, nil
}

func mergeTables(base, overrides table) {
	for key, value := range overrides {
		baseChild, isBaseTable := base[key].(table)
		overrideChild, isOverrideTable := value.(table)
		if isBaseTable && isOverrideTable {
			mergeTables(baseChild, overrideChild)
		} else {
			base[key] = value
		}
	}
}
