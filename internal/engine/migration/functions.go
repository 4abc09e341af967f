package migration

// This file refuses the statements whose functions could change between a scan and its commit.

import (
	"context"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/pgland/pgland/internal/sql/schemastep"
	"github.com/pgland/pgland/internal/sql/syntax"
	"github.com/pgland/pgland/model"
)

// findDependentSQL describes an object, other than a trigger, a view, a default or a function, that calls a function named $1.
const findDependentSQL = `
	SELECT min(pg_catalog.pg_describe_object(classid, objid, objsubid)) FROM pg_catalog.pg_depend JOIN pg_catalog.pg_proc p ON p.oid = refobjid
	WHERE refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND proname = $1
	  AND classid <> ALL ('{pg_catalog.pg_trigger, pg_catalog.pg_rewrite, pg_catalog.pg_proc}'::pg_catalog.regclass[])
	  AND NOT (classid = 'pg_catalog.pg_attrdef'::pg_catalog.regclass AND EXISTS (
	    SELECT FROM pg_catalog.pg_attrdef d JOIN pg_catalog.pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE d.oid = objid AND attgenerated = ''))`

// findStoredCodeSQL returns a name in $1 through which an expression can call a function in SQL or PL/pgSQL.
const findStoredCodeSQL = `
	WITH code AS (
	  SELECT p.oid, proname FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_language l ON l.oid = prolang
	  WHERE p.oid >= 16384 AND lanname IN ('sql', 'plpgsql') AND prorettype <> 'pg_catalog.trigger'::pg_catalog.regtype AND pronamespace <> 'pgland'::pg_catalog.regnamespace)
	SELECT min(name::pg_catalog.text) FROM (
	  SELECT proname FROM code
	  UNION ALL SELECT oprname FROM pg_catalog.pg_operator JOIN code ON code.oid = oprcode
	  UNION ALL SELECT typname FROM pg_catalog.pg_cast JOIN code ON code.oid = castfunc JOIN pg_catalog.pg_type t ON t.oid = casttarget
	  UNION ALL SELECT typname FROM pg_catalog.pg_type WHERE typtype = 'd' AND oid >= 16384) names (name)
	WHERE name = ANY ($1::pg_catalog.name[])`

// checkFunctions precedes the execution of statement, whose parse tree is tree.
func (r *Rehearser) checkFunctions(ctx context.Context, current *session, statement schemastep.Statement, tree *pg.Node) error {
	refusal := &model.Refusal{Reason: model.ReasonUnsupported, Line: statement.Line}
	var found *string
	var err error
	definition := tree.GetCreateFunctionStmt()
	switch {
	case definition.GetReplace():
		_, name := syntax.SplitName(definition.Funcname)
		found, err = queryCatalogValue[*string](ctx, current, findDependentSQL, name)
		if found != nil {
			refusal.Message = fmt.Sprintf("the function %s cannot be replaced in a migration, because %s relies on its present results", name, *found)
			refusal.Hint = "Give the new function another name, or replace it with your migration tool."
		}
	case tree.GetCreateExtensionStmt() != nil:
		found, err = queryCatalogValue[*string](ctx, current, `SELECT CASE count(*) WHEN 0 THEN $1::pg_catalog.text END FROM pg_catalog.pg_extension WHERE extname = $1`,
			tree.GetCreateExtensionStmt().Extname)
		if found != nil {
			refusal.Message = fmt.Sprintf("the extension %s is not installed, and a migration cannot run its script", *found)
			refusal.Hint = "Have an administrator install it, and submit the file again."
		}
	case r.hasDefinedFunction:
		found, err = queryCatalogValue[*string](ctx, current, findStoredCodeSQL, schemastep.ListEvaluatedNames(tree))
		if found != nil {
			refusal.Message = fmt.Sprintf("the schema statement would evaluate %s, which can call a function that this file defines", *found)
			refusal.Hint = "Land the function as a migration of its own, and then this statement."
		}
	}
	r.hasDefinedFunction = r.hasDefinedFunction || definition != nil
	if found != nil {
		return refusal
	}
	return err
}
