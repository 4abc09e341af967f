# An empty flag selected its default

**Found by** an independent model tester.

**Symptom.** `pgland run --idempotency-key "$KEY"` with an unset variable landed again at each repetition. By the code, `approve --review-hash ""` approved the current hash, `token create --scope ""` granted the default scopes, and `policy set` ignored an empty `--approval` or `--rules` beside the other.

**Cause.** The commands did not distinguish an empty flag from an absent one.

**Fix.** `checkEmptyFlags` makes each a usage error, as `--after` was. In the Go client and in MCP, an empty key still means an absent one.

**Test.** `TestEmptyFlagDoesNotSelectItsDefault`.

**Cost.** A script that passes an empty value on purpose must omit the flag.
