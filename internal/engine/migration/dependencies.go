package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// describeDependencies returns the current value of dependencies.Objects.
func describeDependencies(ctx context.Context, current *session, dependencies schemastep.Dependencies) (objects []string, err error) {
	err = current.GetConnection().QueryRow(ctx,
		`SELECT pgland.describe_step_dependencies(pg_catalog.current_schemas(false), $1::pg_catalog.name[], $2::pg_catalog.name[])`,
		dependencies.Names, dependencies.CompleteNames).Scan(&objects)
	return objects, err
}

// verifyDependencies returns a *model.Refusal unless the names of step denote what they did in the rehearsal.
func verifyDependencies(ctx context.Context, current *session, step schemastep.Step) error {
	refusal := &model.Refusal{
		Reason: model.ReasonDrift, Line: step.Line, Message: "an earlier release of pgland rehearsed the step to " + step.Description + ", and did not record its objects",
		Hint: "Submit the file again, so that it is rehearsed and approved on the current schema.",
	}
	if len(step.Dependencies) == 0 {
		return refusal
	}
	for _, expected := range step.Dependencies {
		actual, err := describeDependencies(ctx, current, expected)
		if err != nil {
			return err
		}
		for _, object := range slices.Concat(expected.Objects, actual) {
			if !slices.Contains(expected.Objects, object) || !slices.Contains(actual, object) {
				refusal.Message = fmt.Sprintf("%s was created, changed or dropped after the rehearsal, so the step to %s did not land",
					object[:strings.LastIndex(object, ": ")], step.Description)
				return refusal
			}
		}
	}
	return nil
}
