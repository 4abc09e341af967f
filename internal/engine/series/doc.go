// Package series divides a file with a batch directive into parts.
//
// A part is an ordinary proposal, whose file is the author's restricted to one
// [KeyRange]. It has its own rehearsal, checks, effects and verdict, so the landing
// engine needs no knowledge of series. The leader calls [FindNextStep] on the stored
// parts, and keeps no state of its own.
//
// Invariants:
//
//  1. A part's range is immutable, and begins where that of its predecessor ends.
//  2. A unique index gives each part at most one successor that is not refused.
//  3. A part starts to land only when its predecessor's landing is on a majority of nodes.
//  4. The cursor is the range of the last landed part, so it commits with that part's
//     writes. With 1 to 3, the landed ranges have no gap and no overlap.
//  5. Only the forms in restrict.go are divided, and only if no part can read what another
//     writes. [Division.Rehearse] also compares the parts with the file on a branch.
//  6. No part commits after the change feed has delivered a move of a row across the cursor, in the batch
//     table or in one that the file joins. See key_moves.go.
//  7. The stored row lists have every change that the feed delivered before the last landed part's commit. After an
//     interruption of the feed, no part commits until the tables were compared with them, and the missed
//     commits were read from the WAL. See row_lists.go and missed_commits.go.
package series
