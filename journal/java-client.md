# A client for Java

## The problem

A trial with five services needed 81 lines of glue in Java, with no failover and no drop notices, and eight of twelve plausible mistakes in such glue gave false violations.
The contract and the kit already said what a client must do. The open questions were those that Java adds: threads, containers that own the response, and JDBC.
Only the figures below were measured. An option without one lost on paper.

## Flows on threads

A flow lives in a `ThreadLocal`. An inheritable one would give a pool's thread the flow of whichever request made it, and OpenTelemetry's `Context` would be a dependency.

**A task shares its submitter's flow.** Forking would show more races, but a fork must be joined, and an executor never sees when a program takes a `CompletableFuture`'s result.
Each reply that a task got would be a lost edge. Sharing can only miss a race that timing has won.

**A pool that was not wrapped** is the likeliest mistake, since `supplyAsync` has one by default. The Node.js client doubts what comes back to no flow. Java also needs the other direction, for work that has left a flow.
Two tables of 65,536 hashes hold the keys that flows have lately heard of and emitted for. An event with no flow is unsure for a key in the first, and a call with no flow refers to a note that doubts both.
This is no promise: a key can be overwritten, or be named only in a note. To doubt all work with no flow would make a plain `main` inconclusive.

The first version had a flaw, which I found by reading. A callee gives unread references back, so a health check brought that doubt home, and from there to every request under way. Replies now lose that reference.

## The servlet's header

A container may send the header at any write, and a filter can't see every write. Buffering the body would change the traffic, and stamping at the first write misses code that unwraps the response.
So the invariant is that **while the servlet can write, the header has the reference of an open call**. It is stamped on entry, and again before a write if it has not left.
If it has still not left at the end, it gets the whole flow and no reference, and the call is withdrawn with nothing stored. A write that bypasses the filter then gives doubt.

Three stamps have a price. On Tomcat 10.1 the filter added a median of 16 µs to a small response, and 31 µs when it sealed the token, in the second 6,000 requests of each kind on a busy machine.
Tomcat can't remove a header, so such a response keeps an empty `Rove-Note`.

I first took `sendError` and `sendRedirect` for the end of a response. A servlet can emit after them and before the response leaves, which lost an edge unmarked. They now count as writes.

`java.net.http` hides the responses of redirects until the last has come, and would send a plain token to any host. So the wrapper takes a builder, and follows redirects itself.
OkHttp shows every attempt to a network interceptor. Its only hook on the thread that makes a call is the factory of event listeners, which therefore captures the flow.

## JDBC

The other clients have a function that begins a transaction, and another that attaches to an open one, with gates and probes for commits that they can't see. Java's frameworks take their connections from a `DataSource`.
Wrapping that shows their commits, so one mechanism is enough.

It calls `rove.enter` before the first statement that may write. `SET LOCAL` would be cheaper, but it needs a marked session, and to mark one takes a commit or a rollback, which could end work that the wrapper has not seen.
A query takes the snapshot, so `SET TRANSACTION` and `LOCK` go first. One text that has such a statement, or a commit, and then goes on makes its flow unsure. Its triggers' events follow no flow.

Work with no flow gets a ticket only when it emits. Otherwise the migration that creates the outbox would need the outbox, and each poll would add a reference that all requests must doubt.

## One sender

The other clients have one loop for failover and another for relief by a second node. Here one rule does both: while no link is active or the active one is late, dial the next node, and hand the items to the first well link.
The kit did not notice that a link never moved past its first answer, and so left a slow node only after a second. A test with a given clock now does.

Shutdown hooks run at the same time, and the JVM halts when the last ends. So a hook of the client's own can't cover a framework that drains its requests in another. Once the client's hook has run, `emit` waits for its event.

## What emit costs

`clients/java/build.sh bench` times each call, with two attributes, and mostly new keys. The JVM and three nodes shared two cores of a machine with a load average over 60, so the tails are probably mostly the scheduler's. No quiet machine was tried.

Waking the sender is a system call. So for 20 ms after an event, the sender looks by itself each millisecond. These are single runs, with that and with `ATTENTION` set to 0, in µs.

| events a second | median | p99 | median without | p99 without |
|---|---|---|---|---|
| 100 | 2.7 | 717 | 3.2 | 423 |
| 2,000 | 1.1 | 30 | 2.1 | 313 |
| 20,000 | 0.8 | 46 | 1.0 | 148 |
| 20,000 from 8 threads | 0.8 | 110 | 0.9 | 238 |

The aim of 2 µs is missed at the lowest rate, where I guess that the caches are cold. The slowest calls took up to 22 ms.
A process's first event took 16 ms, for loading classes. The constructor now emits into a ledger that nobody sends, after which it took 0.4 to 0.6 ms in four runs, and 11 ms in a fifth.

## Planted bugs

Each ran under the kit with `KIT_PROGRAMS=100`.

| bug | result |
|---|---|
| A call does not follow its flow. | 50 verdicts showed a lost edge. |
| What follows the last write is sure for a reader that has not seen the end. | 177 showed an invented edge. |
| Flows do not get a transaction's ticket. | 127 showed a lost edge. |
| The filter does not count writes. | That only adds doubt. The test failed because the doubt hid one of the kit's own planted bugs. |

The kit's first run hung, with wrappers and without. Java 17's `readNBytes(int)` ends with a read of no bytes, at which some streams wait for more.
