// Package execution runs a proposal's SQL in one transaction and observes what
// it does. Rehearsals and landings share it, so both execute the same thing.
//
// A [Session] is logged in as a runner, which has only the privileges of the
// proposal's role. A [Transaction] queues the steps of a [Program] in pipelined
// batches, so that any number of steps costs one round trip:
//
//	transaction, err := session.Begin(ctx, program, options)
//	batch := &pgx.Batch{}
//	transaction.QueueSteps(batch, program.ListSteps())
//	err = transaction.Send(ctx, batch)
//	outcome := transaction.GetOutcome()
//
// An error is a *model.Refusal if the proposal caused it, so that a retry would
// fail in the same way. Any other error is worth a retry in a new transaction.
package execution
