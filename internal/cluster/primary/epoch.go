package primary

import (
	"context"
	"fmt"
	"maps"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// epoch is the period in which one server process on one timeline is the
// selected primary. It owns every connection opened to that server.
type epoch struct {
	host      *host
	timeline  uint32
	startedAt time.Time
	// ctx is cancelled when the epoch ends, which closes its sockets.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	connConfig *pgx.ConnConfig
	pool       *pgxpool.Pool
}

func newEpoch(host *host) (*epoch, error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	config := host.config.Copy()
	config.ConnConfig.DialFunc = bindDialer(ctx, config.ConnConfig.DialFunc)
	config.ConnConfig.ValidateConnect = rejectStandby
	connConfig := config.ConnConfig.Copy()
	connConfig.RuntimeParams["search_path"] = SystemSearchPath
	maps.Copy(config.ConnConfig.RuntimeParams, serviceSettings)
	startedAt := host.state.startedAt
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error { return rejectRestartedNode(ctx, conn, startedAt) }
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		cancel(err)
		return nil, err
	}
	return &epoch{
		host: host, timeline: host.state.timeline, startedAt: host.state.startedAt,
		ctx: ctx, cancel: cancel, connConfig: connConfig, pool: pool,
	}, nil
}

// rejectStandby fails a connection to a primary that has restarted as a standby since its last probe.
// PostgreSQL reports in_hot_standby at startup, so the test needs no round trip.
func rejectStandby(_ context.Context, conn *pgconn.PgConn) error {
	if conn.ParameterStatus("in_hot_standby") == "on" {
		return fmt.Errorf("%w: the selected node has become a standby", ErrNoPrimary)
	}
	return nil
}

var errRestarted = fmt.Errorf("%w: the selected node has restarted since its last probe", ErrNoPrimary)

// rejectRestartedNode fails a connection to a process that no probe has examined, because its disk may have been restored.
func rejectRestartedNode(ctx context.Context, conn *pgx.Conn, startedAt time.Time) error {
	var isSameProcess bool
	err := conn.QueryRow(ctx, `SELECT pg_postmaster_start_time() = $1`, pgx.QueryExecModeExec, startedAt).Scan(&isSameProcess)
	if err == nil && !isSameProcess {
		return errRestarted
	}
	return err
}

// end closes the epoch's sockets. It does not wait for acquired connections to
// be released, as pgxpool.Pool.Close does.
func (e *epoch) end(cause error) {
	e.cancel(cause)
	go e.pool.Close()
}

// bindDialer returns a dialer whose attempts and sockets end with lifetime.
func bindDialer(lifetime context.Context, dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(lifetime, cancel)()
		if lifetime.Err() != nil {
			return nil, context.Cause(lifetime)
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		stop := context.AfterFunc(lifetime, func() { _ = conn.Close() })
		return &boundConn{Conn: conn, stop: stop}, nil
	}
}

// boundConn is a socket that is registered to be closed with its epoch.
type boundConn struct {
	net.Conn
	stop func() bool
}

func (c *boundConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
