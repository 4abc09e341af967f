# Clearing a workspace fired copies of delete triggers

Found by an independent model tester.

**Symptom.** Under 1,500 writes/s, a large update credited hundreds of accounts up to 13 times, or an audit trigger recorded deletions that never happened.

**Cause.** After a divided round, workspaces are cleared with `DELETE`. A trigger's copy kept its `DELETE` event although the change only updated.

**Fix.** A copy has only the events of the change's own writes. Each repair in a workspace that keeps its rows first requires that it is empty. These are pgland's own statements on a workspace:

| Statement | Relation | Why it fires no trigger of the user's |
| --- | --- | --- |
| `INSERT` of live rows | A table's own rows | Copies there have no `INSERT` event. |
| `DELETE` that clears | All | It is used only if no copy has a `DELETE` event. |
| `TRUNCATE`, `ON COMMIT DELETE ROWS` | All | Statement triggers are declined. |
| `UPDATE` that keeps defaults, `DELETE` of a trigger's calls | Inserted rows | Copies there have only the `INSERT` event. |
| `INSERT` of the mirror's rows | Inserted rows | It did fire them. See [the mirror's identifiers](mirror-sends-unlanded-identifiers.md). |

**Cost.** One more query in each such repair. Not measured.

**Tests.** `TestClearingAWorkspaceFiresNoTrigger` in internal/engine/shadow.
