# A refusal quoted a value of a revoked table

An independent model tester found it.

**Symptom.** A table was renamed and revoked after the first rehearsal, and another took its name. The `overwrite` refusal showed the value that the first rehearsal had read.

**Cause.** For a verdict, only the last rehearsal's OIDs were compared with the present ones, but the overwrite rule quotes the first.

**Fix.** A refusal's keys and values are hidden if the name meant another table in any rehearsal.

**Cost.** They are also hidden if the role can still read the earlier table.

**Test.** `TestRefusalRevealsNoValueOfATableThatAnEarlierRehearsalRead`.
