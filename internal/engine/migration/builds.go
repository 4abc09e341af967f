package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/failpoint"
	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/model"
)

// builder runs the builds of a step, on a branch or on the primary.
type builder struct {
	session *session
	// runTransaction commits a transaction if verify, which it calls under the tables' locks, returns nil.
	runTransaction func(ctx context.Context, transaction schemastep.Transaction, verify func(context.Context) error) error
	// guardScan calls work that holds a snapshot.
	guardScan func(ctx context.Context, build schemastep.Build, scan func(context.Context) error) error
}

// builtObject is a row of pgland.list_step_builds.
type builtObject struct {
	Marker string
	OID    uint32
	// Name is qualified and quoted for an index, and neither for a constraint.
	Name            string
	TableOID        uint32
	Table           string
	ReferencedTable *string
	IsIndex         bool
	IsValid         bool
}

func listBuiltObjects(ctx context.Context, current *session) ([]builtObject, error) {
	return queryCatalog(ctx, current, pgx.RowToStructByPos[builtObject], `SELECT * FROM pgland.list_step_builds()`)
}

// findBuild returns the object of build's table that has its marker, or nil.
func (b builder) findBuild(ctx context.Context, build schemastep.Build) (*builtObject, error) {
	tableOIDs, err := b.session.resolveTables(ctx, build.Table)
	if err != nil {
		return nil, err
	}
	objects, err := listBuiltObjects(ctx, b.session)
	index := slices.IndexFunc(objects, func(object builtObject) bool {
		return object.Marker == build.Marker && slices.Contains(tableOIDs, object.TableOID)
	})
	if index < 0 {
		return nil, err
	}
	return &objects[index], nil
}

// completeBuilds continues after whatever an earlier call has committed.
func (b builder) completeBuilds(ctx context.Context, step schemastep.Step) error {
	for _, build := range step.Builds {
		object, err := b.findBuild(ctx, build)
		switch {
		case err != nil:
			return err
		case object != nil && object.IsValid:
			continue
		case object != nil && object.IsIndex:
			err = b.dropObject(ctx, *object)
		case object == nil && build.Kind == schemastep.BuildConstraint:
			err = b.addConstraint(ctx, step, build)
		}
		if err == nil {
			err = b.guardScan(ctx, build, func(ctx context.Context) error { return b.runScan(ctx, build) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyBuilds precedes the commit of step, under its tables' locks. After an error, completeBuilds repeats the build.
func (b builder) verifyBuilds(ctx context.Context, step schemastep.Step) error {
	for _, build := range step.Builds {
		if build.Kind == schemastep.BuildValidation {
			continue
		}
		object, err := b.findBuild(ctx, build)
		if err != nil {
			return err
		}
		if object == nil || !object.IsValid {
			return fmt.Errorf("the %s %s of %s is missing or invalid", build.Kind, build.Name, build.Table)
		}
	}
	return nil
}

func (b builder) runScan(ctx context.Context, build schemastep.Build) error {
	problem, release, err := protectScanCode(ctx, b.session, build)
	defer release()
	switch {
	case err != nil:
		return err
	case problem == "":
		return b.runUnguardedScan(ctx, build)
	case build.Kind != schemastep.BuildIndex:
		return b.session.commitGuarded(ctx, build.Scan)
	}
	return &model.Refusal{
		Reason: model.ReasonUnsupported, Message: "the index's expressions can reach " + problem + ", and nothing limits what a concurrent build's functions do",
		Hint: "Declare each function that they, a domain, a cast or an operator call STABLE or IMMUTABLE, without EXECUTE. Or create the index with your migration tool.",
	}
}

// runUnguardedScan repeats the proof afterwards, for a schema change that has fired no event trigger.
func (b builder) runUnguardedScan(ctx context.Context, build schemastep.Build) error {
	err := b.session.execute(ctx, build.Scan)
	if err != nil {
		return err
	}
	proof, err := proveScanCode(ctx, b.session, build)
	if proof.problem == "" {
		return err
	}
	return &model.Refusal{
		Reason: model.ReasonDrift, Message: "after a schema change during the scan of " + build.Table + ", its expressions can reach " + proof.problem + ", which can have run without guards",
		Hint: "Examine what that code has written, and submit the file again.",
	}
}

func (b builder) addConstraint(ctx context.Context, step schemastep.Step, build schemastep.Build) error {
	if build.Violation != nil {
		err := b.guardScan(ctx, build, func(ctx context.Context) error { return b.runProbe(ctx, build) })
		if err != nil {
			return err
		}
	}
	return b.runTransaction(ctx, build.Add, func(ctx context.Context) error { return verifyDependencies(ctx, b.session, step) })
}

// runProbe reads the rows that VALIDATE CONSTRAINT would, and so ignores row security.
func (b builder) runProbe(ctx context.Context, build schemastep.Build) error {
	connection := b.session.GetConnection()
	problem, release, err := protectScanCode(ctx, b.session, build)
	defer release()
	if err != nil {
		return err
	}
	defer b.session.Rollback(ctx)
	var hasRowSecurity, isViolated bool
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN`)
	batch.Queue(`SELECT pg_catalog.row_security_active($1::pg_catalog.text)`, build.Table).QueryRow(func(row pgx.Row) error { return row.Scan(&hasRowSecurity) })
	err = connection.SendBatch(ctx, batch).Close()
	source := build.Table
	if err == nil && hasRowSecurity {
		source = "pg_temp.pgland_probe"
		_, err = connection.Exec(ctx, `SELECT pgland.create_probe_view($1::pg_catalog.text, $2::pg_catalog.regclass, $3::pg_catalog.bool)`,
			b.session.secret, build.Table, build.Violation.IncludesChildren)
	}
	search := func() error {
		return connection.QueryRow(ctx, "SELECT EXISTS (SELECT "+build.Violation.FormatClauses(source)+")").Scan(&isViolated)
	}
	if err == nil && problem != "" {
		err = b.session.runGuarded(ctx, search)
	} else if err == nil {
		err = search()
	}
	if err != nil || !isViolated {
		return err
	}
	return &pgconn.PgError{
		SeverityUnlocalized: "ERROR", Code: pgerrcode.CheckViolation, Message: "some rows violate it", Detail: "SELECT * " + build.Violation.FormatClauses(build.Table),
	}
}

// dropObject drops an index by its marker, and a constraint only if its name denotes the same one under the table's lock.
func (b builder) dropObject(ctx context.Context, object builtObject) error {
	failpoint.Inject("schema_step_before_drop")
	if object.IsIndex {
		return b.session.execute(ctx, "DROP INDEX CONCURRENTLY IF EXISTS "+object.Name)
	}
	return b.runTransaction(ctx, schemastep.NewConstraintDrop(object.Table, object.Name, object.ReferencedTable), func(ctx context.Context) error {
		objects, err := listBuiltObjects(ctx, b.session)
		if err == nil && !slices.ContainsFunc(objects, func(current builtObject) bool {
			return current.OID == object.OID && current.Table == object.Table && current.Name == object.Name
		}) {
			err = fmt.Errorf("the constraint %s of %s was replaced, renamed or dropped", object.Name, object.Table)
		}
		return err
	})
}

// dropBuilds is the cleanup of a step that will not commit. It also finds the objects of a table that was renamed.
func (b builder) dropBuilds(ctx context.Context, step schemastep.Step) error {
	objects, err := listBuiltObjects(ctx, b.session)
	for _, object := range objects {
		if err == nil && step.HasMarker(object.Marker) {
			err = b.dropObject(ctx, object)
		}
	}
	return err
}
