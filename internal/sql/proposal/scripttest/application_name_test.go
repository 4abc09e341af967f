package scripttest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestApplicationNameIsIgnoredOnlyIfNothingReadsIt(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `
		CREATE TABLE public.stamps (id int PRIMARY KEY, source text DEFAULT current_setting('application_name'));
		CREATE TABLE public.audited (id int PRIMARY KEY, source text);
		CREATE FUNCTION public.set_source() RETURNS trigger LANGUAGE plpgsql AS
		  $$ BEGIN NEW.source := current_setting('application_name'); RETURN NEW; END $$;
		CREATE TRIGGER set_source BEFORE INSERT ON public.audited FOR EACH ROW EXECUTE FUNCTION public.set_source();
		CREATE TABLE public.imports (id int PRIMARY KEY);
		CREATE TRIGGER skip_imports BEFORE UPDATE ON public.imports FOR EACH ROW WHEN (current_setting('application_name') <> 'import')
		  EXECUTE FUNCTION suppress_redundant_updates_trigger();
		CREATE TABLE public.checked (id int PRIMARY KEY CHECK (id > 0 OR current_setting('application_name') = 'import'));
		CREATE TABLE public.secured (id int PRIMARY KEY);
		CREATE POLICY imports ON public.secured USING (current_setting('application_name') = 'import');
		CREATE DOMAIN public.source_name AS text DEFAULT current_setting('application_name');
		CREATE TABLE public.sources (id int PRIMARY KEY, source public.source_name);
		CREATE FUNCTION public.get_source(name text DEFAULT current_setting('application_name')) RETURNS text LANGUAGE sql RETURN name;
		CREATE TABLE public.labels (id int PRIMARY KEY, source text);
		CREATE FUNCTION public.copy_setting() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.source := current_setting(TG_ARGV[0]); RETURN NEW; END';
		CREATE TRIGGER copy_setting BEFORE INSERT ON public.labels FOR EACH ROW EXECUTE FUNCTION public.copy_setting('application_name');
		CREATE TABLE public.applications (id int PRIMARY KEY, application_name text)`)
	for name, script := range map[string]string{
		"a default":    "-- refused: the definition of stamps reads it\nSET application_name = 'import'; INSERT INTO public.stamps VALUES (1);",
		"a trigger":    "-- refused: the function set_source reads it\nSET application_name = 'import'; INSERT INTO public.audited VALUES (1);",
		"a condition":  "-- refused: the definition of imports reads it\nSET application_name = 'import'; UPDATE public.imports SET id = id;",
		"a constraint": "-- refused: the definition of checked reads it\nSET application_name = 'import'; INSERT INTO public.checked VALUES (1);",
		"a policy":     "-- refused: the definition of secured reads it\nSET application_name = 'import'; DELETE FROM public.secured;",
		"a domain":     "-- refused: the definition of sources reads it\nSET application_name = 'import'; INSERT INTO public.sources VALUES (1);",
		"a parameter":  "-- refused: the function get_source reads it\nSET application_name = 'import'; INSERT INTO public.applications VALUES (1, public.get_source());",
		"an argument":  "-- refused: the definition of labels reads it\nSET application_name = 'import'; INSERT INTO public.labels VALUES (1);",
		"a DO block":   "-- refused: the definition of stamps reads it\nDO $$ BEGIN SET LOCAL application_name = 'import'; INSERT INTO public.stamps VALUES (2); END $$;",
		"a statement":  "-- refused: line 3 reads it\nSET application_name = 'import';\nINSERT INTO public.applications VALUES (1, current_setting('application_name'));",
		"a column":     "SET application_name = 'import'; CREATE TABLE names AS SELECT application_name FROM public.applications;",
	} {
		t.Run(name, func(t *testing.T) { f.compareWithPsql(t, script) })
	}
}

// This is expected to fail: computed SQL can use any view or function.
func TestApplicationNameIsIgnoredBesideComputedSQLThatDoesNotReadIt(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.notes (id int PRIMARY KEY); CREATE TABLE public.commands (sql text);
		INSERT INTO public.commands VALUES ('INSERT INTO public.notes VALUES (1)')`)
	const source = `SET application_name = 'import'; DO $$ BEGIN EXECUTE (SELECT sql FROM public.commands); END $$;`
	require.Equal(t, model.StateRehearsed, f.rehearse(t, source).State)
	f.runPsql(t, `CREATE VIEW public.clients AS SELECT application_name FROM pg_stat_activity`)
	refused := f.rehearse(t, source)
	require.Equal(t, model.StateRefused, refused.State)
	require.Contains(t, refused.Verdict.Refusal.Message, "the definition of clients reads it")
	t.Skip("expected failure: the proposal is refused for a view that it never reads")
}

func TestCheckOfANestedDomainReadsApplicationName(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE DOMAIN public.note AS text CHECK (current_setting('application_name') <> 'import');
		CREATE DOMAIN public.short_note AS public.note;
		CREATE TYPE public.note_range AS RANGE (subtype = public.note); CREATE DOMAIN public.title AS text CHECK (VALUE <> '');
		CREATE TABLE public.derived (id int PRIMARY KEY, body public.short_note);
		CREATE TABLE public.composites (id int PRIMARY KEY, versions public.derived[]);
		CREATE TABLE public.ranges (id int PRIMARY KEY, notes public.note_multirange);
		CREATE TABLE public.titles (id int PRIMARY KEY, titles public.title[])`)
	for _, table := range []string{"derived", "composites", "ranges"} {
		refused := f.rehearse(t, `SET application_name = 'import'; INSERT INTO public.`+table+` VALUES (1);`)
		require.Equal(t, model.StateRefused, refused.State, table)
		require.Contains(t, refused.Verdict.Refusal.Message, "the definition of "+table+" reads it")
	}
	rehearsed := f.rehearse(t, `SET application_name = 'import'; INSERT INTO public.titles VALUES (1);`)
	require.Equal(t, model.StateRehearsed, rehearsed.State, "%+v", rehearsed.Verdict)
}

func TestTriggerConditionRefusesOnlyFilesThatItAffects(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.tasks (id int PRIMARY KEY, title text);
		CREATE TRIGGER skip_imports BEFORE UPDATE ON public.tasks FOR EACH ROW WHEN (current_setting('application_name') <> 'import')
		  EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	t.Run("EXECUTE FUNCTION is no dynamic SQL", func(t *testing.T) {
		rehearsed := f.rehearse(t, `BEGIN; INSERT INTO public.tasks VALUES (1, 'Set local currency'); COMMIT; INSERT INTO public.tasks VALUES (2, 'Test');`)
		require.Equal(t, model.StateRehearsed, rehearsed.State, "%+v", rehearsed.Verdict)
	})
	t.Run("a trigger on another operation", func(t *testing.T) {
		refused := f.rehearse(t, `SET application_name = 'import'; INSERT INTO public.tasks VALUES (1, 'Test');`)
		require.Equal(t, model.StateRefused, refused.State)
		require.Contains(t, refused.Verdict.Refusal.Message, "the definition of tasks reads it")
		t.Skip("expected failure: an INSERT is refused for the condition of a trigger on UPDATE")
	})
}
