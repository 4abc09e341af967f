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
	require.Equal(t, []MigrationSection{{
		SchemaStatements: []schemastep.Statement{{SQL: "ALTER TABLE t\n  ADD a int", Line: 3, Settings: settings}},
		ChangeLine:       4,
		ChangeSource: "\n\\echo start\nSET LOCAL search_path = app; \n CREATE TEMPORARY TABLE input (id int);\nCREATE INDEX ON input (id);\n" +
			"COPY input FROM STDIN;\n1\n\\.\nUPDATE t SET a = 1; \n-- pgland:check filled\nSELECT FROM t WHERE a IS NULL",
	}, {
		SchemaStatements: []schemastep.Statement{{SQL: "ALTER TABLE t ALTER a SET NOT NULL", Line: 9, Settings: settings}},
	}}, file.Migration.Sections)
	require.Contains(t, file.Notes[len(file.Notes)-1].Message, "inserts a row without t.a")

	file, err = Parse([]byte("-- pgland:migration\nUPDATE t SET a = 1"))
	require.NoError(t, err)
	require.Nil(t, file.Migration)
}

func TestMigrationGivesEachDataChangeItsOwnFile(t *testing.T) {
	t.Parallel()
	file, err := Parse([]byte(`-- pgland:migration
-- pgland:overwrite t.a
-- pgland:overwrite t.b
BEGIN; SET TimeZone = 'UTC';
COPY t FROM STDIN;
1
\.
ALTER TABLE t ADD b int;
SET work_mem = '1GB'; UPDATE t SET b = 1;
CREATE INDEX ON t (b);
COMMIT;
-- pgland:drift 5%`))
	require.NoError(t, err)
	require.Equal(t, []string{
		"\n-- pgland:overwrite t.a\n\n SET TimeZone = 'UTC';\nCOPY t FROM STDIN;\n1\n\\.\n\n\n\n\n-- pgland:drift 5%",
		"\n-- pgland:overwrite t.a\n-- pgland:overwrite t.b\nSET TimeZone = 'UTC';\n\n\n\n\nSET work_mem = '1GB'; UPDATE t SET b = 1;\n\n\n-- pgland:drift 5%",
	}, file.Migration.ListChangeSources())
}

func TestSchemaStatementPrecedesConstantsInTemporaryTables(t *testing.T) {
	t.Parallel()
	const load = "CREATE TEMP TABLE input (id int);\nINSERT INTO input VALUES (1);\nCOPY input FROM STDIN;\n2\n\\.\n"
	const update = "\nUPDATE t SET a = 1 WHERE id IN (TABLE input)"
	file, err := Parse([]byte("-- pgland:migration\n" + load + "ALTER TABLE t ADD a int;" + update))
	require.NoError(t, err)
	require.Len(t, file.Migration.Sections, 1)
	require.Equal(t, []string{"\n" + load + update}, file.Migration.ListChangeSources())
}

func TestMigrationRejectsAStatementWithItsLine(t *testing.T) {
	t.Parallel()
	const first = "-- pgland:migration\nALTER TABLE t ADD a int;\n"
	for source, message := range map[string]string{
		"\n\nALTER TABLE t ADD a int":                    "add the line `-- pgland:migration`",
		"\n\nCREATE TABLE t (id int)":                    "add the line `-- pgland:migration`",
		first + "ALTER TABLE t ADD b int, DROP COLUMN c": "cannot remove data",
		first + "DROP TABLE t":                           "cannot remove data",
		first + "TRUNCATE t RESTART IDENTITY":            "delete that clause",
		first + "DROP VIEW v CASCADE":                    "drop each dependent object first",
		first + "DROP TRIGGER pgland_write ON t":         "are reserved",
		first + "CREATE TRIGGER a AFTER INSERT ON t EXECUTE FUNCTION pgland.capture_row()":                                   "are reserved",
		first + "CREATE FUNCTION f() RETURNS int LANGUAGE c AS 'library'":                                                    "sql or plpgsql",
		first + "ALTER TABLE t ADD b bigserial":                                                                              "would rewrite the table",
		first + "ALTER TABLE t ADD b int GENERATED ALWAYS AS IDENTITY":                                                       "would rewrite the table",
		first + "ALTER TABLE t ADD EXCLUDE (a WITH =)":                                                                       "exclusion constraint",
		first + "ALTER TABLE t SET SCHEMA u":                                                                                 "no migration step",
		first + "ALTER TABLE t DISABLE TRIGGER ALL":                                                                          "pgland:skip-trigger",
		first + "ALTER TABLE t DISABLE TRIGGER a; DELETE FROM t":                                                             "would stay disabled",
		"\n\nCREATE FUNCTION f() RETURNS int RETURN 1":                                                                       "add the line `-- pgland:migration`",
		first + "CREATE MATERIALIZED VIEW v AS SELECT":                                                                       "no migration step",
		first + "GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader":                                                      "no migration step",
		first + "CREATE INDEX ON pgland.proposals (title)":                                                                   "schema pgland",
		first + "ALTER TABLE t ADD CHECK (pg_terminate_backend(a))":                                                          "pg_terminate_backend is not allowed",
		first + "DO $$ BEGIN ALTER TABLE t ADD b int; END $$":                                                                "inside a DO block",
		first + "DELETE FROM t; CREATE INDEX ON t (a);\nDELETE FROM u;\n-- pgland:check a\nSELECT":                           "between the data statements of lines 3 and 4",
		first + "CREATE TEMP TABLE i (LIKE t); CREATE INDEX ON t (a); TABLE i":                                               "the temporary table i ends",
		first + "CREATE TEMP TABLE i (p plan); INSERT INTO i VALUES ('a'); ALTER TYPE plan RENAME VALUE 'a' TO 'b'; TABLE i": "the temporary table i ends",
		first + "-- pgland:batch t\nDELETE FROM t":                                                                           "cannot be combined",
		"-- pgland:migration\nDELETE FROM t; -- pgland:check a\nSELECT; CREATE INDEX ON t (a)":                               "put the line `-- pgland:change`",
		first + "BEGIN; CREATE INDEX ON t (a)":                                                                               "has no COMMIT",
		first + "SELECT set_config('search_path', 'app', false);\nCREATE INDEX ON t (a)":                                     "use SET search_path",
	} {
		_, err := Parse([]byte(source))
		fileError, isFileError := errors.AsType[*Error](err)
		require.True(t, isFileError, source)
		require.Contains(t, fileError.Message, message, source)
		require.Equal(t, 3, fileError.Line, source)
	}
}
