package landing_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

const wideRowsSQL = `
	CREATE TABLE documents (id int PRIMARY KEY, dropped int, revision int NOT NULL DEFAULT 0, body text, content bytea, details jsonb, tags text[]);
	ALTER TABLE documents DROP dropped;
	INSERT INTO documents (id, body) VALUES (1, repeat('x', 3000000)), (2, repeat('x', 1000000));
	INSERT INTO documents (id, content) VALUES (3, repeat('x', 1100000)::bytea);
	INSERT INTO documents (id, details) VALUES (4, to_jsonb(repeat('"', 3000000)));
	INSERT INTO documents (id, tags) VALUES (5, ARRAY[repeat('x', 3000000)]);`

func TestRowWithAnUnchangedLargeValueCanBeUpdated(t *testing.T) {
	f := newFixture(t, wideRowsSQL)
	const valuesSQL = `SELECT md5(string_agg(concat(body, content, details), '' ORDER BY id)) FROM documents`
	digest := f.queryText(valuesSQL)
	for _, source := range []string{
		`UPDATE documents SET revision = revision + 1 WHERE id = 1`,
		`UPDATE documents SET revision = 2 WHERE id = 3`,
		`UPDATE documents SET revision = revision + length(body) / 1000000 WHERE id = 1`,
		`UPDATE documents SET revision = revision + 1 WHERE id < 5;
-- pgland:check incremented
SELECT id FROM pgland_old.documents o JOIN pgland_new.documents n USING (id) WHERE n.revision <> o.revision + 1`,
	} {
		request := f.prepare(source)
		assert.True(t, request.AuthorResult.HasWideRow, source)
		assert.False(t, f.requireLanded(request).Verdict.Result.HasAllRows, "a placeholder must not reach an undo")
	}
	assert.Equal(t, "{5,1,3,1,0}", f.queryText(`SELECT array_agg(revision ORDER BY id) FROM documents`))
	assert.Equal(t, digest, f.queryText(valuesSQL))

	f.requireLanded(f.prepare(`UPDATE documents SET revision = revision + 1 WHERE id < 5; SELECT pg_sleep(0)`, 0, 1))
	f.requireLanded(f.prepare(`DELETE FROM documents WHERE id = 1`))
	request := f.prepare(`UPDATE documents SET revision = 9 WHERE id = 3`)
	f.write(`UPDATE documents SET revision = 8 WHERE id = 3`)
	f.requireRefused(request, model.ReasonOverwrite)
}

func TestRowThatIsTooWideToCaptureUnderItsLockIsRefused(t *testing.T) {
	f := newFixture(t, wideRowsSQL)
	const update = "UPDATE documents SET revision = revision + 1 WHERE id = 1;\n-- pgland:check kept\n"
	for _, source := range []string{
		`UPDATE documents SET body = body || 'y' WHERE id = 1`,
		`UPDATE documents SET body = repeat('x', 3000000) WHERE id = 1`,
		`UPDATE documents SET revision = revision + 1 WHERE id = 5`,
		update + `SELECT id FROM pgland_new.documents WHERE length(body) < 100`,
		update + `SELECT id FROM pgland_old.documents d WHERE length(d::text) < 100`,
		update + `SELECT id FROM (SELECT * FROM pgland_old.documents) d WHERE length(to_jsonb(d) ->> 'body') < 100`,
	} {
		assert.Contains(t, f.requireRefused(f.prepare(source), model.ReasonUnsupported).Message, "public.documents", source)
	}
	request := f.prepare(`UPDATE documents SET revision = revision + 1 WHERE id = 2`)
	assert.False(t, request.AuthorResult.HasWideRow)
	f.requireLanded(request)
	assert.Equal(t, "{0,1,0,0,0}", f.queryText(`SELECT array_agg(revision ORDER BY id) FROM documents`))
}

func TestValueIsOmittedOnlyIfNothingCanReadOrWriteIt(t *testing.T) {
	f := newFixture(t, wideRowsSQL+`CREATE TABLE repairs (statement text); INSERT INTO repairs VALUES ('UPDATE documents SET revision = 1 WHERE id = 2');`)
	const update = "UPDATE documents SET revision = revision + 1 WHERE id = 1;\n"
	sources := []string{
		update + `DO $$ BEGIN EXECUTE (SELECT statement FROM repairs); END $$`,
		update + `DELETE FROM documents WHERE id = 2; INSERT INTO documents (id, body) VALUES (2, 'replaced')`,
	}
	if f.queryText(`SELECT current_setting('server_version_num')::int >= 180000`) == "true" {
		f.Exec(t, `ALTER TABLE documents ADD size int GENERATED ALWAYS AS (length(body)) VIRTUAL`)
		sources = append(sources, update+"-- pgland:check small\nSELECT id FROM pgland_new.documents WHERE size > 4000000")
	}
	for _, source := range sources {
		_, err := f.land(f.prepare(source))
		assert.ErrorContains(t, err, "could not release that in time", source)
	}
	f.requireLanded(f.prepare(update))
}

// This is expected to fail: PostgreSQL cannot interrupt the capture of a row, during which the landing holds its lock.
func TestRowWithALargeValueCanAlwaysBeUpdatedInPlace(t *testing.T) {
	f := newFixture(t, wideRowsSQL+`INSERT INTO documents (id, body) VALUES (6, repeat('x', 26000000));`)
	for _, source := range []string{`UPDATE documents SET body = body || 'y' WHERE id = 1`, `UPDATE documents SET revision = revision + 1 WHERE id = 6`} {
		require.Contains(t, f.requireRefused(f.prepare(source), model.ReasonUnsupported).Message, "could not release that in time", source)
	}
	t.Skip("expected failure: a write of a value of 3 MB is refused, and so is any update of a row of 26 MB")
}
