package shadow_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/cluster/install"
	"github.com/pgland/pgland/internal/cluster/install/installtest"
	"github.com/pgland/pgland/internal/control/declaration"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

const (
	cardsSQL = `CREATE TABLE cards (id int PRIMARY KEY, tier int NOT NULL DEFAULT 0, label text, token text UNIQUE, uses int NOT NULL DEFAULT 0, image text);
		ALTER TABLE cards ALTER image SET STORAGE EXTERNAL;`
	visitsSQL = `CREATE TABLE visits (id int PRIMARY KEY, score int NOT NULL, source text) PARTITION BY RANGE (id);
		CREATE TABLE visits_1 PARTITION OF visits FOR VALUES FROM (MINVALUE) TO (1000);
		CREATE TABLE visits_2 PARTITION OF visits FOR VALUES FROM (1000) TO (MAXVALUE);`
	publishedSchemaSQL = cardsSQL + visitsSQL + `
		INSERT INTO cards (id, label, image) SELECT i, 'card', CASE WHEN i % 100 = 0 THEN repeat(md5(i::text), 400) END FROM generate_series(1, 3000) i;
		INSERT INTO visits SELECT i, 0, 'private' FROM generate_series(1, 2000) i;
		CREATE PUBLICATION warehouse FOR TABLE cards, visits (id, score) WHERE (id % 3 <> 0) WITH (publish_via_partition_root);`
	publishedChange = `UPDATE cards SET tier = tier + 1, label = label || repeat('x', 40), token = coalesce(token, md5(id::text)); UPDATE visits SET score = score + 1`
	// hashPublishedRowsSQL takes the condition for the rows of visits.
	hashPublishedRowsSQL = `md5(concat((SELECT array_agg(c ORDER BY id) FROM cards c), (SELECT array_agg((id, score) ORDER BY id) FROM visits WHERE %s)))`
)

func (f *fixture) declareGradualUpdates() {
	require.NoError(f.t, declaration.Add(f.t.Context(), f.Connect(f.t), declaration.GradualUpdates, "warehouse"))
}

// startPublisher returns a leader, and a PostgreSQL subscriber that has copied the tables of publishedSchemaSQL.
func startPublisher(t *testing.T) (publisher *fixture, cluster *pgtest.Cluster, subscriber *fixture) {
	t.Parallel()
	publisher, cluster = startLeaderOfCluster(t, 0, publishedSchemaSQL)
	publisher.declareGradualUpdates()
	subscriber = &fixture{Database: &installtest.Database{Database: pgtest.NewCluster(t, 0).Primary.Database}, t: t}
	subscriber.Exec(t, cardsSQL+visitsSQL)
	subscriber.Exec(t, `CREATE SUBSCRIPTION warehouse CONNECTION `+syntax.QuoteLiteral(cluster.Primary.URL)+` PUBLICATION warehouse`)
	subscriber.waitUntil(`SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel`)
	return publisher, cluster, subscriber
}

// requireEqualSubscriber first waits until subscriber has applied every commit of f.
func (f *fixture) requireEqualSubscriber(subscriber *fixture) {
	f.write(`INSERT INTO cards (id) VALUES (0)`)
	subscriber.waitUntil(`EXISTS (SELECT FROM cards WHERE id = 0)`)
	require.Equal(f.t, f.queryText(fmt.Sprintf(hashPublishedRowsSQL, "id % 3 <> 0")), subscriber.queryText(fmt.Sprintf(hashPublishedRowsSQL, "true")))
}

// writePublishedRow updates, moves, deletes or inserts a random row.
func (f *fixture) writePublishedRow(connection *pgx.Conn, random *rand.Rand) error {
	statements := []string{
		`UPDATE cards SET uses = uses + 1 WHERE id = $1`,
		`UPDATE cards SET image = repeat(md5(random()::text), 400) WHERE id = $1`,
		`UPDATE cards SET id = id + 10000 WHERE id = $1`,
		`DELETE FROM cards WHERE id = $1`,
		`INSERT INTO cards (id, label) VALUES ($1 + 20000, 'new') ON CONFLICT DO NOTHING`,
		`UPDATE visits SET source = 'web' WHERE id = $1`,
		`UPDATE visits SET id = id + 10000 WHERE id = $1`,
	}
	_, err := connection.Exec(f.t.Context(), statements[random.IntN(len(statements))], 1+random.IntN(3000))
	return err
}

func TestSubscriberEqualsTheTableAfterASwapUnderTraffic(t *testing.T) {
	f, _, subscriber := startPublisher(t)
	require.NoError(t, declaration.Add(t.Context(), f.Connect(t), declaration.NoIncrementalReaders, "cards"))
	request := f.submit("-- pgland:drift 100%\n" + publishedChange)
	stopCustomers := f.startCustomers(f.writePublishedRow)
	f.requireLanded(f.newLanding(request))
	f.waitForCleanup()
	stopCustomers()

	f.requireEqualSubscriber(subscriber)
	assert.Equal(t, "0", subscriber.queryText(`SELECT count(*) FROM cards WHERE id BETWEEN 1 AND 20000 AND (tier <> 1 OR token IS NULL)`))
}

func TestSubscriberEqualsTheTableAfterACrashDuringTheRewrite(t *testing.T) {
	f, cluster, subscriber := startPublisher(t)
	startCleanup, _ := f.landWithoutCleanup(publishedChange)
	// Each of these precedes the rewrite of its row, and the first has an unchanged value out of line.
	f.write(`UPDATE cards SET id = 10100 WHERE id = 100; UPDATE cards SET uses = 1 WHERE id = 200; DELETE FROM cards WHERE id = 3;
		UPDATE cards SET token = NULL WHERE id = 4; UPDATE cards SET token = md5('4') WHERE id = 5; UPDATE visits SET id = 5001 WHERE id = 1`)
	require.ErrorContains(t, install.Uninstall(t.Context(), f.AdminURL, true), "would miss the rows of a large change")
	pgtest.Execute(t, pgtest.Connect(t, f.AppURL), `BEGIN; SELECT FROM cards WHERE id = 7 FOR SHARE`)
	leader := startCleanup()
	subscriber.waitUntil(`ARRAY(SELECT id FROM cards WHERE tier = 0) = '{7}'`)
	leader.stop()
	cluster.Primary.Kill(t)
	cluster.Primary.Start(t)
	startCleanup().waitForCleanup()

	f.requireEqualSubscriber(subscriber)
}

func TestPartitionStaysInItsPublicationUntilItsRewriteHasEnded(t *testing.T) {
	f, _, subscriber := startPublisher(t)
	startCleanup, _ := f.landWithoutCleanup(publishedChange)
	session := pgtest.Connect(t, f.AppURL)
	const detachSQL = `ALTER TABLE visits DETACH PARTITION visits_2`
	for _, sql := range []string{detachSQL, detachSQL + ` CONCURRENTLY`, `DROP TABLE visits_2`} {
		_, err := session.Exec(t.Context(), sql)
		require.ErrorContains(t, err, "cannot remove a partition of public.visits yet", sql)
	}
	pgtest.Execute(t, session, `ALTER TABLE visits ADD note text; CREATE TABLE unrelated (); DROP TABLE unrelated`)
	startCleanup().waitForCleanup()
	f.requireEqualSubscriber(subscriber)
	pgtest.Execute(t, session, detachSQL+` CONCURRENTLY`)
}

func TestNextSwapWaitsForTheRewriteOfAPublishedTable(t *testing.T) {
	f := newFixture(t, publishedSchemaSQL)
	f.declareGradualUpdates()
	reader := f.Connect(t)
	// This snapshot keeps the replaced files, and so the rewrite from starting.
	f.beforeSwap = func() { pgtest.Execute(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`) }
	f.requireLanded(f.newLanding(f.submit(publishedChange)))
	hasWaited := false
	f.afterProgress = func(progress string) {
		if !hasWaited {
			hasWaited = true
			assert.Contains(t, progress, "has reached its publications")
			pgtest.Execute(t, reader, `COMMIT`)
		}
	}
	f.requireLanded(f.newLanding(f.submit(publishedChange)))
	f.waitForCleanup()
}

func TestChangesThatASubscriberWouldMissAreNotSwapped(t *testing.T) {
	f := newFixture(t, publishedSchemaSQL+`UPDATE cards SET token = 'first' WHERE id = 1;
		CREATE TABLE notes (id int PRIMARY KEY, value int); INSERT INTO notes VALUES (1, 1); ALTER PUBLICATION warehouse ADD TABLE notes;`)
	f.Exec(t, `ALTER TABLE notes REPLICA IDENTITY FULL`)
	undeclared := f.rehearse(publishedChange).Evidence.Shadow.Restriction
	require.NotNil(t, undeclared)
	assert.Contains(t, undeclared.Hint, "`pgland declare gradual-updates warehouse`")
	f.declareGradualUpdates()
	for source, expected := range map[string]string{
		`DELETE FROM cards WHERE id % 2 = 0`:                            "can receive only updates",
		`INSERT INTO cards (id) SELECT id + 5000 FROM customers`:        "can receive only updates",
		`UPDATE cards SET token = concat(token, id)`:                    "unique index cards_token_key",
		`UPDATE cards SET image = image || 'a'`:                         "out of line",
		`UPDATE cards SET label = concat(label, repeat('a', 3e3::int))`: "out of line",
		`UPDATE notes SET value = value + 1`:                            "REPLICA IDENTITY FULL",
	} {
		restriction := f.rehearse(source).Evidence.Shadow.Restriction
		if assert.NotNil(t, restriction, source) {
			assert.Contains(t, restriction.Message, expected, source)
		}
	}
	assert.Nil(t, f.rehearse(publishedChange).Evidence.Shadow.Restriction)
}

func TestPremisesOfAPublishedSwapAreVerifiedOnThePrimary(t *testing.T) {
	t.Parallel()
	for expected, event := range map[string]string{
		"as one transaction": `DELETE FROM pgland.declarations`,
		"out of line":        `UPDATE cards SET label = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i) WHERE id = 1`,
	} {
		t.Run(expected, func(t *testing.T) {
			f := newFixture(t, publishedSchemaSQL)
			f.declareGradualUpdates()
			current := f.stage(f.submit(publishedChange))
			f.Exec(t, event)
			refusal, _ := f.requireRefused(current, model.ReasonUnsupported)
			assert.Contains(t, refusal.Message, expected)
		})
	}
}

// For random row layouts around the threshold, an accepted change leaves none of its values out of line.
func TestAcceptedValuesOfAPublishedTableAreInline(t *testing.T) {
	f := newFixture(t, `CREATE PUBLICATION warehouse; CREATE TABLE noise AS SELECT string_agg(md5(i::text), '') AS value FROM generate_series(1, 200) i;`)
	f.declareGradualUpdates()
	random := rand.New(rand.NewPCG(39, 0))
	outcomeCounts := map[string]int{}
	for index := range 24 {
		name := fmt.Sprint("layout_", index)
		var definitions []string
		var values []string
		for number := range 1 + random.IntN(6) {
			definitions = append(definitions, fmt.Sprintf("other_%d text STORAGE %s", number, []string{"EXTERNAL", "EXTENDED", "MAIN"}[random.IntN(3)]))
			values = append(values, fmt.Sprintf("left(value, %d)", random.IntN(1200)))
		}
		f.write(fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, changed text, %s) WITH (toast_tuple_target = %d);
			INSERT INTO %[1]s SELECT 1, '', %[4]s FROM noise; ALTER PUBLICATION warehouse ADD TABLE %[1]s;
			CREATE TABLE stored_%[1]s (LIKE %[1]s INCLUDING STORAGE) WITH (toast_tuple_target = %[3]d)`,
			name, strings.Join(definitions, ", "), []int{500, 2032}[random.IntN(2)], strings.Join(values, ", ")))
		changed := syntax.QuoteLiteral(f.queryText(fmt.Sprintf(`SELECT left(value, %d) FROM noise`, 1+random.IntN(1200))))
		f.write(fmt.Sprintf(`INSERT INTO stored_%s SELECT 1, %s, %s FROM noise`, name, changed, strings.Join(values, ", ")))
		isInline := f.queryText(`SELECT pg_column_toast_chunk_id(changed) IS NULL FROM stored_`+name) == "true"
		isAccepted := f.rehearse(`UPDATE `+name+` SET changed = changed || `+changed).Evidence.Shadow.Restriction == nil
		assert.True(t, isInline || !isAccepted, name)
		outcomeCounts[fmt.Sprintf("inline %t, accepted %t", isInline, isAccepted)]++
	}
	t.Log(outcomeCounts)
	assert.Positive(t, outcomeCounts["inline true, accepted true"])
	assert.Positive(t, outcomeCounts["inline false, accepted false"])
}
