package install

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/sql/catalog"
)

// ErrOtherFunctions means that another build of pgland installed the database functions.
var ErrOtherFunctions = errors.New("the functions in the schema pgland belong to another build, or their installation has not finished: run this program's `pgland init`")

// ErrNotInstalled means that the database has no schema pgland.
var ErrNotInstalled = errors.New("pgland is not installed in this database: run `pgland init`")

// VersionError means that the schema pgland is not of this program's version.
type VersionError struct{ Installed, Expected int }

func (e *VersionError) Error() string {
	remedy := "run `pgland init` to upgrade the schema"
	if e.Installed > e.Expected {
		remedy = "upgrade this program"
	}
	return fmt.Sprintf("the schema pgland has version %d, and this program needs version %d: %s", e.Installed, e.Expected, remedy)
}

// CheckVersion returns ErrNotInstalled, a *VersionError or ErrOtherFunctions
// unless the database has exactly this program's tables and functions.
func CheckVersion(ctx context.Context, querier catalog.Querier) error {
	if err := checkTables(ctx, querier); err != nil {
		return err
	}
	return checkFunctions(ctx, querier)
}

func checkTables(ctx context.Context, querier catalog.Querier) error {
	installed, err := getInstalledVersion(ctx, querier)
	if sqlstate.GetCode(err) == pgerrcode.UndefinedTable {
		return ErrNotInstalled
	}
	if err == nil && installed != getLatestVersion() {
		return &VersionError{Installed: installed, Expected: getLatestVersion()}
	}
	return err
}

func checkFunctions(ctx context.Context, querier catalog.Querier) error {
	var isCurrent bool
	err := querier.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pgland.function_set WHERE checksum = $1)`, FunctionChecksum).Scan(&isCurrent)
	if err == nil && !isCurrent {
		return ErrOtherFunctions
	}
	return err
}

func getInstalledVersion(ctx context.Context, querier catalog.Querier) (version int, err error) {
	err = querier.QueryRow(ctx, `SELECT coalesce(max(version), 0) FROM pgland.migrations`).Scan(&version)
	return version, err
}
