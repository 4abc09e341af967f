// Package fence runs every transaction of pgland that can block a customer.
//
// [Runner.Run] guards one transaction. Its body queues the locking work through a [Guard]:
//
//	runner.Run(ctx, fence.Transaction{Connection: connection}, func(ctx context.Context, guard *fence.Guard) error {
//		// Work that blocks no customer comes first.
//		batch := &pgx.Batch{}
//		guard.StartFence(ctx, batch, fence.Fence{IsExclusive: true, IsCharged: true})
//		batch.Queue(`LOCK TABLE accounts`)
//		guard.QueueCommit(batch)
//		return connection.SendBatch(ctx, batch).Close()
//	})
//
// [Guard.Try] runs locking work in a savepoint, so that it can be repeated without
// repeating the preparation. [RunScript] is for enrolment, and has only invariant 3.
//
// Invariants:
//
//  1. The watchdog, a second session, runs before the body does. It first interrupts the
//     transaction, which keeps the session, and terminates the session if a customer
//     still waits at the deadline. It acts inside the database, so neither a paused
//     server nor a proposal's code can prolong a customer's wait.
//  2. Work that was interrupted never commits, even if its code caught the cancellation.
//  3. The commit does not wait for standbys. The caller confirms it with no lock held.
//  4. A row of [Guard.QueueLocks] or [Guard.QueueEarlyLocks] is updated under another transaction ID than its lock has, so a
//     rollback cannot fail a customer's UPDATE (journal/customer-errors.md). No subtransaction cache overflows for that.
//  5. In a try, no savepoint that contains a lock or a write is released. A customer would then wait for the
//     top-level transaction ID, which a rollback to a savepoint does not release.
//  6. While a Runner exists, the session watchdog terminates any other session of a runner for
//     which a customer waits. That includes a transaction whose own watchdog has died.
package fence
