// Package resultdigest compares two executions of one proposal, such as the file as written and a plan that rewrites it.
//
//  1. Each execution is reduced to a [Digest]: a count or a sum of hashes for each [Feature] of its result.
//     The caller adds the features of the rows, because it knows whether they are in memory, in a stream or in a table.
//  2. [Digest.ListDifferences] returns the features in which the two digests differ.
//  3. A difference can come from a generated value, such as a sequence's. The caller then repeats one execution, and
//     [ExemptGenerated] removes the features that differ between those two runs too.
//
// Invariants:
//
//  1. A digest does not depend on the order of the writes or of the effects.
//  2. A feature that is missing equals one whose sum is 0.
//  3. A feature is exempt only if it has MayBeGenerated. No count has.
package resultdigest

import (
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/pgland/pgland/model"
)

// Feature is one aspect of a result, such as a count or the values of some columns.
type Feature struct {
	// Description completes the sentence "The results differ in ...".
	Description string
	// MayBeGenerated is true if a generated value can reach the feature.
	MayBeGenerated bool
}

// Digest has a count, or a sum of hashes, for each feature of a result.
type Digest map[Feature]int64

// AddCounts adds the numbers of written rows and of effects.
func (d Digest) AddCounts(tables []model.TableResult, effects []model.Effect) {
	for _, counts := range tables {
		d[Feature{Description: "the number of inserts into " + counts.Table}] += counts.Inserted
		d[Feature{Description: "the number of updates of " + counts.Table}] += counts.Updated
		d[Feature{Description: "the number of deletions from " + counts.Table}] += counts.Deleted
	}
	for _, effect := range effects {
		d[Feature{Description: "the number of the effects for " + effect.Destination}]++
	}
}

// AddEffects adds the keys and the payloads of effects, separately and in pairs, so that a generated key does not exempt the payloads.
func (d Digest) AddEffects(effects []model.Effect, mayBeGenerated bool) {
	for _, effect := range effects {
		description := "the effects for " + effect.Destination
		d[Feature{"the keys of " + description, mayBeGenerated}] += int64(xxhash.Sum64String(effect.IdempotencyKey))
		d[Feature{"the payloads of " + description, mayBeGenerated}] += int64(xxhash.Sum64(effect.Payload))
		d[Feature{description, mayBeGenerated}] += int64(xxhash.Sum64String(effect.IdempotencyKey + "\x00" + string(effect.Payload)))
	}
}

// ListDifferences returns the features in which d and other differ, sorted by their descriptions.
func (d Digest) ListDifferences(other Digest) []Feature {
	union := Digest{}
	maps.Copy(union, d)
	maps.Copy(union, other)
	features := slices.SortedFunc(maps.Keys(union), func(a, b Feature) int { return strings.Compare(a.Description, b.Description) })
	return slices.DeleteFunc(features, func(compared Feature) bool { return d[compared] == other[compared] })
}

// ExemptGenerated removes from differences the generated features in which first differs from the result of
// repeat, which is another execution of the same SQL. It calls repeat only if that can exempt a feature.
func ExemptGenerated(differences []Feature, first Digest, repeat func() (Digest, error)) ([]Feature, error) {
	if !slices.ContainsFunc(differences, func(differing Feature) bool { return differing.MayBeGenerated }) {
		return differences, nil
	}
	repeated, err := repeat()
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(differences, func(differing Feature) bool {
		return differing.MayBeGenerated && repeated[differing] != first[differing]
	}), nil
}
