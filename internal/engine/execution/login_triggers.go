package execution

import (
	"context"
	"fmt"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/model"
)

// verifyLoginTriggers refuses a session in which an undeclared event trigger on login has run.
// Such a trigger fires before the role becomes the session_user, and can derive settings from the runner's name.
func (s *Session) verifyLoginTriggers(ctx context.Context) error {
	if !s.hasLoginTrigger {
		return nil
	}
	names, err := declaration.ListUndeclaredLoginTriggers(ctx, s.connection)
	if err != nil || len(names) == 0 {
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported,
		Message: fmt.Sprintf("the event trigger %s on login sees %s as session_user, so a proposal can get other settings than a session of its role",
			names[0], s.connection.Config().User),
		Hint: fmt.Sprintf("If no result depends on that, an administrator can run `%s`.", declaration.HarmlessLoginTrigger.FormatCommand(names[0])),
	}
}
