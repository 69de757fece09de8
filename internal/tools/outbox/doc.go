// Package outbox holds the tables and functions with which services write events
// inside PostgreSQL transactions, and the relay that takes those events to a cluster.
//
// An event is tied to a flow only by a row of rove.seals that committed in the same transaction.
// Any other event is sure only of its database's order.
//
// # A client's part
//
// References, notes and marks are those of docs/reference/formats.md. The functions take and return JSON, and seals.sql describes them.
// PROCESS is random letters and digits, and CALL counts its entries and seals.
//
// First the client enters the transaction. In one that is under way it calls rove.open. After a BEGIN of its own it runs this,
// which takes no snapshot. NAME is what rove.probed_name() gave in the last second, and if that is empty there is no entry.
//
//	SET LOCAL rove.entries = '?NAME/PROCESS~?CALL'; SET LOCAL rove.service = 'SERVICE'
//
// That first value is the probe. Until the seal, the flows join it to each event and token with the mark 1, as they would an unread body.
// A relay answers it with nothing, unless the transaction has committed without the seal of that CALL. Its holders may then follow all its events.
//
// Then the client does the following:
//
//   - For events, it calls rove.emit_entered with a list of "entity", "key", "type", "attrs" as text and "after".
//     If the entry is gone, it makes another and tries once more. The flows keep the old probe.
//   - For Follow, it calls rove.latest with a list of "entity" and "key", and reads the events' ids.
//   - For Export, it calls rove.seal with a new CALL, and joins the ticket to the token with the mark 3.
//   - Just before the commit, it calls rove.seal with the entry's CALL and the flows' plain token, in at most 4 KiB. If a function of the
//     program's commits, the token refers to a note of what the flows gain in that. They drop the probe only if it is covered.
//   - During the commit the flows hold the ticket with the mark 1. Afterwards they join it with 3, or with 2 if the commit failed.
//   - After a rollback they keep the probe with the mark 2, since the program may have committed first.
//
// It leaves that database's tickets and probes out of "after", the token and the note, since the database orders a key's events itself.
// A seal that can't run must not stop the commit. It makes the flows lossy.
//
// # A relay's part
//
// A relay joins each event that SQL wrote to its seal's token. It makes a note for each ticket, and stores that in the cluster.
// An ended ticket that is in none of rove.seals, rove.notes and rove.stored had no events.
// The types of events that have no seal, probe or token go into rove.unsealed, and are announced as a connector's are.
package outbox
