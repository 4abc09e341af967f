# Errors that could quote only readable tables were hidden

Found by an independent model tester.

**Symptom.** In a series, a migration or a proposal with `--after`, a definer's error was removed because of a table that nothing used. So was the author's own error in a `DO` block whose statement named a definer.

**Cause.** Those rehearsals stored no used objects, which counted as all. The search for function names included the SQL that the context quotes.

**Fix.** The error itself carries the objects of the execution that failed, from an analysis on the same branch. A landing uses those of its own rehearsal, or all if a definition has changed since. By the code, that also closed a leak: a definer that was replaced between two attempts could quote a table which the rehearsal had not used. In the English context of a `DO` block, a function in SQL or PL/pgSQL counts only on a line with `SQL function `. Removing the file's own statements from the context was rejected, because an author can write a statement that equals several frames.

**Cost.** One more analysis for a rehearsal that fails inside a function, not measured.

**Tests.** `TestErrorOfADefinerIsHiddenOnlyForTablesThatItsExecutionCanUse` in test.
