package landing

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pgland/pgland/internal/relational"
)

// A file with dynamic SQL could change a setting, or hide a table by a temporary one. A
// view is computed in other sessions, so it stands for a query of such a file only after
// the landing's session has shown that neither happened.

var errSessionChanged = errors.New("the file changed a setting or the meaning of a name")

// sessionStateQuery omits the settings that pgland itself changes. None affects a result.
const sessionStateQuery = `
	SELECT pg_catalog.concat(
	  ARRAY(SELECT ROW(name, setting) FROM pg_catalog.pg_settings
	        WHERE source OPERATOR(pg_catalog.=) 'session' AND name OPERATOR(pg_catalog.!~~) ALL (
	          '{%timeout, auto_explain.%, client_min_messages, plan_cache_mode, synchronous_commit}'::pg_catalog.text[])),
	  ARRAY(SELECT hidden.oid FROM pg_catalog.pg_depend dependency, pg_catalog.pg_class own, pg_catalog.pg_class hidden
	        WHERE dependency.refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid
	          AND dependency.refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND own.oid OPERATOR(pg_catalog.=) dependency.objid
	          AND hidden.relname OPERATOR(pg_catalog.=) own.relname AND hidden.relpersistence OPERATOR(pg_catalog.<>) 't'))`

// ignoresCustomSettings reports whether a query cannot read a setting that pg_settings omits.
func ignoresCustomSettings(analysis *relational.Analysis) bool {
	for _, relation := range analysis.Relations {
		if relation.HasRowSecurity {
			return false
		}
	}
	return !slices.ContainsFunc(analysis.Functions, func(function relational.Function) bool {
		return !function.IsBuiltIn || function.Name == "current_setting"
	})
}

// checkSessionState records the session's state in its first call, and compares it in later ones.
func (e *executor) checkSessionState(ctx context.Context) error {
	if !e.guardsSession {
		return nil
	}
	var state string
	err := e.connection.QueryRow(ctx, sessionStateQuery).Scan(&state)
	if err != nil {
		return err
	}
	e.sessionState = cmp.Or(e.sessionState, state)
	if state != e.sessionState {
		return errSessionChanged
	}
	return nil
}
