# The Node.js client kept a chunk for each loop that left `events.on`

**Found by** a tester of [the fix that caused it](node-events-on-hides-a-partial-read.md).

**How it showed.** A program made steady calls, and left each loop over `events.on(readable, "data")` after the first chunk. After 1,364 calls it still held 1,364 chunks, against none before that fix.

**Cause.** All watched queues shared one timer, and each waiting chunk restarted it. So no queue was let go while calls went on.

**Fix.** Each queue has a timer of its own.

**Cost.** Each chunk that has to wait sets a timer, and so does taking it.

**Test.** In `clients/node/test/eventqueue.test.ts`, "a chunk that a loop has left in events.on is let go while other queues move" failed without the fix.

**Rerun.** On real processes, with Node.js 20 and 26, the program held only the chunks of its last 10 s, which were about 500.

**Still open.** The hook runs while any chunk waits, and for 10 s after a loop has left one. With steady slow loops that is all the time, and awaiting an empty async function took 4 to 10 µs in place of 0.1 to 0.6.
A "known bug" in the same file shows it. Without the hook, every loop that is slower than its stream would be marked, and undoing the whole fix would bring back a silent pass. So it stays.
