# Keys of stalled shards stopped the same client's healthy keys

Found by a tester of the intake (intake-1) and by a tester who checked a record of requests (record-4). With a fifth of the shards waiting, a busy client soon had no key judged in time. Healthy keys got a false `overdue`, and their events were dropped.

**Causes.** There were four.

- Stalled keys took the host's places, [as they did for a body](stalled-keys-hide-the-rest-of-a-body.md).
- A node kept each stalled event for 3.5 s, so about 4,000 new ones a second filled the client's window.
- Repeats went ahead of new events, with no bound. The Go client had since got one, which was enough for record-4 and not for intake-1. The Node.js client had none, and also closed its stream before it had another.
- Stalled events could fill the whole buffer.

**Fix.** While over 2,048 events wait at a node, it soon hands a stream back the unsent events of a shard that has been stalled for a second. The Node.js client gives repeats a quarter of its window, and keeps a stream until the next is open. While other keys go through, both clients drop stalled events to keep an eighth of the buffer free. Those drops are counted and marked like any other.

**Failed attempt.** At first only events that waited for room in the window were dropped. With a large window none does, so those that wait for the next round of repeats go too.

**Cost.** In a partial outage, drops begin at seven eighths of the buffer. A client repeats stalled events more often.

**Tests.** Without the fix, `TestStreamSoonGetsStalledEventsBack` had all 10,000 events kept for over 2 s, and `TestStalledKeysLeaveRoomInTheBuffer` lost a healthy key's event. The first three cases of the Node.js client's `stalled.test.ts` failed too. Both scripts hold: 80% of the keys were judged in time from start to end, where it had been none at the end.
