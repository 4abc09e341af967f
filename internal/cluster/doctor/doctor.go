// Package doctor checks whether a PostgreSQL cluster can run pgland and keep
// its promises, and says how to correct what it finds. It changes nothing, and
// works before and after the installation.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/postgres"
	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// maxListedNames limits the tables or roles that one finding names.
const maxListedNames = 10

// Level is the severity of a [Finding].
type Level string

const (
	// LevelOK is a check that passed.
	LevelOK Level = "ok"
	// LevelWarning costs speed, capacity or some proposals.
	LevelWarning Level = "warning"
	// LevelError stops pgland from working or breaks one of its promises.
	LevelError Level = "error"
)

// Finding is the result of one check.
type Finding struct {
	// Check is a stable identifier, such as "wal_level".
	Check   string `json:"check"`
	Level   Level  `json:"level"`
	Message string `json:"message"`
	// Fix is empty at LevelOK.
	Fix string `json:"fix,omitempty"`
}

// HasErrors reports whether any finding has LevelError.
func HasErrors(findings []Finding) bool {
	return slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Level == LevelError })
}

// inspection collects the findings of one run.
type inspection struct {
	pool     *primary.Pool
	findings []Finding
	// isInstalled is true if the schema pgland has the expected version.
	isInstalled bool
}

// Run checks the primary at url, as an administrator or as the service role. A
// problem of the cluster is a finding. An error means that it could not be
// inspected.
func Run(ctx context.Context, url string) ([]Finding, error) {
	// An administrator's URL need not list the standbys. That of the service role is judged as a server judges it.
	var options []primary.Option
	config, err := pgx.ParseConfig(url)
	if err == nil && config.User != install.ServiceRole {
		options = append(options, primary.WithTrustedStandbyNames())
	}
	pool, err := primary.ConnectWithoutEventTriggers(func(parameters map[string]string) (*primary.Pool, error) {
		return primary.Connect(ctx, url, slog.New(slog.DiscardHandler), append(options, primary.WithParameters(parameters))...)
	})
	if errors.Is(err, postgres.ErrUnsupportedVersion) {
		return []Finding{{Check: "version", Level: LevelError, Message: err.Error(), Fix: "Use PostgreSQL 17 or 18, or a release of pgland that supports this version."}}, nil
	}
	if err != nil {
		return nil, err
	}
	defer pool.Close()

	i := &inspection{pool: pool}
	for _, check := range []struct {
		name              string
		run               func(context.Context) error
		needsInstallation bool
	}{
		{"settings", i.checkSettings, false},
		{"replication_capacity", i.checkReplicationCapacity, false},
		{"patroni", i.checkPatroni, false},
		{"schema", i.checkSchema, false},
		{"quorum", i.checkQuorum, false},
		{"event_triggers", i.checkEventTriggerSetting, false},
		{"event_triggers", i.checkEventTriggers, true},
		{"publications", i.checkPublications, true},
		{"tables", i.checkTables, true},
		{"service_role", i.checkServiceRole, true},
		{"proposal_roles", i.checkProposalRoles, true},
		{"read_only_roles", i.checkReadOnlyRoles, true},
		{"login_triggers", i.checkLoginTriggers, true},
		{"prepared_transactions", i.checkPreparedTransactions, true},
		{"key_share", i.checkKeyShare, true},
		{"disk_space", i.checkDiskSpace, true},
		{"node_agent", i.checkNodeAgents, true},
	} {
		if check.needsInstallation && !i.isInstalled {
			continue
		}
		err := check.run(ctx)
		if pgError, isPgError := errors.AsType[*pgconn.PgError](err); isPgError && pgError.Code == pgerrcode.InsufficientPrivilege {
			i.addFinding(check.name, LevelError, "not checked: "+pgError.Message, "Connect as a superuser or as the role pgland.")
		} else if err != nil {
			return nil, fmt.Errorf("check %s: %w", check.name, err)
		}
	}
	return i.findings, nil
}

func (i *inspection) addFinding(check string, level Level, message, fix string) {
	i.findings = append(i.findings, Finding{Check: check, Level: level, Message: message, Fix: fix})
}

// addResult adds a finding at failureLevel, or at LevelOK if the check passed.
// The message states a fact, so it fits both.
func (i *inspection) addResult(check string, isPassed bool, failureLevel Level, message, fix string) {
	if isPassed {
		failureLevel, fix = LevelOK, ""
	}
	i.addFinding(check, failureLevel, message, fix)
}

func formatNames(names []string) string {
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}
