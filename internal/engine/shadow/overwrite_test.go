package shadow_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/control/store"
	"github.com/pgland/pgland/internal/engine/overwrite/overwritetest"
	"github.com/pgland/pgland/model"
)

// Customers write before the staging, or between the staging and the swap.
func TestOverwriteGuaranteeUnderShadow(t *testing.T) {
	f := newFixture(t, overwritetest.SchemaSQL)
	plan := overwritetest.Plan{Forms: overwritetest.StagedForms, NeedsKey: true, DefaultCaseCount: 16, Land: func(current overwritetest.Case) error {
		if f.rehearse(current.Source).Evidence.Shadow.Restriction != nil {
			return overwritetest.ErrNotApplicable
		}
		request := f.submit(current.Source)
		request.OldestRunningXID = current.OldestRunningXID
		if current.Seed%2 == 0 {
			current.CommitCustomerWrites()
		} else {
			f.beforeAttempt = current.CommitCustomerWrites
		}
		_, err := f.finish(f.newLanding(request))
		if refusal, isRefusal := errors.AsType[*model.Refusal](err); isRefusal {
			require.NoError(t, f.store.Update(t.Context(), request.Lease, store.Update{Refusal: refusal}))
		}
		_, confirmationError := f.store.Confirm(t.Context(), request.Lease.ProposalID)
		require.NoError(t, confirmationError)
		f.waitForCleanup()
		return err
	}}
	overwritetest.NewFixture(t, f.Database).VerifyPlan(plan)
}

func TestRowThatNobodyWroteCanBeginToMatchAtAnyStage(t *testing.T) {
	f := newFixture(t, `CREATE TABLE offers (id int PRIMARY KEY, customer_id int); CREATE INDEX ON offers (customer_id);
		INSERT INTO offers SELECT id, id FROM customers`)
	f.requireMirror()
	request := f.submit(`DELETE FROM offers USING customers c WHERE c.id = customer_id AND risk = 0`)
	request.OldestRunningXID = f.queryText(`pg_current_xact_id()`)
	f.write(`UPDATE customers SET risk = 0 WHERE id = 1`)
	f.beforeAttempt = func() { f.write(`UPDATE customers SET risk = 0 WHERE id = 2`) }
	f.beforeSwap = func() { f.write(`UPDATE customers SET risk = 0 WHERE id = 3`) }
	require.EqualValues(t, 203, f.requireLanded(f.newLanding(request)).CountWrites())
}

func TestStagedInsertOfADeletedKeyIsRefused(t *testing.T) {
	for name, source := range map[string]string{
		"upsert":  `INSERT INTO offers SELECT id, 1 FROM customers ON CONFLICT (id) DO UPDATE SET level = offers.level + 1`,
		"ignored": `INSERT INTO offers SELECT id, 1 FROM customers ON CONFLICT (id) DO NOTHING`,
		"rebuilt": `DELETE FROM offers; INSERT INTO offers SELECT id, 1 FROM customers`,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE offers (id int PRIMARY KEY, level int); INSERT INTO offers SELECT id, 0 FROM customers WHERE id % 2 = 1`)
			request := f.submit(source)
			f.beforeAttempt = func() { f.write(`DELETE FROM offers WHERE id = 1`) }
			_, err := f.finish(f.newLanding(request))
			var refusal *model.Refusal
			require.ErrorAs(t, err, &refusal)
			require.Contains(t, refusal.Message, "someone has deleted")
			require.Contains(t, refusal.Hint, "-- pgland:overwrite public.offers.")
		})
	}
}

func TestRebuiltRowsAreNotDeletedKeys(t *testing.T) {
	f := newFixture(t, `CREATE TABLE offers (id int PRIMARY KEY, level int); INSERT INTO offers SELECT id, 0 FROM customers WHERE id % 2 = 1`)
	request := f.submit(`DELETE FROM offers; INSERT INTO offers SELECT id, 1 FROM customers`)
	f.beforeAttempt = func() { f.write(`UPDATE customers SET risk = 0 WHERE id = 1`) }
	f.requireLanded(f.newLanding(request))
}

func TestStagedInsertOfADeletedRowWithoutAUniqueKeyIsRefused(t *testing.T) {
	const source = `INSERT INTO offers (customer_id) SELECT id FROM customers c WHERE NOT EXISTS (SELECT FROM offers WHERE customer_id = c.id)`
	f := newFixture(t, `CREATE TABLE offers (id serial PRIMARY KEY, customer_id int); CREATE INDEX ON offers (customer_id);
		INSERT INTO offers (customer_id) SELECT id FROM customers WHERE id % 2 = 1`)
	request := f.submit(source)
	f.beforeAttempt = func() { f.write(`DELETE FROM offers WHERE customer_id = 1`) }
	_, err := f.finish(f.newLanding(request))
	var refusal *model.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Contains(t, refusal.Hint, "-- pgland:overwrite public.offers.customer_id")
}

func TestStagedInsertAfterAnInexactSearch(t *testing.T) {
	const source = `INSERT INTO offers (customer_id) SELECT id FROM customers c
		WHERE risk >= 0 AND NOT EXISTS (SELECT FROM offers WHERE customer_id = c.id AND length(state) = 4)`
	for _, test := range []struct {
		customerSQL string
		isRefused   bool
	}{
		{`DELETE FROM offers WHERE customer_id = 1 AND state = 'open'`, true},
		{`UPDATE customers SET risk = 0 WHERE id = 2`, false},
	} {
		for _, isLate := range []bool{false, true} {
			t.Run(fmt.Sprint(test.customerSQL, isLate), func(t *testing.T) {
				f := newFixture(t, `CREATE TABLE offers (id serial PRIMARY KEY, customer_id int, state text); CREATE INDEX ON offers (customer_id);
					INSERT INTO offers (customer_id, state) VALUES (1, 'open'), (1, 'expired'), (2, 'expired'); UPDATE customers SET risk = -1 WHERE id = 2`)
				request := f.submit(source)
				if isLate {
					f.beforeAttempt = func() { f.write(test.customerSQL) }
				} else {
					f.write(test.customerSQL)
				}
				_, err := f.finish(f.newLanding(request))
				if test.isRefused {
					require.ErrorContains(t, err, "someone has deleted or changed a row")
				} else {
					require.NoError(t, err)
				}
			})
		}
	}
}

// The rehearsal's inserts have values that equal their generated keys, so its baseline compares only their number.
func TestStagedInsertIsNotRehearsedByItsCount(t *testing.T) {
	f := newFixture(t, `CREATE TABLE offers (id int PRIMARY KEY GENERATED BY DEFAULT AS IDENTITY (START 2), customer_id int); CREATE INDEX ON offers (customer_id);
		INSERT INTO offers VALUES (-1, 1); INSERT INTO offers SELECT -id, 1000 FROM generate_series(2, 12000) id`)
	request := f.submit(`INSERT INTO offers (customer_id) SELECT id + 0 FROM customers c WHERE NOT EXISTS (SELECT FROM offers WHERE customer_id = c.id)`)
	f.beforeAttempt = func() { f.write(`DELETE FROM offers WHERE customer_id = 1`) }
	_, err := f.finish(f.newLanding(request))
	require.ErrorContains(t, err, "someone may have deleted a row")
}

func TestStagedRebuildWithoutAUniqueKeyRestoresNoRow(t *testing.T) {
	f := newFixture(t, `CREATE TABLE offers (id serial PRIMARY KEY, customer_id int); INSERT INTO offers (customer_id) SELECT id FROM customers`)
	request := f.submit(`DELETE FROM offers; INSERT INTO offers (customer_id) SELECT id FROM customers`)
	f.write(`DELETE FROM offers WHERE customer_id = 1`)
	_, err := f.finish(f.newLanding(request))
	require.ErrorContains(t, err, "may restore a row that someone has deleted")
}

func TestStagedReplacementCannotRestoreAnotherDeletedKey(t *testing.T) {
	const source = `DELETE FROM offers; INSERT INTO offers SELECT id, CASE id WHEN 1 THEN 20 ELSE id END FROM customers WHERE id < 20`
	for customerSQL, isRefused := range map[string]bool{`DELETE FROM offers WHERE id = 20`: true, `UPDATE customers SET risk = 0 WHERE id = 1`: false} {
		t.Run(customerSQL, func(t *testing.T) {
			f := newFixture(t, `CREATE TABLE offers (id int PRIMARY KEY, code int UNIQUE); INSERT INTO offers SELECT id, id FROM customers WHERE id <= 20`)
			request := f.submit(source)
			f.write(customerSQL)
			_, err := f.finish(f.newLanding(request))
			if isRefused {
				require.ErrorContains(t, err, "someone has deleted")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
