// Package failpoint lets tests crash, pause or break a process at a named point.
//
// Failpoints exist only in binaries built with the tag "failpoints". Such a
// binary reads PGLAND_FAILPOINTS, a comma-separated list of NAME=ACTION[@COUNT].
// The action is taken when the point is reached for the COUNT-th time, by
// default the first:
//
//	kill  sends SIGKILL to the process
//	stop  sends SIGSTOP to the process
//	panic panics in the calling goroutine
//	on    makes IsEnabled(NAME) true, which turns on a deliberate defect
//
// If PGLAND_FAILPOINT_URL is set, it names a controller: an HTTP server in the
// test. Every point then waits for the controller's response, so the test can
// commit transactions there, and [GetForcedPlan] returns the controller's plan.
// The controller assumes that a landing cannot commit while it is at a point,
// except those named *_after_commit, *_after_confirm and *_cleanup. Every attempt
// that commits must pass landing_before_fence and then landing_inside_fence.
package failpoint
