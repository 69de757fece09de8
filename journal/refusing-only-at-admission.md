# A host keeps an event until it commits

**Problem.** After 3.5 s a host told an event's sender to try again, and dropped the work. Three mechanisms then salvaged parts of it: copies for long searches and two fetches, the progress of large bodies, and the remainder of one body.
A timely answer lived on only as a stamp, which the rounds of the watermarks spread. Four expected failures showed needless `overdue`: after a 429, among thousands of refusals, right after a cut, and after a restart.
A minute at twice the capacity also gave 10,015 `missing_event`, though nothing was missing.

**Choice.** The 3.5 s now release only the sender. The host admits a copy of the event to a budget of bytes, or refuses it, at that moment. An admitted copy stays until it commits, and a retry joins it by identity (`host/kept.go`).
There are two exceptions. A copy goes half a retention after its last try, since a home could take it for a new event. And one whose monitor the node can't run goes at once.

## The retry that is folded first

[First arrivals](first-arrivals.md) had rejected this design, since a late retry may be stored at another node first, and the timely copy is then a mere repeat.

| option | finding |
|---|---|
| A late answer waits until its key's watermark has passed the deadline. | On paper. The waiting answers hold the watermark themselves. Where shards are named in place of keys, a stream of answers that are 0.3 s late lets it gain 0.3 s in a round of 0.5 s, so it never catches up. |
| Each round spreads another sample of the stamps. | On paper. It would pass the test, but an overload has room for 16 in a round, and committed events would be withdrawn later. |
| A repeat answers the instances that are still open, by its own stamp. | Chosen (`monitor/earlier.go`). Tries then commute, and nobody waits. Only an answer that is still unready needs a new record. |

That mended the cut and the thousands. A lone node now also keeps the bodies that it refuses at once. Two cases have no copy to keep:

- **A restart.** A round now says by when a waiting event's sender will be answered, so the others' 6 s count from then.
- **A 429.** The node skims the body for lines whose type can meet a deadline, and notes their stamps. To admit them would store part of a body that may yet get 400. Skimming took 6% of a profile in a flood through HTTP.

## What failed

The figures are simulated times for an event in the flood of `TestOverloadedClusterRunsAtItsCapacity` on five nodes, whose senders retry at random nodes. Ranges are over eight seeds.

| what is kept | µs |
|---|---|
| nothing, as before | 589 to 639 |
| every event that the node has read | 1,116, in one seed |
| all but those in the queue, unless they can meet a deadline or are in a body that has begun | 589 to 774 |
| the same exception for operations that only lack a place (chosen) | 593 to 621 |

So in an overload the retry elsewhere doubles the work of every kept event. The third row's excess was 3,800 operations that had been parked at the flood's onset, and had thus left the queue.

- We deleted the head start of a small body that is retried, thinking that its kept copy would stand in. A writer then waited 10 s. It is back, and uses the remembered stamp in place of a table of its own.
- A probe of a stalled shard takes a retry along with its copy, and both were kept: 307 copies for 50 events after 20 tries. They now join once the probe is over.
- Giving up had also shrunk the limit, which hid a fault: while commits took 2 s, the limit grew by probes in every second one. A cluster now counts as crowded for as long as its late commits took.
- To refuse all events once the budget is full would be the purer rule. But two keys in long searches could then stop a node.

The progress of bodies could not go, since a body needs all its results in one try. It is now a memory of the results that took over a second, which costs nothing in calm (`host/results.go`).
The package shrank only from 3,601 lines to 3,554. We had expected more.

## Events that wait at their senders

No node has seen those, so no watermark covered them. Now a watermark says since when its node has held senders back, and a home extends the pending timeouts that began after that.
To hold all deadlines would have been simpler, but `overdue` would then wait for any bulk load, and a held `within` lets no late answer pass anyway.
The price is that a real `missing_event` can come ten timeouts late in an overload, and costs a commit for each third of a timeout.

Five nodes on two cores were offered twice their capacity for 60 s. Events waited up to 136 s, and none of 616,847 verdicts was inconclusive. That is one run.

## Posts whose time is over

A node that woke from a pause took them all in, and new posts waited behind them. It now takes eight at a time, and notes the stamps of the others, which get 503.

## Checks

`TestRandomFaultsLoseNoAdmittedEvent` sends each event once through a storm, and requires it in its monitor unless its process has ended. Every random run must also end with nothing kept, and one seed in seven has room for three events.
Planted bugs drop a copy, ignore an earlier try and ignore a backlog.

## Open

- An answer with no copy keeps its stamp at other nodes only within the limits of a round.
- An overloaded shard that is silent for 250 ms counts as stalled. Its parked events leave the queue, so a node can read a sender's whole backlog and refuse it 3.5 s later. We saw 16,000 such refusals on one simulated shard, and none in real floods. [A later entry](a-slow-shard-and-a-backlog.md) bounds that.

This supersedes the fix in [large-body-never-acknowledged](bugs/large-body-never-acknowledged.md).
