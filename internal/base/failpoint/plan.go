package failpoint

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

const (
	// ControllerVariable is the environment variable with the controller's base URL.
	ControllerVariable = "PGLAND_FAILPOINT_URL"
	// PointPath precedes a failpoint's name in the request that reports that point.
	PointPath = "/points/"
	// PlanPath returns the current [ForcedPlan] as JSON.
	PlanPath = "/plan"
	// ShadowTitleSuffix forces the shadow strategy when a proposal's title ends with it.
	ShadowTitleSuffix = " (forced to shadow)"
)

// ForcedPlan replaces the estimates from which a landing's plan is chosen. It
// must never override a condition that the plan's correctness depends on.
type ForcedPlan struct {
	// Strategy is "direct", "optimistic" or "shadow". A proposal to which
	// "shadow" does not apply lands as under "optimistic".
	Strategy string `json:"strategy"`
	// Seed determines the results of [ForcedPlan.DrawBoolean].
	Seed uint64 `json:"seed"`
	// BatchRowCount, unless it is 0, is the number of rows or keys in each batch, round and chunk of "shadow".
	BatchRowCount int `json:"batch_row_count"`
	// PrefersBarrier replaces the measurement of slow commits.
	PrefersBarrier bool `json:"prefers_barrier"`
	// MaxProbeRows, unless it is 0, limits the rows of each probe for the early steps of a landing.
	MaxProbeRows int `json:"max_probe_rows"`
}

// DrawBoolean makes a decision that measurements would otherwise make, such as
// whether a step is slow or a row is busy. Equal keys give equal results.
func (p *ForcedPlan) DrawBoolean(keys ...any) bool {
	return xxhash.Sum64String(fmt.Sprint(p.Seed, keys))%2 == 0
}
