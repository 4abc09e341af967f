// Package incremental keeps the result of a slow statement, check or effect query
// current while the database changes, at a cost that follows the changes.
//
// A [View] is scanned once, usually on a branch, and then advanced from one database
// state to the next. Each state is a [Reader], and the two need not be on one server:
//
//	view := incremental.NewView(tree, now)
//	err = view.Scan(ctx, branch)
//	cursor, err := incremental.OpenCursor(ctx, primary)
//	err = view.Advance(ctx, branch, cursor, changesSinceBranchPoint)
//	sql := view.Restrict(view.ListKeys()) // Equals the statement, without its search.
//
// A write that runs before the fence uses [View.FormatExecution], which reports the
// values that the write has used. Inside the fence, the view is advanced once more, and
// [View.Compare] says whether the write would now use the same values.
//
// Invariants:
//
//  1. After Scan or Advance, the view's result is that of its tree in the later state.
//     The caller's Changes must cover every difference between the two states.
//  2. A Scan or an Advance that fails leaves the view as it was.
//  3. All readers have the role and the settings of the proposal's session.
//
// Advance makes no round trip if no input has changed, and one if the changed rows
// are equal in the columns that the tree reads. Otherwise it makes up to three, and up to three more
// for each level of affected aggregates, windows, top-Ns or subqueries on a join.
package incremental
