package primary

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// connectionOptionPatterns find the name under which a WAL receiver has connected, in the order of precedence.
// pg_stat_wal_receiver.conninfo has every option as keyword=value, without quotes.
var connectionOptionPatterns = []*regexp.Regexp{
	regexp.MustCompile(` application_name=(.*?)(?: [a-z_]+=|$)`),
	regexp.MustCompile(` fallback_application_name=(.*?)(?: [a-z_]+=|$)`),
}

// parseStreamingName returns the application_name in lower case of the WAL receiver with this conninfo, or "".
func parseStreamingName(conninfo string) (name string) {
	for _, pattern := range connectionOptionPatterns {
		if match := pattern.FindStringSubmatch(conninfo); match != nil {
			name = cmp.Or(name, strings.ToLower(match[1]))
		}
	}
	return name
}

// listedNodes is what the last probes showed of the hosts in the Pool's URL.
type listedNodes struct {
	hostCount int
	// streamingCounts has the number of hosts that receive WAL under each application_name.
	streamingCounts map[string]int
	// receivedLSNs has the highest position of the primary's timeline that those hosts have reported as flushed.
	receivedLSNs map[string]LSN
	sharedNames  *sync.Map
}

func (p *Pool) getListedNodes() listedNodes {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	nodes := listedNodes{hostCount: len(p.hosts), streamingCounts: map[string]int{}, receivedLSNs: map[string]LSN{}, sharedNames: &p.sharedNames}
	for _, host := range p.hosts {
		name := host.state.streamingName
		if name == "" {
			continue
		}
		nodes.streamingCounts[name]++
		if p.current != nil && host.state.receivedTimeline == p.current.timeline {
			nodes.receivedLSNs[name] = max(nodes.receivedLSNs[name], host.state.receivedLSN)
		}
	}
	return nodes
}

// discountUnlistedSenders lowers the FlushLSN of a name that other replicas share with listed nodes to a position that one of those nodes has reported.
//
// A node that reports to stream can have lost its sender. So a name stays shared until its node has received WAL that was written after the surplus had ended.
func (q Quorum) discountUnlistedSenders(nodes listedNodes) {
	for index, standby := range q.Standbys {
		listedCount := nodes.streamingCounts[standby.Name]
		stored, _ := nodes.sharedNames.Load(standby.Name)
		surplusEnd, isShared := stored.(LSN)
		switch {
		case listedCount > 0 && listedCount < len(standby.SenderLSNs):
			nodes.sharedNames.Store(standby.Name, LSN(0))
		case !isShared:
			continue
		case surplusEnd == 0 || listedCount == 0:
			nodes.sharedNames.Store(standby.Name, q.FlushLSN)
		case nodes.receivedLSNs[standby.Name] > surplusEnd:
			nodes.sharedNames.CompareAndDelete(standby.Name, surplusEnd)
		}
		q.Standbys[index].FlushLSN = min(standby.FlushLSN, nodes.receivedLSNs[standby.Name])
	}
	slices.SortStableFunc(q.Standbys, func(left, right Standby) int { return cmp.Compare(right.FlushLSN, left.FlushLSN) })
}

// markUncountedStandbys sets IsUncounted for each standby that may be outside the cluster.
//
// A standby is a member if it is a listed node, or if synchronousNames has it and no other replica has used that name.
// If more nodes are listed than the cluster has, any of the latter can be the surplus, so those that have flushed the most do not count.
func (q Quorum) markUncountedStandbys(synchronousNames []string, nodes listedNodes) {
	surplusCount := nodes.hostCount - q.ClusterSize
	for index, standby := range q.Standbys {
		_, isShared := nodes.sharedNames.Load(standby.Name)
		switch {
		case slices.Contains(synchronousNames, standby.Name) && (!isShared || nodes.streamingCounts[standby.Name] > 0):
		case nodes.streamingCounts[standby.Name] == 0:
			q.Standbys[index].IsUncounted = true
		case surplusCount > 0:
			q.Standbys[index].IsUncounted = true
			surplusCount--
		}
	}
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
	return ", not counting " + strings.Join(names, ", ") + " (a standby counts if synchronous_standby_names names it and no other replica has had its name, " +
		"or if it answers at an address in database_url and that lists no more nodes than the cluster has)"
}
