package landing

import (
	"context"
	"errors"

	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/catalog"
	"github.com/pgland/pgland/model"
)

// verifyNotifications returns the refusal of Request.CheckNotificationPolicy if the evidence is outdated, and the file can now notify.
// An attempt commits only while tables is current.
func (l *Landing) verifyNotifications(ctx context.Context, tables *catalog.Catalog) error {
	if !l.keepsOrder || l.request.CheckNotificationPolicy == nil || l.request.Evidence.Queue != nil {
		return nil
	}
	policyError := l.request.CheckNotificationPolicy(ctx)
	if _, isRefusal := errors.AsType[*model.Refusal](policyError); !isRefusal {
		return policyError
	}
	session, err := l.lander.sessions.acquire(ctx, l.request.Role)
	if err != nil {
		return err
	}
	defer l.lander.sessions.release(session)
	_, err = session.Matches(ctx, l.request.Evidence.Dependencies) // The pool keeps only a session that made this call.
	if err != nil {
		return err
	}
	canNotify, err := rehearsal.CanNotify(ctx, session.GetConnection(), l.request.File, tables)
	if err != nil || !canNotify {
		return err
	}
	return policyError
}
