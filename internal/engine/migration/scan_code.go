package migration

// The guards of an execution last for one transaction, and block other landings. A concurrent index build cannot have
// them, and another scan should not. This file proves that a scan needs none: it follows every name that its code has.

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgland/pgland/internal/base/sliceset"
	"github.com/pgland/pgland/internal/sql/schemastep"
)

// listReachableCodeSQL returns the code that the names $1, of which $2 can be called, can denote. It adds every cast and
// operator of the application, and every domain's constraints if $3 is true. problem is empty for code that only computes a value.
const listReachableCodeSQL = `
	WITH functions AS (
	  SELECT p.*, lanname, p.oid < 16384 OR lanname IN ('c', 'internal') AND prokind = 'f'
	    OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e') AS is_installed
	  FROM pg_proc p JOIN pg_language l ON l.oid = prolang
	  WHERE proname = ANY ($2::name[]) OR p.oid IN (
	    SELECT castfunc FROM pg_cast c WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_cast'::regclass AND objid = c.oid AND deptype = 'e')
	    UNION ALL
	    SELECT oprcode FROM pg_operator o WHERE oid >= 16384 AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_operator'::regclass AND objid = o.oid AND deptype = 'e'))),
	relations AS (SELECT oid, relkind FROM pg_class WHERE oid = ANY (pgland.list_inheritance_family(ARRAY(SELECT oid FROM pg_class WHERE relname = ANY ($1::name[]))))),
	code (text, problem, is_application_object) AS (
	  SELECT CASE WHEN NOT is_installed THEN concat_ws(' ', coalesce(pg_get_function_sqlbody(oid), prosrc), E'\n', pg_get_expr(proargdefaults, 0)) END, CASE
	    WHEN provolatile = 'v' AND NOT (oid < 16384 AND proname IN ('clock_timestamp', 'gen_random_uuid', 'pg_sleep', 'random')) THEN 'the volatile function ' || proname
	    WHEN is_installed AND proname LIKE ANY (ARRAY['%\_to\_xml%', 'crosstab%', 'connectby', 'xpath\_table']) THEN 'the function ' || proname || ', which runs a query'
	    WHEN NOT is_installed AND (lanname NOT IN ('sql', 'plpgsql') OR EXISTS (
	      SELECT FROM unnest(proconfig) setting WHERE lower(split_part(setting, '=', 1)) IN ('role', 'session_authorization', 'standard_conforming_strings')))
	    THEN 'the function ' || proname || ', whose language or settings pgland cannot examine' END, NOT is_installed
	  FROM functions
	  UNION ALL SELECT CASE relkind WHEN 'v' THEN pg_get_viewdef(oid) WHEN 'p' THEN pg_get_partkeydef(oid) END, CASE relkind WHEN 'f' THEN 'a foreign table' END, false FROM relations
	  UNION ALL SELECT concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), NULL, false FROM pg_policy JOIN relations r ON r.oid = polrelid
	  UNION ALL SELECT pg_get_expr(conbin, conrelid), NULL, false FROM pg_constraint JOIN relations r ON r.oid = conrelid
	  UNION ALL SELECT concat_ws(' ', pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid)), NULL, false FROM pg_index JOIN relations r ON r.oid = indrelid
	  UNION ALL SELECT pg_get_expr(stxexprs, stxrelid), NULL, false FROM pg_statistic_ext JOIN relations r ON r.oid = stxrelid
	  UNION ALL SELECT NULL, NULL, true FROM pg_type named WHERE typname = ANY ($1::name[]) AND oid >= 16384
	    -- A table's name is that of its row type, which has code only through its columns' types.
	    AND (typrelid = 0 OR EXISTS (SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = named.typrelid AND t.oid >= 16384 AND t.typtype <> 'e'))
	  UNION ALL SELECT pg_get_expr(conbin, 0), NULL, false FROM pg_constraint WHERE contypid >= 16384 AND $3)
	SELECT DISTINCT coalesce(text, ''), coalesce(problem, ''), is_application_object FROM code`

// reachableCode is a row of listReachableCodeSQL.
type reachableCode struct {
	Text                string
	Problem             string
	IsApplicationObject bool
}

// codeProof is the result of following the names in some code.
type codeProof struct {
	// problem describes code that could do more than compute a value. It is "" if there is none.
	problem string
	// names has those that were followed, if any denotes a function or a type of the application.
	names []string
}

// proveScanCode is proveCode for the scans of build. A literal gets the type of a column, whose input can check a domain.
func proveScanCode(ctx context.Context, current *session, build schemastep.Build) (proof codeProof, err error) {
	texts := build.ListEvaluatedSQL()
	// An index or a comparison calls these without any name.
	supportCalls, err := queryCatalog(ctx, current, pgx.RowTo[string], `
		SELECT quote_ident(proname) || '()' FROM pg_proc p
		WHERE oid >= 16384 AND oid IN (SELECT rngsubdiff FROM pg_range UNION ALL SELECT rngcanonical FROM pg_range UNION ALL SELECT amproc FROM pg_amproc)
		  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e')`)
	texts = slices.Concat(texts, supportCalls)
	if err != nil || len(texts) == 0 {
		return proof, err
	}
	tableOIDs, err := current.resolveTables(ctx, build.Table)
	if err != nil {
		return proof, err
	}
	typeNames, err := queryCatalog(ctx, current, pgx.RowTo[string], `
		SELECT quote_ident(typname) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
		WHERE attrelid = ANY ($1::oid[]) AND t.oid >= 16384 AND typtype <> 'e' AND (typtype <> 'b' OR typelem <> 0)`, tableOIDs)
	if err != nil {
		return proof, err
	}
	return proveCode(ctx, current, slices.Concat(texts, typeNames)...)
}

// findUnprovenCode describes code that texts can reach, and that could do more than compute a value. It returns "" if there is none.
func findUnprovenCode(ctx context.Context, current *session, texts ...string) (problem string, err error) {
	proof, err := proveCode(ctx, current, texts...)
	return proof.problem, err
}

func proveCode(ctx context.Context, current *session, texts ...string) (proof codeProof, err error) {
	var names, calledNames []string
	includesDomains := false
	isVisited := map[string]bool{"": true}
	for isExtended := len(texts) > 0; isExtended; {
		for _, text := range texts {
			found, err := schemastep.ListIdentifiers(text)
			if err != nil || slices.Contains(found.All, "execute") {
				return codeProof{problem: "dynamic SQL, or code that pgland cannot scan"}, nil //nolint:nilerr // Code that cannot be scanned is unproven.
			}
			names = append(names, found.All...)
			calledNames = append(calledNames, found.Callable...)
		}
		codes, err := queryCatalog(ctx, current, pgx.RowToStructByPos[reachableCode], listReachableCodeSQL, names, calledNames, includesDomains)
		if err != nil {
			return proof, err
		}
		texts = nil
		isExtended = false
		for _, code := range codes {
			if code.Problem != "" {
				return codeProof{problem: code.Problem}, nil
			}
			isExtended = isExtended || !isVisited[code.Text] || code.IsApplicationObject && !includesDomains
			includesDomains = includesDomains || code.IsApplicationObject
			isVisited[code.Text] = true
			texts = append(texts, code.Text)
		}
	}
	if includesDomains {
		proof.names = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	return proof, nil
}

// protectScanCode is proveScanCode, after which a schema change that can outdate the proof first ends the session.
// The caller calls release after its scan, also if there is an error.
func protectScanCode(ctx context.Context, current *session, build schemastep.Build) (problem string, release func(), err error) {
	var registered []string
	release = func() {
		if registered != nil && current.execute(ctx, `SELECT pgland.release_scan_names()`) != nil {
			current.Close()
		}
	}
	for {
		proof, err := proveScanCode(ctx, current, build)
		if err != nil || proof.problem != "" || sliceset.ContainsAll(registered, proof.names) {
			return proof.problem, release, err
		}
		registered = append(registered, proof.names...)
		_, err = current.GetConnection().Exec(ctx, `SELECT pgland.register_scan_names($1::pg_catalog.text[])`, proof.names)
		if err != nil {
			return "", release, err
		}
	}
}
