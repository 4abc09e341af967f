package landing

import (
	"context"
	"errors"

	"github.com/pgland/pgland/internal/catalog"
	"github.com/pgland/pgland/internal/execution"
	"github.com/pgland/pgland/model"
)

// listBlindWrites returns the writes that the overwrite rule covers under the primary's
// schema and settings. It analyses the file again if the newest rehearsal had others.
func (l *Landing) listBlindWrites(ctx context.Context, tables *catalog.Catalog) ([]execution.BlindWrite, error) {
	evidence := l.request.Evidence
	if evidence.Queue != nil { // This form runs only while its evidence holds.
		return l.otherForm.request.Evidence.BlindWrites, nil
	}
	if !l.keepsOrder {
		return evidence.BlindWrites, nil
	}
	session, err := l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return nil, err
	}
	defer l.lander.sessions.release(session)
	if _, err := session.Matches(ctx, evidence.Dependencies); err != nil { // The pool keeps only a session that made this call.
		return nil, err
	}
	return evidence.ReanalyzeBlindWrites(ctx, session.GetConnection(), l.request.File, tables)
}

// reviewOverwrite returns err, unless that is an overwrite that another attempt may
// disprove by showing that nobody has written the row since the first rehearsal.
func (a *attempt) reviewOverwrite(err error) error {
	refusal, _ := errors.AsType[*model.Refusal](err)
	if refusal == nil || refusal.Reason != model.ReasonOverwrite || a.transaction == nil || a.program.OldestRunningXID == "" ||
		a.program.CapturesEachRow || !a.transaction.GetOutcome().BeforeImages.HasOnlyUnmatchedRows() || !a.transaction.HasChunks() {
		return err
	}
	a.program.CapturesEachRow = true
	return &ContentionError{Kind: ContentionConflict, Detail: "it writes rows that the rehearsal did not, so the next attempt examines their age"}
}
