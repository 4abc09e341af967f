# A series repeated a volatile call that no call syntax shows

**Found by** reading the fix of bugs/series-hidden-volatile-call.md, which an independent model tester found.

**Symptom.** The rehearsal accepted a subquery whose volatile call was in attribute notation, an aggregate's support function, a policy, a view below a function, or an implicit cast. Each part would compute another value.

**Cause.** The search followed only calls, operators and explicit casts.

**Fix.** It also follows qualified column names, field selections, relations and support functions. An implicit cast has no node, so one that reaches a volatile function counts for every repeated query. `VOLATILE` is the default of `CREATE FUNCTION`, and refusing it would refuse many policies. On the new paths, a function's body therefore decides if it is known and read-only.

**Test.** `TestRepeatedImplicitVolatileCallIsRefused` and `TestRepeatedVolatileImplicitCastIsRefused`. `TestImplicitCallThatIsOnlyDeclaredVolatileIsAccepted` has forms that stay valid.

**Cost.** Names are not resolved. A repeated query is also refused if the volatile policy applies to another role or command, if it does not use the volatile implicit cast, or if a qualified column has the name of a volatile function that takes a row.
