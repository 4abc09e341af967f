{{- /*
The temporary objects of a queue. The input is a list of tableObjects.

The functions that write the real table have no SET clause, because its triggers would
inherit that. Each body is a template of its own, so that it can be quoted.
*/ -}}

{{define "check_marks"}}
BEGIN
  DELETE FROM pg_temp.pgland_marks WHERE NOT $1;
  INSERT INTO pg_temp.pgland_marks DEFAULT VALUES;
  IF (SELECT max(number) - min(number) >= count(*) FROM pg_temp.pgland_marks) THEN
    RAISE 'an EXCEPTION clause has undone a queued statement' USING ERRCODE = 'PL023';
  END IF;
END
{{end}}

{{define "require"}}
BEGIN
  IF $1 OPERATOR(pg_catalog.<>) {{.OID}}::pg_catalog.oid THEN
    RAISE 'a queued statement names table %, and not the table with OID {{.OID}}', $1 USING ERRCODE = 'PL023';
  END IF;
  RETURN true;
END
{{end}}

{{define "load"}}
BEGIN
  INSERT INTO pg_temp.pgland_copy_{{.OID}} SELECT * FROM {{.QualifiedName}} t
    WHERE ROW({{list "t." .Key}}) OPERATOR(pg_catalog.=) ROW({{range $index, $_ := .Key}}{{if $index}}, {{end}}pgland_load_{{$.OID}}.key_{{$index}}{{end}})
    ON CONFLICT DO NOTHING;
END
{{end}}

{{- /*
Turns the queue into writes. A run is a sequence of entries for one key with one summable
shape. Of a run, only the first and the last entry remain, and those at which a sum is least
or greatest. That needs exact operands, which no assignment has rounded.
*/ -}}
{{define "sum"}}
BEGIN
  INSERT INTO pg_temp.pgland_writes_{{.OID}}
  WITH entries AS (
    SELECT *, CASE WHEN shape = ANY (ARRAY[-1{{range .StableShapes}}, {{.}}{{end}}]) THEN shape END AS stable_shape
      {{range $index, $name := .Key}}, (old_row).{{quote $name}} AS key_{{$index}}{{end}}
    FROM pg_temp.pgland_queue_{{.OID}}
  ), versions AS (
    SELECT e.*, lead(old_row, 1, last_row) OVER (PARTITION BY {{.KeyList}} ORDER BY number) AS new_row,
      shape <> ALL (ARRAY[-1{{range .SummableShapes}}, {{.}}{{end}}]) OR (shape, is_in_trigger) IS DISTINCT FROM (lag(shape) OVER sequence, lag(is_in_trigger) OVER sequence) AS is_first
    FROM entries e
    JOIN (SELECT c.*::pg_temp.pgland_copy_{{.OID}}, {{list "c." .Key}} FROM pg_temp.pgland_copy_{{.OID}} c) copied (last_row, {{.KeyList}}) USING ({{.KeyList}})
    WINDOW sequence AS (PARTITION BY {{.KeyList}}, stable_shape ORDER BY number)
  ), runs AS (
    SELECT *, count(*) FILTER (WHERE is_first) OVER (ORDER BY {{.KeyList}}, stable_shape, number) AS run_number FROM versions
  ), totals AS (
    SELECT *, lead(number) OVER run IS NULL AS is_last, bool_and(CASE shape
        {{- range $shape, $_ := .Statements}} WHEN {{$shape}} THEN true
          {{- range $index, $_ := .Sums}}
          AND scale(operand_{{$index}}) >= 0 AND operand_{{$index}} = (new_row).{{quote .Column}}::numeric - coalesce((old_row).{{quote .Column}}::numeric, 0)
          {{- end}}
        {{- end}} END IS TRUE) OVER (PARTITION BY run_number) AS is_exact
      {{- range .OperandCount}}, sum(operand_{{.}}) OVER run AS total_{{.}}{{end}}
    FROM runs WINDOW run AS (PARTITION BY run_number ORDER BY number)
  ), extremes AS (
    SELECT *, is_first OR is_last OR NOT is_exact
      {{- range .OperandCount}}
      OR 1 IN (row_number() OVER (PARTITION BY run_number ORDER BY total_{{.}}, number), row_number() OVER (PARTITION BY run_number ORDER BY total_{{.}} DESC, number))
      {{- end}} AS is_kept
    FROM totals
  )
  SELECT number, shape, is_in_trigger, lag(new_row, 1, old_row) OVER run, new_row, {{.KeyList}}
    {{- range .OperandCount}}, CASE WHEN is_exact THEN total_{{.}} - lag(total_{{.}}, 1, 0) OVER run ELSE operand_{{.}} END{{end}}, old_tid
  FROM extremes WHERE is_kept WINDOW run AS (PARTITION BY run_number ORDER BY number);
  ANALYZE pg_temp.pgland_writes_{{.OID}} ({{.KeyList}});
  RETURN (SELECT count(old_tid) FROM pg_temp.pgland_queue_{{.OID}}) - (SELECT count(old_tid) FROM pg_temp.pgland_writes_{{.OID}});
END
{{end}}

{{define "write"}}
#variable_conflict use_variable
DECLARE
  is_equal boolean;
  copy_digest pg_catalog.text;
BEGIN
  CASE entry.shape
  {{- range $shape, $_ := .Statements}}
  WHEN {{$shape}} THEN
    {{- if or .ValueColumns .Sums}}
    UPDATE {{$.QualifiedName}} t SET {{$separator := ""}}
      {{- range .ValueColumns}}{{$separator}}{{$separator = ", "}}{{quote .}} = (entry.new_row).{{quote .}}{{end}}
      {{- range $index, $_ := .Sums}}{{$separator}}{{$separator = ", "}}
        {{- quote .Column}} = coalesce(t.{{quote .Column}}{{if .IsCoalesced}}, 0{{end}}) OPERATOR(pg_catalog.+) entry.operand_{{$index}}
      {{- end}}
    {{- else}}
    SELECT true FROM {{$.QualifiedName}} t
    {{- end}}
    WHERE ROW({{list "t." $.Key}}) OPERATOR(pg_catalog.=) ROW({{list "(entry.old_row)." $.Key}})
      AND pg_catalog.record_image_eq(ROW({{list "t." .ReadColumns}}), ROW({{list "(entry.old_row)." .ReadColumns}}))
    {{- if or .ValueColumns .Sums}}
    RETURNING pg_catalog.record_image_eq(ROW({{list "t." .ReadColumns}}), ROW({{list "(entry.new_row)." .ReadColumns}}))
    {{- else}}
    FOR {{lockMode .}}
    {{- end}} INTO is_equal;
    IF is_equal IS NOT TRUE THEN
      copy_digest := pg_catalog.hashtext(pg_catalog.concat(ROW({{list "(entry.old_row)." $.Key}}), ROW({{list "(entry.old_row)." .ReadColumns}})));
    END IF;
  {{- end}}
  END CASE;
  IF is_equal IS NOT TRUE THEN
    RAISE 'a row changed after a loop, a function or a trigger had read it'
      USING ERRCODE = 'PL020', SCHEMA = {{literal .Schema}}, TABLE = {{literal .Name}}, DETAIL = 'digest ' OPERATOR(pg_catalog.||) copy_digest;
  END IF;
  RETURN true;
END
{{end}}

{{- /* An update by a trigger is replayed by a trigger, so that it is captured as one. */ -}}
{{define "replay"}}
DECLARE
  summed_count bigint := CASE WHEN $2 THEN pg_temp.pgland_sum_{{.OID}}() ELSE 0 END;
  entry pg_temp.pgland_writes_{{.OID}};
  is_written boolean;
BEGIN
  FOR entry IN
    WITH listed ({{.KeyList}}) AS (
      SELECT DISTINCT {{range $index, $name := .Key}}pg_catalog.jsonb_array_element_text(key, {{$index}})::{{index $.KeyTypes $index}}, {{end}}true AS is_listed
      FROM pg_catalog.jsonb_array_elements($1) key)
    SELECT w.* FROM pg_temp.pgland_writes_{{.OID}} w JOIN listed USING ({{.KeyList}}) WHERE NOT $2
    UNION ALL
    SELECT w.* FROM pg_temp.pgland_writes_{{.OID}} w LEFT JOIN listed USING ({{.KeyList}}) WHERE $2 AND is_listed IS NULL
    ORDER BY number
  LOOP
    IF entry.is_in_trigger THEN
      INSERT INTO pg_temp.pgland_trigger_{{.OID}} VALUES (entry);
    ELSE
      is_written := pg_temp.pgland_write(entry);
    END IF;
  END LOOP;
  RETURN summed_count;
END
{{end}}

BEGIN
CREATE TEMP TABLE pgland_marks (number bigint DEFAULT pg_catalog.pg_stat_get_xact_tuples_inserted('pg_temp.pgland_marks'::pg_catalog.regclass));
CREATE FUNCTION pg_temp.pgland_check_marks(boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog AS {{body "check_marks" .}};
CREATE FUNCTION pg_temp.pgland_write_in_trigger() RETURNS trigger LANGUAGE plpgsql AS
  'DECLARE is_written boolean := pg_temp.pgland_write(NEW.entry); BEGIN RETURN NULL; END';
{{range $table := .}}
CREATE TEMP TABLE pgland_copy_{{.OID}} (LIKE {{.QualifiedName}}, PRIMARY KEY ({{list "" .Key}}));
{{- /* old_tid is NULL for a query. It repeats if a join finds a row twice, which PostgreSQL updates once. */}}
CREATE TEMP TABLE pgland_queue_{{.OID}} (
  shape integer, is_in_trigger boolean, old_tid pg_catalog.tid UNIQUE, old_row pg_temp.pgland_copy_{{.OID}}{{range .OperandCount}}, operand_{{.}} numeric{{end}},
  number bigint DEFAULT pg_catalog.pg_stat_get_xact_tuples_inserted('pg_temp.pgland_queue_{{.OID}}'::pg_catalog.regclass));
CREATE TEMP TABLE pgland_writes_{{.OID}} AS
  SELECT number, shape, is_in_trigger, old_row, old_row AS new_row{{range $index, $name := .Key}}, (old_row).{{quote $name}} AS key_{{$index}}{{end}}
    {{- range .OperandCount}}, operand_{{.}}{{end}}, old_tid
  FROM pg_temp.pgland_queue_{{.OID}};
CREATE INDEX ON pg_temp.pgland_writes_{{.OID}} ({{.KeyList}});
CREATE TEMP VIEW pgland_trigger_{{.OID}} AS SELECT NULL::pg_temp.pgland_writes_{{.OID}} AS entry;
CREATE TRIGGER write_entry INSTEAD OF INSERT ON pg_temp.pgland_trigger_{{.OID}} FOR EACH ROW EXECUTE FUNCTION pg_temp.pgland_write_in_trigger();
CREATE FUNCTION pg_temp.pgland_require_{{.OID}}(pg_catalog.regclass) RETURNS boolean LANGUAGE plpgsql STABLE AS {{body "require" .}};
{{- /* The last argument only shows a trace which columns the caller reads. */}}
CREATE FUNCTION pg_temp.pgland_load_{{.OID}}({{range $index, $name := .Key}}key_{{$index}} {{index $table.KeyTypes $index}}, {{end}}integer)
  RETURNS void LANGUAGE plpgsql AS {{body "load" .}};
CREATE FUNCTION pg_temp.pgland_sum_{{.OID}}() RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog AS {{body "sum" .}};
CREATE FUNCTION pg_temp.pgland_write(entry pg_temp.pgland_writes_{{.OID}}) RETURNS boolean LANGUAGE plpgsql AS {{body "write" .}};
CREATE FUNCTION pg_temp.pgland_replay_{{.OID}}(pg_catalog.jsonb, boolean) RETURNS bigint LANGUAGE plpgsql AS {{body "replay" .}};
{{end}}
END
