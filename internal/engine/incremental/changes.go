package incremental

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pgland/pgland/internal/sql/relational"
)

// GetChangeTime returns the time of the last state in which key had other entries than it
// has now. It is the zero time if they have not changed since the scan.
func (v *View) GetChangeTime(key relational.Row) time.Time {
	return v.result.groups[key.Encode()].changedAt
}

// GetObservedDuration returns the time over which [View.GetChangeTime] knows the changes.
func (v *View) GetObservedDuration() time.Duration {
	return v.result.updatedAt.Sub(v.result.firstUpdatedAt)
}

// applyUpdate records which keys update changes, if isFromCommits says that other sessions caused it.
func (r *Result) applyUpdate(update relational.Update, isFromCommits bool) {
	var added Result
	added.Add(update.Entries)
	for encoded, current := range added.groups {
		earlier := r.groups[encoded]
		current.changedAt = r.updatedAt
		if !isFromCommits || current.hasDigestsOf(earlier) {
			current.changedAt = earlier.changedAt
		}
		added.groups[encoded] = current
	}
	r.updatedAt = time.Now()
	r.firstUpdatedAt = cmp.Or(r.firstUpdatedAt, r.updatedAt)
	if update.IsReplacement {
		r.groups = added.groups
		return
	}
	for _, key := range update.RemovedKeys {
		delete(r.groups, key.Encode())
	}
	maps.Copy(r.groups, added.groups)
}

// selectKeys adds the entries of keys, if the statement can use them.
func (v *View) selectKeys(keys []relational.Row) relational.Keys {
	selected := relational.Keys{Rows: keys}
	if v.tree.CanUseEntries() {
		for _, key := range keys {
			selected.Entries = append(selected.Entries, v.listEntries(key)...)
		}
	}
	return selected
}

// listEntries returns one entry for each row of the statement's source that has key.
func (v *View) listEntries(key relational.Row) (entries []relational.Row) {
	for _, encoded := range v.result.groups[key.Encode()].digests {
		digest := strings.TrimSuffix(strings.TrimPrefix(encoded, "="), "\x00")
		entries = append(entries, append(slices.Clip(key), &digest))
	}
	return entries
}
