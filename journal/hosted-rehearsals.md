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
