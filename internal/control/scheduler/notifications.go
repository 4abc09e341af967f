package scheduler

import (
	"context"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/proposal"
)

// applyNotificationPolicy keeps a landing whose report lacks MayNotify from sending notifications under a rule that does not cover them.
func (j *landingJob) applyNotificationPolicy(ctx context.Context, request *landing.Request) error {
	if j.first.report.Result.MayNotify {
		return nil
	}
	request.CheckNotificationPolicy = func(ctx context.Context) error { return j.Store.CheckRuleCoversNotifications(ctx, j.ProposalID) }
	if j.newest.report.Result.MayNotify {
		return request.CheckNotificationPolicy(ctx)
	}
	request.File = request.File.RequireNumericVariables()
	return nil
}

// variableInspector finds whether the only computed SQL of a file is that of \gset, with constants as its variables.
type variableInspector struct {
	session *execution.Session
	// excludesNotifications is true if the file cannot notify while its unquoted variables are numbers, and the rehearsal has seen no other value.
	excludesNotifications bool
}

// newVariableInspector precedes the rehearsal of file in session.
func newVariableInspector(ctx context.Context, job store.Job, session *execution.Session, file *proposal.File, tables *catalog.Catalog) (*variableInspector, error) {
	if job.SeriesID != "" || file.Batch != nil || file.ReplaceVariablesByParameters() == nil { // No rule covers a series.
		return &variableInspector{}, nil
	}
	canNotify, err := rehearsal.CanNotify(ctx, session.GetConnection(), file, tables)
	return &variableInspector{session: session, excludesNotifications: !canNotify}, err
}

// inspectVariables runs in the rehearsal's transaction, after the steps.
func (i *variableInspector) inspectVariables(ctx context.Context, rehearsed *rehearsal.Rehearsal) error {
	if !i.excludesNotifications {
		return nil
	}
	return i.session.GetConnection().QueryRow(ctx, rehearsed.Program.File.FormatNumericVariablesQuery()).Scan(&i.excludesNotifications)
}
