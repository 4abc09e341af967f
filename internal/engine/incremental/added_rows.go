package incremental

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/pgland/pgland/internal/sql/relational"
)

// AddRows makes the view treat rows, which a transaction has inserted and not committed, as
// part of every later state. Each has the values of [relational.Input.ListAddedColumns].
// reader has the view's state. Discard the view when that transaction ends.
func (v *View) AddRows(ctx context.Context, reader Reader, rows map[*relational.Input][]relational.Row) error {
	sources := map[*relational.Input]string{}
	changes := Changes{Tables: map[uint32]relational.TableChanges{}, Now: v.state.Now}
	inputs := v.tree.ListInputs()
	for input, added := range rows {
		// A kept view has its own copy of the caller's tree.
		index := slices.IndexFunc(inputs, func(own *relational.Input) bool { return own.Kind == input.Kind && own.OID == input.OID })
		if index < 0 {
			return fmt.Errorf("table %s is not an input of the view", input.Name)
		}
		sources[inputs[index]] = input.FormatWithRows(added)
		var keys []relational.Row
		for _, row := range added {
			keys = append(keys, row[:len(input.KeyColumns)])
		}
		changes.Tables[input.OID] = relational.TableChanges{Keys: keys}
	}
	err := v.Advance(ctx, reader, SubstitutingReader{reader, sources}, changes)
	if err == nil {
		v.addedSources = sources
	}
	return err
}

func (v *View) listSources(reader Reader) map[*relational.Input]string {
	substituting, _ := reader.(SubstitutingReader)
	sources := map[*relational.Input]string{}
	maps.Copy(sources, v.addedSources)
	maps.Copy(sources, substituting.Sources)
	return sources
}
