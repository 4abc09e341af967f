# Rehearsals in the branch host

## Problem

A rehearsal was a goroutine of one server, with a tunnel to its branch. A restart of that server discarded hours of work. Each
rehearsal also opened a new session, which spent about 80 ms on loading catalog caches and compiling pgland's functions.

## Options

| Option | Outcome |
| --- | --- |
| The host keeps the connection and records its bytes, and another server replays the Go code against them | Not built. The code is not deterministic: it has timers, reads the primary, and runs several sessions at once. |
| Resume after the file's first execution only | Not built. The verification of plans and the comparison for `shadow` can each take as long as the file. |
| Start in the server, and move to the host after some seconds | Not built. Each long rehearsal would repeat those seconds, and the rare path would be the important one. |
| A child process for each long rehearsal | Not built. It isolates memory, but 200 of them need 200 connections to the primary. |
| Transfer the lease to the host | Not built. The host would need the servers' heartbeats, retries and choice of hosts. |
| **The host runs every rehearsal under the server's lease, and saves the outcome** | Built. The proposal names the host from 0.5 s on, which keeps other servers from claiming it. |

The price is isolation. A rehearsal that exhausts memory now ends a host, with its other branches, instead of a server. A panic is still confined to its proposal.

The forecast needs the recent history of transaction IDs and write rates. Sampling on 20 idle hosts would load the primary, so each request carries the
server's samples, and a host takes its own only while it has a long rehearsal.

## A session for each shared server

The session stays with the branch's server, and passes to the next rehearsal under the rule for landings ([runner-sessions.md](runner-sessions.md)). A test
compares 80 rehearsals in reused sessions with those in new ones. It fails if the final dependencies are not recorded, because a rehearsal begins without any.

A cold first execution of four rows could exceed the fence's timeout, which caused a plan for `shadow`: 550 ms, during which the rehearsal kept its server. For up to 100 writes
that decision now follows the second timing.

## Results

| On 32 cores at 40,000 writes/s, one pair | Before | After |
| --- | --- | --- |
| Rehearsals of a burst of 50, with the wait for a branch: p50 and slowest, ms | 1,451 and 1,890 | 964 and 1,432 |
| The whole burst, s | 4.4 | 4.3. The landings' queue took up the gain. |
| Customers' p99.9 in the burst, ms | 25 | 127. In a second pair, with CPU steal, 2,120 against 37. |
| A single rehearsal, p50, ms | 369 | 353. It always gets a new server, and so a new session. |

The three changes were measured together: the shared session, the deferred plan, and six instead of four requests for each server. Afterwards, requests beyond a principal's limit of 32
began to wait in the host instead of retrying with a backoff of up to 500 ms. That gain was not measured.

Behind 900 proposals on four saturated cores, a person's took 0.7 to 1.8 s against 0.25 to 0.4, and once 3.1 s. **The target of twice the usual time is missed there.** The host's log shows no wait in its queue.
The snapshot, the postmaster's start and the new session each took two to three times as long, because one machine ran everything.
