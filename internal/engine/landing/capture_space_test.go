package landing_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/engine/landing"
	"github.com/pgland/pgland/internal/testing/pgtest"
	"github.com/pgland/pgland/model"
)

func TestLandingIsRefusedIfItsCapturedRowsExceedTheFreeSpace(t *testing.T) {
	f := newFixture(t, `CREATE TABLE "Notes" (id int PRIMARY KEY)`)
	request := f.prepare(`INSERT INTO "Notes" VALUES (1)`)
	for rowCount, isRefused := range map[int64]bool{20_000: false, 1e14: true} {
		request.AuthorResult.Tables[0].Inserted = rowCount
		err := f.prepareLanding(request)
		if !isRefused {
			require.NoError(t, err)
			continue
		}
		var refusal *model.Refusal
		require.ErrorAs(t, err, &refusal)
		assert.Contains(t, refusal.Message, "default tablespace")
	}
}

const (
	documentsSQL = `CREATE TABLE documents (id int PRIMARY KEY, view_count int, body text);
		INSERT INTO documents SELECT id, 0, '' FROM generate_series(1, 40) id;`
	// enlargeDocumentsSQL makes the images of all rows take 8 MB.
	enlargeDocumentsSQL = `UPDATE documents SET body = repeat('x', 100000)`
	updateDocumentsSQL  = `UPDATE documents SET view_count = view_count + 1`
)

// setAvailableBytes replaces the measurement of the free disk space.
func (f *fixture) setAvailableBytes(availableBytes int) {
	f.Exec(f.t, fmt.Sprintf(`CREATE OR REPLACE FUNCTION pgland_shadow.list_volumes(targets oid[])
		RETURNS TABLE (identity text, available_bytes bigint, holds_data boolean, wal_growth_bytes bigint)
		LANGUAGE sql AS $$ SELECT 'volume', %d::bigint, true, 0::bigint $$`, availableBytes))
}

func (f *fixture) prepareLanding(request landing.Request) error {
	current := f.lander.NewLanding(request)
	defer current.Close(f.t.Context())
	_, err := current.Prepare(f.t.Context())
	return err
}

func TestEstimateOfCapturedRowsIncludesToastValues(t *testing.T) {
	f := newFixture(t, documentsSQL+enlargeDocumentsSQL)
	f.setAvailableBytes(12e6)
	request := f.prepare(updateDocumentsSQL)
	assert.Contains(t, requireRefusal(t, f.prepareLanding(request), model.ReasonUnsupported).Message, "default tablespace")
	assert.NoError(t, f.prepareLanding(f.prepare(updateDocumentsSQL+` WHERE id <= 25`)))
	f.setAvailableBytes(18e6)
	assert.NoError(t, f.prepareLanding(request))
}

func TestSpaceEstimateIncludesNewRowsOfWrittenTables(t *testing.T) {
	f := newFixture(t, documentsSQL+`UPDATE documents SET body = repeat('x', 200000)`)
	f.setAvailableBytes(12e6)
	request := f.prepare(`INSERT INTO documents SELECT id + 100, 0, body FROM documents`)
	assert.Contains(t, requireRefusal(t, f.prepareLanding(request), model.ReasonUnsupported).Message, "default tablespace")
	assert.NoError(t, f.prepareLanding(f.prepare(`DELETE FROM documents`)))
}

func TestAttemptEndsOnceItsCapturedRowsExceedTheFreeSpace(t *testing.T) {
	f := newFixture(t, documentsSQL)
	f.setAvailableBytes(1e6)
	// Only the landing sleeps, for 0.2 s at each row.
	request := f.prepare(updateDocumentsSQL + ` + length(pg_sleep(length(body) / 1e6)::text)`)
	f.write(`UPDATE documents SET body = (SELECT string_agg(md5(number::text), '') FROM generate_series(1, 6250) number)`)
	require.NoError(t, f.prepareLanding(request))
	assert.Contains(t, f.requireRefused(request, model.ReasonUnsupported).Message, "before it filled the disk")
	assert.Zero(t, pgtest.QueryValue[int](t, f.Connect(t), `SELECT sum(view_count) FROM documents`))
}
