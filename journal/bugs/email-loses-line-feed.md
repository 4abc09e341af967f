# An email lost a line feed

**Found by** an independent model tester.

**Symptom.** After a lone CR and a line of only non-ASCII characters, the next LF was missing from the body.

**Cause.** Go's `quotedprintable.Writer` keeps its flag for a CR across encoded bytes, and takes the LF for the end of a CR LF.

**Fix.** `formatMessage` normalizes the line endings first.

**Test.** `TestMessageKeepsEveryLineEndingOfItsBody`.

**Cost.** None.
