package checker

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/dev/receiver"
	"github.com/pgland/pgland/internal/testing/checker/commitlog"
	"github.com/pgland/pgland/internal/testing/checker/replay"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestCheckerImportsNoLandingLogic(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "./...").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "pgland/client\n")
	for _, name := range []string{"proposal", "footprint", "seal", "changefeed", "execution", "landing", "store", "scheduler", "outbox", "primary", "catalog"} {
		require.NotContains(t, string(output), "pgland/internal/"+name)
	}
}

func TestCheckDeliveries(t *testing.T) {
	t.Parallel()
	early, late := time.Now(), time.Now().Add(time.Minute)
	webhook := receiver.Delivery{Destination: "webhook", IdempotencyKey: "k", Payload: []byte(`{"a":1}`), ReceivedAt: late}
	email := receiver.Delivery{Destination: "email", IdempotencyKey: "k", Payload: []byte(`{"to":"x"}`), ReceivedAt: late}
	facts := &logFacts{effects: map[effectKey]expectedEffect{
		{"webhook", "k"}: {commit: 100, payload: normalizePayload("webhook", []byte(`{"a": 1}`))},
		{"email", "k"}:   {commit: 100, payload: normalizePayload("email", email.Payload)},
	}}
	lagging := &positionLog{samples: []positionSample{{early.Add(time.Second), 99}, {late.Add(time.Second), 100}}}
	silent := &positionLog{samples: []positionSample{{late, unknownPosition}}}
	for expected, deliveries := range map[string][]receiver.Delivery{
		"":                         {webhook, webhook, email},
		"arrived again":            {email, email},
		"no landed proposal":       {{Destination: "webhook", IdempotencyKey: "other", ReceivedAt: late}},
		"arrived with the payload": {{Destination: "webhook", IdempotencyKey: "k", Payload: []byte(`{"a":2}`), ReceivedAt: late}},
		"before a majority":        {{Destination: "webhook", IdempotencyKey: "k", Payload: webhook.Payload, ReceivedAt: early}},
	} {
		checker := &Checker{positions: []*positionLog{silent, lagging, lagging}}
		checker.checkDeliveries(facts, deliveries, &Report{})
		if expected == "" {
			require.Empty(t, checker.violations.violations)
		} else {
			require.Len(t, checker.violations.violations, 1, expected)
			require.Contains(t, checker.violations.violations[0].Message, expected)
		}
	}
}

func TestChangedVerdictAndCustomerErrorsAreViolations(t *testing.T) {
	t.Parallel()
	checker := &Checker{history: newHistory(), config: Config{ExpectedErrorCodes: []string{"57P01"}}}
	for _, state := range []model.State{model.StateLanding, model.StateLanded, model.StateLanded, model.StateRefused} {
		checker.RecordProposal("", &model.Proposal{ID: "p", State: state})
	}
	for _, code := range []string{"40001", "57P01", "40P01", "57014"} {
		checker.RecordCustomerError(code)
	}
	require.Equal(t, map[Promise]int{PromiseOneVerdict: 1, PromiseCustomerWait: 2}, checker.violations.counts)
}

func TestDriftIsCountedByRootTableAndDestination(t *testing.T) {
	t.Parallel()
	rehearsed := newRehearsedCounts(&model.Proposal{DriftPercent: 10, Rehearsal: &model.Rehearsal{Result: model.Result{
		Tables: []model.TableResult{{Table: "root", Updated: 19}}, Effects: []model.EffectResult{{Destination: "webhook", Count: 1}},
	}}})
	describe := func(updateCount, deleteCount, effectCount int) string {
		changes := slices.Concat(slices.Repeat([]commitlog.Change{{Table: "leaf", Operation: commitlog.Update}}, updateCount),
			slices.Repeat([]commitlog.Change{{Table: "leaf", Operation: commitlog.Delete}}, deleteCount))
		effects := slices.Repeat([]replay.Effect{{Destination: "webhook"}}, effectCount)
		return rehearsed.describeDrift(countLanded(changes, effects, func(string) string { return "root" }))
	}
	require.Empty(t, describe(20, 0, 2))
	require.Equal(t, "UPDATE root: 17 landed, 19 rehearsed", describe(17, 0, 1))
	require.Equal(t, "DELETE root: 1 landed, 0 rehearsed", describe(19, 1, 1))
	require.Equal(t, "effect webhook: 0 landed, 1 rehearsed", describe(19, 0, 0))
}

func TestWeakRunFails(t *testing.T) {
	t.Parallel()
	checker := &Checker{config: Config{MinLandingCount: 10, MinCustomerWriteRate: 100}}
	report := &Report{DurationSeconds: 10, LandedCount: 10, CustomerWriteCount: 1000, ProbeLandedCount: 1, PrimaryReadCount: 1, StandbyReadCount: 1, Waits: WaitReport{SampleCount: 1}}
	require.Empty(t, checker.listShortfalls(report))
	report.LandedCount, report.CustomerWriteCount = 9, 990
	report.Shortfalls = checker.listShortfalls(report)
	require.ErrorContains(t, report.Err(), "9 proposals landed, fewer than the minimum of 10")
	require.ErrorContains(t, report.Err(), "customers wrote 99 rows/s")
}
