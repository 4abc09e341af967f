# The outbox: fair claims, and email without deduplication

## Problem

Effects must leave only after confirmation, from any server. One proposal can release 100,000 of them, and must not
delay the next. SMTP cannot remove a duplicate.

## Order of claims

| Option | Verdict |
| --- | --- |
| By ID | A small proposal waits for the whole backlog: about 20 s at the measured 5,300 webhooks per second. |
| Round robin, by a skip scan over proposals | Each poll costs time per waiting proposal, which grows while a destination is down. Not built. |
| **By position within the proposal** | One index range. A new proposal's first effect sorts before the 5,000th of another. |

The first version had only that order. It was fair with a fast receiver, but slow attempts of a large proposal could
hold every slot until their timeout. A quarter of the slots is now reserved for the first 100 effects of each proposal.
Retries and later effects take turns for the rest.

One round trip records all finished attempts, renews leases and claims new effects, so batches grow with load and an
idle outbox adds no delay. Beside a backlog of 100,000, a webhook's p99 was 9 ms, against 7 ms without one (35 and
16 ms on an overloaded machine).

The throttle for a failing destination first decided before it had collected all finished attempts, and let one extra
batch through. A test that counts attempts found it.

That one index had a cost: a claim skipped, one by one, the later effects of a landing that was not yet committed or
confirmed. I guessed that it was negligible. Later effects are now reached through `effect_backlogs`, which has one row
for each large proposal. A webhook's latency on 8 cores, in ms:

| Beside 100,000 effects that are | One index, p50 and p99 | With `effect_backlogs` |
| --- | --- | --- |
| Uncommitted | 29, 39 | 4.6, 10 |
| Unconfirmed | 377, 457 | 5.4, 12 |
| Being delivered | 9.1, 18 | 6.5, 12 |

## Email

A lease cannot protect the final dot, because a server can pause after checking it. The row moves to `submitting`
under the claim's token, and that is confirmed on a majority before the dot. Nobody else can then send the email: an
expired `submitting` becomes `in_doubt`, not `pending`.

- The token is random. A counter that a failover rolls back would give two servers the same one.
- The token survives in `in_doubt`, so a server that resumes reports what it knows, and no operator is needed.
- A resumed server reads the clock before the dot, because an operator may have resent the email meanwhile. A pause
  between that reading and the write, together with a resend, can still duplicate it. Both attempts are counted.
- Recording the attempt at claim time would save a round trip, but every crash during the SMTP dialogue would then
  need an operator.

Between machines the latency is round trips. After the verdict's confirmation a webhook needs one to claim it and half a one
to arrive. An email needed 10.5: the claim, three for the connection, greeting and `EHLO` (seven with STARTTLS and
authentication), `MAIL`, `RCPT`, `DATA`, three to record the attempt on a majority, and the dot, plus one if a claim was
in progress. Reusing the session saves three to seven, and sending the record together with its confirmation saves one.
These are counts, not measurements. `PIPELINING` would save two more, but `net/smtp` lacks it.
