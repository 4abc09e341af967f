package model

import "time"

// BranchHostState says whether a branch host accepts new branches.
type BranchHostState string

// Only a host in BranchHostReady opens branches.
const (
	// BranchHostSeeding means that the host is taking a base backup.
	BranchHostSeeding BranchHostState = "seeding"
	// BranchHostCatchingUp means that the host's copy is behind the primary.
	BranchHostCatchingUp BranchHostState = "catching_up"
	BranchHostReady      BranchHostState = "ready"
	// BranchHostDraining means that the host keeps its branches and opens no more.
	BranchHostDraining BranchHostState = "draining"
	// BranchHostOffline means that the host's heartbeat has stopped.
	BranchHostOffline BranchHostState = "offline"
)

// BranchHost is the last heartbeat of one branch host.
type BranchHost struct {
	Name  string          `json:"name"`
	URL   string          `json:"url"`
	State BranchHostState `json:"state" enum:"seeding,catching_up,ready,draining,offline"`
	// Detail explains a State other than ready, or why a ready host opens no branch.
	Detail string `json:"detail,omitempty"`
	// Storage is "pages", "btrfs", "reflink" or "copy".
	Storage string `json:"storage"`
	// Upstream is the host from which this host receives WAL. It is empty if
	// that is the primary.
	Upstream       string `json:"upstream,omitempty"`
	BranchCount    int    `json:"branch_count"`
	MaxBranchCount int    `json:"max_branch_count"`
	FreeBytes      int64  `json:"free_bytes"`
	// Snapshot is the position of the host's ready snapshot.
	Snapshot    BranchPoint `json:"snapshot,omitzero"`
	HeartbeatAt time.Time   `json:"heartbeat_at"`
}
