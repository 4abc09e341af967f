package series_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/series"
	"github.com/pgland/pgland/model"
)

// newPart takes an ID that is its predecessor's followed by one letter. outcome is "", "landed" or a reason.
func newPart(id string, keyCount int64, outcome string, decisionSecond int64) series.Part {
	part := series.Part{
		Part:  store.Part{ID: id, AfterID: id[:len(id)-1], Number: len(id), Chance: 1, WriteCount: keyCount, DecidedAt: new(time.Unix(decisionSecond, 0))},
		Range: &series.KeyRange{KeyCount: keyCount, IsLast: id[len(id)-1] == 'z'},
	}
	if outcome == "landed" {
		part.Verdict = model.StateLanded
	} else if outcome != "" {
		part.Verdict = model.StateRefused
		part.Reason = model.Reason(outcome)
	}
	return part
}

func describeStep(step series.Step) string {
	switch {
	case step.IsComplete:
		return "complete"
	case step.FailedID != "":
		return "stop at " + step.FailedID
	case step.KeyCount > 0:
		return fmt.Sprintf("add %d after %q", step.KeyCount, step.Previous.ID)
	}
	return "wait"
}

func TestFindNextStep(t *testing.T) {
	t.Parallel()
	// The SQL takes 250 ms for 5,000 writes.
	rehearsed := model.Result{Tables: []model.TableResult{{Updated: 1_000_000}}, DurationMilliseconds: 50_000}
	landed := newPart("a", 1000, "landed", 5)
	risky := landed
	risky.Chance = 0.449
	sparse := newPart("a", 150_000, "landed", 5)
	sparse.WriteCount = 0
	newOpenPart := func(id string) series.Part { return newPart(id, 1000, "", 0) }
	for name, current := range map[string]struct {
		parts    []series.Part
		expected string
	}{
		"start":                 {nil, `add 500 after ""`},
		"growth":                {[]series.Part{landed, newOpenPart("ab")}, `add 2000 after "ab"`},
		"time limit":            {[]series.Part{newPart("a", 4000, "landed", 5)}, `add 5000 after "a"`},
		"low chance":            {[]series.Part{risky}, `add 499 after "a"`},
		"no writes":             {[]series.Part{sparse}, `add 200000 after "a"`},
		"enough open parts":     {[]series.Part{newOpenPart("a"), newOpenPart("ab"), newOpenPart("abc"), newOpenPart("abcd")}, "wait"},
		"last part is open":     {[]series.Part{landed, newOpenPart("az")}, "wait"},
		"last part has landed":  {[]series.Part{newPart("az", 1000, "landed", 5)}, "complete"},
		"contention":            {[]series.Part{landed, newPart("ab", 1000, "contention", 6), newOpenPart("abc")}, `add 250 after "a"`},
		"after a division":      {[]series.Part{landed, newPart("ab", 1000, "contention", 6), newOpenPart("abc"), newPart("ad", 250, "", 0)}, `add 250 after "ad"`},
		"contention on one key": {[]series.Part{landed, newPart("ab", 1, "contention", 6)}, "stop at ab"},
		"failed check":          {[]series.Part{landed, newPart("ab", 1000, "check_failed", 6)}, "stop at ab"},
		"failure ahead":         {[]series.Part{landed, newOpenPart("ab"), newPart("abc", 1000, "check_failed", 6)}, "wait"},
		"outdated failure":      {[]series.Part{landed, newPart("ab", 1000, "check_failed", 4)}, `add 1000 after "a"`},
		"cancelled part":        {[]series.Part{landed, newPart("ab", 1000, "cancelled", 4)}, "stop at ab"},
	} {
		assert.Equal(t, current.expected, describeStep(series.FindNextStep(current.parts, rehearsed)), name)
	}
}
