package landing

import (
	"context"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/decompose"
	"github.com/pgland/pgland/internal/execution"
)

// maxFailingKeys is the number of keys that may fail a check before the fence.
// The fenced statements can be the ones that correct them.
const maxFailingKeys = 1000

// rowRepair maintains a check that judges each key on its own. A key passes at
// the commit if it passed when it was last evaluated and has not changed since.
type rowRepair struct {
	*attempt
	tracker *changeTracker
	// restrictedSQL is the check for the keys in its parameter.
	restrictedSQL string
	// failingKeysSQL lists the keys among its parameter that fail.
	failingKeysSQL string
	failing        keySet
}

func (r *rowRepair) scan(ctx context.Context) (err error) {
	if r.restrictedSQL, err = restrictToArgument(r.tracker.unit, 0); err != nil {
		return err
	}
	var wholeSQL string
	if wholeSQL, r.failingKeysSQL, err = r.tracker.selectWithKeys(r.transaction.StartedAt); err != nil {
		return err
	}
	r.failing = keySet{}
	return r.addFailingKeys(ctx, wholeSQL)
}

func (r *rowRepair) addFailingKeys(ctx context.Context, sql string, arguments ...any) error {
	rows, _ := r.session.GetConnection().Query(ctx,
		fmt.Sprintf(`SELECT %s FROM (%s) failing LIMIT %d`, decompose.SourceColumn, sql, maxFailingKeys+1), arguments...)
	sources, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for _, source := range sources {
		r.failing.add(execution.ParseKey(source))
	}
	if len(sources) > maxFailingKeys || len(r.failing) > maxFailingKeys {
		return errRewriteFailed
	}
	return err
}

func (r *rowRepair) evaluatePending(ctx context.Context) error {
	argument := r.tracker.pending.listColumns(len(r.tracker.unit.Table.Key))
	clear(r.tracker.pending)
	return r.addFailingKeys(ctx, r.failingKeysSQL, argument.formatJSON())
}

func (r *rowRepair) finish(context.Context) (string, columns, error) {
	maps.Copy(r.tracker.pending, r.failing)
	return r.restrictedSQL, r.tracker.pending.listColumns(len(r.tracker.unit.Table.Key)), nil
}
