# An undo overflowed the stack of every server

An independent model tester found it.

**Symptom.** A trigger summed rows in a loop with `subtotal := coalesce(subtotal, 0) + line.amount`, and stored `subtotal + shipping`. `pgland undo` ended a server with `fatal error: stack overflow`, which Go cannot recover from. The client's retry ended the next server.

**Cause.** To recognize an increment, the analysis followed a variable's only definition without a visited set. No release had this code.

**Fix.** It accepts a variable only if that holds the column itself, and never descends into a definition. The package's other traversals of functions, definitions and triggers have a visited set or a cache.

**Cost.** Not measured.

**Test.** `TestUndoTerminatesOnRecursiveDefinitions` in `internal/generate/undo`.
