# Searching a million proposals

A search for a rare title or submitter scanned every proposal, in 0.8 s. One for a common table first collected a million IDs from a GIN index, in 4 to 6 s.

| Option | Result |
| --- | --- |
| A trigram index on `pgland.proposals` | Not built. The state is indexed, so each change of it would insert into that index, also inside a fence. It needs `pg_trgm`, or a function of our own. |
| A side table of terms with a GIN index | Not built. It adds a write to each submission, an upgrade must fill it, and the planner must guess between it and the ordered scan. |
| One summary row for 64 finished proposals, which the leader fills later | Chosen. Nothing is added to a proposal's path, and a block without a summary is simply read. |

`TestMeasureListsOfAMillionProposals`, three requests for each search through the API, on a machine with a load average near 60:

| Search | ms |
| --- | --- |
| No filter, a state, or a change key | 3 to 19 |
| A common title, submitter or table | 40 to 80 |
| A rare one | 36 to 65 |
| A title that does not exist | 81 to 88 |

Summarizing the million took 14 s, in transactions of 50 blocks. A combination of common terms that rarely occur together still reads every block that has both.
