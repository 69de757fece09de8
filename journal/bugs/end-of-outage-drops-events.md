# The end of an outage dropped events that had fitted the buffer

Found by a tester of the changes for stalled shards, before any release had them. A client's buffer was 97% full of stalled events, and its program emitted nothing more. When the holders came back, the client dropped up to a tenth of the events. They were counted and marked. With the default window that happened in 3 of 13 runs, since a first large answer often frees enough room. With a window of 16 it happened in all four, with both clients.

**Cause.** A client [keeps an eighth of its buffer free](stalled-keys-stop-a-clients-healthy-keys.md) while other keys go through. It took any acknowledgement for a sign of that, even one for a stalled event.

**Fix.** It drops nothing in this way for a second after the answer to an event that was stalled, or that had waited a second. The buffer is then emptying by itself.

**What stays.** If a healthy key is acknowledged before any stalled one, the client can't tell that the outage is ending, and still makes room.

**Cost.** While some stalled events go through and others don't, the buffer can fill, and new events of any key are then dropped.

**Tests.** Without the fix, `TestEndOfAnOutageDropsNothingThatFittedTheBuffer` had 158 of 1,766 events dropped, and the Node.js client's `recovery.test.ts` had 42. The script now drops none, in two runs with each client.
