package incremental

import (
	"maps"
	"slices"
	"time"

	"github.com/pgland/pgland/internal/sql/relational"
)

// Result has, for each key with output, the values from which that output is
// computed. The zero value is empty.
type Result struct {
	groups map[string]group
	// firstUpdatedAt and updatedAt are the times of the first and the last update.
	firstUpdatedAt time.Time
	updatedAt      time.Time
}

// group has the digests of the rows of one key. Copies of a Result share its slices.
type group struct {
	key       relational.Row
	digests   []string
	changedAt time.Time
}

// Add adds the rows that the SQL of [View.FormatExecution] has returned.
func (r *Result) Add(entries []relational.Row) {
	if r.groups == nil {
		r.groups = make(map[string]group, len(entries))
	}
	for _, entry := range entries {
		key := entry[:len(entry)-1]
		encoded := key.Encode()
		r.groups[encoded] = group{key: key, digests: append(r.groups[encoded].digests, entry[len(key):].Encode())}
	}
}

func (r *Result) listKeys() []relational.Row {
	keys := make([]relational.Row, 0, len(r.groups))
	for _, encoded := range slices.Sorted(maps.Keys(r.groups)) {
		keys = append(keys, r.groups[encoded].key)
	}
	return keys
}

func (g group) hasDigestsOf(other group) bool {
	return slices.Equal(g.digests, other.digests) || slices.Equal(slices.Sorted(slices.Values(g.digests)), slices.Sorted(slices.Values(other.digests)))
}
