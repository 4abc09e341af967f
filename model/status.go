package model

import "time"

// Status is the state of a whole installation. Every server reports the same.
type Status struct {
	// Problems lists what currently keeps proposals from landing or effects from
	// being delivered. It is empty for a healthy installation.
	Problems []string `json:"problems"`
	// Leader is the name of the server that lands proposals. It is empty during
	// an election.
	Leader string `json:"leader"`
	// Idle is true from idle_timeout after the last proposal until the next one can start. The change feed is then stopped.
	Idle bool `json:"idle"`
	// FeedStreaming is true while the leader's change feed has coverage.
	FeedStreaming bool            `json:"feed_streaming"`
	Servers       []ServerStatus  `json:"servers"`
	Quorum        QuorumStatus    `json:"quorum"`
	BranchHosts   []BranchHost    `json:"branch_hosts"`
	NodeAgent     NodeAgentStatus `json:"node_agent"`
	// OpenProposals counts the proposals in each open state that has any.
	OpenProposals map[State]int64 `json:"open_proposals"`
	Effects       DeliveryCounts  `json:"effects"`
	// Freeze is nil unless landings are frozen.
	Freeze  *Freeze  `json:"freeze,omitempty"`
	Windows []Window `json:"windows,omitempty"`
}

// NodeAgentStatus is the state of the node agent on the primary.
type NodeAgentStatus struct {
	// Active is true if fences get a real-time priority. Otherwise Problem says why not.
	Active  bool   `json:"active"`
	Problem string `json:"problem,omitempty"`
	// CPUPressurePercent and IOPressurePercent are the shares of the last 0.2 s in which
	// some process on the primary waited for that resource.
	CPUPressurePercent int `json:"cpu_pressure_percent"`
	IOPressurePercent  int `json:"io_pressure_percent"`
}

// ServerStatus is the last heartbeat of one server.
type ServerStatus struct {
	Name        string    `json:"name"`
	Alive       bool      `json:"alive"`
	HeartbeatAt time.Time `json:"heartbeat_at"`
}

// QuorumStatus is the state of replication as the primary sees it.
type QuorumStatus struct {
	// Available is true if the settings and the connected standbys can make a
	// commit durable on a majority of the ClusterSize nodes.
	Available   bool            `json:"available"`
	ClusterSize int             `json:"cluster_size"`
	Primary     string          `json:"primary"`
	Timeline    uint32          `json:"timeline"`
	Standbys    []StandbyStatus `json:"standbys"`
}

// StandbyStatus is one connected standby.
type StandbyStatus struct {
	Name string `json:"name"`
	// LagBytes is the amount of WAL that the primary has flushed and the standby has not.
	LagBytes uint64 `json:"lag_bytes"`
}
