// Package replication keeps each shard's log on the shard's members. It does no I/O, and an entry is only bytes to it.
//
// It is Multi-Paxos with Raft's log matching, under a view that names the members. An entry is committed once
// three members have synced it, so no single machine holds a commit up. Either holder may lead: it raises the
// ballot, gathers promises, adopts the best log among them, and goes on. docs/internals/protocol.md has the
// invariants and the reasons.
//
// A Node has one Group for each shard. Its caller uses both from one goroutine, and has these duties:
//
//   - At the start, call Load and Replay before anything else, and SetSelf before the first Configure.
//   - Give each Group every new placement of its shard, with Configure. Keep back the messages of a later epoch until then.
//   - Call Apply after a run of Receive or Synced, and Flush at the end of each iteration, before the disk's sync begins.
//   - Begin an iteration no later than Due, and call Tick about every 20 ms.
//   - Call Save before each checkpoint.
//   - Call Group.Record before logging any change to the tables that depends on how far they are applied.
//
// Messages may be lost, repeated or reordered. A broken invariant panics.
package replication
