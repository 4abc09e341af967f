package footprint

import (
	"slices"
)

func containsAny(left, right []string) bool {
	return slices.ContainsFunc(left, func(name string) bool { return slices.Contains(right, name) })
}

func containsAll(set, names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(set, name) })
}

// intersectNames returns the names of left that right has too.
func intersectNames(left, right []string) []string {
	return slices.DeleteFunc(slices.Clone(left), func(name string) bool { return !slices.Contains(right, name) })
}

// subtractNames returns the names of left that right does not have.
func subtractNames(left, right []string) []string {
	return slices.DeleteFunc(slices.Clone(left), func(name string) bool { return slices.Contains(right, name) })
}

// addNames returns the union of set and names, in order of first occurrence.
func addNames[T comparable](set []T, names ...T) []T {
	for _, name := range names {
		if !slices.Contains(set, name) {
			set = append(slices.Clip(set), name)
		}
	}
	return set
}
