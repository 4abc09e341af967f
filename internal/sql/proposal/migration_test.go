package proposal

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/internal/sql/schemastep"
)

func TestMigrationSeparatesSchemaStatementsFromTheChange(t *testing.T) {
	t.Parallel()
	file, err := Parse([]byte(`-- pgland:migration
\echo start
SET LOCAL search_path = app; ALTER TABLE t
  ADD a int; CREATE TEMPORARY TABLE input (id int);
CREATE INDEX ON input (id);
COPY input FROM STDIN;
1
\.
UPDATE t SET a = 1; ALTER TABLE t ALTER a SET NOT NULL;
-- pgland:check filled
SELECT FROM t WHERE a IS NULL`))
	require.NoError(t, err)
	settings := []string{"SET search_path TO app"}
	require.Equal(t, &Migration{
		Before:     []schemastep.Statement{{SQL: "ALTER TABLE t\n  ADD a int", Line: 3, Settings: settings}},
		After:      []schemastep.Statement{{SQL: "ALTER TABLE t ALTER a SET NOT NULL", Line: 9, Settings: settings}},
		ChangeLine: 4,
		ChangeSource: "\n\\echo start\nSET LOCAL search_path = app; \n CREATE TEMPORARY TABLE input (id int);\nCREATE INDEX ON input (id);\n" +
			"COPY input FROM STDIN;\n1\n\\.\nUPDATE t SET a = 1; \n-- pgland:check filled\nSELECT FROM t WHERE a IS NULL",
	}, file.Migration)
	require.Contains(t, file.Notes[len(file.Notes)-1].Message, "inserts a row without t.a")

	file, err = Parse([]byte("-- pgland:migration\nUPDATE t SET a = 1"))
	require.NoError(t, err)
	require.Nil(t, file.Migration)
}

func TestMigrationRejectsAStatementWithItsLine(t *testing.T) {
	t.Parallel()
	const first = "-- pgland:migration\nALTER TABLE t ADD a int;\n"
	for source, message := range map[string]string{
		"\n\nALTER TABLE t ADD a int":                                                          "add the line `-- pgland:migration`",
		"\n\nCREATE TABLE t (id int)":                                                          "add the line `-- pgland:migration`",
		first + "ALTER TABLE t ADD b int, DROP COLUMN c":                                       "cannot remove data",
		first + "DROP TABLE t":                                                                 "cannot remove data",
		first + "TRUNCATE t":                                                                   "TRUNCATE of a permanent table",
		first + "ALTER TABLE t ALTER a TYPE bigint":                                            "can rewrite the table",
		first + "ALTER TABLE t ADD b bigserial":                                                "would rewrite the table",
		first + "ALTER TABLE t ADD b int GENERATED ALWAYS AS IDENTITY":                         "would rewrite the table",
		first + "ALTER TABLE t ADD EXCLUDE (a WITH =)":                                         "exclusion constraint",
		first + "ALTER TABLE t RENAME a TO b":                                                  "a migration can add",
		first + "ALTER TABLE t DISABLE TRIGGER ALL":                                            "pgland:skip-trigger",
		first + "ALTER TYPE e RENAME VALUE 'a' TO 'b'":                                         "a migration can add",
		first + "CREATE VIEW v AS SELECT":                                                      "a migration can add",
		first + "GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader":                        "a migration can add",
		first + "CREATE INDEX ON pgland.proposals (title)":                                     "schema pgland",
		first + "ALTER TABLE t ADD CHECK (pg_terminate_backend(a))":                            "pg_terminate_backend is not allowed",
		first + "DO $$ BEGIN ALTER TABLE t ADD b int; END $$":                                  "inside a DO block",
		first + "DELETE FROM t; CREATE INDEX ON t (a);\nDELETE FROM u":                         "between the statements of lines 3 and 4",
		first + "-- pgland:batch t\nDELETE FROM t":                                             "cannot be combined",
		"-- pgland:migration\nDELETE FROM t; -- pgland:check a\nSELECT; CREATE INDEX ON t (a)": "put the line `-- pgland:change`",
		first + "BEGIN; CREATE INDEX ON t (a)":                                                 "has no COMMIT",
		first + "SELECT set_config('search_path', 'app', false);\nCREATE INDEX ON t (a)":       "use SET search_path",
	} {
		_, err := Parse([]byte(source))
		fileError, isFileError := errors.AsType[*Error](err)
		require.True(t, isFileError, source)
		require.Contains(t, fileError.Message, message, source)
		require.Equal(t, 3, fileError.Line, source)
	}
}
