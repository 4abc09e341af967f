package landing

import (
	"context"

	"github.com/pgland/pgland/model"
)

// verifyAuthorEvidence implements the part of `drift none` that the change feed cannot: it refuses
// if settings, roles or definitions make the SQL mean in session what it did not in the first rehearsal.
func (l *Landing) verifyAuthorEvidence(ctx context.Context, session *guardedSession) error {
	if !l.request.File.Drift.None {
		return nil
	}
	isCurrent, err := session.Matches(ctx, l.request.AuthorEvidence.Dependencies)
	if err != nil || isCurrent {
		return err
	}
	return &model.Refusal{
		Reason:  model.ReasonDrift,
		Message: "the proposal has `drift none`, and a setting, a role, or a definition or an owner of an object that it uses has changed since its rehearsal",
		Hint:    "Submit it again to review the current result, or allow some drift.",
	}
}
