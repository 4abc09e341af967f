package incremental

import (
	"encoding/json"

	"github.com/pgland/pgland/internal/sql/relational"
)

// savedView is the JSON form of a scanned View. It has row values.
type savedView struct {
	Analysis *relational.Analysis  `json:"analysis"`
	State    relational.SavedState `json:"state"`
	// Digests follows Keys.
	Keys    []relational.Row `json:"keys"`
	Digests [][]string       `json:"digests"`
}

// MarshalJSON implements [json.Marshaler] for a view that has been scanned.
func (v *View) MarshalJSON() ([]byte, error) {
	saved := savedView{Analysis: v.tree.GetAnalysis(), State: v.tree.SaveState(&v.state)}
	for _, current := range v.result.groups {
		saved.Keys = append(saved.Keys, current.key)
		saved.Digests = append(saved.Digests, current.digests)
	}
	return json.Marshal(saved)
}

// UnmarshalJSON implements [json.Unmarshaler].
func (v *View) UnmarshalJSON(encoded []byte) error {
	var saved savedView
	err := json.Unmarshal(encoded, &saved)
	if err != nil {
		return err
	}
	tree, err := relational.Lower(saved.Analysis)
	if err != nil {
		return err
	}
	*v = *NewView(tree, saved.State.Now)
	v.result.groups = make(map[string]group, len(saved.Keys))
	for index, key := range saved.Keys {
		v.result.groups[key.Encode()] = group{key: key, digests: saved.Digests[index]}
	}
	return tree.RestoreState(&v.state, saved.State)
}

// CountBytes estimates the view's memory, in time that follows it.
func (v *View) CountBytes() int {
	byteCount := v.state.CountBytes()
	for encoded, current := range v.result.groups {
		byteCount += len(encoded) + current.key.CountBytes()
		for _, digest := range current.digests {
			byteCount += relational.Row{&digest}.CountBytes()
		}
	}
	return byteCount
}
