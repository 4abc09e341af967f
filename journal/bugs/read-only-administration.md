# token and policy commands failed under default_transaction_read_only

An independent model tester found it.

**Symptom.** `token create` and `policy set` failed with 25006 in a database that has this setting, although `init` worked.

**Cause.** Their connection did not override it.

**Fix.** It does.

**Cost.** None.

**Test.** `TestScripts/read_only_default` in `internal/interfaces/cli`.
