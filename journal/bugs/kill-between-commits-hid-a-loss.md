# A kill between two commits hid a broker's loss

**Found by.** The author of the cursors, who recorded it as open.

**How it showed.** A connector sent two records and was killed within a second. The broker lost just those. The next connector noted no break, and judged a key's next record as sure.

**Cause.** A cursor's landmarks were stored once a second, after their records had been sent.

**A failed attempt.** Under `log`, no record was sent before the cluster had stored a landmark at or after it. That found the loss, but put the control group on every record's path.
- A tester paused two of three nodes for 3 s. Timely answers then reached no node that could note their arrival, and 60 of 60 were `overdue`. A pause of the leader alone did the same to answers within 0.15 s of their deadline.
- Each poll that brought records changed the view. With 500 to 1,000 partitions each node wrote 6 to 12 MB/s, against 1 to 2.

It was undone, since the new bug took one ordinary fault, and the old one takes two within a second. `TestAConnectorGoesOnReadingWithNoLeader` hangs on that attempt.

**A partial fix.** The monitor has the lost record, so it needs no cursor. A connector sends a key's records in the order of their offsets. So a new record that comes after a higher offset of its key is unsure, and so is all that follows it.
On real processes, a connector was killed, and the broker lost offsets 1 and 2. A key's next record, at offset 1, was violated before the fix. After it no verdict was.

That alone notes no break, and leaves three cases.
- A record at the lost one's offset, with the same key, type and attributes, counts as its repeat.
- A record at a higher offset follows the lost one. That is its true past, unless it is the producer's retry of the lost one.
- If a cut has retired the lost record and no later one, its offset may be forgotten.

**Other ways.** These lost on paper.
- Noting the landmark in the group's offsets is cheap. But a lone broker that loses power loses the end of those too.
- A landmark on the connector's own disk would not reach the member that takes over its partition.

**A second failed attempt.** A log loses records only when its leader changes. So each cursor noted the leader's epoch until its reader left in good order, and a cursor that was left open under another epoch was a break.
It ran on real nodes and connectors, with 20 keys under way. The imitation of Kafka stood in for the loss with a topic that was made anew and had no id.

| what happened | breaks | the keys' next records |
|---|---|---|
| a kill within a second of a record, its loss, and an election | 1 | 20 `inconclusive`, as they should be |
| a kill | 0 | 20 `satisfied` |
| a stop and an election | 0 | 20 `satisfied` |
| a kill and an election, with no loss | 1 | 20 `inconclusive` |

The last row is one machine's crash, if it has a connector and a broker, and its doubt lasts for `doubt-for`. The cursor and the log are the same as in the first row, so this was not kept at first.

**The fix** is that attempt, kept to the topics on which an election can lose acknowledged records: those with one copy, with `min.insync.replicas=1`, or with unclean elections.
There the last row may as well have lost records that nobody read, so the doubt is earned. On any other topic Kafka promises that no election loses a record, and no crash is a break.

- A cursor is closed when its partition is revoked or lost, and a closed spell sends nothing more. So a broker's restart under a running connector is no break.
- A reader follows the leader's epoch, and confirms a fetched record of an earlier one. Otherwise a former leader's last answer could be sent under the new epoch.
- The successor of a killed reader takes the log's last record as a landmark, since the loss may come before it has caught up.
- The random test, which now has kills with losses, showed that the break was not enough. A key could start in the records that were read again, and pass for whole. All records up to the log's end are now unsure, as after any truncation.

Keeping the landmark with the events would be exact. But a note for each poll is 50 million notes in a retention, and a node's memory dies with a machine that also has the connector. Neither was built.

No real broker was at hand, since neither Debian nor conda-forge has one. franz-go can't read the versions that librdkafka's imitation gives, in 2.0.2 or 2.13.2. So all this ran only against `kfake`.

**Tests.** `TestALossIsFoundAfterAKillBetweenTwoCommits`, `TestOnlyARecordWhosePastTheClusterHasIsSure`, `TestAKillAndAnElectionAreABreakOnlyIfTheTopicCanLoseRecords` and `TestARecordBehindALaterOneIsUnsure`.
