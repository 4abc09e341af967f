// Package sliceset treats short slices as sets that keep the order of insertion.
package sliceset

import "slices"

// Add returns the union of set and elements, in order of first occurrence. It does not write to the array of set.
func Add[T comparable](set []T, elements ...T) []T {
	for _, element := range elements {
		if !slices.Contains(set, element) {
			set = append(slices.Clip(set), element)
		}
	}
	return set
}

// ContainsAny reports whether set has any of elements.
func ContainsAny[T comparable](set, elements []T) bool {
	return slices.ContainsFunc(set, func(element T) bool { return slices.Contains(elements, element) })
}

// ContainsAll reports whether set has all of elements.
func ContainsAll[T comparable](set, elements []T) bool {
	return !slices.ContainsFunc(elements, func(element T) bool { return !slices.Contains(set, element) })
}

// Intersect returns the elements of left that right has too.
func Intersect[T comparable](left, right []T) []T {
	return slices.DeleteFunc(slices.Clone(left), func(element T) bool { return !slices.Contains(right, element) })
}

// Subtract returns the elements of left that right does not have.
func Subtract[T comparable](left, right []T) []T {
	return slices.DeleteFunc(slices.Clone(left), func(element T) bool { return slices.Contains(right, element) })
}
