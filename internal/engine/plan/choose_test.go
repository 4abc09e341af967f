package plan

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var rewritesFiles = flag.Bool("rewrite", false, "replace the expected plans in testdata")

func newLoad() Load {
	return Load{WaitLimit: 30 * time.Millisecond, FenceTimeout: 30 * time.Millisecond, TransactionTimeout: 2 * time.Minute, CommitRate: 1000, CanVerify: true}
}

// parseInputs reads lines of the form "step|shadow|load Field=value ...".
func parseInputs(t *testing.T, text string) (Evidence, Load) {
	t.Helper()
	var evidence Evidence
	load := newLoad()
	for line := range strings.Lines(text) {
		kind, fields, _ := strings.Cut(line, " ")
		switch kind {
		case "step":
			var step Step
			var stepLoad StepLoad
			setFields(t, fields, &step, &stepLoad)
			evidence.Steps = append(evidence.Steps, step)
			load.Steps = append(load.Steps, stepLoad)
		case "shadow":
			evidence.Shadow = &Shadow{MinDuration: 2 * time.Second}
			setFields(t, fields, evidence.Shadow)
		case "load":
			setFields(t, fields, &load)
		default:
			require.Equal(t, "#", kind)
		}
	}
	return evidence, load
}

func setFields(t *testing.T, fields string, targets ...any) {
	t.Helper()
	for assignment := range strings.FieldsSeq(fields) {
		name, text, _ := strings.Cut(assignment, "=")
		var field reflect.Value
		for index := 0; !field.IsValid(); index++ {
			require.Less(t, index, len(targets), "unknown field %s", name)
			field = reflect.ValueOf(targets[index]).Elem().FieldByName(name)
		}
		for item := range strings.SplitSeq(text, ",") {
			require.NoError(t, parseValue(item, field.Addr().Interface()), assignment)
		}
	}
}

func parseValue(text string, destination any) (err error) {
	var first, second int
	switch value := destination.(type) {
	case *bool:
		*value = text != "false"
	case *time.Duration:
		*value, err = time.ParseDuration(text)
	case *[]int:
		first, err = strconv.Atoi(text)
		*value = append(*value, first)
	case *AgeHistogram:
		_, err = fmt.Sscanf(text, "%d:%d", &first, &second)
		value.RowCounts[first] = second
		if first < int(LevelCold) {
			value.Horizon = Level(first) + 1
		}
	default:
		_, err = fmt.Sscan(text, value)
	}
	return err
}

func formatPlan(chosen Plan) string {
	names := []string{"prepare", "cold", "warm", "fence"}
	var text strings.Builder
	fmt.Fprintf(&text, "%s, chance %.2f\n", chosen.Strategy, chosen.Chance)
	for index, placement := range chosen.Steps {
		fmt.Fprintf(&text, "%d: %s", index, names[placement.First])
		if placement.IsDivided() {
			fmt.Fprintf(&text, " to %s", names[placement.Last])
		}
		if placement.UsesView {
			text.WriteString(", by view")
		}
		text.WriteString("\n")
	}
	if chosen.HasAlternative {
		text.WriteString("can also land in place\n")
	}
	if chosen.Risk.Hazard > 1 {
		fmt.Fprintf(&text, "risk: %s in step %d\n", chosen.Risk.Kind, chosen.Risk.StepIndex)
	}
	return text.String()
}

// Each case in testdata has inputs, a line "----", and the expected plan.
func TestChoose(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		expected, err := os.ReadFile(path)
		require.NoError(t, err)
		var cases []string
		for text := range strings.SplitSeq(string(expected), "\n\n") {
			inputs, _, _ := strings.Cut(text, "----")
			cases = append(cases, inputs+"----\n"+formatPlan(Choose(parseInputs(t, inputs))))
		}
		actual := strings.Join(cases, "\n")
		if *rewritesFiles {
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o644))
			continue
		}
		assert.Equal(t, string(expected), actual, path)
	}
}

func TestFewOverrunsDoNotCauseALongVerification(t *testing.T) {
	t.Parallel()
	evidence, load := parseInputs(t, `step Duration=5ms KeyedDuration=5ms LocksRows CanDivide HasAnchor LocksAnchor Anchor=8:3
step IsQuery Duration=100s ScanDuration=100s KeyedDuration=5ms FixedDuration=5ms CanRepair Predecessors=0 ConflictRate=1000`)
	fenced := Placement{First: PhaseFence, Last: PhaseFence}
	evidence.Verified = []Schedule{{Steps: []Placement{fenced, {First: PhaseFence, Last: PhaseFence, UsesView: true}}, Order: []int{0, 1}}}
	load.VerificationDuration = 5 * time.Minute
	load.OverrunCount = 5
	assert.Equal(t, evidence.Verified[0], Choose(evidence, load).Schedule)
	load.OverrunCount = 40
	assert.False(t, Choose(evidence, load).IsVerified)
}

func drawInputs(t *rapid.T) (Evidence, Load) {
	durations := rapid.SampledFrom([]time.Duration{0, time.Millisecond, 8 * time.Millisecond, 50 * time.Millisecond, time.Second})
	rates := rapid.SampledFrom([]float64{0, 0, 1, 1000})
	drawFlag := func() bool { return rapid.Bool().Draw(t, "flag") }
	var evidence Evidence
	load := newLoad()
	load.OverrunCount = rapid.IntRange(0, 3).Draw(t, "overrun count")
	statementCount := rapid.IntRange(1, 5).Draw(t, "statement count")
	for index := range statementCount + 2 {
		step := Step{
			IsQuery: index >= statementCount, Duration: durations.Draw(t, "duration"), KeyedDuration: durations.Draw(t, "keyed duration"),
			CanRepair: drawFlag(), CanRestrictEarly: index < statementCount && drawFlag(), CanDivide: drawFlag(), HasAnchor: drawFlag(), LocksRows: drawFlag(),
		}
		step.LocksAnchor = step.LocksRows
		for earlier := range min(index, statementCount) {
			if drawFlag() {
				step.AlignedPredecessors = append(step.AlignedPredecessors, earlier)
			} else if drawFlag() {
				step.Predecessors = append(step.Predecessors, earlier)
			}
		}
		stepLoad := StepLoad{ConflictRate: rates.Draw(t, "rate"), PartConflictRate: rates.Draw(t, "keyed rate")}
		for _, level := range rapid.SliceOfN(rapid.IntRange(0, int(LevelCold)), 0, 3).Draw(t, "levels") {
			stepLoad.Anchor.RowCounts[level] = 1 + level*level
		}
		evidence.Steps = append(evidence.Steps, step)
		load.Steps = append(load.Steps, stepLoad)
	}
	return evidence, load
}

func TestEveryPlanKeepsTheInvariants(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		evidence, load := drawInputs(t)
		evidence.Verified = []Schedule{Choose(evidence, load).Schedule}
		require.True(t, Choose(evidence, load).IsVerified)
		slices.Reverse(load.Steps)
		load.CanVerify = rapid.Bool().Draw(t, "can verify")
		chosen := Choose(evidence, load)
		require.True(t, chosen.IsVerified || load.CanVerify)
		require.LessOrEqual(t, chosen.Chance, 1.0)
		for index, step := range evidence.Steps {
			placement := chosen.Steps[index]
			require.LessOrEqual(t, placement.First, placement.Last)
			require.True(t, step.CanDivide || !placement.IsDivided())
			require.True(t, !placement.UsesView || step.CanRepair && (step.CanRestrictEarly || placement.First == PhaseFence))
			for _, earlier := range slices.Concat(step.Predecessors, step.AlignedPredecessors) {
				require.Less(t, slices.Index(chosen.Order, earlier), slices.Index(chosen.Order, index))
			}
			for _, earlier := range step.Predecessors {
				require.LessOrEqual(t, chosen.Steps[earlier].Last, placement.First)
				require.True(t, !step.IsQuery || placement.First >= PhaseWarm)
			}
			for _, earlier := range step.AlignedPredecessors {
				require.LessOrEqual(t, chosen.Steps[earlier].Last, placement.Last)
				for level := range LevelCold + 1 {
					require.True(t, step.IsQuery || chosen.GetPhase(earlier, level) <= chosen.GetPhase(index, level))
				}
			}
		}
	})
}

func TestOnlyAnEqualSequenceIsVerified(t *testing.T) {
	t.Parallel()
	cold := Placement{First: PhaseCold, Last: PhaseCold}
	warm := Placement{First: PhaseWarm, Last: PhaseWarm}
	fenced := Placement{First: PhaseFence, Last: PhaseFence}
	newSchedule := func(placements ...Placement) Schedule { return Schedule{Steps: placements, Order: []int{0, 1, 2}} }
	evidence := Evidence{Steps: []Step{{}, {}, {IsQuery: true}}, Verified: []Schedule{newSchedule(fenced, cold, fenced)}}
	for placements, expected := range map[[3]Placement]bool{
		{cold, warm, fenced}: true,
		{warm, cold, warm}:   true,
		{fenced, cold, warm}: false,
		{fenced, fenced, {}}: false,
		{{}, {}, {}}:         false, // The check precedes the deferred triggers.
		{cold, {First: PhaseCold, Last: PhaseFence}, fenced}:                false,
		{cold, cold, {First: PhaseFence, Last: PhaseFence, UsesView: true}}: false,
	} {
		assert.Equal(t, expected, evidence.isVerified(newSchedule(placements[:]...)), placements)
	}
}

// The rows have Zipf rates, and each age is drawn from its row's exponential distribution.
func TestAgesEstimateTheRateOfTheColderRows(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var ages AgeHistogram
	var rates [LevelCold + 1]float64
	for rank := 1; rank <= 50_000; rank++ {
		rate := 200 / math.Pow(float64(rank), 1.05)
		level := GetLevel(random.ExpFloat64() / rate)
		ages.RowCounts[level]++
		rates[level] += rate
	}
	expected := 0.0
	for level := LevelCold; level >= 4; level-- {
		expected += rates[level]
		if level < 12 {
			assert.InEpsilon(t, expected, ages.getRateFrom(level), 0.3, "level %d", level)
		}
	}
}
