// Package conventions has only tests. They check the repository itself: the
// direction of imports, unused declarations, and the manual against the source.
package conventions
