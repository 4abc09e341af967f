package doctor

import (
	"context"

	"github.com/pgland/pgland/internal/control/declaration"
)

func (i *inspection) checkLoginTriggers(ctx context.Context) error {
	names, err := declaration.ListUndeclaredLoginTriggers(ctx, i.pool)
	for _, name := range names {
		i.addFinding("login_triggers", LevelError, "the event trigger "+name+" on login sees a proposal's runner as session_user, so every proposal is refused",
			"If no result depends on that, run "+declaration.HarmlessLoginTrigger.FormatCommand(name))
	}
	return err
}
