package scripttest_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgland/pgland/model"
)

func TestInnerCommitIsIgnoredOnlyIfItEndsNothing(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `
		CREATE FUNCTION public.add_to_batch(int) RETURNS void LANGUAGE plpgsql AS
		  'BEGIN CREATE TEMP TABLE IF NOT EXISTS batch (id int) ON COMMIT DROP; INSERT INTO batch VALUES ($1); END';
		CREATE FUNCTION public.set_actor() RETURNS text LANGUAGE sql RETURN set_config('app.actor', 'a', true);
		CREATE TABLE public.versions (id int PRIMARY KEY);
		CREATE FUNCTION public.skip_own_version() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN RETURN CASE WHEN OLD.xmin <> pg_current_xact_id()::xid THEN NEW END; END';
		CREATE TRIGGER skip_own_version BEFORE UPDATE ON public.versions FOR EACH ROW EXECUTE FUNCTION public.skip_own_version();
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

func TestCommitInALoopOverAVolatileQueryIsRefused(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `
		CREATE TABLE public.credits (id int PRIMARY KEY);
		CREATE FUNCTION public.count_credits() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM public.credits); END';
		CREATE FUNCTION public.count_stable() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM public.credits); END';
		CREATE VIEW public.pending AS SELECT id FROM generate_series(1, 200) id WHERE public.count_credits() < 20`)
	const (
		refusal = "-- refused: volatile function count_credits\n"
		body    = " LOOP FOR step IN 1..1 LOOP NULL; END LOOP; INSERT INTO public.credits VALUES (r.id); COMMIT; END LOOP; END $$;\n"
	)
	for _, script := range []string{
		refusal + "DO $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM generate_series(1, 200) id WHERE public.count_credits() < 20" + body,
		refusal + "DO $$ DECLARE r record; BEGIN <<outer_loop>> FOR r IN SELECT id FROM public.pending" + body,
		refusal + "DO $$ DECLARE c CURSOR FOR SELECT id FROM public.pending; BEGIN FOR r IN c" + body,
		refusal + "DO $$ DECLARE r record; BEGIN FOR r IN EXECUTE 'SELECT id FROM public.pending'" + body,
	} {
		f.compareWithPsql(t, script)
	}
	id := f.rehearse(t, "DO $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM generate_series(1, 200) id WHERE public.count_stable() < 20 LOOP "+
		"INSERT INTO public.credits VALUES (r.id); PERFORM public.count_credits(); COMMIT; END LOOP; END $$;")
	require.Nil(t, f.land(t, id).Verdict.Refusal)
}

// A locking clause skips a row that its own transaction has updated since the query began. In psql, the first COMMIT fetches all rows.
func TestCommitInALoopOverLockedRowsEqualsPsql(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.jobs (id int PRIMARY KEY, run_count int DEFAULT 0, next_count int DEFAULT 0);
		INSERT INTO public.jobs SELECT generate_series(1, 100);
		CREATE VIEW public.locked_jobs AS SELECT id FROM public.jobs FOR UPDATE;
		CREATE TABLE public.totals (id int PRIMARY KEY, total int); INSERT INTO public.totals VALUES (1, 0);
		CREATE FUNCTION public.count_job() RETURNS void LANGUAGE plpgsql AS
		  'BEGIN PERFORM FROM public.totals WHERE id = 1 FOR UPDATE; UPDATE public.totals SET total = total + 1; END'`)
	const (
		start      = "DO $$ DECLARE r record; job_id int; BEGIN FOR "
		updateOwn  = " LOOP UPDATE public.jobs SET run_count = run_count + 1 WHERE id = r.id; "
		updateNext = "UPDATE public.jobs SET next_count = next_count + 1 WHERE id = r.id + 1; "
		end        = "COMMIT; END LOOP; END $$;\n"
	)
	// The first COMMIT ends the transaction that runPsql begins.
	countRuns := func(loop string) string {
		return f.runPsql(t, "COMMIT; "+start+loop+"BEGIN; SELECT sum(run_count) FROM public.jobs; UPDATE public.jobs SET run_count = 0;")
	}
	const writesAhead = "r IN SELECT id FROM public.jobs ORDER BY id FOR UPDATE" + updateOwn + updateNext
	require.NotEqual(t, countRuns(writesAhead+end), countRuns(writesAhead+"END LOOP; END $$;\n"), "the COMMIT changes the result in psql")
	for _, loop := range []string{
		writesAhead,
		"r IN SELECT id FROM public.locked_jobs" + updateOwn + updateNext,
		"r IN EXECUTE 'SELECT id FROM public.jobs FOR NO KEY UPDATE'" + updateOwn + updateNext,
		"r IN SELECT j.id FROM public.jobs j, generate_series(1, 3) FOR SHARE OF j" + updateOwn,
		"r IN SELECT id + 1 AS id FROM public.jobs FOR UPDATE" + updateOwn,
	} {
		f.compareWithPsql(t, "-- refused: locking clause\n"+start+loop+end)
	}
	for _, loop := range []string{
		"r IN SELECT id FROM public.jobs ORDER BY id FOR UPDATE SKIP LOCKED" + updateOwn + "PERFORM public.count_job(); ",
		"job_id IN SELECT id FROM public.jobs FOR UPDATE LOOP UPDATE public.jobs SET run_count = run_count + 1 WHERE id = job_id; ",
		"r IN SELECT id FROM public.jobs ORDER BY id" + updateOwn + updateNext,
	} {
		require.Nil(t, f.land(t, f.rehearse(t, start+loop+end)).Verdict.Refusal, loop)
	}
	require.Equal(t, "300", f.runPsql(t, `SELECT sum(run_count) FROM public.jobs`))
}

// This is expected to fail: in psql, the second transaction has a later now(), and so updates the row.
func TestCommitThatAdvancesTheClockIsNotIgnored(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.prices (id int PRIMARY KEY, updated_at timestamptz)`)
	rehearsed := f.rehearse(t, `BEGIN; INSERT INTO public.prices VALUES (1, now()); COMMIT;
		BEGIN; UPDATE public.prices SET id = 2 WHERE updated_at < now(); COMMIT;
		-- pgland:check updated
		SELECT id FROM public.prices WHERE id = 1`)
	require.Equal(t, model.ReasonCheckFailed, rehearsed.Reason)
	t.Skip("expected failure: both transactions had one now()")
}

func TestCommitBesideAFunctionThatReadsTheTransactionIDIsRefused(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.transactions (id text PRIMARY KEY); CREATE TABLE public.entries (id int PRIMARY KEY);
		CREATE FUNCTION public.record_transaction() RETURNS trigger LANGUAGE plpgsql AS
		  'BEGIN INSERT INTO public.transactions VALUES (TXID_CURRENT()) ON CONFLICT DO NOTHING; RETURN NULL; END';
		CREATE TRIGGER record_transaction AFTER INSERT ON public.entries FOR EACH ROW EXECUTE FUNCTION public.record_transaction()`)
	const transaction = "BEGIN; INSERT INTO public.transactions VALUES (pg_current_xact_id()) ON CONFLICT DO NOTHING; COMMIT;\n"
	f.compareWithPsql(t, "-- refused: calls pg_current_xact_id\n"+transaction+transaction)
	f.compareWithPsql(t, "-- refused: the function record_transaction calls txid_current\n"+
		"BEGIN; INSERT INTO public.entries VALUES (1); COMMIT;\nBEGIN; INSERT INTO public.entries VALUES (2); COMMIT;\n")
	require.Nil(t, f.land(t, f.rehearse(t, "BEGIN; INSERT INTO public.entries VALUES (1), (2); COMMIT;\n")).Verdict.Refusal)
}

// This is expected to fail: in psql, the first call commits and so fires its deferred trigger before the second.
func TestFunctionCallBeforeBeginCountsAsCommitted(t *testing.T) {
	f := newFixture(t)
	f.runPsql(t, `CREATE TABLE public.entries (id int PRIMARY KEY); GRANT ALL ON public.entries TO PUBLIC;
		CREATE FUNCTION public.post_entry(int) RETURNS void LANGUAGE sql AS 'INSERT INTO public.entries VALUES ($1)';
		CREATE FUNCTION public.settle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER settle AFTER INSERT ON public.entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION public.settle()`)
	require.Equal(t, model.StateRehearsed, f.rehearse(t, `SELECT public.post_entry(1); BEGIN; SELECT public.post_entry(2); COMMIT;`).State)
	t.Skip("expected failure: the script was not refused")
}
