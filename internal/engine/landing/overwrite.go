package landing

import (
	"context"
	"errors"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/overwrite"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

// getOverwriteAnalysis returns the overwrite rule's analysis under the primary's
// schema and settings. It analyses the file again if the newest rehearsal had others.
func (l *Landing) getOverwriteAnalysis(ctx context.Context, tables *catalog.Catalog) (overwrite.Analysis, error) {
	evidence := l.request.Evidence
	if evidence.Queue != nil { // This form runs only while its evidence holds.
		return l.otherForm.request.Evidence.Overwrites, nil
	}
	if !l.keepsOrder {
		return evidence.Overwrites, nil
	}
	session, err := l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return overwrite.Analysis{}, err
	}
	defer l.lander.sessions.release(session)
	if _, err := session.Matches(ctx, evidence.Dependencies); err != nil { // The pool keeps only a session that made this call.
		return overwrite.Analysis{}, err
	}
	return evidence.ReanalyzeOverwrites(ctx, session.GetConnection(), l.request.File, tables)
}

// verifyInserts sends the queries that the overwrite rule needs for the inserts in outcome, which has the counts of the whole landing.
func (a *attempt) verifyInserts(ctx context.Context, outcome execution.Outcome) error {
	var testRemoval overwrite.RemovalTest
	if a.request.TestRemoval != nil {
		testRemoval = func(ctx context.Context, table footprint.Table, columnNames []string) (mayHaveRemoval bool, err error) {
			err = a.limitFeedWait(ctx, func(ctx context.Context) (err error) {
				mayHaveRemoval, err = a.request.TestRemoval(ctx, table, columnNames)
				return err
			})
			return mayHaveRemoval, err
		}
	}
	querier := uninterruptedQuerier{a.session.GetConnection()}
	err := outcome.Overwrites.VerifyRebuiltTables(ctx, outcome.Result, testRemoval)
	switch {
	case err != nil:
		return err
	case a.request.Staged != nil:
		return a.request.Staged.VerifyInserts(ctx, querier, testRemoval)
	}
	return outcome.Overwrites.VerifyInserts(ctx, querier, testRemoval)
}

// reviewOverwrite returns err, unless that is an overwrite that another attempt may
// disprove by showing that nobody has written the row since the first rehearsal.
func (a *attempt) reviewOverwrite(err error) error {
	refusal, _ := errors.AsType[*model.Refusal](err)
	if refusal == nil || refusal.Reason != model.ReasonOverwrite || a.transaction == nil || a.program.OldestRunningXID == "" ||
		a.program.CapturesEachRow || !a.transaction.GetOutcome().Overwrites.DependsOnRowAge() || !a.transaction.HasChunks() {
		return err
	}
	a.program.CapturesEachRow = true
	return &ContentionError{Kind: ContentionConflict, Detail: "it writes rows that the rehearsal did not, so the next attempt examines their age"}
}
