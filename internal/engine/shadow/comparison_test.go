package shadow_test

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/execution"
	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/engine/rehearsal"
	"github.com/pgland/pgland/internal/sql/proposal"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

// Each case alters the rehearsal's outcome, as if staging imitated some SQL wrongly.
func TestComparisonExemptsOnlyGeneratedColumns(t *testing.T) {
	f := newFixture(t, "")
	file, err := proposal.Parse([]byte(`UPDATE customers SET risk = risk + 1, visits = visits + random() * 1000;
		INSERT INTO audit_log (account_id) SELECT id FROM customers;
		-- pgland:effect webhook
		SELECT 'risk-' || id AS idempotency_key, to_jsonb(risk) AS payload FROM pgland_new.customers`))
	require.NoError(t, err)
	for expectedDifference, test := range map[string]struct {
		sql   string
		alter func(*rehearsal.Rehearsal)
	}{
		"":                                 {},
		"the column public.customers.risk": {sql: `UPDATE customers SET risk = -1 WHERE id = 999`},
		"the rows of public.audit_log":     {sql: `UPDATE audit_log SET created_at = clock_timestamp() WHERE account_id = 999`},
		"the effects for webhook":          {alter: func(r *rehearsal.Rehearsal) { r.Effects[999].Payload = []byte("-1") }},
		"the number of updates of public.other": {alter: func(r *rehearsal.Rehearsal) {
			r.Result.Tables = append(r.Result.Tables, model.TableResult{Table: "public.other", Updated: 1})
		}},
	} {
		whole := f.connectRunner()
		_, err := rehearsal.Run(t.Context(), whole, file, acceptEffect, func(rehearsed *rehearsal.Rehearsal) error {
			pgtest.Execute(t, whole.GetConnection(), test.sql)
			if test.alter != nil {
				test.alter(rehearsed)
			}
			assessment, err := f.newAssessor().Assess(t.Context(), whole, rehearsed)
			require.NoError(t, err)
			if expectedDifference == "" {
				assert.Nil(t, assessment.Restriction)
			} else if assert.NotNil(t, assessment.Restriction, expectedDifference) {
				assert.Contains(t, assessment.Restriction.Message, "differs from its rehearsal in "+expectedDifference)
			}
			return nil
		})
		require.NoError(t, err)
		whole.Close()
	}
}

func TestPlanThatWasNotComparedWaitsForAComparison(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint)
	request.Evidence.Shadow.IsCompared = false
	isStaged := make(chan struct{}, 1)
	f.afterProgress = func(progress string) {
		if progress == "staged; comparing the result with the file's on a branch" {
			isStaged <- struct{}{}
		}
	}
	var difference error = &model.Refusal{Reason: model.ReasonUnsupported, Message: "differs"}
	f.stager.Compare = func(context.Context, landing.Request) error {
		<-isStaged
		return difference
	}
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonUnsupported)
	assert.Equal(t, "differs", refusal.Message)
	difference = nil
	f.requireLanded(f.newLanding(request))
}

func TestCheckThatFailsInAComparisonHasItsRows(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint + "-- pgland:check unmarked\nSELECT name FROM markers")
	request.Evidence.Shadow.IsCompared = false
	f.write(`INSERT INTO markers VALUES ('late')`)
	session := f.connectRunner()
	defer session.Close()
	failure := f.newAssessor().RehearseAndCompare(t.Context(), session, request.File, acceptEffect)
	f.stager.Compare = func(context.Context, landing.Request) error { return failure }
	_, result := f.requireRefused(f.newLanding(request), model.ReasonCheckFailed)
	require.NotNil(t, result)
	assert.Equal(t, "late", *result.Checks[0].FailingRows[0]["name"])
}

func TestFailedComparisonEndsStagingAtOnce(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint)
	request.Evidence.Shadow.IsCompared = false
	// Staging would wait for this transaction.
	pgtest.Execute(t, pgtest.Connect(t, f.AppURL), `BEGIN; LOCK accounts IN ROW EXCLUSIVE MODE`)
	f.stager.Compare = func(context.Context, landing.Request) error { return errors.New("no branch") }
	refusal, _ := f.requireRefused(f.newLanding(request), model.ReasonUnsupported)
	assert.Contains(t, refusal.Message, "no branch")
}

// A branch host without CPU time exceeds the statement timeout of any comparison.
func TestLateComparisonIsRepeatedAfterATimeout(t *testing.T) {
	f := newFixture(t, "")
	request := f.submit(addPoint)
	request.Evidence.Shadow.IsCompared = false
	f.stager.Compare = func(ctx context.Context, request landing.Request) error {
		assessor := f.newAssessor()
		if f.comparisonCount.Add(1) > 1 {
			return nil
		}
		assessor.Connect = func(context.Context) (*execution.Session, error) {
			return nil, &pgconn.PgError{Code: pgerrcode.QueryCanceled, Message: "canceling statement due to statement timeout"}
		}
		session := f.connectRunner()
		defer session.Close()
		return assessor.RehearseAndCompare(ctx, session, request.File, acceptEffect)
	}
	f.requireLanded(f.newLanding(request))
	assert.EqualValues(t, 2, f.comparisonCount.Load())
}
