package landing

// A file can change a setting, or hide a table by a temporary one. Each step is bound in the
// state that the session has at that step, and its view is computed under those values of
// [relational.CarriedSettings]. Rewritten SQL then runs only if the landing has the same state.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/analyzer"
	"github.com/pgland/pgland/internal/sql/relational"
)

const settingsRestriction = "it runs under a setting such as DateStyle, or a temporary table hides another table"

var errSessionChanged = errors.New("the file changed a setting or the meaning of a name")

// sessionStateQuery returns the changed settings, the current user and the hidden tables.
const sessionStateQuery = `
	SELECT pg_catalog.jsonb_object_agg(name, setting) FROM (
	  SELECT name, setting FROM pg_catalog.pg_settings
	  WHERE source OPERATOR(pg_catalog.=) 'session' AND setting OPERATOR(pg_catalog.<>) reset_val
	    AND (context OPERATOR(pg_catalog.=) 'user' OR name OPERATOR(pg_catalog.=) 'session_replication_role')
	  UNION ALL SELECT 'role', current_user::pg_catalog.text
	  UNION ALL SELECT hidden.oid::pg_catalog.text, 'hidden' FROM pg_catalog.pg_depend dependency, pg_catalog.pg_class own, pg_catalog.pg_class hidden
	  WHERE dependency.refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_namespace'::pg_catalog.regclass::pg_catalog.oid
	    AND dependency.refobjid OPERATOR(pg_catalog.=) pg_catalog.pg_my_temp_schema() AND own.oid OPERATOR(pg_catalog.=) dependency.objid
	    AND hidden.relname OPERATOR(pg_catalog.=) own.relname AND hidden.relpersistence OPERATOR(pg_catalog.<>) 't') state`

// readSessionState omits the settings that affect no result.
func readSessionState(rows pgx.Rows) (map[string]string, error) {
	state, err := pgx.CollectExactlyOneRow(rows, pgx.RowTo[map[string]string])
	maps.DeleteFunc(state, func(name, _ string) bool { return analyzer.IsNeutralSetting(name) })
	return state, err
}

func (a *assessor) querySessionState(ctx context.Context) (map[string]string, error) {
	rows, _ := a.Session.GetConnection().Query(ctx, sessionStateQuery)
	return readSessionState(rows)
}

// rejectChangedSessions removes the forms of each step whose state no other session can take.
func (a *assessor) rejectChangedSessions(initial map[string]string) {
	omitCarried := func(state map[string]string) map[string]string {
		state = maps.Clone(state)
		maps.DeleteFunc(state, func(name, _ string) bool { return slices.Contains(relational.CarriedSettings, name) })
		return state
	}
	for index, rewrite := range a.evidence.Rewrites {
		switch {
		case rewrite.SessionState == nil:
		case !maps.Equal(omitCarried(rewrite.SessionState), omitCarried(initial)):
			a.evidence.Rewrites[index] = rehearsal.Rewrite{Restriction: settingsRestriction}
		case a.evidence.Footprint.DefinesSettings && !ignoresCustomSettings(rewrite.Analysis):
			a.evidence.Rewrites[index].HasView = false
			a.evidence.Rewrites[index].Restriction = "it can read a custom setting that the file changes"
		}
	}
}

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

// addSessionGuards puts a check of the session's state before each rewritten part that needs one.
func (e *executor) addSessionGuards(parts []execution.Part) (guarded []execution.Part) {
	for _, part := range parts {
		index := slices.IndexFunc(e.steps, func(current *step) bool { return current.id == part.Step })
		expected := e.steps[index].rewrite.SessionState
		checkState := func(rows pgx.Rows) error {
			state, err := readSessionState(rows)
			if err == nil && !maps.Equal(state, expected) {
				return &viewError{index, fmt.Errorf("%w: the session has %v instead of %v", errSessionChanged, state, expected)}
			}
			return err
		}
		if part.SQL != "" && expected != nil {
			guarded = append(guarded, execution.Part{Step: part.Step, SQL: sessionStateQuery, IsSmall: true, IsAuxiliary: true, ReadRows: checkState})
		}
		guarded = append(guarded, part)
	}
	return guarded
}
