// Package nodes connects to the individual database nodes of a cluster, and
// finds the primary without trusting any node that merely accepts writes.
package nodes

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	connectTimeout  = time.Second
	applicationName = "checker"
)

// ErrNoPrimary means that no reachable node is out of recovery.
var ErrNoPrimary = errors.New("no reachable database node is a primary")

// Node is one PostgreSQL server.
type Node struct {
	// Address is the host and port. Unlike URL, it can be logged.
	Address string
	URL     string
}

// Split returns one Node for each host of a multi-host connection URL.
func Split(clusterURL string) ([]Node, error) {
	location, err := url.Parse(clusterURL)
	if err != nil || location.Host == "" {
		return nil, errors.New("the database URL must have the form postgres://USER:PASSWORD@HOST:PORT[,HOST:PORT...]/DATABASE")
	}
	query := location.Query()
	query.Del("target_session_attrs")
	query.Set("application_name", applicationName)
	location.RawQuery = query.Encode()
	var list []Node
	for address := range strings.SplitSeq(location.Host, ",") {
		location.Host = address
		list = append(list, Node{Address: address, URL: location.String()})
	}
	return list, nil
}

// WithApplicationName returns the node with another name for its sessions.
func (n Node) WithApplicationName(name string) Node {
	n.URL = strings.Replace(n.URL, "application_name="+applicationName, "application_name="+url.QueryEscape(name), 1)
	return n
}

// Connect opens a session, whatever the node's role.
func (n Node) Connect(ctx context.Context) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return pgx.Connect(ctx, n.URL)
}

// WithConnection calls use on a new session, and closes it.
func (n Node) WithConnection(ctx context.Context, use func(*pgx.Conn) error) error {
	connection, err := n.Connect(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	return use(connection)
}

// Poll calls sample on one session to the node, every interval, until ctx ends.
// After an error, or a call that takes longer than timeout, it calls onFailure
// and reconnects.
func (n Node) Poll(ctx context.Context, interval, timeout time.Duration, sample func(context.Context, *pgx.Conn) error, onFailure func()) {
	const reconnectDelay = 50 * time.Millisecond
	for ctx.Err() == nil {
		connection, err := n.Connect(ctx)
		for err == nil && ctx.Err() == nil {
			sampleCtx, cancel := context.WithTimeout(ctx, timeout)
			err = sample(sampleCtx, connection)
			cancel()
			Sleep(ctx, interval)
		}
		if connection != nil {
			_ = connection.Close(ctx)
		}
		onFailure()
		Sleep(ctx, reconnectDelay)
	}
}

// FindPrimary returns the node that is out of recovery and on the highest
// timeline. A former primary that keeps running is on a lower one.
func FindPrimary(ctx context.Context, list []Node) (Node, error) {
	type answer struct {
		node     Node
		timeline string
		err      error
	}
	answers := make(chan answer, len(list))
	for _, node := range list {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
			defer cancel()
			result := answer{node: node}
			result.err = node.WithConnection(ctx, func(connection *pgx.Conn) error {
				return connection.QueryRow(ctx, "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)").Scan(&result.timeline)
			})
			answers <- result
		}()
	}
	var best answer
	failure := ErrNoPrimary
	for range list {
		if result := <-answers; result.err != nil {
			failure = fmt.Errorf("%w; %s: %w", failure, result.node.Address, result.err)
		} else if result.timeline > best.timeline {
			best = result
		}
	}
	if best.timeline == "" {
		return Node{}, failure
	}
	return best.node, nil
}

// Sleep waits for duration or the end of ctx, and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
