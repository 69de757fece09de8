// Package outbox holds the tables and functions with which services write events
// inside PostgreSQL transactions, and the relay that takes those events to a cluster.
//
// # A client's part
//
// References, notes and marks are those of docs/reference/formats.md. A client joins a transaction with a ticket, which is
// the source of a reference that a relay answers for. PROCESS is random letters and digits, and CALL counts its tickets.
// TOKEN is the flow's plain token in at most 4 KiB, with a reference of mark 3 to a note of the client's own. In that note,
// mark 3 has what the transaction's flows gained before the commit began.
//
// Before a transaction that it begins, the client gets the name db.ID from rove.database(), and marks that session by
// setting rove.db_ID, if the connection has not in the last second. After its BEGIN it runs:
//
//	SHOW rove.db_ID
//	SET LOCAL rove.flow = 'TOKEN ?db.ID/PROCESS?CALL'
//
// If the name ends in _standby, and SHOW transaction_read_only gives on, the transaction needs no ticket.
// If the first SHOW fails, it keeps the session with ROLLBACK AND CHAIN, gets the name and sets the mark there, and begins again.
// After a further BEGIN of the program's it sets a new ticket. If that SHOW fails, in a savepoint, the commit makes the
// flows lossy. In a transaction that is already open, it calls this instead, which returns a JSON list of tickets:
//
//	rove.enter('{"process": …, "call": …, "token": …}')
//
// Then it does the following:
//
//   - For events, it calls rove.emit_all with a JSON list of "entity", "key", "type", "attrs" as text, "after" and "entered": true.
//   - For Follow and Export, it calls rove.latest with a list of "entity" and "key", or rove.pending('""'), and reads the events' ids.
//     An export is lossy if the "tickets" of rove.pending lack the transaction's own.
//   - After the commit, it joins each ticket to the flows, with mark 3, or with 2 if the commit failed.
//
// It leaves that database's tickets and probes out of "after" and of its note, since the database orders a key's events itself.
//
// A statement that may commit events with no ticket gets the comment /*rove*/. Those events are then unsure.
//
// # Commits that the client does not see
//
// The program could commit past the client. So with its ticket the client sets default_transaction_read_only locally, as
// rove.enter does for "flag": true. PostgreSQL 14 and later report when that lapses. Until the client's commit begins, its
// flows join one of these to each event or token, as they would an unread body:
//
//   - Nothing, if the driver shows that the setting is still on.
//   - The tickets with mark 1, if it shows that the transaction is over.
//   - Otherwise, for each ticket ?WRITER?CALL the probe ?WRITER~CALL~CLIENT?GATE, or a note that has it.
//
// If the transaction is over when the client's commit begins, its note has nothing under mark 3.
//
// A relay answers a probe with nothing until the transaction has committed, and then with the gate. That note has the
// tickets in a part of mark 0, unless the client's own commit has passed, and began before any such question. A probe has mark 1, or 2 while its transaction
// is open and has not called rove.enter.
package outbox
