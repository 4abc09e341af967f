# A swap that was rolled back stopped the mirror

**Found by** random failures of `TestStableFunctionWithAnOlderSnapshotSeesTheWholeLanding`.

**Symptom.** A statement that began under the mirror got `40001` after the landing.

**Cause.** The swap's last statement negates the mirror's state with `setval`, and a negative state meant that the mirror was off. The watchdog interrupted the transaction after that, because of a customer's deadlock check. The next try started another mirror, which does not cover earlier snapshots.

**Fix.** A negative state ends the mirror only together with the copy's new name, which is transactional. A first attempt moved statements ahead of the `setval`, which only narrowed the window.

**Cost.** One name lookup for each written row, from the start of a mirror until the job's cleanup. It was not measured.

**Test.** `TestMirrorContinuesAfterASwapIsRolledBack` in internal/engine/shadow.
