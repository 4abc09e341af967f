package analyzer

// The result of code with SKIP LOCKED, NOWAIT or lock_timeout can depend on open transactions, which no seal
// sees. This file refuses the uses that the analysis finds. Package execution observes the others at run time.

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/model"
)

// LockTimeoutSetting makes a statement fail if it waits for a lock.
const LockTimeoutSetting = "lock_timeout"

// lockStateUse is one occurrence of SKIP LOCKED, NOWAIT or lock_timeout.
type lockStateUse struct {
	feature string
	// functionOID is 0 outside a stored function.
	functionOID uint32
}

func (a *analyzer) recordLockStateUse(feature string, env environment) {
	a.lockStateUses = append(a.lockStateUses, lockStateUse{feature: feature, functionOID: env.location.FunctionOID})
}

func (a *analyzer) recordWaitPolicies(query *pg.SelectStmt, env environment) {
	for _, clause := range query.LockingClause {
		switch clause.GetLockingClause().GetWaitPolicy() {
		case pg.LockWaitPolicy_LockWaitSkip:
			a.recordLockStateUse("SKIP LOCKED", env)
		case pg.LockWaitPolicy_LockWaitError:
			a.recordLockStateUse("NOWAIT", env)
		default:
		}
	}
}

func (a *analyzer) recordLockTimeoutClause(function *functionDefinition) {
	if !slices.Contains(function.SettingNames, LockTimeoutSetting) {
		return
	}
	use := lockStateUse{feature: LockTimeoutSetting}
	if !function.isTemporary {
		use.functionOID = function.OID
	}
	a.lockStateUses = append(a.lockStateUses, use)
}

// verifyLockStateUses returns a *model.Refusal for a use that neither file nor an administrator has declared.
func (a *analyzer) verifyLockStateUses(file *proposal.File) error {
	if file.IsLockIndependent || len(a.lockStateUses) == 0 {
		return nil
	}
	declarations, err := declaration.Load(a.schema.ctx, a.schema.querier)
	if err != nil {
		return err
	}
	for _, use := range a.lockStateUses {
		if declarations.HasOID(declaration.LockIndependent, use.functionOID) {
			continue
		}
		if use.functionOID == 0 {
			return NewLockStateRefusal("a view or a statement that the proposal invokes uses "+use.feature, "")
		}
		var name string
		err := a.schema.querier.QueryRow(a.schema.ctx,
			`SELECT identity FROM pg_catalog.pg_identify_object('pg_catalog.pg_proc'::pg_catalog.regclass, $1, 0)`, use.functionOID).Scan(&name)
		if err != nil {
			return err
		}
		return NewLockStateRefusal(fmt.Sprintf("the function %s uses %s", name, use.feature), name)
	}
	return nil
}

// NewLockStateRefusal refuses a proposal whose result can depend on locks because of cause.
// function is the name of a stored function whose declaration would remove that cause, or "".
func NewLockStateRefusal(cause, function string) *model.Refusal {
	hint := fmt.Sprintf("If no lock of another session changes its result, add `%s` to the file", proposal.LockIndependentDirective)
	if function != "" {
		hint += fmt.Sprintf(", or have an administrator run `%s`", declaration.LockIndependent.FormatCommand(function))
	}
	return &model.Refusal{Reason: model.ReasonSQLError, Message: cause + ", so the result can depend on open transactions", Hint: hint + "."}
}
