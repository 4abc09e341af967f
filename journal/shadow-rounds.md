# Repair rounds that converge under load

## The problem

At 28,000 writes/s, an update of 2 million live rows finished staging and never landed. A round takes `T = F + c × rate × T`, and the fence gets the keys that are written during the last round. Only rounds of more than 2,000 keys used several sessions. In a trace, a plain update cost about 55 µs a key, so one session falls behind at about 18,000 keys/s (computed). A credit with a ledger row and four sums cost about 270 µs.

Unless stated, figures are from single traced runs on six cores of a busy machine, with one node on tmpfs. Its load varied by a factor of five, so they are rough.

| A credit's round of 220 accounts and 250 ledger rows, before | ms |
| --- | --- |
| Four sums | 35.4 |
| Deleting and inserting the added ledger rows, and copying the customers' | 14.9 |
| Reading and storing the accounts | 5.9 |
| The overwrite rule | 3.4 |
| In all | 66.5 |

## What was built

| Change | Result |
| --- | --- |
| Rounds of 32 to 8,000 keys are divided into parts of one transaction each. | With the next line, the credit's fence got about 100 accounts instead of 250 at 8,000 writes/s. It still did not land on those cores. |
| A repaired key's addends replace its block, instead of being stored beside their negation. | About 30 µs a key and sum instead of 40 |
| Repairs use no hash aggregate. | Each sum had allocated 1 MB for 45 keys. Not timed alone. |
| `MERGE` instead of a search and `ON CONFLICT`, statement triggers for the copies' counts, prepared checks and marker queries, and one scan for a range's overwrite rule | Not timed alone |
| One round for each poll while the landing waits for snapshots | Reports keep the dead versions that each round adds to busy keys. A search had read 8 to 10 pages. |
| The marker is set with the first range. | The wait for reports of 5 s, which had taken 3 to 4 s, overlaps with staging. |
| The locking round (below) | No gain has been measured. Forced on oversubscribed cores, its parts took 21 ms, and 20 fences of 20 failed. It is therefore used only if the last parts took less than 18 ms, and their keys more than 12 ms in all. |
| Rows that are inserted in place keep their identifiers, and their changes are applied before the fence. | With all of the above, a credit of 25,000 of 300,000 accounts landed in 12 s at 5,000 writes/s, at its fourth fence. |
| A backlog is repaired in slices of transaction IDs. | More than 4 million logged keys no longer restart a job. Tested only with small slices. |

On 32 idle cores at 42,000 writes/s, an update of 1 million rows then landed at its first attempt in 12.0, 6.0 and 6.4 s, with fences of 25, 17 and 21 ms. In alternation with it, a build without these changes did not land within 25 s in three runs. Customers' p99.9 was 128, 57 and 72 ms, against 8 to 12 ms without a proposal. That of the hot row was 60, 65 and 54 ms, against 5. So each run failed the limit of 50 ms. The phase that causes this is not known.

## The locking round

However short the last round is, the fence's one session needs the sum of its parts' times. So the workers should repair while customers are already stopped.

| Option | Outcome |
| --- | --- |
| The fence takes `EXCLUSIVE`, the workers read, and the fence upgrades. | Not built. A customer who has read the table and waits to write it deadlocks with the upgrade. |
| The workers hold `ACCESS SHARE`, and customers queue behind the fence's request. | Chosen. The round is an ordinary one, and `lock_timeout` bounds the wait. |
| For several tables, the fence holds a weak lock on each, and waits for them in turn. | Not built. It drains customers in any lock order, but a migration that upgrades its lock would get `40P01`. |

With two tables, the fence waits 2 ms behind the lock queue's request, and then requests once. Repeated requests would let customers write during the round.

## Wrong guesses, and what remains

- The marker query had been fixed already. The time between the last round and the lock was 3 to 4 ms.
- One state row for all sums of a key was not built. With eight parts it would save about 1 ms a round (computed). A part's fixed cost, about 5 ms and 2 ms for truncating the workspace at its commit, matters more, and the fence pays it twice.
- Parts need idle cores. On six saturated ones at 12,000 writes/s they took 90 ms, and the credit did not land.
