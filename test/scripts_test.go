package test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/client"
	"github.com/pgland/pgland/internal/dev/devcluster/devclustertest"
	"github.com/pgland/pgland/model"
)

func TestPsqlScriptLandsAsWritten(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Up(t, devclustertest.NewOptions(t))
	connection, err := pgx.Connect(t.Context(), cluster.GetDatabaseURL())
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), `
		CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, body text);
		INSERT INTO notes (body) SELECT 'old' FROM generate_series(1, 5);
		CREATE TABLE ruled (id int PRIMARY KEY);
		CREATE RULE discard AS ON INSERT TO ruled DO INSTEAD NOTHING`)
	require.NoError(t, err)
	api, err := cluster.NewClient()
	require.NoError(t, err)
	defer api.Close()

	landed, err := api.Run(t.Context(), client.Submission{Variables: []string{"suffix=, it's=new"}, Source: `BEGIN;
DO $$ BEGIN LOOP
  DELETE FROM notes WHERE id IN (SELECT id FROM notes LIMIT 2 FOR UPDATE SKIP LOCKED);
  EXIT WHEN NOT FOUND;
  COMMIT;
  PERFORM pg_sleep(600);
END LOOP; END $$;
COPY notes FROM STDIN CSV;
8,"two` + "\r\n" + `lines"
9,
\.
UPDATE notes SET body = body || :'suffix';
COMMIT;`}, nil)
	require.NoError(t, err)
	require.Nil(t, landed.Verdict.Refusal)
	assert.Len(t, landed.Rehearsal.Result.Notes, 6)
	var rows string
	require.NoError(t, connection.QueryRow(t.Context(), `SELECT jsonb_object_agg(id, body)::text FROM notes`).Scan(&rows))
	assert.JSONEq(t, `{"8": "two\r\nlines, it's=new", "9": null}`, rows)

	refused, err := api.Run(t.Context(), client.Submission{Source: "COPY ruled FROM STDIN;\n1\n\\.\n"}, nil)
	require.NoError(t, err)
	assert.Equal(t, model.ReasonUnsupported, refused.Reason)
}
