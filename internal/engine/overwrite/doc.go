// Package overwrite refuses a landing that would replace a value, or undo an insert or a delete, that
// someone else has written since the first rehearsal. docs/guides/overwrite-rule.md states the rule.
//
// A [Recorder] reduces the writes of an execution to one net change for each row. In a
// rehearsal it turns those into a [Baseline]. In a landing it compares them with that baseline.
//
// Invariants:
//
//  1. A change passes by its values, by the syntax of a top-level statement, or by a declaration.
//     The analysis of other code only selects the values that a baseline stores, or withholds an exemption.
//  2. A value that the baseline lacks counts as someone else's, unless its row version precedes the submission.
//  3. A delete that no insert matches stays a delete, so a failure to match can only cause a refusal.
//  4. An inserted key passes only if the baseline or the change feed shows that no row has lost it.
//  5. After a search of its table, an insert passes only if the rehearsal made it with the same values, or no row that the search could find is gone.
//  6. Memory is bounded by [Limits]. Beyond them, fewer changes pass.
package overwrite
