# Verifying the sequence that lands

## Problem

The rehearsal replayed three schedules that rewrote as much as possible. That proved each form of SQL, but a landing could run
the forms in any order that the footprint allowed. One wrong result passed that way. The replays also made a slow rehearsal take
about ten times as long as its SQL, although most of them were of plans that no landing would choose.

## Options

| Option | Outcome |
| --- | --- |
| Verify every landing's plan on a new branch | Sound, but adds a branch and two executions to each slow landing. Not built. |
| Allow an order if each of its inverted pairs of steps was inverted in some replay | It proves nothing about the combination. Not built. |
| Fix a few orders in the rehearsal, and allow no other | A branch does not show which reads keep changing, so some proposals would be left without their only good plan. |
| **Verify the planner's choices in the rehearsal, and any other sequence on a new branch when the planner finds that worth its time** | Chosen. |

A sequence leaves out the phases. Moving the start of the fence changes only when locks are taken, so the file's own order is
always available, and most corrections of a plan need no further replay.

The planner needs the times that only a replay measures. It starts from the guess that a restricted statement takes its whole
time less that of its view's scan. Each replay corrects that, and the planner chooses again until its choice is verified.

## Cost

A credit of 10,000 accounts from a temporary table, whose SQL takes 0.66 s on a branch. Single runs on a shared machine.

| Part of the rehearsal | Time | Change |
| --- | --- | --- |
| The file, and its timing run | 1.3 s | Kept |
| A third execution, to find generated columns | 0.7 s | Removed: the first two executions show them. |
| Replay with views, in case reads keep changing | 1.3 s | Skipped if the tables have no writes, or if the step only looks up keys from a temporary table. |
| Replay of the chosen plan | 0.6 s | Kept |
| Binding, heat, digests and the footprint | 1.2 s | Kept |

Generated columns used to be those in which two replays of the *rewrite* differed. A rewrite with a random fault would have exempted itself.

## Wrong guesses

- **The planner converges by itself.** Among hopeless plans it did not: a difference of 1% in a hazard of 68 is a factor of two, and one
  rehearsal spent 10 s on three replays. An unverified schedule now needs 30% less hazard and cost.
- **A reordered run can be trusted if the forms were.** `TestOnlyAVerifiedOrderLands` removes a dependency from the footprint. The old
  engine had nothing that would notice.

## Not covered

The keys in each part depend on the data and the traffic. A replay puts three keys of each table in each later phase. A `SELECT` that only displays
rows is omitted without a replay if the rest runs in the file's order.
