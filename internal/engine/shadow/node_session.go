package shadow

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"
)

const nodeTimeout = 2 * time.Second

// nodeSession is a session on one database node, whatever its role.
type nodeSession struct {
	config     *pgx.ConnConfig
	connection *pgx.Conn
}

// queryNode connects if necessary, and disconnects after an error.
func queryNode[T any](ctx context.Context, n *nodeSession, scan pgx.RowToFunc[T], sql string, arguments ...any) (values []T, err error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	if n.connection == nil {
		if n.connection, err = pgx.ConnectConfig(ctx, n.config); err != nil {
			return nil, err
		}
	}
	rows, _ := n.connection.Query(ctx, sql, arguments...)
	if values, err = pgx.CollectRows(rows, scan); err != nil {
		n.close()
	}
	return values, err
}

func (n *nodeSession) close() {
	if n.connection != nil {
		ctx, cancel := context.WithTimeout(context.Background(), nodeTimeout)
		defer cancel()
		_ = n.connection.Close(ctx) // The socket is closed even if this fails.
		n.connection = nil
	}
}
