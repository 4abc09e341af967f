// Package schemastep has the allowlist of a migration's schema statements, and their online forms.
//
// [Validate] accepts or rejects a statement by its parse tree. [Plan] divides an accepted one into
// steps. It does not predict PostgreSQL: it takes the catalog from before and after an execution of the
// statement as written, which shows the generated names, the partitions and the effect of IF NOT EXISTS.
//
// A [Step] scans only in its builds, which block no customer, and then commits a change of the
// catalog. Each build has the step's marker, so the catalog alone says what an interrupted
// step must still do, and what a refused one must remove.
package schemastep
