// Package migration rehearses and lands the schema steps of a file with a migration directive.
//
// A migration is a series whose parts are fixed by its rehearsal: schema steps, and data
// changes, each of which is an ordinary proposal.
//
// Invariants:
//
//  1. A step's last transaction inserts its verdict, under the part's lease.
//  2. Everything that a step creates before that has its marker. Repeating the step, and its cleanup,
//     depend only on the catalog, and touch no object without the marker.
//  3. A session works on a step only after it has ended all others of that step, and has then verified its right to.
//  4. On the primary, every statement that can block a customer's write is in a fence.
//  5. Each statement's steps gave the schema of the statement as written on a branch, and neither
//     wrote a row or replaced a table's file. The data change therefore sees the rows that it would under psql.
//  6. The application's code runs with the guards of an execution, or is proven to only compute a value.
//  7. A step commits only if its names denote what they did in the rehearsal, which it verifies under its tables' locks.
//     Its fence then fails if another command has altered those tables since.
//  8. One step at a time has objects with a marker on a table.
package migration
