# Five sightings that were no bugs, or did not come again

Testers saw each once, and kept no record of it. So where a cause is named, it is one that gives the same picture on real nodes.

| seen | finding |
|---|---|
| Two answers passed 0.27 and 0.98 s late in a cut during a rolling upgrade. | A recorded upgrade from `5a0151f3` had 30 such passes. That release counts `within` from when the trigger is ready, and any node may host a key. In two more runs, with cuts and other faults, none passed late once the last old node was gone, before or after `rove upgrade finalize`, and none broke the old promise before that. The changelog now says when the new promise begins. |
| `after=now` gave an earlier verdict round a restore. | The reader had got a 410, whose cursor starts over, and the checker ignored that. It happened twice in one run with restores. No stream had an earlier verdict without a 410. |
| A cluster stayed unhealthy after a wipe. | That script could restore onto one node, confirm the rules, and wipe that node at once. With 1,000 keys or more, the shards then had no copy, which `rove status` said, and no event had been taken. The manual now says to keep the backup. 160 other wipes among three to five nodes all healed. |
| A restore never served when its only prepared node started 2.6 s after the empty seeds. | On real nodes it served within 2.5 s, after delays of 1 to 8 s. The empty cluster gives way to the backup. The simulator's seed no longer shows it. |
| One `missing_event` came 0.9 s early. | It did not come again in 20 recorded runs, one of them with a pending timeout of 3 s. The checker did not allow for a try that stores an event and gets no answer, which would look the same, but no record had that case. So this is unexplained. |

The other sightings of that day were [late passes without most voters](time-without-most-voters.md), and timely answers that were `overdue` [beside planned restarts](a-stopping-node-forgot-its-refusals.md) and [after a power cut](a-trigger-from-lost-time-gave-more.md).
