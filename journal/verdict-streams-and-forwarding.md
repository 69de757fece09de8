# Reading verdicts without loss

## The problem

A subscriber must be able to tell a whole listing from a broken one, and to resume on another node with nothing lost.
A cursor holds a position for each of 1,024 shards: 1.4 KB on an empty cluster, against about 200 bytes for a verdict.
The options below were weighed on paper.

## Cursors by the clock

A cursor after every batch would be most of the stream. They go out every 0.4 s instead, which with the longest wait
for verdicts stays under the promised second. So a resumed stream repeats what came after the last cursor.

The Go reader hides those repeats. Holding verdicts back until their cursor would add up to half a second to the figure that
the reader exists to measure. A set of all ids would grow for ever, and would hide a verdict that the cluster really
doubled. So it lists the ids since the last cursor, and makes a set of them only when a stream breaks. An id leaves the
set when its repeat arrives, not at the next cursor: shards answer in any order, so a cursor can come first.
A verdict costs the reader about 1.1 µs, the test server included.

## Catching up

On 47 machines at full speed, the audit's subscriber was up to 36 s late while acknowledgements took at most 8.7 s. A plain follower
at 250,000 events/s on 60 machines was not late at all (p99 0.31 s, against 0.43 s to an acknowledgement). So we looked at subscribers
that have fallen behind once. Each shard with more than 1 KiB to give waited for one of 16 large pages, which is 64 round trips
however little it had, and a round trip under overload is 0.1 s or more.

Pages now grow fourfold from 1 KiB, and the limit is on the bytes asked for. In the simulator, with 256 shards, catching up fell from 14 round
trips to 2. **That did not cure it:** the next audit's subscribers were 43 s late, while plain followers on another machine stayed within 1 s.

## Failing after the status

An error line in the stream would be taken for a verdict by simple readers. So the stream ends without its
`complete` line, and the cause goes in an HTTP trailer. A listing holds its first 0.4 s or 256 KiB back, so that an
early failure is still a status.

## The forwarder

It stores a cursor only after all that came before was accepted, and leaves repeats to the idempotency key.
Storing every delivered id would cost a sync for each, and a crash between delivery and sync would still repeat one.

Every answer but 2xx is tried again without end, 400 included. Skipping a verdict that a receiver dislikes would
keep the rest moving, but a wrong token would then lose them all. Redirects are refused: Go follows a 302
with a GET, whose 200 would pass for a delivery.

Alertmanager has no idempotency key, so the verdict's id is a label, and a repeat merges with the first. Against
Debian's Alertmanager, 150 verdicts delivered twice showed as 150 alerts.

## What a real cluster showed

With three of five nodes killed, the survivors still reported `"under_replicated":0`: with no leader, nothing updates
their view. A node without a leader now counts every shard.

In the same run `rove recover` had to be given twice, once to found the control group anew, and again ten seconds later
for the shards that the new group found lost. The command now stays until every shard serves, and repeats its word.
