# A burst of landings took every connection

Found by an independent model tester, who landed 50 `optimistic` proposals at once with `max_connections = 100`.

**Symptom.** pgland held 76 connections, and 28 of a customer's 85 logins failed.

**Cause.** `max_landings` limits attempts. Up to 256 landings opened their observers, workers and measuring sessions before that limit.

**Fix.** An `optimistic` landing, a `shadow` landing and a series each need a slot before they open a session, and the number of slots
follows `max_connections`. A landing whose plan changes gives up its slot and its sessions before it waits for another. Two measurements run at once.

**Cost.** With 100 connections, three `optimistic` landings and one `shadow` landing prepare at once. The others wait, also behind a long scan.

**Test.** `TestLandingsBeyondTheConnectionLimitWait` in `test`.
