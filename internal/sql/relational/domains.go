package relational

// A tree keeps values as those of their base types, because a cast to a domain would test its constraints
// again. PostgreSQL resolves the generated SQL for those types, so no function may be able to tell.

import (
	"context"
	"encoding/json"
	"slices"
)

// domainSensitiveFunctionQuery returns null unless one of the types in $1.type_oids is a domain. It then returns the name of a
// function in $1.function_oids that sees its argument's type, or whose domain parameter has selected it among overloads.
const domainSensitiveFunctionQuery = `
	SELECT min(proname::text) FROM jsonb_to_record($1::jsonb) input (function_oids oid[], type_oids oid[]), pg_proc p
	WHERE p.oid = ANY (function_oids) AND EXISTS (SELECT FROM pg_type WHERE oid = ANY (type_oids) AND typtype = 'd')
	  AND (p.oid = 'pg_typeof'::regproc OR p.oid >= 16384 AND EXISTS (
	    SELECT FROM pg_type t WHERE t.oid = ANY (proargtypes::oid[]) AND (typtype = 'p' AND starts_with(typname, 'any') OR typtype = 'd' AND (
	      EXISTS (SELECT FROM pg_operator WHERE oprcode = p.oid) OR EXISTS (SELECT FROM pg_proc WHERE proname = p.proname AND oid <> p.oid)))))`

// checkDomainArguments returns an [*UnsupportedError] if a call can depend on the domain of a column.
// computedTypeOIDs has the types of the columns that no relation has.
func (a *analyzer) checkDomainArguments(ctx context.Context, computedTypeOIDs []uint32) error {
	candidates := filterSlice(a.result.Functions, func(function Function) bool { return !function.IsBuiltIn || function.Name == "pg_typeof" })
	if len(candidates) == 0 {
		return nil
	}
	typeOIDs := slices.Clone(computedTypeOIDs)
	for _, table := range a.result.Relations {
		typeOIDs = append(typeOIDs, mapSlice(table.Columns, func(column attribute) uint32 { return column.TypeOIDs[0] })...)
	}
	input, _ := json.Marshal(map[string][]uint32{ // Integers always encode.
		"function_oids": mapSlice(candidates, func(function Function) uint32 { return function.OID }), "type_oids": typeOIDs,
	})
	var name *string
	err := a.queryCatalog(ctx, &name, domainSensitiveFunctionQuery, string(input))
	if err == nil && name != nil {
		return newUnsupportedError("the function %s, whose result can depend on the domain of its argument", *name)
	}
	return err
}
