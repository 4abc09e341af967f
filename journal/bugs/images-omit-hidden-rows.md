# `pgland_new` omitted rows that row security hides

**Found by** an independent model tester, as a lead from reading the code. A run on a three-node cluster confirmed it.

**Symptom.** A check passed although a written row violated it, and that row had no effect.

**Cause.** If the role cannot read the whole table, `read_rows` and `read_base_rows` fetch the new rows from the table
by tuple ID, under the role's policies. Nothing compared the result with the tuple IDs.

**Fix.** Both fail if they get fewer rows than tuple IDs, in the rehearsal and in the landing. The error shows no value.
`pgland_old` already failed for such a role. A proposal that reads no image of the table, or whose new rows are all visible, lands as before.

**Tests.** `TestImageWithHiddenRowIsRefused`, `TestRowThatIsHiddenOnlyAtTheLandingIsRefused` and `TestImageWithoutHiddenRowLands`.
`TestReportShowsOnlyRowsThatTheRoleCanRead` relied on the omission. It now expects the refusal, and still asserts that no hidden value appears.

**Cost.** Not measured. It is one comparison for each batch of tuple IDs.
