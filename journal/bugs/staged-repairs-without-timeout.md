# A staged loop repaired without a timeout

An independent model tester showed it.

**Symptom.** A loop over 20,000 wallets with `ORDER BY balance`, beside 200 postings a second, had no recorded attempt and no verdict after five times `contention_timeout`.

**Cause.** Each posting changed the order, so each round had 20,500 keys and took 1.2 s. The first guess was `Prepare`, whose time was not counted. A log of the rounds showed that
the time passed inside the first attempt. A catch-up gives up after 20 rounds without progress and reports success, and one attempt has many catch-ups. The timeout was only tested after that attempt, which also kept other landings off the table.

**Fix.** `repairStall` recognizes three rounds of over 8,000 keys that take 2 s and do not shrink by a tenth. Inside an attempt, that fails the attempt and names the cause. Before one, it ends the catch-up, and the time counts as contention.
Paced rounds, those during a pause or a hold, and a long copy's before an attempt keep the limit of 20.

**Cost.** A burst of customers' writes that outruns the repairs fails an attempt, where it used to prolong it.

**Tests.** `TestLoopWhoseRepairsDoNotShrinkGetsAVerdict` in `test`, and `TestOnlyLargeSlowRoundsWithoutProgressAreAStall` in `internal/engine/shadow`.
