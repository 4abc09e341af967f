// Package differential has only a test. It compares pgland with plain SQL on
// scenarios from the package grammartest.
//
// The subject is a whole development cluster, driven through its API. The reference
// is a PostgreSQL server without pgland. Each scenario runs once for each plan:
//
//  1. Calibration runs a case on the reference and rolls it back, to remove SQL that
//     fails and to give each check the values with which it passes.
//  2. The subject rehearses and lands the case under the forced plan. Its failpoints
//     pause the landing while other transactions run, so their commit order is known.
//  3. The reference runs those transactions serially in that order, and then the
//     proposal in a new session of its role. Errors, command tags, check outcomes,
//     effects and all rows must be equal.
//  4. After a difference, the reference repeats the case with other plans and row
//     orders. If its own result changes, the case is ambiguous and proves nothing.
//     Otherwise the scenario is reduced and printed.
//
// docs/design/development.md has the commands.
package differential
