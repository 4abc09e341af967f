// Package analyzer computes the [footprint.Footprint] of an execution from its SQL, the catalog and an optional trace.
//
// The caller drives these steps in one transaction:
//
//	analysis, err := analyzer.Analyze(ctx, tx, file, tables) // from the SQL and the catalog
//	err = analysis.RecordBaseline(ctx, tx)                   // before the change
//	tracer, err := analysis.StartTrace(ctx, tx, secret)      // optional
//	...                                                      // execute the proposal
//	result, err := analysis.Finish(ctx, tx, observedTables, writtenRows)
//
// Those do the following:
//
//  1. Analyze walks the statements (analyze.go, query.go, statement.go) and the code that they invoke (routine.go,
//     trigger.go, constraint.go). Each use of a table becomes an access, and each condition a term of it (condition.go).
//     The same walk finds the writes that the overwrite rule applies to (overwrite.go), and how statements
//     depend on each other (use_groups.go).
//  2. RecordBaseline turns the terms into filters (resolve.go), merges the accesses into reads (plan.go) and records their rows (probe.go).
//  3. A trace gives a second set of accesses, from the plans that PostgreSQL executed (tracer.go, observation.go).
//  4. Finish adds what the execution was observed to touch, and bounds the size of the result (complete.go).
//
// Invariants:
//
//  1. Whatever the analysis cannot express widens a read, at worst to every row and column of every table that the execution was observed to touch.
//  2. Code that the analysis does not see makes the footprint opaque.
package analyzer
