# A section in another letter case discarded the earlier ones

Found by an independent model tester.

**Symptom.** `[[Requirement]]` after `[[requirement]]` left only the second in the policy, without an error.

**Cause.** The TOML decoder matches fields without regard to case, and tracks arrays by their exact key.

**Fix.** Every TOML file needs its keys in their documented case.

**Cost.** A file with such a key no longer loads.

**Tests.** `TestKeyInAnotherLetterCaseIsAnError` in internal/base/tomlfile.
