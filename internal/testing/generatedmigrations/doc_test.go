// Package generatedmigrations lands generated migrations on the real programs beside a customer's writes, and compares
// the result with psql's. See "Generated migrations" in docs/design/development.md.
//
// Each write uses an ID of its own, so its outcome, which is its SQLSTATE and all rows with that ID, depends on no other write.
// The reference runs the file in psql, and makes each kind of write in each state that the file commits.
//
// Invariants:
//
//  1. A landed file leaves the reference's schema.
//  2. Each write then has the outcome of its kind in one of the reference's states.
//  3. A refused or cancelled file leaves every acknowledged write, no object of an unfinished step, and at least the
//     constraints and triggers of one of the reference's states. Without a landed part, it leaves the schema unchanged.
//  4. No cleanup drops an object that pgland did not create.
package generatedmigrations
