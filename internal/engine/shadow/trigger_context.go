package shadow

// A trigger's function can have its own search path and user, which also apply to the triggers that its writes fire.
// Staging executes its UPDATE and DELETE, and the repair of its queries, as the role and under the role's search path.

import (
	"context"
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/engine/shadow/routine"
	"github.com/pgland/pgland/internal/engine/shadow/unsupported"
	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/sql/syntax"
)

// triggerContext says how the session of a trigger's writes differs from the role's.
type triggerContext struct {
	// searchPath is "" if it has the same schemas as the role's.
	searchPath string
	// isDefiner is also true below a cascade, which runs as the owner of its table.
	isDefiner bool
}

// enterTrigger returns the context of the writes of trigger, which fires in p.triggerContext.
func (p *planner) enterTrigger(ctx context.Context, trigger *routine.Trigger) (triggerContext, error) {
	entered := triggerContext{isDefiner: p.triggerContext.isDefiner || trigger.IsDefiner}
	switch {
	case p.triggerContext.searchPath != "" && trigger.InheritsSearchPath():
		return entered, unsupported.New("Give its function a SET search_path clause.", "it inherits the search path of another trigger's function")
	case p.triggerContext.isDefiner && trigger.ReadsUser:
		return entered, unsupported.New(unsupported.UseRanges, "it reads the current user, which another trigger or a cascade changes")
	case trigger.SearchPath == nil || len(trigger.Inserts)+len(trigger.Actions)+len(trigger.Queries) == 0:
		return entered, nil
	}
	const selectSchemasSQL = `SELECT pg_catalog.array_remove(pg_catalog.current_schemas(true), pg_catalog.pg_my_temp_schema()::pg_catalog.regnamespace::pg_catalog.name)::pg_catalog.text`
	var names []string
	for _, name := range trigger.SearchPath {
		names = append(names, syntax.QuoteLiteral(name))
	}
	searchPath := strings.Join(names, ", ")
	var roleSchemas, triggerSchemas string
	err := p.connection.QueryRow(ctx, selectSchemasSQL).Scan(&roleSchemas)
	if err != nil {
		return entered, err
	}
	err = p.runWithSearchPath(ctx, searchPath, func() error { return p.connection.QueryRow(ctx, selectSchemasSQL).Scan(&triggerSchemas) })
	if roleSchemas != triggerSchemas {
		entered.searchPath = searchPath
	}
	return entered, err
}

func (p *planner) runWithSearchPath(ctx context.Context, searchPath string, run func() error) error {
	_, err := p.connection.Exec(ctx, `SAVEPOINT pgland_search_path; SET LOCAL search_path = `+searchPath)
	if err != nil {
		return err
	}
	runError := run()
	_, err = p.connection.Exec(ctx, `ROLLBACK TO pgland_search_path; RELEASE pgland_search_path`)
	return errors.Join(runError, err)
}

// isIndependentOfSearchPath is true if sql has the same meaning under searchPath, which may be "", as under the role's.
// The body of a user's function can have other names, so sql must call none.
func (p *planner) isIndependentOfSearchPath(ctx context.Context, sql, searchPath string) (bool, error) {
	if searchPath == "" {
		return true, nil
	}
	var other *relational.Bound
	bound, err := relational.Bind(ctx, p.connection, sql)
	if err == nil {
		err = p.runWithSearchPath(ctx, searchPath, func() (err error) {
			other, err = relational.Bind(ctx, p.connection, sql)
			return err
		})
	}
	_, isUnsupported := errors.AsType[*relational.UnsupportedError](err)
	if isUnsupported {
		return false, nil
	}
	return err == nil && bound.SQL == other.SQL && slices.Equal(bound.Functions, other.Functions) &&
		!slices.ContainsFunc(bound.Functions, func(called relational.Function) bool { return called.Definition != "" }), err
}

// checkActionSearchPath requires that the statement of action does not depend on the search path of its function.
func (p *planner) checkActionSearchPath(ctx context.Context, action triggerAction) error {
	sql, err := relational.DeparseStatement(action.Join(&pg.RangeVar{Schemaname: temporarySchema, Relname: action.calls.Name, Inh: true}))
	if err != nil {
		return err
	}
	isIndependent, err := p.isIndependentOfSearchPath(ctx, sql, action.context.searchPath)
	if err == nil && !isIndependent {
		return unsupported.New("Begin the file with SET LOCAL search_path = "+action.context.searchPath+". "+unsupported.UseRanges,
			"a trigger's write to %s can depend on the search path of its function", action.Target.QualifiedName)
	}
	return err
}
