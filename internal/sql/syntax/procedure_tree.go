package syntax

import (
	"encoding/json"
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// parseTree returns the decoded JSON tree of the PL/pgSQL function definition.
func parseTree(definition string) ([]any, error) {
	text, err := pg.ParsePlPgSqlToJSON(definition)
	if err != nil {
		return nil, fmt.Errorf("parse PL/pgSQL: %w", err)
	}
	var tree []any
	if err := json.Unmarshal([]byte(text), &tree); err != nil {
		return nil, fmt.Errorf("decode PL/pgSQL tree: %w", err)
	}
	if len(tree) != 1 {
		return nil, fmt.Errorf("parse PL/pgSQL: found %d functions, expected 1", len(tree))
	}
	return tree, nil
}
