package landing_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const (
	// versionedTableSQL takes a statement that sets is_own, and the trigger's WHEN condition. A second version of a row in one transaction violates the key.
	versionedTableSQL = `
		CREATE TABLE versions (account_id int, transaction_id bigint DEFAULT txid_current(), PRIMARY KEY (account_id, transaction_id));
		CREATE FUNCTION store_version() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE is_own boolean := false; BEGIN
		  %s;
		  INSERT INTO versions SELECT OLD.id WHERE NOT is_own;
		  RETURN NEW;
		END $$;
		CREATE TRIGGER store_version BEFORE UPDATE ON accounts FOR EACH ROW WHEN (%s) EXECUTE FUNCTION store_version();`
	repeatedUpdateSQL = `UPDATE accounts SET balance = balance + 1 WHERE id <= 3; UPDATE accounts SET status = status || '!' WHERE id <= 3;`
	ownVersionTest    = `is_own := OLD.xmin = pg_current_xact_id()::xid`
)

func TestTriggerRecognizesTheRowVersionsOfItsTransaction(t *testing.T) {
	t.Parallel()
	for name, schema := range map[string]string{
		"field of OLD":   fmt.Sprintf(versionedTableSQL, ownVersionTest, `true`),
		"query":          fmt.Sprintf(versionedTableSQL, `SELECT xmin = pg_current_xact_id()::xid INTO is_own FROM accounts WHERE id = OLD.id`, `true`),
		"WHEN condition": fmt.Sprintf(versionedTableSQL, `NULL`, `OLD.xmin <> pg_current_xact_id()::xid`),
		"opaque code":    fmt.Sprintf(versionedTableSQL, `EXECUTE reverse('nimx TCELES') || ' = pg_current_xact_id()::xid FROM accounts WHERE id = $1' INTO is_own USING OLD.id`, `true`),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, schema)
			f.requireLanded(f.prepare(repeatedUpdateSQL))
			for seed := range uint64(3) {
				outcome, _, err := f.landInBestForm(f.prepare(repeatedUpdateSQL, 0, 1), rand.New(rand.NewPCG(seed, 0)))
				require.NoError(t, err)
				require.Equal(t, model.StrategyOptimistic, outcome.Strategy)
			}
			assert.Equal(t, "12", f.queryText(`SELECT count(*) FROM versions`))
		})
	}
}

func TestSavepointOfTheFileIsRefusedIfCodeCanObserveIt(t *testing.T) {
	f := newFixture(t, fmt.Sprintf(versionedTableSQL, ownVersionTest, `true`))
	_, err := f.rehearse("BEGIN;\nSAVEPOINT first;" + repeatedUpdateSQL + "COMMIT")
	assert.Equal(t, 2, requireRefusal(t, err, model.ReasonUnsupported).Line)
	f.requireLanded(f.prepare(`BEGIN; SAVEPOINT first; INSERT INTO notes VALUES (1); COMMIT`))
}
