package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

var (
	// ErrNoQuorum means that commits cannot be made durable on a majority now.
	// A later retry can succeed.
	ErrNoQuorum = errors.New("no majority of database nodes")
	// ErrUnsafeSettings is an ErrNoQuorum that is caused by the value of
	// synchronous_standby_names, not by a missing standby.
	ErrUnsafeSettings = fmt.Errorf("%w: unsafe synchronous_standby_names", ErrNoQuorum)
)

// quorumQuery returns the row that scanQuorum reads.
const quorumQuery = `SELECT (SELECT cluster_size FROM pgland.settings), ` + replicationColumns

// replicationColumns describes the primary and its standbys. A sender with a database is logical, and one
// without a replay position only archives WAL (pg_receivewal, pg_basebackup).
// Senders that share a name count once: one of them can be a dead connection
// of the same node. A standby that has diverged reports a position on its own
// timeline, so it counts only for what it was sent, and not at all while it is ahead of the primary:
// it will never replay the WAL before that position.
const replicationColumns = `
       current_setting('synchronous_standby_names'),
       lower(current_setting('cluster_name')),
       pg_current_wal_flush_lsn(),
       (SELECT coalesce(json_agg(standby ORDER BY standby."FlushLSN" DESC), '[]')
        FROM (SELECT DISTINCT ON (1) lower(activity.application_name) AS "Name",
                     least(sender.flush_lsn, sender.sent_lsn) - '0/0' AS "FlushLSN",
                     sender.replay_lsn - '0/0' AS "ReplayLSN",
                     coalesce(extract(epoch FROM sender.flush_lag) * 1e9, 0)::bigint AS "FlushLag",
                     array_agg(sender.pid || ' ' || extract(epoch FROM activity.backend_start))
                       OVER (PARTITION BY lower(activity.application_name) ORDER BY sender.pid ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS "SenderIDs"
              FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid) AS activity
              WHERE activity.datid IS NULL
                AND sender.flush_lsn IS NOT NULL AND sender.replay_lsn <= pg_current_wal_flush_lsn()
                AND NOT starts_with(lower(activity.application_name), '` + applicationNamePrefix + `')
              ORDER BY 1, 2 DESC) AS standby)`

// Standby is a connected physical standby.
type Standby struct {
	// Name is the standby's application_name in lower case.
	Name string
	// FlushLSN is the position for which the standby counts. It is below SenderLSN while it is that of the node's last probe.
	FlushLSN LSN
	// SenderLSN is the flush position that was acknowledged to the primary under this name.
	SenderLSN LSN
	ReplayLSN LSN
	// FlushLag is the delay of the standby's last acknowledgement. It does not
	// grow while the standby is silent.
	FlushLag time.Duration
	// SenderIDs has the process ID and the start time of each WAL sender with this name.
	SenderIDs []string
	// IsUncounted means that the standby is not known to be one of the cluster's nodes, so it is no part of a majority.
	IsUncounted bool
}

// Quorum is the state of replication as the primary sees it.
type Quorum struct {
	// ClusterSize is the number of database nodes, including the primary: the
	// greater of pgland.settings.cluster_size and 1 + the number of standbys in
	// SynchronousStandbyNames, in which the primary's cluster_name is none.
	ClusterSize             int
	SynchronousStandbyNames string
	// FlushLSN is the flush position of the primary.
	FlushLSN LSN
	// Standbys is ordered by descending FlushLSN.
	Standbys []Standby
	// MajorityLSN is the position that a majority of the nodes has flushed. It
	// is 0 if no majority is connected.
	MajorityLSN LSN
	// LagBytes is the distance from SenderLSN to FlushLSN, and Lag is the
	// FlushLag, of the last standby that the majority needs.
	LagBytes uint64
	Lag      time.Duration
}

// GetQuorum reads the state of replication without judging it.
func (p *Pool) GetQuorum(ctx context.Context) (Quorum, error) {
	nodes := p.getListedNodes()
	return p.scanQuorum(p.QueryRow(ctx, quorumQuery), nodes)
}

// QueueQuorum is GetQuorum as a part of batch.
func (p *Pool) QueueQuorum(batch *pgx.Batch, quorum *Quorum) {
	nodes := p.getListedNodes()
	batch.Queue(quorumQuery).QueryRow(func(row pgx.Row) (err error) {
		*quorum, err = p.scanQuorum(row, nodes)
		return err
	})
}

// PredictQuorum is GetQuorum for a database in which pgland is not installed.
// Its ClusterSize includes every connected standby, as the installation's would.
func (p *Pool) PredictQuorum(ctx context.Context) (Quorum, error) {
	nodes := p.getListedNodes()
	return p.scanQuorum(p.QueryRow(ctx, `SELECT 1 + json_array_length(standbys), replication.*
		FROM (SELECT `+replicationColumns+`) AS replication (setting, primary_name, flush_lsn, standbys)`), nodes)
}

// CheckQuorum reports, with one read-only query, whether the settings and the
// connected standbys can give a majority now. If they cannot, the error wraps
// [ErrNoQuorum] and names the cause, and the Quorum is still valid.
func (p *Pool) CheckQuorum(ctx context.Context) (Quorum, error) {
	quorum, err := p.GetQuorum(ctx)
	if err != nil {
		return quorum, err
	}
	return quorum, quorum.Check()
}

// Check returns an error that wraps [ErrNoQuorum] unless q can give a majority.
func (q Quorum) Check() error {
	if err := checkSettings(q.SynchronousStandbyNames, q.ClusterSize); err != nil {
		return err
	}
	return q.checkStandbys()
}

// scanQuorum reads the result of a query that was sent after nodes was read.
func (p *Pool) scanQuorum(row pgx.Row, nodes listedNodes) (Quorum, error) {
	var quorum Quorum
	var primaryName string
	if err := row.Scan(&quorum.ClusterSize, &quorum.SynchronousStandbyNames, &primaryName, &quorum.FlushLSN, &quorum.Standbys); err != nil {
		return Quorum{}, fmt.Errorf("read the replication state: %w", err)
	}
	// A list that all nodes share also names the primary. A standby can have the same cluster_name.
	isPrimaryNameUnique := !slices.ContainsFunc(quorum.Standbys, func(standby Standby) bool { return standby.Name == primaryName })
	names := slices.DeleteFunc(parseStandbyNames(quorum.SynchronousStandbyNames).names, func(name string) bool {
		return name == anyStandby || isOwnConnection(name) || (name == primaryName && isPrimaryNameUnique)
	})
	quorum.ClusterSize = max(quorum.ClusterSize, 1+len(names))
	p.markMembers(quorum, names, nodes)
	members := quorum.listMembers()
	switch requiredCount := quorum.ClusterSize / 2; {
	case requiredCount == 0:
		quorum.MajorityLSN = quorum.FlushLSN
	case requiredCount <= len(members):
		quorum.MajorityLSN = min(members[requiredCount-1].FlushLSN, quorum.FlushLSN)
		slices.SortStableFunc(members, func(left, right Standby) int { return cmp.Compare(right.SenderLSN, left.SenderLSN) })
		slowest := members[requiredCount-1]
		quorum.LagBytes = uint64(quorum.FlushLSN - min(slowest.SenderLSN, quorum.FlushLSN))
		quorum.Lag = slowest.FlushLag
	}
	return quorum, nil
}

// anyStandby matches every replication client. Patroni sets it after a failover
// until it has chosen a standby. Only the positions of real standbys then prove
// anything.
const anyStandby = "*"

// isOwnConnection reports whether name is that of a branch host or the change feed.
func isOwnConnection(name string) bool { return strings.HasPrefix(name, applicationNamePrefix) }

// checkSettings returns an error unless a synchronous commit proves that the
// standby which an HA manager would promote has the commit.
func checkSettings(setting string, clusterSize int) error {
	parsed := parseStandbyNames(setting)
	if index := slices.IndexFunc(parsed.names, isOwnConnection); index >= 0 {
		return fmt.Errorf("%w: the entry %q in %q lets a branch host or the change feed acknowledge commits",
			ErrUnsafeSettings, parsed.names[index], setting)
	}
	if clusterSize > 1 && len(parsed.names) == 0 {
		return fmt.Errorf("%w: it is empty in a cluster of %d nodes, so a failover can lose any commit",
			ErrUnsafeSettings, clusterSize)
	}
	if parsed.requiredCount > len(parsed.names) && !slices.Contains(parsed.names, anyStandby) {
		return fmt.Errorf("%w: %q waits for more standbys than it names", ErrUnsafeSettings, setting)
	}
	return nil
}

// checkStandbys returns an error unless enough standbys are connected both for
// a majority and for a synchronous commit.
func (q Quorum) checkStandbys() error {
	if memberCount := len(q.listMembers()); memberCount < q.ClusterSize/2 {
		return fmt.Errorf("%w: a cluster of %d nodes needs %d connected standbys with distinct application_name values and has %d%s",
			ErrNoQuorum, q.ClusterSize, q.ClusterSize/2, memberCount, q.describeUncountedStandbys())
	}
	parsed := parseStandbyNames(q.SynchronousStandbyNames)
	if namedCount := q.countNamedStandbys(parsed.names, 0); namedCount < parsed.requiredCount {
		return fmt.Errorf("%w: synchronous_standby_names %q needs %d connected standbys and has %d%s",
			ErrNoQuorum, q.SynchronousStandbyNames, parsed.requiredCount, namedCount, q.describeUncountedStandbys())
	}
	return nil
}

// hasFlushed reports whether both a majority and the required number of
// synchronous standbys have flushed lsn.
func (q Quorum) hasFlushed(lsn LSN) bool {
	parsed := parseStandbyNames(q.SynchronousStandbyNames)
	return q.MajorityLSN >= lsn && q.countNamedStandbys(parsed.names, lsn) >= parsed.requiredCount
}

// HasWildcard reports whether every replication client matches synchronous_standby_names.
func (q Quorum) HasWildcard() bool {
	return slices.Contains(parseStandbyNames(q.SynchronousStandbyNames).names, anyStandby)
}

// GetAcknowledgeableLSN returns the highest flush position that a replication client which is
// no standby may report. With a wildcard, that report releases commits, so the required number
// of real standbys must have flushed the position as well as a majority. It is 0 if there is none.
func (q Quorum) GetAcknowledgeableLSN() LSN {
	if !q.HasWildcard() {
		return q.MajorityLSN
	}
	requiredCount := parseStandbyNames(q.SynchronousStandbyNames).requiredCount
	if len(q.Standbys) < requiredCount {
		return 0
	}
	return min(q.MajorityLSN, q.Standbys[requiredCount-1].FlushLSN)
}

func (q Quorum) countNamedStandbys(names []string, minFlushLSN LSN) (count int) {
	for _, standby := range q.Standbys {
		if standby.FlushLSN >= minFlushLSN && (slices.Contains(names, standby.Name) && !standby.IsUncounted || slices.Contains(names, anyStandby)) {
			count++
		}
	}
	return count
}
