package shadow_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/engine/shadow"
	"github.com/pgland/pgland/internal/sql/footprint"
	"github.com/pgland/pgland/model"
)

func TestIsSmallChange(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stepCount    int
		stepDuration time.Duration
		updateCount  int64
		isKeyed      bool
		expected     bool
	}{
		"a keyed row on a cold branch": {1, time.Second, 1, true, true},
		"many keyed rows":              {1, time.Second, 1000, true, false},
		"a slow search for one row":    {1, time.Second, 1, false, false},
		"many single-row updates":      {150, time.Millisecond, 150, false, true},
		"many slow searches":           {150, time.Second, 150, false, false},
		"many batches":                 {150, time.Millisecond, 15_000, false, false},
	} {
		rehearsed := &rehearsal.Rehearsal{
			Result:   model.Result{Tables: []model.TableResult{{Updated: test.updateCount}}},
			Evidence: rehearsal.Evidence{Durations: slices.Repeat([]time.Duration{test.stepDuration}, test.stepCount), Footprint: &footprint.Footprint{IsKeyed: test.isKeyed}},
		}
		assert.Equal(t, test.expected, shadow.IsSmallChange(rehearsed), name)
	}
}
