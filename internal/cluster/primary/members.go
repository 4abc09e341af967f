package primary

// An application_name is no identity, and the primary cannot tell which node is behind a WAL sender. A sender is
// identified as that of a node in the Pool's URL as follows:
//
//  1. A probe shows that the node's WAL receiver streams under the name, from the primary's address. A receiver process has one connection.
//  2. A later query lists the senders with that name, and the primary's flush position.
//  3. A later probe shows that the same receiver has flushed WAL beyond that position. So its sender was in the list.
//
// The senders are identified once there are as many such receivers. Until then, the name has only the position that a probe reports.
// That is permanent for a receiver with another upstream address, which can be that of a proxy or of a cascading standby.

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// connectionOptionPatterns find the name under which a WAL receiver has connected, in the order of precedence.
// pg_stat_wal_receiver.conninfo has every option as keyword=value, without quotes, and in the order of libpq.
var connectionOptionPatterns = []*regexp.Regexp{
	regexp.MustCompile(`(?s) application_name=(.*?)(?: fallback_application_name=|$)`),
	regexp.MustCompile(`(?s) fallback_application_name=(.*?)(?: (?:keepalives[a-z_]*|tcp_user_timeout|sslmode)=|$)`),
}

// maxNameLength is the length to which PostgreSQL truncates an application_name.
const maxNameLength = 63

// parseStreamingName returns the application_name in lower case that the primary shows for the WAL receiver with this conninfo, or "".
func parseStreamingName(conninfo []byte) string {
	var name strings.Builder
	for _, pattern := range connectionOptionPatterns {
		match := pattern.FindSubmatch(conninfo)
		if match == nil || name.Len() > 0 {
			continue
		}
		for _, character := range match[1] {
			if character < ' ' || character > '~' {
				fmt.Fprintf(&name, `\x%02x`, character)
			} else {
				name.WriteByte(character)
			}
		}
	}
	return strings.ToLower(name.String()[:min(name.Len(), maxNameLength)])
}

// receiver is the WAL receiver of a host in the Pool's URL.
type receiver struct {
	address   string
	processID int32
	// followsPrimary is true if it has connected to the primary's address in the URL, or to the one at which the primary accepts probes.
	followsPrimary bool
}

// listedNodes is what the last probes showed of the hosts in the Pool's URL.
type listedNodes struct {
	hostCount int
	// receivedLSNs has, by application_name, each receiver's flush position on the primary's timeline, or 0.
	receivedLSNs map[string]map[receiver]LSN
}

func (p *Pool) getListedNodes() listedNodes {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	nodes := listedNodes{hostCount: len(p.hosts), receivedLSNs: map[string]map[receiver]LSN{}}
	for _, host := range p.hosts {
		name := host.state.streamingName
		if name == "" {
			continue
		}
		if nodes.receivedLSNs[name] == nil {
			nodes.receivedLSNs[name] = map[receiver]LSN{}
		}
		var receivedLSN LSN
		if p.current != nil && host.state.receivedTimeline == p.current.timeline {
			receivedLSN = host.state.receivedLSN
		}
		followsPrimary := p.current != nil && slices.Contains([]string{p.current.host.address, p.current.host.state.serverAddress}, host.state.upstreamAddress)
		nodes.receivedLSNs[name][receiver{host.address, host.state.receiverID, followsPrimary}] = receivedLSN
	}
	return nodes
}

// senderObservation is the result of steps 1 and 2 for one application_name.
type senderObservation struct {
	senderIDs    []string
	receivers    map[receiver]LSN
	flushLSN     LSN
	isIdentified bool
}

// senderObservations has the last observation of each application_name.
type senderObservations struct {
	mutex  sync.Mutex
	byName map[string]senderObservation
}

// identifySenders reports whether every sender of standby belongs to a listed node. earlier preceded the query
// that returned standby and flushLSN, and later followed it.
func (o *senderObservations) identifySenders(standby Standby, flushLSN LSN, earlier, later listedNodes) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	observed := o.byName[standby.Name]
	hasSameSenders := slices.Equal(observed.senderIDs, standby.SenderIDs)
	if hasSameSenders && observed.isIdentified {
		return true
	}
	remainingCount, advancedCount := 0, 0
	for current, receivedLSN := range later.receivedLSNs[standby.Name] {
		if _, isObserved := observed.receivers[current]; isObserved && current.followsPrimary {
			remainingCount++
			if receivedLSN > observed.flushLSN {
				advancedCount++
			}
		}
	}
	if hasSameSenders && remainingCount >= len(standby.SenderIDs) {
		observed.isIdentified = advancedCount >= len(standby.SenderIDs)
	} else {
		observed = senderObservation{senderIDs: standby.SenderIDs, receivers: earlier.receivedLSNs[standby.Name], flushLSN: flushLSN}
	}
	if o.byName == nil {
		o.byName = map[string]senderObservation{}
	}
	o.byName[standby.Name] = observed
	return observed.isIdentified
}

// WithTrustedStandbyNames counts every replica whose name is in synchronous_standby_names, whether or not a listed node answers.
// It is for a caller that confirms nothing.
func WithTrustedStandbyNames() Option {
	return func(pool *Pool) { pool.trustsStandbyNames = true }
}

// markMembers sets IsUncounted for each standby of quorum that may be outside the cluster, and lowers the FlushLSN of one whose
// senders are not identified. earlier preceded the query that returned quorum.
//
// If more nodes are listed than the cluster has, any that synchronousNames lacks can be the surplus, so those that have flushed the most do not count.
func (p *Pool) markMembers(quorum Quorum, synchronousNames []string, earlier listedNodes) {
	later := p.getListedNodes()
	for index, standby := range quorum.Standbys {
		quorum.Standbys[index].SenderLSN = standby.FlushLSN
		receivedLSNs := slices.Collect(maps.Values(later.receivedLSNs[standby.Name]))
		switch {
		case p.trustsStandbyNames && slices.Contains(synchronousNames, standby.Name):
		case p.senders.identifySenders(standby, quorum.FlushLSN, earlier, later):
		case len(receivedLSNs) == 0:
			quorum.Standbys[index].IsUncounted = true
		default:
			quorum.Standbys[index].FlushLSN = min(standby.FlushLSN, slices.Max(receivedLSNs))
		}
	}
	slices.SortStableFunc(quorum.Standbys, func(left, right Standby) int { return cmp.Compare(right.FlushLSN, left.FlushLSN) })
	surplusCount := later.hostCount - quorum.ClusterSize
	for index, standby := range quorum.Standbys {
		if surplusCount > 0 && !standby.IsUncounted && !slices.Contains(synchronousNames, standby.Name) {
			quorum.Standbys[index].IsUncounted = true
			surplusCount--
		}
	}
}

// awaitsProbe reports whether only a probe is missing for a standby of q to count for lsn.
func (q Quorum) awaitsProbe(lsn LSN) bool {
	return slices.ContainsFunc(q.Standbys, func(standby Standby) bool { return standby.FlushLSN < lsn && lsn <= standby.SenderLSN })
}

// listMembers returns the standbys that count towards a majority, by descending FlushLSN.
func (q Quorum) listMembers() []Standby {
	return slices.DeleteFunc(slices.Clone(q.Standbys), func(standby Standby) bool { return standby.IsUncounted })
}

// describeUncountedStandbys returns the end of an error message that names them, or "" if there are none.
func (q Quorum) describeUncountedStandbys() string {
	var names []string
	for _, standby := range q.Standbys {
		if standby.IsUncounted {
			names = append(names, standby.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return ", not counting " + strings.Join(names, ", ") + " (a standby counts only if it answers at an address in database_url, so list every node of the cluster there, and no other)"
}
