// Package footprint describes what an execution of a proposal read and wrote. The package analyzer computes it.
//
//  1. A [Footprint] has a list of [Read] values, each a set of rows and a set of columns, and a list of [Write] values.
//  2. A read can have a [Baseline], a [Residual] or a [TupleSet], which tell whether a later commit has changed one of its rows.
//  3. A [UseIndex] says how the statements of the file depend on each other, and so which of them a plan may reorder or divide.
//  4. An [UntrackedRead] names data that the change feed does not cover.
//
// Invariants:
//
//  1. If no commit adds a row to the set of a read, removes one, or changes one of its columns in one, then executing
//     the proposal again gives the same result, up to generated values and the current time.
//  2. A footprint may be wider than the execution, but never narrower.
package footprint
