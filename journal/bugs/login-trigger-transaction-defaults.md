# A login trigger's transaction defaults were ignored

Found by an independent model tester.

**Symptom.** A proposal landed although an event trigger on login made its role read-only or serializable. With `ALTER ROLE` it was refused.

**Cause.** `Session.initialize` reset both settings without reading them.

**Fix.** It reads them first, and `Begin` refuses as it does for `ALTER ROLE`.

**Test.** `TestTransactionDefaultsOfALoginTriggerRefuseAProposal`.

**Cost.** Not measured.
