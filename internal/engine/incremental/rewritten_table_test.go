package incremental

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/relational"
	"github.com/pgland/pgland/internal/testing/pgtest"
)

// compactingReader rewrites the table entries before the query for its second range of pages.
type compactingReader struct {
	Reader
	hasCompacted *bool
}

func (r compactingReader) Queue(batch *pgx.Batch, query relational.Query, destination *[]relational.Row) {
	if strings.Contains(query.SQL, ">=) '(1000,0)'") && !*r.hasCompacted {
		*r.hasCompacted = true
		batch.Queue(`CLUSTER entries USING entries_reversed`)
	}
	r.Reader.Queue(batch, query, destination)
}

func TestViewSurvivesATableRewriteWhileItIndexesValues(t *testing.T) {
	t.Parallel()
	connection := connectWithChangeLog(t, `
		CREATE TABLE owners (id int PRIMARY KEY, code int);
		CREATE TABLE entries (id int PRIMARY KEY, code int, filler char(900) DEFAULT '') WITH (fillfactor = 10);
		INSERT INTO entries SELECT n, n FROM generate_series(1, 1200) n;
		CREATE INDEX entries_reversed ON entries (id DESC); ANALYZE entries`)
	analysis, err := relational.Analyze(t.Context(), connection, `SELECT o.id, e.id FROM owners o JOIN entries e USING (code)`)
	require.NoError(t, err)
	tree := lowerStored(t, analysis)
	view := NewView(tree, time.Now())
	view.state.MinIndexedRows = 1
	pgtest.Execute(t, connection, `BEGIN`)
	reader := compactingReader{NewSessionReader(connection), new(false)}
	require.NoError(t, view.Scan(t.Context(), reader))
	ownersOID := pgtest.QueryValue[uint32](t, connection, `SELECT 'owners'::regclass::oid`)
	for index, id := range []string{"1", "2", "1200"} {
		pgtest.Execute(t, connection, `INSERT INTO owners VALUES (`+id+`, `+id+`)`)
		earlier := SubstitutingReader{reader, map[*relational.Input]string{tree.ListInputs()[0]: `(SELECT * FROM owners WHERE id < ` + id + `)`}}
		require.NoError(t, view.Advance(t.Context(), earlier, reader, Changes{Tables: map[uint32]relational.TableChanges{ownersOID: {Keys: []relational.Row{{&id}}}}}))
		assert.Len(t, view.ListKeys(), index+1)
	}
	require.True(t, *reader.hasCompacted)
}
