# Reading verdicts without loss

## The problem

A subscriber must be able to tell a whole listing from a broken one, and to resume on another node with nothing lost.
A cursor holds a position for each of 1,024 shards: 1.4 KB on an empty cluster, against about 200 bytes for a verdict.
The options for cursors, failures and the forwarder were weighed on paper.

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

### The cause

That change kept 1 MiB in flight for each feed. At 150 bytes a verdict and a round trip of 250 ms, that is 28,000 verdicts a second, and the 47 machines made about 43,000.
A shard is pushed to only once it is up to date, so a follower that began at `now` never met the limit. The audit's begin behind, because they first read the history twice under load.
We did not measure round trips on those overloaded machines. Their median acknowledgement took 540 ms.

We reproduced it with five nodes at full speed on five cores, and a proxy that delayed only the subscriber's node. A follower began 10 s behind, at 19,000 to 27,000 verdicts a second.

| round trip | before | a wider window (`a78a944`) | with the pacing below |
|---|---|---|---|
| 2 ms | caught up in 2 s | 1 s | |
| 250 ms | **still 191,000 behind after 13 s** | 2 s | 3 s |
| 400 ms | **186,000 behind, and losing ground** | 6 s | 6 s |
| 100 ms and 6 MB/s, of which new verdicts need over half | 123,000 behind | 12 s | |

Each figure is one run. Reading the code showed two more faults. An answer that took over 300 ms was asked for again, and both answers led to a next read, so a slow network got every page twice.
And a subscriber with 2 MiB unread refused pages, which were then read again every 100 ms.

Now the window widens by 256 KiB for every 4 ms that answers take, up to 8 MiB. Only one answer leads to the next read, and a slow subscriber pauses its feed.
A fixed 8 MiB was weighed on paper: on a quick network it would put all of that before the homes' commits at once. On a link of a few MB/s the full window still queues for over a second.

**A wrong reading.** Our first runs caught up in 2 s even at 250 ms, and we went looking in the audit's own clock. The proxy was delaying only the connections that the other nodes had dialled.

### Beside live traffic

A listing read again and again, beside 15,000 events/s on the same five cores of a busy machine. Without it the p99 to a verdict was 4 to 12 ms, and once 94.

| version | p99, ms |
|---|---|
| before | 321, 744, 353 |
| a window of 256 KiB, going round the shards in order | 64 |
| at most 65 MB/s while the node has events | 322, 45, 114, 42 |
| a listing starts at 16 KiB pages (dropped) | 163, 42, 123 |
| no small pages for a reader that is far behind | 16, 82, 91 |
| at most 6 MB/s for each node | 23, 21, 18 |

Two thirds of a home's reading was Pebble finding its place, about 0.8 ms a page whatever the size, and a new reader asked each home for 205 small pages at once.
So a home now answers such a read with "more" and no verdicts, which earlier releases take as a reason to ask for a larger page. The last row allows five nodes 200,000 verdicts a second, six times the most that they made.
**History still slows live traffic,** about fourfold at the p99 on these cores.

## Reading history

Idle clusters of five nodes, read with `curl`, three times each. One verdict in a hundred is violated, and none is inconclusive.

| history | listing | before, s | after, s |
|---|---|---|---|
| 69,000 verdicts | all | 0.21 to 0.27 | 0.07 to 0.08 |
| | violated | 0.02 | 0.03 to 0.04 |
| 1.8 million, after a restart | all | 4.4 to 4.6 | 1.6 to 2.0 |
| | violated | 0.77 to 0.92 | 0.69 to 0.89 |
| 1.3 million before, 1.0 million after, no restart | all | 3.0 to 3.1 | 1.0 to 1.1 |
| | violated | 0.73 to 0.77 | 0.06 to 0.16 |
| | inconclusive | 0.74 to 0.79 | 0.005 to 0.008 |

So all verdicts come at about a million a second, where it was 400,000. `rove verdicts` prints 640,000.

The worst gap was the filter. It scanned 2 million verdicts a second whatever it found, so an empty answer about a day at 33,000 events/s would take minutes. Only the last two rows have the cure:
a home lists in memory its latest 4,096 batches with an alarm, and fetches just those. A table on disk would outlast a restart or a change of home, after which older verdicts are scanned as before.
We weighed that on paper and left it, since copying, expiry and going back to an earlier release would each have had to keep it right.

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

The alerts that the forwarder repeats were at first only in its memory. One reboot of a machine that ran both programs lost those that had not notified yet.
They now go to a file before the cursor moves. A second cursor, an hour behind, would have needed no new file, but it would raise each alert with a later end, and could get 410 for verdicts that were delivered.

## What a real cluster showed

With three of five nodes killed, the survivors still reported `"under_replicated":0`: with no leader, nothing updates
their view. A node without a leader now counts every shard.

In the same run `rove recover` had to be given twice, once to found the control group anew, and again ten seconds later
for the shards that the new group found lost. The command now stays until every shard serves, and repeats its word.
