# The mirror's comparison landed an outdated value

**Found by** an independent model tester: a joined value that a customer had replaced before the commit landed.

**Cause.** The comparison left out each column with a generated default that any `INSERT` used, also for rows that gave it a value. It then adopted the outdated row.

**Fix.** It leaves out only a column to which no `INSERT` gives a value.

**Cost.** Mirrored rows with a generated value in such a mixed column always differ, so the fence stages them again.

**Test.** `TestMirrorComparesAColumnThatIsOnlySometimesGenerated`.
