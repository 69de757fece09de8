// Package clientproto is the binary protocol between a sender and a node, and has the frames of a ring's lines too.
// docs/reference/formats.md gives the payloads that a client library writes and reads.
//
// # The stream
//
// Drainers, relays and connectors are the clients of a stream. One asks for GET /v1/stream over HTTP/1.1, with "Connection: Upgrade",
// "Upgrade: rove-stream/1", "Rove-Notes: 1" and any bearer token. The node answers 101, or 503 if it is not ready. It refuses a client
// without Rove-Notes, and a client closes the stream and reports a node whose answer lacks that header. The answer may also have:
//
//   - Rove-Context-Secret, with the cluster's secret for sealed tokens.
//   - Rove-Retain-Idle, in milliseconds. If a key was idle for longer, a relay first sends its earlier numbers as events of type rove.forgotten.
//   - Rove-Clock. The client then sends a Clock before each write of events, so that the node can tell how long they were on their way.
//   - Rove-Ages. Only then may the client state ages, and use the kinds from Sender on. A client that knows those sends the header too.
//   - Rove-Leads, from format 7 on. Only then may a connector pass on a time that is ahead of its own clock, or say that an event begins its key.
//
// The node's first frame is a Hello. From then on the client sends items: each event of an Events frame, and each frame with a filter,
// Drops or Notes is one. Both ends number a connection's items 0, 1, 2 and so on, in the order sent. The node answers each item once,
// in any order, within 4 s of reading it, and stops reading while it is overloaded.
//
//	answer = first:uint count:uint result:byte [cause:text]    for count items from first; see Result
//
// An Answers frame with no answers says that another node would do no better: this one is overloaded and is acknowledging other events,
// or all nodes wait for a shard. It comes about three times a second, and a client that hears it waits, and does not send its events again.
//
// An event may end in age:uint, under the flag 32, and then in earlier:uint, under the flag 64. The age is the milliseconds since its emit,
// stated afresh for each try, and earlier is how many more it may be. A client resends an event for at most half of its entity's retention
// after it first sent it, and then sends a drop notice instead. A node puts a refused notice's key in a drop filter.
//
// A client forgets a key only when all its events and notices for it are answered, and a drainer holds an event that resumes behind
// its key's earlier records. A generation that begins with "~" has no number, and an event that resumes follows it if it arrived first.
// A database's source is db.DATABASE/ID, and then @SERVICE if that is known.
//
// Once a second, at a flush and at its end, a client stores the notes of the calls that have ended, with runs of empty ones as ranges,
// and keeps each until that is acknowledged. A frame may touch 2,048 blocks of 1,024 calls, and each note of over 1,024 bytes counts as a block.
// While a call is open, the client sends such a frame even with no notes. A node that is cut off answers that with Retry, and the client
// then moves to another. It claims its writers' names on every stream, and replies only on the stream that asked.
//
// A Sender is the client's first frame. A Roll comes only while something is in doubt or another node misses that sender, and is repeated
// each second until it is answered. Any stream may send Finished. Unless the name begins with "?", the cluster never misses that store again.
package clientproto
