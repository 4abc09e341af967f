// Package primaryload observes the primary, and decides how much work pgland may give it.
//
// A [Monitor] reads a [Sample] of the primary's state at a fixed interval, and adds it
// to a [History]. Every decision is a pure function of samples:
//
//	History.FindWaitReason   whether a landing attempt may start
//	History.hasBacklog       whether every landing, try and new rehearsal waits for customers
//	History.hasCustomerLag   whether staging and repairs wait too
//	History.hasExhaustedPool whether staging and the attempts that block customers wait, whatever the usual state is
//	History.isSaturated      whether a landing may attach triggers, which [HeadroomTrials] then test
//	History.GetFenceTimeout  the deadline of a fence
//	History.IsDrained        whether customers have caught up after a fence
//	History.hasSlowPageReads whether a dry run must precede a fence
//	paceControl.addProbe     how many sessions may do bulk work, for a [Pacer]
//	OverloadDetector        whether a landing must remove its triggers
package primaryload
