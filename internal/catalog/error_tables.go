package catalog

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"
)

// ErrorTables identifies the tables whose values the DETAIL of a PostgreSQL error can quote.
type ErrorTables struct {
	// DatabaseIdentity is that of the database in which the OIDs are valid.
	DatabaseIdentity string `json:"database_identity"`
	// Tables is empty if the error's table is temporary or does not exist.
	Tables []ErrorTable `json:"tables"`
	// ReadPrivileges is set for an error that names no table.
	ReadPrivileges []ReadPrivilege `json:"read_privileges,omitempty"`
	// LacksForeignKey is true for the violation of a foreign key that does not exist.
	LacksForeignKey bool `json:"-"`
}

// ErrorTable is one table of [ErrorTables].
type ErrorTable struct {
	QualifiedName string `json:"qualified_name"`
	// OIDs has the table and the partitioned tables above it, by qualified name.
	OIDs map[string]uint32 `json:"oids"`
}

// errorTablesSQL returns the table named $1, with or without quotes, and the referenced tables of its foreign keys whose names occur in $2.
const errorTablesSQL = `
	WITH named AS (
	  SELECT c.oid, c.relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
	  WHERE c.relpersistence <> 't' AND (n.nspname || '.' || c.relname = $1::pg_catalog.text
	    OR (pg_catalog.strpos($1, '"') > 0 AND pgland.format_table_name(n.nspname, c.relname) = $1))),
	candidates AS (
	  SELECT oid, NULL::pg_catalog.name AS conname, relname FROM named
	  UNION ALL
	  SELECT k.confrelid, k.conname, named.relname FROM named JOIN pg_catalog.pg_constraint k ON k.conrelid = named.oid
	  WHERE k.contype = 'f' AND pg_catalog.strpos($2, k.conname::pg_catalog.text) > 0)
	SELECT pgland.get_database_identity(), pg_catalog.jsonb_agg(pg_catalog.jsonb_build_object(
	  'qualified_name', pgland.format_table_name(n.nspname, c.relname), 'name', c.relname,
	  'constraint_name', candidates.conname, 'referencing_name', candidates.relname, 'oids', (
	    SELECT pg_catalog.jsonb_object_agg(pgland.format_table_name(s.nspname, a.relname), a.oid::bigint)
	    FROM pg_catalog.pg_class a JOIN pg_catalog.pg_namespace s ON s.oid = a.relnamespace
	    WHERE a.oid = ANY (c.oid || ARRAY(SELECT relid::pg_catalog.oid FROM pg_catalog.pg_partition_ancestors(c.oid))))))
	FROM candidates JOIN pg_catalog.pg_class c ON c.oid = candidates.oid JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace`

// FindErrorTables resolves the names in an error: table is its schema and table, code its SQLSTATE, and message that of its refusal.
func FindErrorTables(ctx context.Context, querier Querier, table, code, message string) (*ErrorTables, error) {
	found := &ErrorTables{LacksForeignKey: code == pgerrcode.ForeignKeyViolation || code == pgerrcode.RestrictViolation}
	primaryMessage := ""
	if found.LacksForeignKey {
		_, primaryMessage, _ = SplitErrorMessage(message)
	}
	var candidates []struct {
		ErrorTable
		Name            string `json:"name"`
		ConstraintName  string `json:"constraint_name"`
		ReferencingName string `json:"referencing_name"`
	}
	err := querier.QueryRow(ctx, errorTablesSQL, table, primaryMessage).Scan(&found.DatabaseIdentity, &candidates)
	if err != nil {
		return nil, fmt.Errorf("find the tables of an error with SQLSTATE %s: %w", code, err)
	}
	for _, candidate := range candidates {
		if candidate.ConstraintName != "" {
			if countIdentifier(primaryMessage, candidate.ConstraintName) == 0 {
				continue
			}
			found.LacksForeignKey = false
			// The error of a write of a referenced row has the referencing table. Only its message names the referenced one.
			otherCount := countIdentifier(candidate.ConstraintName, candidate.Name) + countIdentifier(candidate.ReferencingName, candidate.Name)
			hasThirdName := len(quotationMark.FindAllString(primaryMessage, -1)) > 4 // That table can have been renamed.
			if !hasThirdName && countIdentifier(primaryMessage, candidate.Name) <= otherCount {
				continue
			}
		}
		found.Tables = append(found.Tables, candidate.ErrorTable)
	}
	return found, nil
}

// SplitErrorMessage returns the parts of a refusal's message of the form "STEP failed: PRIMARY MESSAGE: DETAIL".
func SplitErrorMessage(message string) (step, primaryMessage string, hasDetail bool) {
	step, failure, _ := strings.Cut(message, " failed: ")
	primaryMessage, _, hasDetail = strings.Cut(failure, ": ")
	return step, primaryMessage, hasDetail
}

var (
	identifierCharacter = regexp.MustCompile(`\w`)
	quotationMark       = regexp.MustCompile(`["\x{ab}\x{bb}\x{201c}-\x{201e}]`)
)

// countIdentifier counts the occurrences of name in text that are not part of a longer identifier.
// It ignores quotation marks, because they depend on lc_messages.
func countIdentifier(text, name string) (count int) {
	text = " " + text + " "
	for start := 1; start+len(name) < len(text); start++ {
		end := start + len(name)
		if text[start:end] == name && !identifierCharacter.MatchString(text[start-1:start]+text[end:end+1]) {
			count++
		}
	}
	return count
}
