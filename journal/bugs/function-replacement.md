# A runner could replace any owner's function

Found by the developers of the update queue.

**Symptom.** Whoever had pgland's password could, in their own transaction, skip a trigger or forge the result of a function on which a SECURITY DEFINER function relies.

**Cause.** `replace_functions` accepted any body for any volatile function. The database cannot tell a server from another holder of the password.

**Fix.** The proposal's role must have the privileges of the function's owner, with which it could replace the function anyway.

**Cost.** The updates in another owner's functions are not queued, so such a proposal is less likely to land on busy rows. The share was not measured.

**Tests.** `TestQueueReplacesNoFunctionOfAnotherOwner` in internal/engine/landing.
