package migration

import (
	"context"
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/sql/schemastep"
)

// builder runs the builds of a step, on a branch or on the primary.
type builder struct {
	session *session
	// runTransaction commits a transaction, and guardScan calls work that holds a snapshot.
	runTransaction func(context.Context, schemastep.Transaction) error
	guardScan      func(ctx context.Context, scan func(context.Context) error) error
}

// findBuild returns the state of the object that has the marker of build.
func (b builder) findBuild(ctx context.Context, build schemastep.Build) (isPresent, isValid bool, err error) {
	if build.Kind == schemastep.BuildValidation {
		return true, false, nil
	}
	err = b.session.GetConnection().QueryRow(ctx, `
		SELECT convalidated FROM pg_catalog.pg_constraint
		WHERE conrelid = pg_catalog.to_regclass($1) AND conname = $2::pg_catalog.name AND pg_catalog.obj_description(oid, 'pg_constraint') = $3::pg_catalog.text
		UNION ALL
		SELECT indisvalid FROM pg_catalog.pg_index JOIN pg_catalog.pg_class c ON c.oid = indexrelid
		WHERE indrelid = pg_catalog.to_regclass($1) AND relname = $3::pg_catalog.name`, build.Table, build.Name, build.Marker).Scan(&isValid)
	if errors.Is(err, pgx.ErrNoRows) {
		return false, false, nil
	}
	return err == nil, isValid, err
}

// completeBuilds continues after whatever an earlier call has committed.
func (b builder) completeBuilds(ctx context.Context, step schemastep.Step) error {
	for _, build := range step.Builds {
		isPresent, isValid, err := b.findBuild(ctx, build)
		switch {
		case err != nil:
			return err
		case isValid:
			continue
		case isPresent && build.Kind == schemastep.BuildIndex:
			err = b.dropBuild(ctx, build)
		case !isPresent && build.Kind == schemastep.BuildConstraint:
			err = b.addConstraint(ctx, build)
		}
		if err == nil {
			err = b.guardScan(ctx, func(ctx context.Context) error { return b.session.execute(ctx, build.Scan) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b builder) addConstraint(ctx context.Context, build schemastep.Build) error {
	if build.Probe != "" {
		err := b.guardScan(ctx, func(ctx context.Context) error { return b.runProbe(ctx, build) })
		if err != nil {
			return err
		}
	}
	return b.runTransaction(ctx, build.Add)
}

func (b builder) runProbe(ctx context.Context, build schemastep.Build) error {
	var isViolated bool
	err := b.session.GetConnection().QueryRow(ctx, "SELECT EXISTS ("+build.Probe+")").Scan(&isViolated)
	if err != nil || !isViolated {
		return err
	}
	return &pgconn.PgError{SeverityUnlocalized: "ERROR", Code: pgerrcode.CheckViolation, Message: "some rows violate it", Detail: "SELECT *" + build.Probe[len("SELECT"):]}
}

func (b builder) dropBuild(ctx context.Context, build schemastep.Build) error {
	failpoint.Inject("schema_step_before_drop")
	if build.Kind == schemastep.BuildIndex {
		return b.session.execute(ctx, build.Drop.Statements...)
	}
	return b.runTransaction(ctx, build.Drop)
}

// dropBuilds is the cleanup of a step that will not commit.
func (b builder) dropBuilds(ctx context.Context, step schemastep.Step) error {
	for _, build := range step.Builds {
		isPresent, _, err := b.findBuild(ctx, build)
		if err == nil && isPresent && build.Kind != schemastep.BuildValidation {
			err = b.dropBuild(ctx, build)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
