package scheduler

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/pgland/pgland/internal/base/clock"
	"github.com/pgland/pgland/internal/base/sqlstate"
	"github.com/pgland/pgland/internal/cluster/primary"
)

// maxOutageDuration is how long a rehearsal keeps its branch while it waits for a primary.
const maxOutageDuration = 30 * time.Minute

// retryDuringOutage repeats request while it fails because the primary is unavailable.
func retryDuringOutage[T any](ctx context.Context, request func() (T, error)) (T, error) {
	deadline := time.Now().Add(maxOutageDuration)
	for failureCount := 0; ; failureCount++ {
		result, err := request()
		if err == nil || !isOutage(err) || time.Now().After(deadline) || clock.Sleep(ctx, retryBackoff.GetDelay(failureCount)) != nil {
			return result, err
		}
	}
}

func isOutage(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || errors.Is(err, primary.ErrNoPrimary) || errors.Is(err, io.ErrUnexpectedEOF) ||
		pgconn.SafeToRetry(err) || sqlstate.IsTransient(sqlstate.GetCode(err))
}

// retryingQuerier reads from the primary for a rehearsal, whose work an error would discard.
type retryingQuerier struct{ pool *primary.Pool }

func (q retryingQuerier) Query(ctx context.Context, sql string, arguments ...any) (pgx.Rows, error) {
	return retryDuringOutage(ctx, func() (pgx.Rows, error) { return q.pool.Query(ctx, sql, arguments...) })
}

func (q retryingQuerier) QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row {
	return scanFunc(func(destinations ...any) error {
		_, err := retryDuringOutage(ctx, func() (any, error) { return nil, q.pool.QueryRow(ctx, sql, arguments...).Scan(destinations...) })
		return err
	})
}

type scanFunc func(destinations ...any) error

func (f scanFunc) Scan(destinations ...any) error { return f(destinations...) }
