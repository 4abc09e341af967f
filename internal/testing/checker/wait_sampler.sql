-- Samples inside the database, so that neither the network nor a busy checker leaves
-- gaps. Each sample is one notice and one transaction. It has no sessions unless a
-- landing has a transaction open. wait_stream.go fills in the parameters.
DO $$
DECLARE
  deadline timestamptz := clock_timestamp() + interval '{{.Duration.Seconds}} s';
  started_at timestamptz;
  ended_at timestamptz;
  sessions json;
  wait_starts json;
  processes json;
  -- The landings for which any session but a watchdog waits.
  blocking_pids integer[];
  watchdog_pids integer[];
  blocked_since timestamptz;
BEGIN
  FOR number IN 0..ceil(2 * {{.Duration.Seconds}} / {{.Interval.Seconds}}) LOOP
    started_at := clock_timestamp();
    WITH open AS MATERIALIZED (
      SELECT pid, application_name, xact_start, query_start, query, wait_event_type, wait_event
      FROM pg_stat_get_activity(NULL) WHERE xact_start IS NOT NULL AND backend_type = 'client backend'),
    sampled AS MATERIALIZED (
      -- pg_blocking_pids also names a session that is merely ahead in a lock's queue.
      SELECT *, clock_timestamp() AS sampled_at,
        CASE WHEN wait_event_type = 'Lock' AND application_name <> '{{.LandingName}}' THEN pg_blocking_pids(pid) END AS blockers
      FROM open
      WHERE (wait_event_type = 'Lock' OR application_name IN ('{{.LandingName}}', '{{.WatchdogName}}'))
        AND EXISTS (SELECT FROM open WHERE application_name = '{{.LandingName}}'))
    SELECT
      json_agg(json_build_object('PID', pid, 'ApplicationName', application_name, 'TransactionStart', xact_start,
        'StatementStart', coalesce(query_start, xact_start), 'SampledAt', sampled_at, 'WaitEvent', wait_event,
        'Query', CASE WHEN application_name = '{{.LandingName}}' THEN left(query, 60) END, 'Blockers', blockers)),
      array_agg(pid) FILTER (WHERE application_name = '{{.LandingName}}'
        AND pid IN (SELECT unnest(blockers) FROM sampled WHERE application_name <> '{{.WatchdogName}}')),
      array_agg(pid) FILTER (WHERE application_name = '{{.WatchdogName}}')
    INTO sessions, blocking_pids, watchdog_pids FROM sampled;
    ended_at := clock_timestamp();

    wait_starts := NULL;
    processes := NULL;
    IF blocking_pids IS NULL THEN
      blocked_since := NULL;
    ELSE
      blocked_since := least(blocked_since, started_at);
      SELECT json_object_agg(pid, waitstart) INTO wait_starts FROM pg_locks WHERE NOT granted AND pid IS NOT NULL;
      BEGIN
        SELECT json_object_agg(pid, json_build_object('Stat', pg_read_file(format('/proc/%s/stat', pid), 0, 64, true),
          'SchedulerStat', pg_read_file(format('/proc/%s/schedstat', pid), true)))
        INTO processes FROM unnest(blocking_pids || watchdog_pids) pid;
      EXCEPTION WHEN OTHERS THEN -- A process can exit between the open and the read.
      END;
    END IF;
    RAISE INFO '%', json_build_object('StartedAt', started_at, 'EndedAt', ended_at, 'SentAt', clock_timestamp(),
      'Sessions', sessions, 'WaitStarts', wait_starts, 'Processes', processes);
    -- The next call would forget blocked_since.
    EXIT WHEN started_at > deadline + num_nonnulls(blocked_since) * interval '0.1 s';
    COMMIT;
    PERFORM pg_sleep(CASE WHEN started_at - blocked_since > interval '{{.FastAfter.Seconds}} s' THEN {{.FastInterval.Seconds}} ELSE {{.Interval.Seconds}} END);
  END LOOP;
END $$
