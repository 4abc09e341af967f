package syntax

import (
	"encoding/json"
	"fmt"

	"github.com/pgland/pgland/internal/sql/syntax/parserprocess"
)

// parseTree returns the decoded JSON tree of the PL/pgSQL function definition.
func parseTree(definition string) ([]any, error) {
	text, err := parserprocess.ParsePLpgSQL(definition)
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
