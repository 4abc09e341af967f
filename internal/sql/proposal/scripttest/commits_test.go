package scripttest_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInnerCommitIsIgnoredOnlyIfItEndsNothing(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `
		CREATE FUNCTION public.add_to_batch(int) RETURNS void LANGUAGE plpgsql AS
		  'BEGIN CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT DROP; INSERT INTO batch VALUES ($1); END';
		CREATE FUNCTION public.set_actor() RETURNS text LANGUAGE sql RETURN set_config('app.actor', 'a', true);
		CREATE TABLE public.settlements (id int PRIMARY KEY);
		CREATE FUNCTION public.settle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER settle AFTER INSERT ON public.settlements INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION public.settle()`)
	for _, section := range strings.Split(readFile(t, "commits.sql"), "-- script: ")[1:] {
		name, script, _ := strings.Cut(section, "\n")
		t.Run(name, func(t *testing.T) { f.compareWithPsql(t, script) })
	}
}

func TestCopyIntoAViewWithARuleIsRefused(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE VIEW public.numbers AS SELECT 1 AS id; CREATE RULE ignore AS ON INSERT TO public.numbers DO INSTEAD NOTHING`)
	f.compareWithPsql(t, "-- refused: has a rule on INSERT\nCOPY public.numbers FROM STDIN;\n1\n\\.\n")
}

func TestTriggerOfCopySeesNoDataInCurrentQuery(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.contacts (email text PRIMARY KEY);
		CREATE FUNCTION public.reject_data() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN ASSERT strpos(current_query(), NEW.email) = 0; RETURN NULL; END';
		CREATE TRIGGER reject_data AFTER INSERT ON public.contacts FOR EACH ROW EXECUTE FUNCTION public.reject_data()`)
	require.Nil(t, f.land(t, f.rehearse(t, "COPY public.contacts FROM STDIN;\nann@example.com\n\\.\n")).Verdict.Refusal)
}
