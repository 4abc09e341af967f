// Package relational turns a statement into a tree of relational operators, so that
// it can be evaluated for only some keys, and so that changed rows reveal which keys
// they affect.
//
// PostgreSQL resolves all names ([Bind], [Analyze]). [Lower] then builds a [Tree] without
// I/O, from an allowlist of constructs and functions:
//
//	analysis, err := relational.Analyze(ctx, connection, `DELETE FROM events WHERE kind = 'test'`)
//	tree, err := relational.Lower(analysis)
//	sql := tree.Restrict(relational.State{}, relational.Keys{Rows: keys})
//
// Each operator has one file, and two rules. Its restrict returns SQL for the output
// rows with given keys. Its listAffectedRows returns SQL for the output rows that can
// differ between two database states, given those of its inputs. Any composition of
// operators follows from these. A subtree that cannot be computed by key, such as a
// global aggregate, a top-N or a recursive query, is kept whole in a [State] and
// compared by value, so only that subtree pays for it.
//
// Package incremental runs these queries against two database states. A statement that
// cannot be lowered gives an [*UnsupportedError], and must run as it is written.
package relational
